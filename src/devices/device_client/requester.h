#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "device_protocol/outbox.h"

namespace trainline::devices {

// Sends requests again until they are answered or their time is up. Free of sockets and clocks.
//
// No two clocks are compared. A command's deadline is given in its server's uptime: a reading of
// that uptime, plus the time that the command had left when the reading arrived. The reading was
// taken before it arrived, so the server's deadline is never later than the client's.
// The moment at which it was given is translated likewise, into a span that is sure to hold it.
//
// A device gets one command at a time: the next is sent when the last has been answered, or can no
// longer be applied. So they apply in the order given. Only a stop never waits.
class Requester {
 public:
  // Called once, and once more if the first outcome is underway.
  using Done = std::function<void(const Outcome&, Body)>;
  struct Effects {
    Outbox out;
    std::vector<std::function<void()>> calls;
  };

  static constexpr Duration kLongestTimeout = 30min;
  // If a server says nothing of its commands that are underway for this long, their ends are
  // unknown.
  static constexpr Duration kFollowPatience = 10s;

  // A command's `given_at` is `now`, unless it is set to an earlier moment.
  void submit(std::string server, Query query, Duration timeout, Done done, Instant now,
              Effects& effects);
  void on_answer(Answer answer, Instant now, Effects& effects);
  void on_tick(Instant now, Effects& effects);
  void give_up_all(Effects& effects);

 private:
  struct Pending {
    enum class Phase : std::uint8_t { queued, greeting, sent, following };
    std::string server;
    Query query;
    Done done;
    Instant deadline;
    Phase phase{};
    Instant first_sent{};
    Instant last_sent{};
    std::uint64_t folder = 0;  // Of the incarnation that its command names.
    unsigned narrowings = 0;   // How often the server has found its move too close to a stop.
  };
  struct Sighting {
    Stamp stamp;
    Instant asked;  // The stamp was made between these two moments.
    Instant arrived;
  };

  // Of the commands that are underway at one incarnation.
  struct Following {
    Instant asked{};
    Instant answered{};
  };

  // One device's commands that have had no answer yet.
  struct Line {
    std::size_t begun = 0;
    std::list<Pending> queued;
  };

  [[nodiscard]] std::optional<Sighting> recent_sighting(const std::string& server,
                                                        Instant now) const;
  void begin(Pending pending, const std::optional<Sighting>& sighting, Instant now,
             Effects& effects);
  bool should_ask_after(Pending& pending, Instant now);
  void advance_lines(Instant now, Effects& effects);
  void leave_line(const Pending& pending);
  static void narrow_given(Pending& pending, const Sighting& sighting);
  static void send(std::uint64_t id, Pending& pending, Instant now, Effects& effects);
  void give_up(const Pending& pending, const std::string& cause, Effects& effects);
  static void report(const Pending& pending, Outcome outcome, Body body, Effects& effects);
  void take_answer(Answer answer, Instant now, Effects& effects);

  std::uint64_t last_id_ = 0;
  Instant last_given_{};
  std::map<std::uint64_t, Pending> pending_;
  std::map<std::string, Sighting> sightings_;
  std::map<Incarnation, Following> following_;
  std::map<std::string, Line> lines_;  // By device.
  std::vector<std::string> freed_;     // The devices whose next command may now begin.
};

}  // namespace trainline::devices

#pragma once

#include <functional>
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
class Requester {
 public:
  // Called once, and once more if the first outcome is underway.
  using Done = std::function<void(const Outcome&, Body)>;
  struct Effects {
    Outbox out;
    std::vector<std::function<void()>> calls;
  };

  static constexpr Duration kLongestTimeout = 30min;
  // If a server says nothing of a command that is underway for this long, its end is unknown.
  static constexpr Duration kFollowPatience = 10s;

  void submit(std::string server, Query query, Duration timeout, Done done, Instant now,
              Effects& effects);
  void on_answer(Answer answer, Instant now, Effects& effects);
  void on_tick(Instant now, Effects& effects);
  void give_up_all(Effects& effects);

 private:
  struct Pending {
    enum class Phase : std::uint8_t { greeting, sent, following };
    std::string server;
    Query query;
    Done done;
    Instant deadline;
    Phase phase{};
    Instant first_sent{};
    Instant last_sent{};
    std::uint64_t folder = 0;  // Of the incarnation that its command names.
  };
  struct Sighting {
    Stamp stamp;
    Instant arrived;
  };

  void begin(Pending pending, const std::optional<Sighting>& sighting, Instant now,
             Effects& effects);
  static void send(std::uint64_t id, Pending& pending, Instant now, Effects& effects);
  static void give_up(const Pending& pending, const std::string& cause, Effects& effects);
  static void report(const Pending& pending, Outcome outcome, Body body, Effects& effects);

  std::uint64_t last_id_ = 0;
  std::map<std::uint64_t, Pending> pending_;
  std::map<std::string, Sighting> sightings_;
};

}  // namespace trainline::devices

#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>

#include "device_protocol/outbox.h"

namespace trainline::devices {

// Lets each command through at most once, and answers every copy of it alike.
// Free of sockets and clocks.
class CommandGate {
 public:
  struct Ticket {
    std::string client;
    std::uint64_t id = 0;
    auto operator<=>(const Ticket&) const = default;
  };

  static constexpr Duration kLongestDeadline = 1h;
  // For how long past its deadline, and past its end, a command is remembered while there is room.
  static constexpr Duration kRetention = 15s;
  static constexpr std::size_t kCapacity = 1'000'000;

  CommandGate(Incarnation incarnation, std::uint64_t folder)
      : incarnation_(incarnation), folder_(folder) {}

  // Any thread may call this at any time.
  [[nodiscard]] Stamp stamp(Duration uptime) const { return {incarnation_, uptime, folder_}; }

  // True for the first copy, which the caller must settle. It must also check the deadline, at the
  // last moment before the driver is called.
  bool admit(const Peer& from, std::uint64_t id, const Command& command, Duration uptime,
             Outbox& out);
  // Once, and once more if the first outcome was underway.
  void settle(const Ticket& ticket, Outcome outcome, Duration uptime, Outbox& out);
  void on_tick(Duration uptime);

  [[nodiscard]] std::size_t remembered() const { return entries_.size(); }

 private:
  struct Entry {
    Routes routes;
    Duration deadline;
    std::optional<Outcome> outcome;
  };
  struct Ended;
  using Schedule = std::multimap<Duration, std::list<Ended>::iterator>;
  struct Ended {
    std::map<Ticket, Entry>::iterator entry;
    Schedule::iterator due;
  };
  // Some of a client's commands up to that ID were forgotten before their time.
  struct Forgotten {
    std::uint64_t through = 0;
    Duration until{};
  };

  void make_room();
  void forget(std::list<Ended>::iterator ended);

  const Incarnation incarnation_;
  const std::uint64_t folder_;
  std::map<Ticket, Entry> entries_;
  std::list<Ended> ended_;  // In the order of their ends.
  Schedule forget_at_;
  std::map<std::string, Forgotten> forgotten_;  // By client.
};

}  // namespace trainline::devices

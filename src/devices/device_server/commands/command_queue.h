#pragma once

#include <list>
#include <optional>
#include <string>
#include <vector>

#include "device_server/commands/command_gate.h"

namespace trainline::devices {

// The commands that wait for one device's driver. A stop goes first, and cancels every move that
// was given before the stop arrived here: those that wait, and those that are still on their way.
// Free of sockets and clocks.
class CommandQueue {
 public:
  enum class Kind : std::uint8_t { stop, move, other };
  struct Entry {
    CommandGate::Ticket ticket;
    Command command;
    Kind kind = Kind::other;
  };
  struct Refused {
    Entry entry;
    Outcome outcome;
  };

  static constexpr std::size_t kCapacity = 256;  // A stop is taken even when the queue is full.

  // Up to this uptime, which is not above 0, the server's earlier lives may have taken a stop.
  explicit CommandQueue(Duration stopped_before_start) : others_(stopped_before_start) {}

  // Returns the commands that will now never run. `entry` may be among them.
  [[nodiscard]] std::vector<Refused> push(Entry entry, Duration uptime);
  std::optional<Entry> pop();
  void put_back(Entry entry);  // Ahead of all but stops.
  [[nodiscard]] bool may_precede_a_stop(const Entry& entry) const {
    return objection_to_move(entry).has_value();
  }
  // Why the command that was popped last may no longer begin, or "".
  [[nodiscard]] std::string lapse(Duration uptime) const;

 private:
  struct Stop {
    std::string client;
    Instant given_at{};  // By that client's clock.
    Duration arrived = Duration::min();
  };

  [[nodiscard]] std::optional<Outcome> objection_to_move(const Entry& move) const;

  std::list<Entry> waiting_;
  Kind popped_kind_ = Kind::other;
  Duration popped_deadline_{};
  bool stopped_since_pop_ = false;
  Stop newest_;
  Duration others_;  // When the last stop from any other client than that of `newest_` arrived.
};

}  // namespace trainline::devices

#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "device_client/event.h"
#include "device_protocol/outbox.h"

namespace trainline::devices {

// The receiving end of one stream from one server: it drops duplicates, has holes sent again, and
// says so when it cannot. Free of sockets and clocks.
class Feed {
 public:
  struct Plan {
    std::string server;
    Selection selection;
    std::vector<std::string> devices;  // Those to call stale if the server never answers.
    bool horizons = false;
    std::uint32_t introduction_bytes = 0;  // As in Open.
  };
  // Where a call puts its results. While `backlogged`, the feed asks for nothing more, so the
  // server stops within one window. While `busy`, it asks for no more devices' current values, so
  // that changes do not wait behind them.
  struct Sink {
    std::vector<Event>& events;
    Outbox& out;
    bool backlogged = false;
    bool busy = false;
  };

  static constexpr Duration kStaleAfter = 1500ms;

  Feed(std::uint64_t stream, Plan plan, Instant now, Outbox& out);

  void on_begin(const Begin& begin, Instant now, const Sink& sink);
  void on_batch(Batch batch, Instant now, const Sink& sink);
  void on_tick(Instant now, const Sink& sink);
  void acknowledge(Instant now, const Sink& sink);  // If it is due.
  void close(Outbox& out) const;

  // Every device has had either its current values or a stale mark.
  [[nodiscard]] bool settled() const { return settled_; }

 private:
  struct Slot {
    std::string_view device;
    std::string_view property;
    std::uint64_t number = 0;  // Of its last change.
    Reading reading;
    std::string_view unit;
    bool is_doubt_mark = false;
    bool stale = false;

    [[nodiscard]] Event current() const {
      return {Event::Kind::current, device, property, reading, false, unit, is_doubt_mark};
    }
  };

  void open(Instant now, Outbox& out);
  void introduce(DeviceSnapshot device, std::vector<Event>& events);
  void mark_stale(std::vector<Event>& events);
  void caught_up(WallTime as_of, const std::vector<Doubt>& doubts, std::vector<Event>& events);
  [[nodiscard]] Peer peer(Instant now) const;

  std::uint64_t stream_;
  Plan plan_;
  std::unordered_set<std::string> device_names_;  // Of all that have ever been introduced.
  std::unordered_set<std::string> property_names_;
  std::unordered_set<std::string> units_;
  std::vector<std::string_view> known_;    // Those introduced since the stream last began.
  std::vector<std::string_view> devices_;  // Those to call stale: `known_`, when it was last whole.
  std::unordered_map<std::uint32_t, Slot> slots_;

  Incarnation incarnation_{};
  std::uint64_t position_ = 0;
  std::uint64_t round_ = 0;
  std::uint64_t spent_round_ = 0;  // A Begin up to it may be older than what has been shown.
  std::uint64_t acknowledged_ = 0;
  std::size_t unacknowledged_bytes_ = 0;
  std::uint32_t acknowledged_known_ = 0;
  bool introducing_ = false;  // `devices_` lags behind `known_`.
  bool settled_ = false;
  bool stale_ = false;
  bool refreshing_ = false;  // Some slots are still stale.

  Instant heard_;
  Instant opened_{};
  Instant acknowledged_at_{};
  Instant wide_until_{};
  std::optional<Instant> hole_since_;
};

}  // namespace trainline::devices

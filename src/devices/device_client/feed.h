#pragma once

#include <optional>
#include <set>
#include <string>
#include <unordered_map>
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
  };
  // Where a call puts its results. While `backlogged`, the feed asks for nothing more, so the
  // server stops within one window.
  struct Sink {
    std::vector<Event>& events;
    Outbox& out;
    bool backlogged = false;
  };

  static constexpr Duration kStaleAfter = 1500ms;

  Feed(std::uint64_t stream, Plan plan, Instant now, Outbox& out);

  void on_snapshot(Snapshot snapshot, Instant now, const Sink& sink);
  void on_batch(Batch batch, Instant now, const Sink& sink);
  void on_tick(Instant now, const Sink& sink);
  void close(Outbox& out) const;

  // Every device has had either its current values or a stale mark.
  [[nodiscard]] bool settled() const { return incarnation_ != Incarnation{} || stale_; }

 private:
  struct Slot {
    std::string_view device;
    std::string_view property;
    Reading reading;
    bool stale = false;
  };

  void open(Instant now, Outbox& out);
  void acknowledge(Instant now, const Sink& sink);
  void mark_stale(std::vector<Event>& events);
  void caught_up(WallTime as_of, std::vector<Event>& events);
  std::string_view intern(std::string name);
  [[nodiscard]] Peer peer(Instant now) const;

  std::uint64_t stream_;
  Plan plan_;
  std::set<std::string> names_;
  std::vector<std::string_view> devices_;
  std::unordered_map<std::uint32_t, Slot> slots_;

  Incarnation incarnation_{};
  std::uint64_t position_ = 0;
  std::uint64_t round_ = 0;
  std::uint64_t spent_round_ = 0;  // Snapshots up to it may be older than what has been shown.
  std::uint64_t acknowledged_ = 0;
  std::size_t unacknowledged_bytes_ = 0;
  bool stale_ = false;
  bool refreshing_ = false;  // Some slots are still stale.

  Instant heard_;
  Instant opened_{};
  Instant acknowledged_at_{};
  Instant wide_until_{};
  std::optional<Instant> hole_since_;
};

}  // namespace trainline::devices

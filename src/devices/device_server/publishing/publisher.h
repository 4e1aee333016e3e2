#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "device_protocol/outbox.h"
#include "device_sdk/device.h"
#include "device_server/publishing/pause_watch.h"
#include "device_server/publishing/recent_past.h"

namespace trainline::devices {

// A server's current values, its log of recent changes, and the streams that read the log.
// Free of sockets and clocks.
//
// A stream is only a cursor, and never has more than a window of changes unacknowledged. So a
// frozen subscriber holds no memory here, and too little in a broker to make it stall publishers.
class Publisher {
 public:
  struct Limits {
    std::size_t log_bytes = 64 << 20;
    Duration log_age = 30s;
    std::size_t window_bytes = 1 << 20;
    std::size_t batch_bytes = 128 << 10;
    std::size_t streams = 100'000;
    Duration heartbeat = 200ms;
    Duration lease = 10s;
  };

  Publisher(Incarnation incarnation, Limits limits) : incarnation_(incarnation), limits_(limits) {}

  // Gives the properties consecutive slots, and returns the first. `properties` must outlive this.
  std::uint32_t add_device(std::string name, const std::vector<Property>& properties,
                           std::vector<Value> values, WallTime wall);

  // Only before anything has been sent or recorded.
  void replace_first_values(std::uint32_t first_slot, std::vector<Value> values);
  // The hardware is not at the slot's value of that time, but at `instead`, which may be unknown.
  void mark_unreached(std::uint32_t slot, WallTime time, Value instead = {}) {
    unreached_[slot] = {time, std::move(instead)};
    open_goals_.erase(slot);
  }
  // The hardware may not be at `goal`, however often the slot shows it, until it goes on to another
  // known value or gets another mark.
  void mark_goal(std::uint32_t slot, Value goal) { open_goals_[slot] = std::move(goal); }
  void mark_reached(std::uint32_t slot) {
    unreached_.erase(slot);
    open_goals_.erase(slot);
  }
  // The slot's value is vouched for only up to when `source` was last heard from.
  void rely_on(std::uint32_t slot, const std::shared_ptr<const LastHeard>& source);
  // The slot's value is vouched for only up to `until`, for as long as this holds.
  void doubt_after(std::uint32_t slot, WallTime until) { vouched_until_[slot] = until; }
  // To now, if there is one. For runs, a time of over half a second that it has covered stays in
  // doubt.
  void put_off_doubt(std::uint32_t slot, WallTime wall);
  void lift_doubt(std::uint32_t slot, WallTime wall);  // Likewise.
  // Between these two, the history has no value for the readings of the device with that state.
  void on_driver_failed(std::uint32_t state_slot, WallTime wall);
  void on_driver_started(std::uint32_t state_slot);

  // Times rise strictly, unless `wall` steps back by over 0.1 s. The values that are then from the
  // future are published again.
  void publish(std::uint32_t slot, Value value, WallTime wall);
  [[nodiscard]] const std::vector<Change>& latest() const { return latest_; }  // By slot.
  [[nodiscard]] std::uint64_t head() const { return head_; }
  // Appends the changes after `number` that the log still has, but no marks. Flushing trims it.
  void copy_since(std::uint64_t number, std::vector<Change>& out) const;
  // For the history: that values have been in doubt since some earlier time, or no longer are.
  // They have no numbers, and come before the changes that were published after the last flush.
  std::vector<Change> take_doubt_marks() { return std::exchange(doubt_marks_, {}); }
  // The last that the history was given of each slot, whether a change or such a mark.
  [[nodiscard]] std::vector<Change> latest_in_history() const;
  // It has the slots that any stream which wants doubts has selected.
  [[nodiscard]] const RecentPast& past() const { return past_; }

  void on_open(const Peer& from, const Open& open, Instant now);
  void on_ack(const Peer& from, const Ack& ack, Instant now);
  void on_close(const Peer& from, const Close& close);
  // Call soon after any of the above, and several times a heartbeat.
  Outbox flush(Instant now, WallTime wall);

  [[nodiscard]] std::size_t streams() const { return streams_.size(); }

 private:
  struct Device {
    std::string name;
    const std::vector<Property>* properties;
    std::uint32_t first_slot;
  };
  struct Sent {
    std::uint64_t through;
    std::size_t bytes;
  };
  struct Stream {
    Peer peer;
    std::uint64_t id = 0;
    std::uint64_t round = 0;
    Selection selection;         // Without the names that have been found.
    std::uint32_t examined = 0;  // How many of the server's devices it has been matched against.
    std::vector<std::uint32_t> devices;
    std::vector<bool> selected;  // By slot.
    bool begins = false;
    bool wants_doubts = false;
    std::size_t introduction_bytes = 0;
    std::uint32_t known = 0;                   // How many of `devices` have been introduced.
    std::vector<std::uint32_t> introductions;  // `known` after each that is unacknowledged.
    std::uint64_t sent = 0;                    // The last batch's `through`.
    std::uint64_t scanned = 0;                 // Nothing in (sent, scanned] is selected.
    std::vector<Sent> unacknowledged;
    std::size_t window_used = 0;
    Instant heard{};
    Instant beat_due{};
  };

  void follow_clock(WallTime wall);
  void append(std::uint32_t slot, Value value, WallTime wall);
  void vouch();
  [[nodiscard]] const Device& device_of(std::uint32_t slot) const;
  void mark_doubts();
  void add_mark(std::uint32_t slot, Reading reading);
  [[nodiscard]] std::map<std::uint32_t, Reading> doubt_in_readings() const;
  void vouch_only_until(WallTime heard, const std::set<std::uint32_t>& slots);
  // Nothing unless a change that comes now may have happened earlier.
  [[nodiscard]] std::optional<WallTime> held_up_since(std::uint32_t slot) const;
  // Nothing if the slot's value is not in doubt.
  [[nodiscard]] std::optional<WallTime> doubted_since(std::uint32_t slot) const;
  [[nodiscard]] const Change& latest_or_mark(std::uint32_t slot) const;
  [[nodiscard]] const Change& latest_or_renewal(std::uint32_t slot) const;
  [[nodiscard]] Change current(std::uint32_t slot, const Stream& stream) const;
  void select(Stream& stream);
  void add_changes(Stream& stream, Batch& batch) const;
  void introduce(Stream& stream, Batch& batch) const;
  void send_batches(Stream& stream, Instant now, Outbox& out);
  void trim();
  // The log holds the changes in (tail, head].
  [[nodiscard]] std::uint64_t tail() const { return head_ - log_.size(); }

  Incarnation incarnation_;
  Limits limits_;
  std::vector<Device> devices_;
  std::unordered_map<std::string, std::uint32_t> by_name_;
  std::vector<Change> latest_;
  std::deque<Change> log_;
  std::size_t log_bytes_ = 0;
  std::uint64_t head_ = 0;
  WallTime time_{};
  RecentPast past_;
  PauseWatch pauses_;
  WallTime vouched_{};  // All values held up to then, but for `doubts_`.
  std::vector<Doubt> doubts_;
  std::map<std::uint32_t, WallTime> marked_;  // By slot, since when the history has it in doubt.
  std::vector<Change> doubt_marks_;
  std::map<std::uint32_t, Change> last_marks_;
  // A mark that is late gives a value anew after a long doubt, only to streams that want doubts.
  std::map<std::uint32_t, Change> last_renewals_;
  std::map<std::uint32_t, WallTime> failed_at_;  // By the slot of the state.
  bool marks_are_due_ = false;
  std::map<std::uint32_t, WallTime> vouched_until_;
  std::map<std::uint32_t, Reading> unreached_;
  std::map<std::uint32_t, Value> open_goals_;
  std::map<std::shared_ptr<const LastHeard>, std::set<std::uint32_t>> slots_by_source_;
  std::unordered_map<std::uint32_t, std::shared_ptr<const LastHeard>> source_by_slot_;
  std::map<std::pair<std::string, std::uint64_t>, Stream> streams_;
};

}  // namespace trainline::devices

#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "device_protocol/messages.h"
#include "device_server/stores/database.h"

namespace trainline::devices {

// Every change of every property, on disk, for one thread at a time. A row is not a change but a
// block: all that one of a few buckets of devices did between two calls of append().
// Times are comparable only within an era, which ends when the clock steps or the server restarts.
// Methods throw std::runtime_error if the disk fails.
class HistoryStore {
 public:
  struct Name {
    std::string_view device;
    std::string_view property;
  };

  // `slots` names each slot. Past `max_bytes`, the oldest blocks go.
  HistoryStore(const std::filesystem::path& file, std::vector<Name> slots, std::uint64_t max_bytes);
  void add_slots(const std::vector<Name>& slots);  // Until then, their changes are ignored.

  // Call before append(), and after its changes were stamped.
  void on_clock(WallTime wall, Instant now);
  // All or none. They survive a power cut after sync(). Changes may be repeated: appending all
  // current values now and then bounds the search for the one in force at a given time.
  void append(const std::vector<std::vector<Change>>& batches);
  void sync() { database_.sync(); }
  [[nodiscard]] WallTime through() const { return through_; }  // Of what this object has appended.
  // In the order in which they happened. Each era that claims the time has its say. Between eras,
  // the value in force is unknown.
  History read(const HistoryQuery& query);

 private:
  using BySlot = std::vector<std::vector<Reading>>;
  class Page;
  struct Era {
    std::int64_t first_row = 0;  // 0 until it has one.
    std::int64_t last_row = 0;
    WallTime first = WallTime::max();
    WallTime through = WallTime::min();
    bool continues = false;  // A step of the clock began it, so the last one's values still hold.
  };
  struct FileTimes {
    explicit FileTimes(const std::filesystem::path& database);
    WallTime last_written{};
    WallTime oldest_in_folder = WallTime::max();
  };

  void end_older_releases_era();
  std::int64_t next_row();
  void insert(const BySlot& by_slot, WallTime through, Era& era);
  std::vector<Era> eras();
  std::optional<Reading> repeated_later(const Era& era, const HistoryQuery& query);
  std::optional<Reading> last_until(const Era& era, const HistoryQuery& query);
  // Of the last of `eras`.
  std::optional<Reading> in_force(std::span<const Era> eras, const HistoryQuery& query);
  void add_changes(const Era& era, const HistoryQuery& query, WallTime after, Page& page);
  void prune();

  FileTimes file_times_;  // Before this object opened it.
  Database database_;
  std::vector<Name> slots_;
  std::uint64_t max_bytes_;
  WallTime through_{};
  std::uint64_t newest_number_ = 0;
  Era era_;
  std::vector<std::optional<Reading>> latest_;  // By slot. Their blocks may have been pruned.
  std::optional<std::pair<WallTime, Instant>> clocks_;  // As they were last given.
  WallTime steady_until_ = WallTime::min();  // As far as is known, the era has lasted until then.
  std::optional<WallTime> leapt_from_;       // The clock has leapt on from there, during this era.
};

}  // namespace trainline::devices

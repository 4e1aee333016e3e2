#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "device_protocol/messages.h"
#include "device_server/database.h"

namespace trainline::devices {

// Every change of every property, on disk, for one thread at a time. A row is not a change but a
// block: all that one of a few buckets of devices did between two calls of append().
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

  // All or none. They survive a power cut after sync(). Changes may be repeated: appending all
  // current values now and then bounds the search for the one in force at a given time.
  void append(const std::vector<std::vector<Change>>& batches);
  void sync() { database_.sync(); }
  [[nodiscard]] WallTime through() const { return through_; }  // Of what this object has appended.
  History read(const HistoryQuery& query);

 private:
  using BySlot = std::vector<std::vector<Reading>>;

  void insert(const BySlot& by_slot, WallTime through);
  void prune();

  Database database_;
  std::vector<Name> slots_;
  std::uint64_t max_bytes_;
  WallTime through_{};
  std::uint64_t newest_number_ = 0;
};

}  // namespace trainline::devices

#include "device_server/history_store.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/archive.h"
#include "base/crc.h"

namespace trainline::devices {
namespace {

constexpr std::int64_t kBuckets = 16;
constexpr std::size_t kAnswerBytes = 512 << 10;  // Updates and commands wait behind an answer.

// Blocks are encoded field by field, so raise this with any change to Series, Reading or Value.
constexpr int kFormat = 1;
// No change in a block is later than through_ns, and no new one is earlier than the last block's,
// unless the clock has stepped back.
constexpr const char* kSchema = R"(
  CREATE TABLE IF NOT EXISTS blocks (bucket INTEGER, through_ns INTEGER, series BLOB);
  CREATE INDEX IF NOT EXISTS blocks_by_time ON blocks (bucket, through_ns);
)";

struct Series {
  std::string device;
  std::string property;
  std::string readings;  // Encoded, so that a query skips the other series cheaply.
};
using Block = std::vector<Series>;

std::int64_t bucket_of(std::string_view device) {
  return crc32c(std::as_bytes(std::span(device))) % kBuckets;
}

std::vector<Reading> readings_in(std::string_view bytes, const HistoryQuery& query) {
  const auto block = from_archive<Block>(bytes);
  if (!block) throw std::runtime_error("a block of the history is damaged");
  for (const Series& series : *block) {
    if (series.device != query.device || series.property != query.property) continue;
    auto readings = from_archive<std::vector<Reading>>(series.readings);
    if (!readings) throw std::runtime_error("a block of the history is damaged");
    return std::move(*readings);
  }
  return {};
}

}  // namespace

HistoryStore::HistoryStore(const std::filesystem::path& file, std::vector<Name> slots,
                           std::uint64_t max_bytes)
    : database_(file, kFormat, kSchema), slots_(std::move(slots)), max_bytes_(max_bytes) {}

void HistoryStore::add_slots(const std::vector<Name>& slots) {
  slots_.insert(slots_.end(), slots.begin(), slots.end());
}

void HistoryStore::append(const std::vector<std::vector<Change>>& batches) {
  if (batches.empty()) return;
  WallTime through = through_;
  std::uint64_t newest_number = newest_number_;
  database_.transaction([&] {
    prune();
    BySlot by_slot(slots_.size());
    for (const auto& batch : batches) {
      for (const Change& change : batch) {
        if (change.slot >= by_slot.size()) continue;
        const bool stepped_back = change.number > newest_number && change.reading.time < through;
        if (stepped_back) insert(std::exchange(by_slot, BySlot(slots_.size())), through);
        through = stepped_back ? change.reading.time : std::max(through, change.reading.time);
        newest_number = std::max(newest_number, change.number);
        by_slot[change.slot].push_back(change.reading);
      }
    }
    insert(by_slot, through);
  });
  through_ = through;
  newest_number_ = newest_number;
}

void HistoryStore::insert(const BySlot& by_slot, WallTime through) {
  std::array<Block, kBuckets> blocks;
  for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
    if (by_slot[slot].empty()) continue;
    const auto [device, property] = slots_[slot];
    blocks[bucket_of(device)].push_back(
        {std::string(device), std::string(property), to_archive(by_slot[slot])});
  }
  for (std::int64_t bucket = 0; bucket < kBuckets; ++bucket) {
    if (blocks[bucket].empty()) continue;
    const std::string bytes = to_archive(blocks[bucket]);
    database_.run("INSERT INTO blocks VALUES (?, ?, ?)",
                  {bucket, through.time_since_epoch().count(), std::as_bytes(std::span(bytes))});
  }
}

void HistoryStore::prune() {
  for (bool full = true; full;) {
    database_.run(
        "SELECT (page_count - freelist_count) * page_size > ? AND EXISTS (SELECT 1 FROM blocks) "
        "FROM pragma_page_count, pragma_freelist_count, pragma_page_size",
        {static_cast<std::int64_t>(max_bytes_)}, [&](const Database::Row& row) {
          full = row.integer(0) != 0;
          return false;
        });
    if (full) {
      database_.run("DELETE FROM blocks WHERE rowid < (SELECT min(rowid) FROM blocks) + ?",
                    {kBuckets});
    }
  }
}

History HistoryStore::read(const HistoryQuery& query) {
  History history;
  std::optional<Reading> in_force;
  WallTime newest = query.from;
  std::size_t bytes = 0;
  const auto take = [&](const Database::Row& row) {
    for (Reading& reading : readings_in(row.bytes(0), query)) {
      if (reading.time <= query.from) {
        if (!in_force || reading.time > in_force->time) in_force = std::move(reading);
      } else if (reading.time > newest && reading.time <= query.to) {
        history.truncated = bytes >= kAnswerBytes;
        if (history.truncated) return;
        newest = reading.time;
        bytes += sizeof reading + payload_bytes(reading.value);
        history.readings.push_back(std::move(reading));
      }
    }
  };
  const std::initializer_list<Database::Parameter> where = {bucket_of(query.device),
                                                            query.from.time_since_epoch().count()};
  database_.run(
      "SELECT series, through_ns FROM blocks WHERE bucket = ? AND through_ns > ? "
      "ORDER BY through_ns",
      where, [&](const Database::Row& row) {
        take(row);
        return !history.truncated && WallTime(Duration(row.integer(1))) <= query.to;
      });
  if (!in_force) {
    database_.run(
        "SELECT series FROM blocks WHERE bucket = ? AND through_ns <= ? ORDER BY through_ns DESC",
        where, [&](const Database::Row& row) {
          take(row);
          return !in_force;
        });
  }
  if (in_force) history.readings.insert(history.readings.begin(), std::move(*in_force));
  return history;
}

}  // namespace trainline::devices

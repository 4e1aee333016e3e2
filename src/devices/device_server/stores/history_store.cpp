#include "device_server/stores/history_store.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "base/archive.h"
#include "base/crc.h"

namespace trainline::devices {
namespace {

constexpr std::int64_t kBuckets = 16;
constexpr Duration kShortestLeap = 1s;
// A doubt is recorded only once it has lasted a while, and dated back to its start.
constexpr Duration kMostBackdated = 1s;
constexpr Duration kAllRepeatedWithin = 11min;
constexpr std::size_t kAnswerBytes = 512 << 10;  // Updates and commands wait behind an answer.

// Blocks are encoded field by field, so raise this with any change to Series, Reading or Value.
constexpr int kFormat = 1;
// No change in a block is later than through_ns, and no new one is earlier than the last block's of
// its era. All that releases up to 0.3.1 wrote counts as one era.
constexpr const char* kSchema = R"(
  CREATE TABLE IF NOT EXISTS blocks (bucket INTEGER, through_ns INTEGER, series BLOB);
  CREATE INDEX IF NOT EXISTS blocks_by_time ON blocks (bucket, through_ns);
  CREATE TABLE IF NOT EXISTS eras (first_row INTEGER PRIMARY KEY, first_ns INTEGER,
                                   through_ns INTEGER, continues INTEGER);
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

std::int64_t nanoseconds(WallTime time) { return time.time_since_epoch().count(); }

}  // namespace

HistoryStore::FileTimes::FileTimes(const std::filesystem::path& database) {
  const std::string name = database.filename();
  for (const auto& entry : std::filesystem::directory_iterator(database.parent_path())) {
    std::error_code error;
    if (!entry.is_regular_file(error)) continue;
    const auto written = entry.last_write_time(error);
    if (error) continue;
    const WallTime time = std::chrono::file_clock::to_sys(written);
    oldest_in_folder = std::min(oldest_in_folder, time);
    if (entry.path().filename() == name || entry.path().filename() == name + "-wal") {
      last_written = std::max(last_written, time);
    }
  }
}

// One answer, as it fills.
class HistoryStore::Page {
 public:
  explicit Page(const std::optional<Bookmark>& after) {
    history.end = after.value_or(Bookmark{0, WallTime::min()});
  }

  void add(const Era& era, Reading reading) {
    if (reading.time == history.end.time) return;  // Eras repeat the values that they begin with.
    history.truncated = bytes_ >= kAnswerBytes;
    if (history.truncated) return;
    bytes_ += sizeof reading + payload_bytes(reading.value);
    history.end = {era.first_row, reading.time};
    history.readings.push_back(std::move(reading));
  }

  History history;

 private:
  std::size_t bytes_ = 0;
};

HistoryStore::HistoryStore(const std::filesystem::path& file, std::vector<Name> slots,
                           std::uint64_t max_bytes)
    : file_times_(file),
      database_(file, kFormat, kSchema),
      slots_(std::move(slots)),
      max_bytes_(max_bytes) {
  if (next_row() > 1 && eras().back().first_row == 0) end_older_releases_era();
}

// Its blocks tell only of its last change, which may be long before its end. The file's time tells
// more, but only at the first opening, and not if it is of a wrong clock or of a copy. A server
// writes some files only before its first change, so in a copy alone are all of them later.
void HistoryStore::end_older_releases_era() {
  WallTime changed{};
  database_.run("SELECT max(through_ns) FROM blocks", {}, [&](const Database::Row& row) {
    changed = WallTime(Duration(row.integer(0)));
    return false;
  });
  const auto [written, oldest] = file_times_;
  const bool tells = oldest <= changed && written < std::chrono::system_clock::now();
  database_.run(
      "INSERT INTO eras VALUES (0, ?, ?, 0) ON CONFLICT (first_row) "
      "DO UPDATE SET through_ns = excluded.through_ns WHERE through_ns < ?",
      {nanoseconds(WallTime::min()), nanoseconds(tells ? std::max(changed, written) : changed),
       nanoseconds(changed)});
}

void HistoryStore::add_slots(const std::vector<Name>& slots) {
  slots_.insert(slots_.end(), slots.begin(), slots.end());
}

void HistoryStore::on_clock(WallTime wall, Instant now) {
  const auto before = std::exchange(clocks_, std::pair(wall, now));
  if (leapt_from_) return;
  const WallTime expected = before ? before->first + (now - before->second) : wall;
  if (wall - expected > kShortestLeap) leapt_from_ = expected;
  steady_until_ = std::min(wall, expected);
}

void HistoryStore::append(const std::vector<std::vector<Change>>& batches) {
  if (batches.empty() && (era_.first_row == 0 || steady_until_ <= era_.through)) return;
  WallTime through = through_;
  std::uint64_t newest_number = newest_number_;
  Era era = era_;
  std::optional<WallTime> leapt_from = leapt_from_;
  database_.transaction([&] {
    prune();
    BySlot by_slot(batches.empty() ? 0 : slots_.size());
    for (const Change& change : std::views::join(batches)) {
      if (change.slot >= by_slot.size()) continue;
      const WallTime time = change.reading.time;
      if (change.number > newest_number && (time < through || time > leapt_from.value_or(time))) {
        insert(std::exchange(by_slot, BySlot(slots_.size())), through, era);
        era = {.continues = true};
        through = time;
        leapt_from.reset();
      }
      if (era.first == WallTime::max()) era.first = time;
      through = std::max(through, time);
      newest_number = std::max(newest_number, change.number);
      by_slot[change.slot].push_back(change.reading);
    }
    era.through = std::max(era.through, steady_until_);
    insert(by_slot, through, era);
  });
  through_ = through;
  newest_number_ = newest_number;
  era_ = era;
  leapt_from_ = leapt_from;
}

std::int64_t HistoryStore::next_row() {
  std::int64_t last = 0;
  database_.run("SELECT coalesce(max(rowid), 0) FROM blocks", {}, [&](const Database::Row& row) {
    last = row.integer(0);
    return false;
  });
  return last + 1;
}

void HistoryStore::insert(const BySlot& by_slot, WallTime through, Era& era) {
  const std::int64_t row = next_row();  // It starts at 1 again if every block was pruned.
  if (era.first_row == 0 || era.first_row > row) era.first_row = row;
  era.through = std::max(era.through, through);
  database_.run("DELETE FROM eras WHERE first_row >= ?", {era.first_row});
  database_.run("INSERT INTO eras VALUES (?, ?, ?, ?)",
                {era.first_row, nanoseconds(era.first), nanoseconds(era.through),
                 std::int64_t{era.continues}});
  latest_.resize(slots_.size());
  std::array<Block, kBuckets> blocks;
  for (std::size_t slot = 0; slot < by_slot.size(); ++slot) {
    if (by_slot[slot].empty()) continue;
    latest_[slot] = by_slot[slot].back();
    const auto [device, property] = slots_[slot];
    blocks[bucket_of(device)].push_back(
        {std::string(device), std::string(property), to_archive(by_slot[slot])});
  }
  for (std::int64_t bucket = 0; bucket < kBuckets; ++bucket) {
    if (blocks[bucket].empty()) continue;
    const std::string bytes = to_archive(blocks[bucket]);
    database_.run("INSERT INTO blocks VALUES (?, ?, ?)",
                  {bucket, nanoseconds(through), std::as_bytes(std::span(bytes))});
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
      database_.run(
          "DELETE FROM eras WHERE first_row < (SELECT max(first_row) FROM eras "
          "WHERE first_row <= (SELECT min(rowid) FROM blocks))");
    }
  }
}

std::vector<HistoryStore::Era> HistoryStore::eras() {
  std::vector<Era> eras{{.first = WallTime::min()}};  // It has all blocks, until an era is noted.
  database_.run("SELECT * FROM eras ORDER BY first_row", {}, [&](const Database::Row& row) {
    eras.back().last_row = row.integer(0) - 1;
    eras.push_back({row.integer(0), 0, WallTime(Duration(row.integer(1))),
                    WallTime(Duration(row.integer(2))), row.integer(3) != 0});
    return true;
  });
  eras.back().last_row = INT64_MAX;
  eras.back().through = WallTime::max();
  if (eras.size() > 1) eras.erase(eras.begin());
  return eras;
}

std::optional<Reading> HistoryStore::last_until(const Era& era, const HistoryQuery& query) {
  std::optional<Reading> last;
  if (era.first > query.from) return last;
  const auto take = [&](const Database::Row& row) {
    for (Reading& reading : readings_in(row.bytes(0), query)) {
      if (reading.time <= query.from && (!last || reading.time > last->time)) {
        last = std::move(reading);
      }
    }
    return !last;
  };
  const std::int64_t bucket = bucket_of(query.device);
  const std::int64_t from = nanoseconds(std::min(query.from, era.through));
  database_.run(
      "SELECT series, through_ns FROM blocks WHERE bucket = ? AND through_ns > ? AND through_ns <= "
      "? "
      "AND +rowid BETWEEN ? AND ? ORDER BY through_ns",
      {bucket, from, nanoseconds(era.through), era.first_row, era.last_row},
      [&](const Database::Row& row) {
        take(row);
        return Duration(row.integer(1)) - kMostBackdated <= Duration(from);
      });
  if (last) return last;
  database_.run(
      "SELECT series FROM blocks WHERE bucket = ? AND through_ns BETWEEN ? AND ? "
      "AND +rowid BETWEEN ? AND ? ORDER BY through_ns DESC",
      {bucket, nanoseconds(era.first), from, era.first_row, era.last_row}, take);
  return last;
}

std::optional<Reading> HistoryStore::repeated_later(const Era& era, const HistoryQuery& query) {
  std::optional<Reading> next;
  std::optional<WallTime> first_block;
  database_.run(
      "SELECT series, through_ns FROM blocks WHERE bucket = ? AND through_ns BETWEEN ? AND ? "
      "AND +rowid BETWEEN ? AND ? ORDER BY through_ns",
      {bucket_of(query.device), nanoseconds(query.from), nanoseconds(era.through), era.first_row,
       era.last_row},
      [&](const Database::Row& row) {
        std::vector<Reading> readings = readings_in(row.bytes(0), query);
        if (!readings.empty()) next = std::move(readings.front());
        const WallTime through{Duration(row.integer(1))};
        first_block = first_block.value_or(through);
        return !next && through - *first_block < kAllRepeatedWithin;
      });
  for (std::size_t slot = 0; !next && slot < latest_.size(); ++slot) {
    const auto [device, property] = slots_[slot];
    if (device == query.device && property == query.property) next = latest_[slot];
  }
  return next && next->time <= query.from ? next : std::nullopt;
}

std::optional<Reading> HistoryStore::in_force(std::span<const Era> eras,
                                              const HistoryQuery& query) {
  if (eras.back().first > query.from) return std::nullopt;
  if (eras.back().through < query.from) return Reading{eras.back().through + 1ns};
  for (std::size_t at = eras.size(); at-- != 0;) {
    if (auto reading = last_until(eras[at], query)) return reading;
    if (!eras[at].continues) break;
  }
  return repeated_later(eras.back(), query);
}

void HistoryStore::add_changes(const Era& era, const HistoryQuery& query, WallTime after,
                               Page& page) {
  database_.run(
      "SELECT series, through_ns FROM blocks WHERE bucket = ? AND through_ns BETWEEN ? AND ? "
      "AND +rowid BETWEEN ? AND ? ORDER BY through_ns",
      {bucket_of(query.device), nanoseconds(std::max(after, era.first)), nanoseconds(era.through),
       era.first_row, era.last_row},
      [&](const Database::Row& row) {
        for (Reading& reading : readings_in(row.bytes(0), query)) {
          if (reading.time <= after || reading.time > query.to) continue;
          after = reading.time;
          page.add(era, std::move(reading));
        }
        return !page.history.truncated &&
               WallTime(Duration(row.integer(1))) - kMostBackdated <= query.to;
      });
}

History HistoryStore::read(const HistoryQuery& query) {
  const std::vector<Era> all = eras();
  // If `from` is in no era, the one that ended last before it says since when it is unknown.
  WallTime nearest = WallTime::min();
  for (const Era& era : all) {
    if (era.first <= query.from) nearest = std::max(nearest, std::min(era.through, query.from));
  }
  Page page(query.after);
  for (std::size_t at = 0; at < all.size() && !page.history.truncated; ++at) {
    const Era& era = all[at];
    if (era.first > query.to || era.through < nearest) continue;
    if (!query.after || era.first_row > query.after->row) {
      if (auto first = in_force(std::span(all).first(at + 1), query)) {
        page.add(era, std::move(*first));
      }
      add_changes(era, query, query.from, page);
    } else if (era.first_row == query.after->row) {
      add_changes(era, query, std::max(query.from, query.after->time), page);
    }
  }
  return std::move(page.history);
}

}  // namespace trainline::devices

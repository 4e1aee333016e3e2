#include "control/log/catalog_keeper.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

#include "catalog/format.h"

namespace trainline {
namespace {

constexpr std::size_t kMostQueued = 20'000;
constexpr std::ptrdiff_t kMostInEntry = 1000;
constexpr std::size_t kMostBytesInEntry = 1 << 20;  // Unless it is a single command.
constexpr std::size_t kMostBusyWriters = 64;        // The entries of older ones have been lost.
constexpr std::size_t kBulkFrom = 256 << 10;
constexpr unsigned kMostAppending = 8;
// Every entry costs several fsyncs and goes to every node, so commands wait to share one. They wait
// longer while they come in crowds, as verdicts do at high train rates.
constexpr Duration kBatchFor = 10ms;
constexpr Duration kBatchCrowdsFor = 50ms;
constexpr std::ptrdiff_t kCrowd = 4;
constexpr Duration kOvertakeAfter = 100ms;  // An append that a dead leader swallowed hangs.
constexpr Duration kKeepAlive = 400ms;
constexpr Duration kLongestNap = 250ms;  // ReplicatedLog::kFence allows for this much.
constexpr std::size_t kEntryOverhead = 256;
constexpr std::size_t kCompactFrom = 512 << 10;
constexpr std::size_t kMostGrowth = 8 << 20;  // Of the log's store, beside snapshots and entries.

void require_own_format(std::string_view what, std::uint64_t index, std::string_view stored) {
  if (is_readable_format(stored)) return;
  throw std::runtime_error(
      fmt::format("{} {} of the catalog was written by another version of Trainline (this one "
                  "reads formats up to {}). Run that version",
                  what, index, kFormatMark));
}

// An entry costs every node more than a verdict does. So sources' blocks go with the detector's
// next.
constexpr Duration kAwaitDetectorFor = 50ms;

bool is_block_of_a_source(const Catalog& catalog, const Command& command) {
  const auto* decide = std::get_if<Decide>(&command);
  const Run* track = decide == nullptr ? nullptr : catalog.find(decide->run);
  return track != nullptr && track->settings.source && decide->verdict.trains() > 1;
}

}  // namespace

CatalogKeeper::CatalogKeeper(Host& host, ReplicatedLog& log, CatalogFile& file,
                             Catalog::Observer observer)
    : host_(host),
      log_(log),
      observer_(std::move(observer)),
      copy_(host, file, catalog_),
      own_barrier_(host.random()) {}

void CatalogKeeper::propose(std::vector<Command> commands) {
  if (!confirmed_ || queue_.size() + commands.size() > kMostQueued) return;
  propose_even_if_unconfirmed(std::move(commands));
}

void CatalogKeeper::propose_even_if_unconfirmed(std::vector<Command> commands) {
  std::erase_if(commands, [this](const Command& command) {
    const std::optional<BulkKey> key = bulk_key_of(command);
    return key &&
           (bulk_under_way_.contains(*key) || std::ranges::count(queue_, key, bulk_key_of) != 0);
  });
  if (queue_.size() < kMostQueued) std::ranges::move(commands, std::back_inserter(queue_));
  flush();
}

std::optional<CatalogKeeper::BulkKey> CatalogKeeper::bulk_key_of(const Command& command) {
  if (const auto* record = std::get_if<RecordReadings>(&command)) {
    return BulkKey{raw(record->run), raw(record->readings.first)};
  }
  const auto* part = std::get_if<RestorePart>(&command);
  return part != nullptr ? std::optional(BulkKey{0, part->offset}) : std::nullopt;
}

bool CatalogKeeper::is_needless(const Command& command) const {
  if (const auto* record = std::get_if<RecordReadings>(&command)) {
    const Run* run = catalog_.find(record->run);
    return run != nullptr && record->readings.first < run->unread;
  }
  const auto* decide = std::get_if<Decide>(&command);
  return decide != nullptr && catalog_.is_closed(decide->verdict.train_key(decide->run));
}

void CatalogKeeper::on_tick(bool may_compact) {
  if (!std::exchange(started_, true)) log_.start(*this);
  if (confirmed_) copy_.disregard_other_hall();
  copy_.advance(true);
  const Instant now = host_.now();
  const bool is_quiet = caught_up_ ? now - std::max(applied_, appended_) > kKeepAlive
                                   : now - appended_ > kOvertakeAfter;
  if (queue_.empty() && is_quiet) queue_.emplace_back(Barrier{own_barrier_});
  flush();
  if (may_compact && (log_bytes_ > std::max(kCompactFrom, snapshot_bytes_) ||
                      log_.growth() > kMostGrowth + 3 * snapshot_bytes_)) {
    std::string snapshot = catalog_.snapshot();
    snapshot_bytes_ = snapshot.size();
    log_bytes_ = 0;
    log_.compact(catalog_.index(), std::move(snapshot));
  }
}

void CatalogKeeper::on_entry(std::uint64_t index, std::string_view entry) {
  check(index == catalog_.index() + old_entries_.size() + 1, "the log has no gaps");
  require_own_format("log entry", index, entry);
  notice_absence();
  applied_ = host_.now();
  asleep_when_applied_ = time_asleep();
  log_bytes_ += entry.size() + kEntryOverhead;
  if (format_of(entry) != kCatalogFormat) {
    old_entries_.emplace_back(entry);
    return;
  }
  if (!old_entries_.empty()) apply_old_entries();
  const std::uint64_t history = catalog_.history();
  CatalogFeed::Effects effects;
  bool restored = false;
  catalog_.apply(entry, [&](const Command& command) {
    effects.note(command, catalog_);
    const auto* barrier = std::get_if<Barrier>(&command);
    if (barrier != nullptr && barrier->token == own_barrier_ && !caught_up_) {
      caught_up_ = true;
      caught_up_at_ = index;
      caught_up_since_ = applied_;
    }
    const bool begins = std::holds_alternative<BeginEpoch>(command);
    if (caught_up_ && (begins || std::holds_alternative<CallEpoch>(command))) {
      confirmed_ = begins;
      has_read_a_call_ = !begins;
      caught_up_at_ = index;
      forget_writes();
    }
    restored |= replaces_the_catalog(command);
    observer_(command);
  });
  if (catalog_.log_end().index == index && std::erase(busy_writers_, catalog_.writer()) != 0) {
    free_writers_.push_back(catalog_.writer());
  }
  feed_.add(history, entry, std::move(effects));
  if (restored) {
    copy_.on_replaced();
  } else {
    copy_.on_entry(entry);
  }
  if (is_confirmed()) feed_.subscribe_deferred();
}

void CatalogKeeper::apply_old_entries() {
  catalog_.apply_old(std::exchange(old_entries_, {}));
  copy_.on_replaced();
  feed_.start_again();
}

void CatalogKeeper::on_snapshot(std::uint64_t index, std::string_view snapshot) {
  old_entries_.clear();
  if (index != 0) require_own_format("snapshot", index, snapshot);
  std::optional<Catalog> stored = index == 0 ? Catalog{} : Catalog::from_snapshot(snapshot);
  if (!stored) {
    throw std::runtime_error(fmt::format("snapshot {} of the catalog is damaged", index));
  }
  if (index == 0 || !stored->continues(catalog_.log_end()) ||
      stored->identity() != catalog_.identity()) {
    copy_.hold_on_to_live();
    feed_.unsubscribe_all();
  }
  catalog_ = std::move(*stored);
  copy_.on_replaced();
  check(catalog_.index() == index, "a snapshot is stored under its own index");
  log_bytes_ = 0;
  snapshot_bytes_ = snapshot.size();
  catch_up_again();
  feed_.start_again();
}

Duration CatalogKeeper::time_asleep() const {
  return host_.wall().time_since_epoch() - host_.now().time_since_epoch();
}

void CatalogKeeper::notice_absence() {
  if (confirmed_ && (!has_quorum() || abs(time_asleep() - asleep_when_applied_) > kLongestNap)) {
    catch_up_again();
  }
}

void CatalogKeeper::catch_up_again() {
  caught_up_ = confirmed_ = has_read_a_call_ = false;
  own_barrier_ = host_.random();
  forget_writes();
}

void CatalogKeeper::forget_writes() {
  free_writers_.clear();
  busy_writers_.clear();
  queue_.clear();
}

bool CatalogKeeper::has_quorum() const {
  return caught_up_ && host_.now() - applied_ < ReplicatedLog::kUnwritableAfter;
}

// A writer is used again only once its last entry has been read. The next one's basis then includes
// that entry, so no log can have a writer's later entry without its earlier ones.
std::uint64_t CatalogKeeper::take_writer() {
  std::uint64_t writer = host_.random();
  if (!free_writers_.empty()) {
    writer = free_writers_.back();
    free_writers_.pop_back();
  }
  if (busy_writers_.size() == kMostBusyWriters) busy_writers_.erase(busy_writers_.begin());
  busy_writers_.push_back(writer);
  return writer;
}

void CatalogKeeper::flush() {
  notice_absence();
  const Instant now = host_.now();
  const bool has_room = std::ssize(queue_) < kMostInEntry;
  Duration batch_for = crowded_ && has_room ? kBatchCrowdsFor : kBatchFor;
  if (has_room && std::ranges::all_of(queue_, [this](const Command& it) {
        return is_block_of_a_source(catalog_, it);
      })) {
    batch_for = std::max(batch_for, kAwaitDetectorFor);
  }
  if (!started_ || appending_ >= kMostAppending ||
      now - appended_ < (appending_ == 0 ? batch_for : kOvertakeAfter)) {
    return;
  }
  std::erase_if(queue_, std::bind_front(&CatalogKeeper::is_needless, this));
  if (queue_.empty()) return;

  const WallTime wall = host_.wall();
  for (Command& command : queue_) {
    auto* decide = std::get_if<Decide>(&command);
    if (decide == nullptr) continue;
    decide->verdict.decided_at = wall;
    if (decide->times.began == WallTime{}) continue;
    decide->times.control = host_.self().index;
    decide->times.commit = commit_time_;
  }
  std::ptrdiff_t count = std::min(std::ssize(queue_), kMostInEntry);
  const std::uint64_t writer = take_writer();
  std::string entry;
  for (;; count /= 2) {
    entry = encode_entry({host_.random(),
                          {queue_.begin(), queue_.begin() + count},
                          writer,
                          catalog_.log_end(),
                          catalog_.identity()});
    if (count == 1 || entry.size() <= kMostBytesInEntry) break;
  }
  std::vector<std::multiset<BulkKey>::iterator> bulk;
  for (const Command& command : std::span(queue_).first(count)) {
    const std::optional<BulkKey> key = bulk_key_of(command);
    if (key && entry.size() >= kBulkFrom) bulk.push_back(bulk_under_way_.insert(*key));
  }
  queue_.erase(queue_.begin(), queue_.begin() + count);
  crowded_ = count >= kCrowd;
  ++appending_;
  appended_ = now;
  log_.append(std::move(entry), [this, now, bulk = std::move(bulk)](bool committed) {
    if (committed) commit_time_ = host_.now() - now;
    for (const auto& it : bulk) bulk_under_way_.erase(it);
    --appending_;
    flush();
  });
}

}  // namespace trainline

#include "control/catalog_keeper.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

#include "catalog/format.h"

namespace trainline {
namespace {

constexpr std::size_t kMostQueued = 20'000;
constexpr std::size_t kMostInEntry = 1000;
constexpr unsigned kMostAppending = 8;
// Every entry goes to every node, so at high train rates verdicts wait this long to share one.
constexpr Duration kBatchFor = 10ms;
constexpr Duration kOvertakeAfter = 100ms;  // An append that a dead leader swallowed hangs.
constexpr Duration kKeepAlive = 400ms;
constexpr Duration kUnwritableAfter = 1500ms;
constexpr std::size_t kEntryOverhead = 256;
constexpr std::size_t kCompactFrom = 512 << 10;

void require_own_format(std::string_view what, std::uint64_t index, std::string_view stored) {
  if (is_readable_format(stored)) return;
  throw std::runtime_error(
      fmt::format("{} {} of the catalog was written by another version of Trainline (this one "
                  "reads formats up to {}). Run that version",
                  what, index, kFormatMark));
}

}  // namespace

CatalogKeeper::CatalogKeeper(Host& host, ReplicatedLog& log, Catalog::Observer observer)
    : host_(host), log_(log), observer_(std::move(observer)), own_barrier_(host.random()) {}

void CatalogKeeper::propose(std::vector<Command> commands) {
  if (queue_.size() + commands.size() > kMostQueued) return;
  std::ranges::move(commands, std::back_inserter(queue_));
  flush();
}

void CatalogKeeper::on_tick(bool may_compact) {
  if (!std::exchange(started_, true)) log_.start(*this);
  const Instant now = host_.now();
  const bool is_quiet = caught_up_ ? now - std::max(applied_, appended_) > kKeepAlive
                                   : now - appended_ > kOvertakeAfter;
  if (queue_.empty() && is_quiet) queue_.emplace_back(Barrier{own_barrier_});
  flush();
  if (may_compact && log_bytes_ > std::max(kCompactFrom, snapshot_bytes_)) {
    std::string snapshot = catalog_.snapshot();
    snapshot_bytes_ = snapshot.size();
    log_bytes_ = 0;
    log_.compact(catalog_.index(), std::move(snapshot));
  }
}

void CatalogKeeper::on_entry(std::uint64_t index, std::string_view entry) {
  check(index == catalog_.index() + 1, "the log has no gaps");
  require_own_format("log entry", index, entry);
  applied_ = host_.now();
  log_bytes_ += entry.size() + kEntryOverhead;
  CatalogEntry passed_on{catalog_.history(), index, std::string(entry)};
  CatalogFeed::Audience audience{};
  catalog_.apply(entry, [&](const Command& command) {
    audience = std::max(audience, CatalogFeed::audience_of(command));
    const auto* barrier = std::get_if<Barrier>(&command);
    if (barrier != nullptr && barrier->token == own_barrier_) caught_up_ = true;
    observer_(command);
  });
  feed_.add(std::move(passed_on), audience);
}

void CatalogKeeper::on_snapshot(std::uint64_t index, std::string_view snapshot) {
  if (index != 0) require_own_format("snapshot", index, snapshot);
  std::optional<Catalog> stored = index == 0 ? Catalog{} : Catalog::from_snapshot(snapshot);
  if (!stored) {
    throw std::runtime_error(fmt::format("snapshot {} of the catalog is damaged", index));
  }
  catalog_ = std::move(*stored);
  check(catalog_.index() == index, "a snapshot is stored under its own index");
  log_bytes_ = 0;
  snapshot_bytes_ = snapshot.size();
  caught_up_ = false;
  own_barrier_ = host_.random();
  feed_.start_again();
}

bool CatalogKeeper::writable() const {
  return caught_up_ && host_.now() - applied_ < kUnwritableAfter;
}

void CatalogKeeper::flush() {
  const Instant now = host_.now();
  if (!started_ || appending_ >= kMostAppending ||
      now - appended_ < (appending_ == 0 ? kBatchFor : kOvertakeAfter)) {
    return;
  }
  std::erase_if(queue_, [this](const Command& command) {
    const auto* decide = std::get_if<Decide>(&command);
    return decide != nullptr && catalog_.is_closed({decide->run, decide->verdict.train});
  });
  if (queue_.empty()) return;

  const auto end =
      queue_.begin() + static_cast<std::ptrdiff_t>(std::min(queue_.size(), kMostInEntry));
  LogEntry entry{
      host_.random(), {std::move_iterator(queue_.begin()), std::move_iterator(end)}, own_barrier_};
  queue_.erase(queue_.begin(), end);
  const WallTime wall = host_.wall();
  for (Command& command : entry.commands) {
    if (auto* decide = std::get_if<Decide>(&command)) decide->verdict.decided_at = wall;
  }
  ++appending_;
  appended_ = now;
  log_.append(encode_entry(entry), [this](bool /*committed*/) {
    --appending_;
    flush();
  });
}

}  // namespace trainline

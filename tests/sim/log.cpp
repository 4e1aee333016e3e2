#include "sim/log.h"

#include <algorithm>
#include <utility>

#include "base/crc.h"

namespace trainline::sim {
namespace {

constexpr Duration kKeepsUpWithin = 100ms;
constexpr Duration kPoll = 50ms;

}  // namespace

bool Log::has_majority(const Machine& from) const {
  const auto voters = std::ranges::count_if(machines_, [&](const Machine* other) {
    return other->process != nullptr && other->process->running() &&
           network_.open_both_ways(from, *other);
  });
  return world_.now() >= stalled_until_ && 2 * voters > std::ssize(machines_);
}

void Log::commit(std::string entry) {
  world_.witness(crc32c(std::as_bytes(std::span(entry))));
  on_commit(entries_.emplace_back(std::move(entry)));
  if (options_.compact_every != 0 && entries_.size() % options_.compact_every == 0) {
    compact(entries_.size(), take_snapshot());
  }
  for (Member& member : members_) member.wake();
}

void Log::commit_late(const Machine& from, std::string entry) {
  world_.after(world_.random.between(0s, 2s),
               [this, &from, entry = std::move(entry), then = roll_backs_] {
                 if (then == roll_backs_ && has_majority(from)) commit(entry);
               });
}

void Log::roll_back(Image image) {
  on_roll_back(image);
  ++roll_backs_;
  entries_ = std::move(image.entries);
  compact(image.snapshot_index, std::move(image.snapshot));
  for (Member& member : members_) {
    // The fence is always kept in a real hall. It is skipped when every running node has read
    // further than the old log, to test that their entries' basis protects the log as well.
    if (member.could_write_to(entries_.size())) {
      fenced_until_ = world_.now() + ReplicatedLog::kFence;
      stall(ReplicatedLog::kFence);
    }
    member.rewind();
    member.wake();
  }
}

void Log::Member::start(Reader& reader) {
  reader_ = &reader;
  wake();
}

// An append that has left the process commits even if the process dies.
void Log::Member::append(std::string entry, std::function<void(bool)> done) {
  if (log_.loses && log_.loses(entry)) {
    return process_.after(kAppendTimeout, [done = std::move(done)] { done(false); });
  }
  Append append{std::move(entry), std::move(done), log_.world_.now() + kAppendTimeout,
                log_.roll_backs_};
  if (log_.world_.random.percent(log_.options_.flaky_percent) && !rewound_) {
    return give_up(std::move(append));
  }
  log_.world_.after(log_.latency(),
                    [this, append = std::move(append)]() mutable { attempt(std::move(append)); });
}

void Log::Member::attempt(Append append) {
  if (append.roll_backs != log_.roll_backs_) {
    process_.after(log_.latency(), [done = std::move(append.done)] { done(false); });
  } else if (log_.has_majority(process_.machine())) {
    log_.commit(std::move(append.entry));
    process_.after(log_.latency(), [done = std::move(append.done)] { done(true); });
  } else if (log_.world_.now() >= append.deadline) {
    give_up(std::move(append));
  } else {
    log_.world_.after(kPoll,
                      [this, append = std::move(append)]() mutable { attempt(std::move(append)); });
  }
}

void Log::Member::give_up(Append append) {
  // Behind the fence there is no leader that could have accepted it.
  if (log_.world_.now() >= log_.fenced_until_ && log_.world_.random.percent(50)) {
    log_.commit_late(process_.machine(), std::move(append.entry));
  }
  process_.after(append.deadline - log_.world_.now(),
                 [done = std::move(append.done)] { done(false); });
}

void Log::Member::compact(std::uint64_t index, std::string snapshot) {
  if (rewound_ || index <= log_.snapshot_index_ || index > log_.entries_.size()) return;
  if (!log_.has_majority(process_.machine())) return;
  log_.compact(index, std::move(snapshot));
}

void Log::Member::wake() {
  if (reading_ || reader_ == nullptr) return;
  reading_ = true;
  woken_ = log_.world_.now();
  process_.after(log_.latency(), [this] { read(); });
}

void Log::Member::read() {
  if (!log_.has_majority(process_.machine())) {
    process_.after(kPoll, [this] { read(); });
    return;
  }
  reading_ = false;
  if (std::exchange(rewound_, false) && std::exchange(read_, std::nullopt)) {
    reader_->on_snapshot(0, {});
  }
  // A watch that keeps up is given every entry, whatever has been compacted since.
  const bool fell_behind = log_.world_.now() - woken_ > kKeepsUpWithin;
  if (!read_ || (fell_behind && *read_ < log_.snapshot_index_)) {
    read_ = log_.snapshot_index_;
    reader_->on_snapshot(*read_, std::string(log_.snapshot_));
  }
  while (*read_ < log_.entries_.size()) {
    ++*read_;
    reader_->on_entry(*read_, log_.entries_[*read_ - 1]);
  }
}

}  // namespace trainline::sim

#include "protocol/mirror/catalog_copy.h"

#include <algorithm>
#include <memory>
#include <stdexcept>
#include <utility>

#include "catalog/replay.h"

namespace trainline {
namespace {

constexpr std::size_t kLeastRoomForEntries = 1 << 20;
constexpr Duration kRetryAfter = 500ms;

std::string what(const std::exception_ptr& error) {
  try {
    std::rethrow_exception(error);
  } catch (const std::exception& thrown) {
    return thrown.what();
  }
}

}  // namespace

void CatalogCopy::on_entry(std::string_view entry) {
  if (entry.size() >= room_for_entries_) {
    room_for_entries_ = 0;
    unwritten_.clear();
  } else {
    room_for_entries_ -= entry.size();
    unwritten_.emplace_back(entry);
  }
  advance(may_write_);
}

void CatalogCopy::on_replaced() {
  // The file must be read again before it is written, as it may know more than this catalog.
  const std::optional<CatalogPosition>& file = written_ ? written_ : read_;
  if (file && !live_.covers(*file) && !ahead_) {
    return reread();
  }
  room_for_entries_ = 0;
  unwritten_.clear();
}

void CatalogCopy::hold_on_to_live() {
  if (!is_ahead()) ahead_ = live_;
}

void CatalogCopy::reread() {
  ++folder_;
  loaded_ = exists_ = false;
  ahead_.reset();
  read_.reset();
  written_.reset();
  unwritten_.clear();
  room_for_entries_ = 0;
  waiting_.clear();
  on_disk_ = {};
  promised_ = {};
  on_promised_ = nullptr;
}

void CatalogCopy::disregard_other_hall() {
  if (ahead_ && ahead_->hall() != live_.hall()) ahead_.reset();
  if (read_ && read_->hall != live_.hall()) read_.reset();
}

void CatalogCopy::remember(std::function<void()> done) {
  waiting_.push_back(std::move(done));
  host_.tick_within({});
}

// An epoch that has dropped some of the disk's changes may have given the number to another run.
bool CatalogCopy::has_start_of(RunId run) const {
  return run <= on_disk_.newest_run &&
         (live_.epoch() <= on_disk_.epoch || live_.continues(on_disk_.last_change));
}

void CatalogCopy::await_start_of(RunId run, std::function<void()> done) {
  await({[this, run] { return has_start_of(run); }, std::move(done)});
}

void CatalogCopy::await_present(std::function<void()> done) {
  await({[this, present = live_.watermark()] {
           return present <= on_disk_.watermark() || !loaded_ || !busy_ || !failure_.empty();
         },
         std::move(done)});
}

void CatalogCopy::await(Awaited awaited) {
  if (awaited.is_over()) return awaited.done();
  awaiting_.push_back(std::move(awaited));
}

void CatalogCopy::promise(Epoch epoch, bool is_to_last, std::function<void()> done) {
  fence_ = std::max(fence_, epoch);
  if (!is_to_last) promised_ = std::max(promised_, fence_);
  if (epoch <= promised_) return done();
  on_promised_ = std::move(done);
  advance(may_write_);
}

bool CatalogCopy::may_use_disk() const {
  return !busy_ && (failure_.empty() || host_.now() - began_ >= kRetryAfter);
}

void CatalogCopy::write_starts() {
  if (!may_use_disk() || !loaded_ || on_promised_ || is_ahead() || is_fenced() ||
      has_start_of(live_.newest_run())) {
    return;
  }
  room_for_entries_ = 0;
  write();
}

void CatalogCopy::advance(bool may_write) {
  may_write_ = may_write;
  if (!may_use_disk()) return;
  if (!loaded_) return load();
  if (on_promised_) return write_promise();
  if (is_ahead()) return;
  ahead_.reset();
  if (!may_write || live_.hall() == HallId{} || is_fenced()) return;
  if (written_ != position_of(live_)) return write();
  for (const auto& done : std::exchange(waiting_, {})) done();
}

void CatalogCopy::load() {
  const auto stored = std::make_shared<std::optional<Catalog>>();
  use_disk(
      Host::Pool::read, [stored, file = &file_] { *stored = replay(file->read_catalog()); },
      [this, stored] {
        loaded_ = true;
        exists_ = stored->has_value();
        if (!exists_) return;
        read_ = on_disk_ = position_of(**stored);
        promised_ = (*stored)->promised();
        has_promise_ = promised_ > on_disk_.epoch;
        if (!(ahead_ && ahead_->covers(**stored))) ahead_ = std::move(*stored);
      });
}

std::function<void()> CatalogCopy::replacing(const Catalog& next, std::string snapshot) const {
  const bool drops_changes = on_disk_.hall == next.hall() && !next.continues(on_disk_.last_change);
  return [file = &file_, hall = next.hall(), snapshot = std::move(snapshot), drops_changes,
          old = on_disk_] {
    if (drops_changes) file->set_catalog_aside(old);
    file->replace_catalog(hall, snapshot);
  };
}

void CatalogCopy::write_promise() {
  const Catalog& known = furthest();
  written_.reset();
  unwritten_.clear();
  room_for_entries_ = 0;
  use_disk(Host::Pool::write, replacing(known, known.snapshot_with_promise(fence_)),
           [this, position = position_of(known), epoch = fence_] {
             on_disk_ = position;
             exists_ = has_promise_ = true;
             promised_ = epoch;
             if (epoch == fence_) std::exchange(on_promised_, nullptr)();
           });
}

void CatalogCopy::write() {
  std::function<void()> work;
  if (room_for_entries_ == 0) {
    std::string snapshot = live_.snapshot();
    room_for_entries_ = std::max(kLeastRoomForEntries, snapshot.size());
    work = replacing(live_, std::move(snapshot));
  } else {
    work = [file = &file_, entries = std::move(unwritten_)] { file->append_to_catalog(entries); };
  }
  if (back_up_ && live_.newest_run() != on_disk_.newest_run) {
    work = [write = std::move(work), back_up = back_up_] {
      write();
      back_up();
    };
  }
  unwritten_.clear();
  written_ = position_of(live_);
  use_disk(Host::Pool::write, std::move(work),
           [this, covered = std::ssize(waiting_), position = position_of(live_)] {
             on_disk_ = position;
             exists_ = true;
             has_promise_ = false;
             const std::vector served(waiting_.begin(), waiting_.begin() + covered);
             waiting_.erase(waiting_.begin(), waiting_.begin() + covered);
             for (const auto& done : served) done();
           });
}

void CatalogCopy::use_disk(Host::Pool pool, std::function<void()> work,
                           std::function<void()> then) {
  busy_ = true;
  began_ = host_.now();
  host_.offload(pool, std::move(work),
                [this, then = std::move(then), folder = folder_](const std::exception_ptr& error) {
                  busy_ = false;
                  failure_ = error ? what(error) : "";
                  if (error) {
                    room_for_entries_ = 0;
                    unwritten_.clear();
                    if (written_) written_->changes = UINT64_MAX;  // So that it is tried again.
                  } else if (folder == folder_) {
                    then();
                  }
                  advance(may_write_);
                  for (Awaited& awaited : std::exchange(awaiting_, {})) await(std::move(awaited));
                });
}

}  // namespace trainline

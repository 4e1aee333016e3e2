#include "protocol/catalog_copy.h"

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
  if (file && !(live_.hall() == file->hall && live_.continues(file->last_change)) && !ahead_) {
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
}

void CatalogCopy::disregard_other_hall() {
  if (ahead_ && ahead_->hall() != live_.hall()) ahead_.reset();
  if (read_ && read_->hall != live_.hall()) read_.reset();
}

void CatalogCopy::remember(std::function<void()> done) {
  waiting_.push_back(std::move(done));
  host_.tick_within({});
}

void CatalogCopy::await_start_of(RunId run, std::function<void()> done) {
  await({.newest_run = run}, std::move(done));
}

void CatalogCopy::await_present(std::function<void()> done) {
  await({.changes = live_.changes()}, std::move(done));
}

void CatalogCopy::await(Extent wanted, std::function<void()> done) {
  const bool is_there =
      wanted.newest_run <= on_disk_.newest_run && wanted.changes <= on_disk_.changes;
  if (is_there || !busy_ || !loaded_ || !failure_.empty()) return done();
  awaiting_.emplace_back(wanted, std::move(done));
}

void CatalogCopy::advance(bool may_write) {
  may_write_ = may_write;
  if (busy_ || (!failure_.empty() && host_.now() - began_ < kRetryAfter)) return;
  if (!loaded_) return load();
  if (is_ahead()) return;
  ahead_.reset();
  if (!may_write || live_.hall() == HallId{}) return;
  if (written_ != position_of(live_)) return write();
  for (const auto& done : std::exchange(waiting_, {})) done();
}

void CatalogCopy::load() {
  const auto stored = std::make_shared<std::optional<Catalog>>();
  on_disk(
      Host::Pool::read, [stored, file = &file_] { *stored = replay(file->read_catalog()); },
      [this, stored] {
        loaded_ = true;
        exists_ = stored->has_value();
        if (!exists_) return;
        on_disk_ = {(*stored)->newest_run(), (*stored)->changes()};
        read_ = position_of(**stored);
        if (!(ahead_ && ahead_->covers(**stored))) ahead_ = std::move(*stored);
      });
}

void CatalogCopy::write() {
  std::function<void()> work;
  if (room_for_entries_ == 0) {
    std::string snapshot = live_.snapshot();
    room_for_entries_ = std::max(kLeastRoomForEntries, snapshot.size());
    work = [file = &file_, hall = live_.hall(), snapshot = std::move(snapshot)] {
      file->replace_catalog(hall, snapshot);
    };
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
  on_disk(
      Host::Pool::write, std::move(work),
      [this, covered = std::ssize(waiting_), extent = Extent{live_.newest_run(), live_.changes()}] {
        on_disk_ = extent;
        exists_ = true;
        const std::vector served(waiting_.begin(), waiting_.begin() + covered);
        waiting_.erase(waiting_.begin(), waiting_.begin() + covered);
        for (const auto& done : served) done();
      });
}

void CatalogCopy::on_disk(Host::Pool pool, std::function<void()> work, std::function<void()> then) {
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
                  for (auto& [wanted, done] : std::exchange(awaiting_, {})) {
                    await(wanted, std::move(done));
                  }
                });
}

}  // namespace trainline

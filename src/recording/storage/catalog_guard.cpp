#include "storage/catalog_guard.h"

#include <memory>
#include <utility>

namespace trainline {
namespace {

constexpr Duration kWriteEvery = 1s;
// No log gets this far, so the alarm outlasts a restart even if the mark is older than the fork.
constexpr std::uint64_t kForked = UINT64_MAX;

}  // namespace

void CatalogGuard::remember(std::function<void()> done) {
  waiting_.push_back(std::move(done));
  changed_ = hurried_ = true;
  host_.tick_within({});
}

void CatalogGuard::reread() {
  ++folder_;
  mark_.reset();
  waiting_.clear();
  compared_ = alarmed_ = false;
  changed_ = true;
}

void CatalogGuard::on_tick() {
  if (busy_) return;
  if (!mark_) {
    busy_ = true;
    const auto mark = std::make_shared<CatalogMark>();
    host_.offload(
        Host::Pool::read, [mark, shelf = &shelf_] { *mark = shelf->mark(); },
        [this, mark, folder = folder_](const std::exception_ptr& error) {
          busy_ = false;
          if (!error && folder == folder_) mark_ = *mark;
        });
    return;
  }
  if (!mirror_.synced()) return;
  const Catalog& catalog = mirror_.catalog();
  const bool continues = catalog.continues(mark_->writer, mark_->index);
  if (!compared_) {
    compared_ = true;
    alarmed_ = !continues;
  }
  if (!std::exchange(hurried_, false) && host_.now() - written_ < kWriteEvery) return;
  if (alarmed()) {
    if (continues) write({mark_->writer, kForked});
  } else if (changed_) {
    write({catalog.writer(), catalog.index()});
  }
}

void CatalogGuard::write(CatalogMark mark) {
  busy_ = true;
  changed_ = false;
  written_ = host_.now();
  host_.offload(
      Host::Pool::write, [mark, shelf = &shelf_] { shelf->set_mark(mark); },
      [this, mark, folder = folder_, covered = waiting_.size()](const std::exception_ptr& error) {
        busy_ = false;
        if (error || folder != folder_) {
          changed_ = true;
          return;
        }
        mark_ = mark;
        for (std::size_t next = 0; next < covered; ++next) waiting_[next]();
        waiting_.erase(waiting_.begin(), waiting_.begin() + static_cast<std::ptrdiff_t>(covered));
        if (hurried_) host_.tick_within({});
      });
}

}  // namespace trainline

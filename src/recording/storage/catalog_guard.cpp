#include "storage/catalog_guard.h"

#include <memory>

namespace trainline {
namespace {

constexpr Duration kWriteEvery = 1s;
// No log gets this far, so the alarm outlasts a restart even if the mark is older than the fork.
constexpr std::uint64_t kForked = UINT64_MAX;

}  // namespace

void CatalogGuard::on_tick() {
  if (busy_) return;
  if (!mark_) {
    busy_ = true;
    const auto mark = std::make_shared<CatalogMark>();
    host_.offload(
        Host::Pool::read, [mark, shelf = &shelf_] { *mark = shelf->mark(); },
        [this, mark](const std::exception_ptr& error) {
          busy_ = false;
          if (!error) mark_ = *mark;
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
  if (host_.now() - written_ < kWriteEvery) return;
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
      [this, mark](const std::exception_ptr& error) {
        busy_ = false;
        if (error) {
          changed_ = true;
        } else {
          mark_ = mark;
        }
      });
}

}  // namespace trainline

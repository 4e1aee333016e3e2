#include "storage/catalog_guard.h"

#include <memory>
#include <utility>

namespace trainline {

void CatalogGuard::reread() {
  ++folder_;
  mark_.reset();
  copy_.reread();
  copy_.advance(false);
}

void CatalogGuard::on_tick(bool is_own_folder) {
  copy_.advance(is_own_folder && trusted());
  if (mark_ || std::exchange(reading_mark_, true)) return;
  const auto mark = std::make_shared<CatalogMark>();
  host_.offload(
      Host::Pool::read, [mark, shelf = &shelf_] { *mark = shelf->mark(); },
      [this, mark, folder = folder_](const std::exception_ptr& error) {
        reading_mark_ = false;
        if (!error && folder == folder_) mark_ = Stamp{mark->writer, mark->index};
      });
}

std::optional<Testimony> CatalogGuard::testimony() const {
  if (!mark_ || !copy_.is_loaded()) return std::nullopt;
  return has_later_mark() ? Testimony{.last_change = *mark_} : testimony_of(copy_.furthest());
}

bool CatalogGuard::has_later_mark() const {
  return mark_ && !copy_.exists() && !mirror_.catalog().continues(*mark_);
}

}  // namespace trainline

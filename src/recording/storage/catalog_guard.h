#pragma once

#include <optional>

#include "protocol/catalog_mirror.h"
#include "storage/shelf.h"

namespace trainline {

// Remembers on disk how far the catalog had got. If the control nodes come back with another or an
// older one, run numbers and verdicts may repeat, and acting on it would destroy saved data.
class CatalogGuard {
 public:
  CatalogGuard(Host& host, CatalogMirror& mirror, Shelf& shelf)
      : host_(host), mirror_(mirror), shelf_(shelf) {}

  // The catalog has changed in a way that is worth remembering.
  void note_change() { changed_ = true; }
  void on_tick();

  // How long the disk has been busy with the mark.
  [[nodiscard]] Duration backlog() const { return busy_ && mark_ ? host_.now() - written_ : 0ns; }
  // The catalog is known to continue the one that the disk has seen.
  [[nodiscard]] bool trusted() const { return compared_ && !alarmed(); }
  [[nodiscard]] bool alarmed() const { return alarmed_ || mirror_.forked(); }

 private:
  void write(CatalogMark mark);

  Host& host_;
  CatalogMirror& mirror_;
  Shelf& shelf_;
  std::optional<CatalogMark> mark_;
  bool busy_ = false;
  bool compared_ = false;
  bool alarmed_ = false;
  bool changed_ = true;
  Instant written_{};
};

}  // namespace trainline

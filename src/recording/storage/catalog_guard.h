#pragma once

#include <functional>
#include <optional>
#include <vector>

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
  // Calls `done` once the disk remembers the catalog as it is now. After that, even a restart
  // cannot make this node act on an older one.
  void remember(std::function<void()> done);
  // Another folder has taken the place of the node's. What waited to be remembered is dropped.
  void reread();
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
  std::vector<std::function<void()>> waiting_;  // For the next write.
  bool hurried_ = false;
  unsigned folder_ = 0;  // Counts rereadings, to tell which folder a finished job was for.
};

}  // namespace trainline

#pragma once

#include "catalog/catalog.h"
#include "config/config.h"

namespace trainline {

// Whose copies of the catalog count, and how many it takes. Any set that is enough to restore it
// has a node in common with any other such set, and with any that is enough to confirm a change.
struct Quorum {
  StorageSet voters;
  unsigned most_lost = 0;  // At once.
  Protection protection;

  [[nodiscard]] unsigned to_confirm() const;
  [[nodiscard]] unsigned to_restore() const;
  // Whether these nodes alone can have saved a train, and so be all that know of its run. On
  // several machines, that takes fewer than to confirm a change.
  [[nodiscard]] bool can_save_alone(StorageSet nodes) const {
    return protection.domains(protection.floor.of, nodes).size() > protection.floor.any;
  }
};

// By the catalog's roster, or by the file if it has none yet.
Quorum quorum_of(const Config& config, const Catalog& catalog);

// "storage-1, storage-3"
std::string list_storage(StorageSet nodes, std::string_view between = ", ");

}  // namespace trainline

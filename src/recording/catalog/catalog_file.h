#pragma once

#include <span>
#include <string>
#include <vector>

#include "catalog/identity.h"

namespace trainline {

// Where a node keeps its own copy of the catalog: a snapshot, and the log entries that follow it.
// Calls block, come one at a time, and throw std::runtime_error if the disk fails. What a call did
// survives a power cut once it has returned.
class CatalogFile {
 public:
  virtual ~CatalogFile() = default;

  // The snapshot and then the entries, up to the first that is torn or damaged.
  virtual std::vector<std::string> read_catalog() = 0;
  // Replaces all of that at once. The copy of another hall's catalog is left alone.
  virtual void replace_catalog(HallId hall, const std::string& snapshot) = 0;
  // Keeps the present copy under another name as well, where only `salvage` needs it.
  virtual void set_catalog_aside(const CatalogPosition& /*copy*/) {}
  // Throws unless the file is still as this object last wrote it.
  virtual void append_to_catalog(std::span<const std::string> entries) = 0;
};

}  // namespace trainline

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/catalog_file.h"

namespace trainline::sim {

// A control node's copy of the catalog. The rest of its disk is etcd's, for which Log stands.
struct ControlDisk final : CatalogFile {
  std::vector<std::string> read_catalog() override { return records; }
  void replace_catalog(HallId /*hall*/, const std::string& snapshot) override {
    records = {snapshot};
  }
  void append_to_catalog(std::span<const std::string> entries) override {
    records.insert(records.end(), entries.begin(), entries.end());
  }

  std::vector<std::string> records;
};

// The catalog that a disk's records stand for.
inline Catalog catalog_in(const std::vector<std::string>& records) {
  if (records.empty()) return {};
  Catalog catalog = Catalog::from_snapshot(records.front()).value();
  for (std::size_t next = 1; next < records.size(); ++next) catalog.apply(records[next]);
  return catalog;
}

}  // namespace trainline::sim

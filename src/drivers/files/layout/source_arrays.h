#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/source_spec.h"
#include "files/layout/chunk_index.h"
#include "files/layout/exdf_index.h"
#include "files/layout/overlay_file.h"

namespace trainline {

// Presents a track's pieces as its source's datasets (docs/guide/sources.md), without moving them.
class SourceArrays {
 public:
  // Each train that has data is listed once for each of its arrays, with that array's place.
  // Throws std::runtime_error unless those fit the source.
  SourceArrays(const SourceSpec& source, std::span<const std::uint64_t> trains,
               std::span<const std::uint64_t> chunk_trains,
               std::span<const chunk_index::Place> chunks);

  // One for each group. They refer to this object.
  [[nodiscard]] std::vector<ExdfSource> index() const;
  void write(OverlayFile& file) const;

 private:
  struct Group {
    std::vector<std::uint64_t> first, count;  // For each train.
    std::uint64_t rows = 0;
  };

  void write_ids(OverlayFile& file, const std::string& name, const Group& group) const;
  void write_array(OverlayFile& file, std::size_t index) const;

  const SourceSpec& source_;
  std::span<const std::uint64_t> trains_;
  std::map<std::string, Group> groups_;
  std::vector<std::vector<chunk_index::Place>> places_;  // By array, for each train.
};

}  // namespace trainline

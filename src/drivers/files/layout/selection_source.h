#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "files/layout/exdf_index.h"
#include "processing/spots/frame_notes.h"

namespace trainline {

// Gives the dataset `reason` in this group the names of its values.
void name_frame_reasons(hid_t group);

// The path of a module's group of spots in its fetched file, which may be of an earlier release.
std::string spots_path(hid_t file, std::string_view detector, unsigned module);

// The source in a module's fetched file that has each frame's decision, the module's spots, and the
// originals of the audited frames (docs/guide/spots.md). Most trains have no spots or audit, so it
// lies under REDUCTION, where EXtra-data does not ask for it in each train.
class SelectionSource {
 public:
  // Each train has the offset of its piece in the file and an annex, or else the offset 0. Throws
  // if an annex does not fit the run.
  SelectionSource(const RunSettings& run, unsigned module, std::span<const std::uint64_t> trains,
                  std::span<const std::uint64_t> piece_offsets,
                  const std::map<TrainId, Annex>& annexes);

  // They point into this object.
  [[nodiscard]] std::vector<ExdfSource> sources() const;
  // Makes the dataset `data` of raw frames in a group, from their chunks' offsets and sizes.
  using WriteFrames =
      std::function<void(hid_t, std::span<const std::uint64_t>, std::span<const std::uint32_t>)>;
  // The caller holds hdf5::lock().
  void write(hid_t file, const WriteFrames& write_frames) const;

 private:
  struct Table {
    std::string name;                           // Empty if the run has no such table.
    std::vector<std::uint64_t> first, count;    // By train.
    std::vector<std::uint64_t> trains, pulses;  // By row.

    void add_row(TrainId train, std::uint64_t pulse);
  };

  void add(const RunSettings& run, TrainId train, std::uint64_t piece_offset, const Annex& annex);

  Table frames_, spots_, audit_;
  std::vector<std::uint8_t> kept_, reasons_, audited_;
  std::vector<std::uint16_t> counts_, pixels_;
  std::vector<std::uint32_t> tunings_, chunk_sizes_;
  std::vector<float> rows_, cols_, photons_;
  std::vector<std::uint64_t> chunk_offsets_;
};

}  // namespace trainline

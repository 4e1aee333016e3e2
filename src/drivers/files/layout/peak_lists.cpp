#include "files/layout/peak_lists.h"

#include <algorithm>
#include <map>

#include "files/hdf5.h"
#include "files/layout/selection_source.h"
#include "processing/spots/spot_finder.h"

namespace trainline {
namespace {

using hdf5::checked;
using hdf5::Handle;
using hdf5::read_all;
using FrameId = ModuleFile::FrameId;
using SpotsByFrame = std::map<hsize_t, std::vector<Spot>>;

constexpr hsize_t kMostPeaks = 2048;
constexpr hsize_t kFramesInChunk = 16;
constexpr hsize_t kPeaksInChunk = 64;  // Only the chunks that have a peak take room.

void read_spots(const RunSettings& run, const ModuleFile& from, std::span<const FrameId> frames,
                SpotsByFrame& into) {
  const auto module = static_cast<std::uint16_t>(from.key.part.index);
  const Handle file = hdf5::open_to_read(from.path);
  const std::string group = spots_path(file, run.detector_name, module);
  const std::vector trains = read_all<std::uint64_t>(file, group + "trainId");
  const std::vector pulses = read_all<std::uint64_t>(file, group + "pulseId");
  const std::vector rows = read_all<float>(file, group + "row");
  const std::vector cols = read_all<float>(file, group + "col");
  const std::vector photons = read_all<float>(file, group + "photons");
  for (std::size_t i = 0; i < trains.size(); ++i) {
    const auto found = std::ranges::equal_range(frames, FrameId(trains[i], pulses.at(i)));
    if (found.empty()) continue;
    into[found.begin() - frames.begin()].push_back(
        {.module = module, .row = rows.at(i), .col = cols.at(i), .photons = photons.at(i)});
  }
}

Handle create_table(hid_t group, const char* name, hsize_t frames) {
  const Handle properties = hdf5::timeless(H5P_DATASET_CREATE);
  const hsize_t chunk[] = {std::min(frames, kFramesInChunk), kPeaksInChunk};
  checked(H5Pset_chunk(properties, 2, chunk));
  const hsize_t extent[] = {frames, kMostPeaks};
  return hdf5::create_dataset(group, name, H5T_IEEE_F32LE, extent, properties);
}

void write_row(hid_t table, hsize_t frame, std::span<const Spot> spots, auto value_of) {
  std::vector<float> values;
  for (const Spot& spot : spots) values.push_back(static_cast<float>(value_of(spot)));
  const hsize_t corner[] = {frame, 0}, count[] = {1, values.size()};
  const Handle space(H5Dget_space(table));
  checked(H5Sselect_hyperslab(space, H5S_SELECT_SET, corner, nullptr, count, nullptr));
  checked(H5Dwrite(table, H5T_NATIVE_FLOAT, Handle(H5Screate_simple(2, count, nullptr)), space,
                   H5P_DEFAULT, values.data()));
}

}  // namespace

void write_peak_lists(hid_t group, const RunSettings& run, std::span<const ModuleFile> files,
                      std::span<const FrameId> frames, double per_photon) {
  Handle x = create_table(group, "peakXPosRaw", frames.size());
  Handle y = create_table(group, "peakYPosRaw", frames.size());
  Handle intensity = create_table(group, "peakTotalIntensity", frames.size());
  std::vector<std::int32_t> counts(frames.size());
  for (auto file = files.begin(); file != files.end();) {
    SpotsByFrame sequence;
    for (const RangeKey range = file->key.range; file != files.end() && file->key.range == range;) {
      read_spots(run, *file++, frames, sequence);
    }
    for (auto& [frame, spots] : sequence) {
      keep_strongest(spots, kMostPeaks);
      counts[frame] = static_cast<std::int32_t>(spots.size());
      write_row(x, frame, spots, [](const Spot& it) { return it.col; });
      write_row(y, frame, spots,
                [&](const Spot& it) { return 1.0 * it.module * run.shape.rows + it.row; });
      write_row(intensity, frame, spots, [&](const Spot& it) { return it.photons * per_photon; });
    }
  }
  for (Handle* table : {&x, &y, &intensity}) table->close();
  hdf5::write_array(group, "nPeaks", counts);
}

}  // namespace trainline

#include "files/layout/exdf.h"
#include "files/layout/curve_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "catalog/mode_names.h"
#include "files/layout/exdf_index.h"
#include "files/layout/frame_marks.h"
#include "files/layout/jungfrau_source.h"
#include "files/layout/plain_frames.h"
#include "files/layout/selection_source.h"
#include "files/layout/source_arrays.h"
#include "files/names.h"

namespace trainline {
namespace {

using hdf5::checked;
using hdf5::create_group;
using hdf5::Handle;
using hdf5::write_array;

struct Columns {
  // For each train.
  std::vector<std::uint64_t> trains, first, count;
  std::vector<std::uint64_t> piece_offsets;  // 0 if it lacks the module.
  // For each frame.
  std::vector<std::uint64_t> frame_trains, positions, pulses, chunk_offsets;
  std::vector<std::uint16_t> cells, rows;
  std::vector<std::uint8_t> modes;
  std::vector<ExposureTime> exposures;
  std::vector<std::uint32_t> chunk_sizes;

  void add_frames(TrainId train, const Record& record, std::uint32_t offset) {
    piece_offsets.back() = record.piece_offset();
    for (const Chunk& chunk :
         std::ranges::equal_range(record.index.value().chunks, offset, {}, &Chunk::train)) {
      frame_trains.push_back(raw(train));
      positions.push_back(chunk.position);
      pulses.push_back(chunk.pulse_id());
      rows.push_back(static_cast<std::uint16_t>(chunk.row()));
      cells.push_back(static_cast<std::uint16_t>(chunk.cell()));
      modes.push_back(chunk.mode.code());
      exposures.push_back(chunk.mode.exposure);
      chunk_offsets.push_back(record.piece_offset() + chunk.offset);
      chunk_sizes.push_back(chunk.size);
    }
  }
};

Columns tabulate(FileKey key, const Log& log, std::span<const PieceStretch> stretches,
                 const FileContents& contents) {
  const auto refusal = [key](TrainId train, const char* why) {
    return std::runtime_error(fmt::format("cannot seal {}/{}: train {} {}",
                                          run_folder_name(key.range.run), open_name(key),
                                          raw(train), why));
  };
  Columns columns;
  const auto in_step = [&](auto from) {
    return std::find_if(from, stretches.end(), [](auto& it) { return !it.is_out_of_step; });
  };
  auto next = in_step(stretches.begin());
  std::uint32_t taken = 0;  // Of its trains.
  const Record* record = nullptr;
  for (const TrainId train : contents.trains) {
    if (!columns.trains.empty() && raw(train) <= columns.trains.back()) {
      throw refusal(train, "is out of order");
    }
    columns.trains.push_back(raw(train));
    columns.first.push_back(columns.cells.size());
    columns.piece_offsets.emplace_back();
    if (next != stretches.end() && next->train_at(next->trains.offset + taken) == train) {
      if (taken == 0) record = &log.records.at(next->key(key));
      if (!record->index) throw refusal(train, "has a malformed piece");
      columns.add_frames(train, *record, next->trains.offset + taken);
      if (++taken == next->trains.count) {
        next = in_step(next + 1);
        taken = 0;
      }
    }
    columns.count.push_back(columns.cells.size() - columns.first.back());
  }
  if (next != stretches.end()) {
    throw refusal(next->train_at(next->trains.offset + taken), "has a piece too many");
  }
  return columns;
}

void write_attributes(hid_t root, const FileContents& contents) {
  const RunSettings& run = contents.settings;
  hdf5::set_attribute(root, "trainline_format", 1U);  // Of this HDF5 layout, not of the records.
  hdf5::set_attribute(root, "processing", std::string(processing_name(run.processing)).c_str());
  hdf5::set_attribute(root, "keep", std::string(keep_name(run.keep)).c_str());
  hdf5::set_attribute(root, "is_dark", run.dark ? 1U : 0U);
  hdf5::set_attribute(root, "dark_run", run_number(run.dark_run));
  hdf5::set_attribute(root, "constants_crc32c", contents.constants_crc);
  hdf5::set_attribute(root, "common_mode", run.subtracts_common_mode() ? 1U : 0U);
  if (run.shape.stages() > 1) {
    hdf5::set_attribute(root, "gain_stages", run.shape.planes() == 2 ? "agipd" : "jungfrau");
  }
  hdf5::set_attribute(root, "adu_per_photon", run.conversion.adu_per_photon);
  if (const double nominal = run.conversion.nominal_adu_per_photon; nominal != 0) {
    hdf5::set_attribute(root, "nominal_adu_per_photon", nominal);
  }
  if (const std::uint32_t ceiling = run.conversion.ceiling_adu; ceiling != 0) {
    hdf5::set_attribute(root, "ceiling_adu", ceiling);
  }
  if (run.gains_misfit) hdf5::set_attribute(root, "gains_misfit", 1U);
  if (run.shape.planes() == 2 && run.notes_unstated) {
    hdf5::set_attribute(root, "checks_thresholds", 1U);
  }
  if (run.has_frame_notes()) hdf5::set_attribute(root, "also_keep", run.audited_percent());
  if (run.integration) write_binning(root, *run.integration);
  write_plain_format(root, run.shape, run.series);
}

// Some may be in no frame that was kept.
void write_pulses(hid_t root, const RunSettings& run) {
  if (!run.has_frame_notes() || run.pulses.empty()) return;
  std::vector<std::uint16_t> table;
  for (const Pulse& pulse : run.pulses)
    table.insert(table.end(), {pulse.id, pulse.cell, pulse.row});
  hdf5::write_shaped(create_group(root, "SETTINGS"), "pulses", table, {run.pulses.size(), 3});
}

void write_frames(OverlayFile& file, hid_t group, const Shape& detector, Processing processing,
                  std::span<const std::uint64_t> offsets, std::span<const std::uint32_t> sizes) {
  const Handle properties = hdf5::timeless(H5P_DATASET_CREATE);
  const Shape stored = detector.as_stored(processing);
  const std::vector<hsize_t> chunk = extent_of_frames(stored, {1});
  checked(H5Pset_chunk(properties, static_cast<int>(chunk.size()), chunk.data()));
  const std::vector<hsize_t> shape = extent_of_frames(stored, {offsets.size()});
  const hid_t type =
      hdf5_type_of(processing == Processing::offset ? PixelType::int16 : stored.pixel);
  Handle data = create_frames(group, stored, type, shape, properties);
  for (hsize_t frame = 0; frame < shape[0]; ++frame) {
    const hsize_t corner[] = {frame, 0, 0, 0};
    file.adopt_chunk(data, corner, offsets[frame], sizes[frame]);
  }
  data.close();
}

void write_images(OverlayFile& file, const std::string& source, const RunSettings& run,
                  const Columns& columns, const FrameMarks* marks) {
  const Handle image = create_group(file.root(), "INSTRUMENT/" + source);
  write_array(image, "trainId", columns.frame_trains);
  write_array(image, "pulseId", columns.pulses);
  write_array(image, "cellId", columns.cells);
  if (!run.pulses.empty()) write_array(image, "offsetRow", columns.rows);
  if (run.shape.gain_stages == GainStages::jungfrau) write_array(image, "gainMode", columns.modes);
  if (std::ranges::any_of(columns.exposures, [](ExposureTime it) { return it != 0; })) {
    write_array(image, "exposureTime", columns.exposures);
  }

  write_frames(file, image, run.shape, run.processing, columns.chunk_offsets, columns.chunk_sizes);
  if (marks != nullptr) marks->write(file, image, columns.cells.size());
}

Hdf5Overlay describe_track(FileKey key, const Columns& columns, std::uint64_t log_end,
                           const FileContents& contents, const RunLabels& labels) {
  std::vector<chunk_index::Place> chunks(columns.chunk_sizes.size());
  for (std::size_t chunk = 0; chunk < chunks.size(); ++chunk) {
    chunks[chunk] = {columns.chunk_offsets[chunk], columns.chunk_sizes[chunk]};
  }
  const SourceArrays arrays(contents.settings.source.value(), columns.trains, columns.frame_trains,
                            chunks);
  const auto lock = hdf5::lock();
  OverlayFile file(log_end);
  write_exdf_index(file.root(), key.range, contents.settings, labels, columns.trains,
                   contents.times, arrays.index());
  arrays.write(file);
  return file.finish();
}

}  // namespace

std::string image_path(std::string_view detector, unsigned module) {
  return fmt::format("/INSTRUMENT/{}/image/", source_name(detector, module));
}

std::vector<hsize_t> extent_of_frames(const Shape& shape, std::vector<hsize_t> leading) {
  if (shape.planes() > 1) leading.push_back(shape.planes());
  leading.insert(leading.end(), {shape.rows, shape.cols});
  return leading;
}

Hdf5Overlay describe_as_exdf(FileKey key, const Log& log, std::span<const PieceStretch> stretches,
                             std::uint64_t log_end, const FileContents& contents,
                             const FrameMarks* marks) {
  const Columns columns = tabulate(key, log, stretches, contents);
  // Labels may be edited, and only a fetched file is then written again.
  const RunLabels labels = marks != nullptr ? contents.settings.labels : RunLabels{};
  if (contents.settings.source) return describe_track(key, columns, log_end, contents, labels);
  const std::string source =
      source_name(contents.settings.detector_name, key.part.index) + "/image";
  std::vector<ExdfSource> sources{{"INSTRUMENT", source, columns.first, columns.count}};
  std::optional<JungfrauSource> jungfrau;
  if (marks != nullptr && contents.settings.shape.gain_stages == GainStages::jungfrau) {
    jungfrau.emplace(contents.settings, key.part.index, columns.trains, columns.count,
                     columns.positions, columns.cells);
    sources.push_back({"INSTRUMENT", jungfrau->name, jungfrau->first, jungfrau->count});
  }
  std::optional<SelectionSource> selection;
  if (marks != nullptr && contents.settings.has_frame_notes()) {
    selection.emplace(contents.settings, key.part.index, columns.trains, columns.piece_offsets,
                      marks->annexes());
    std::ranges::move(selection->sources(), std::back_inserter(sources));
  }
  const auto lock = hdf5::lock();
  OverlayFile file(log_end);
  write_attributes(file.root(), contents);
  write_pulses(file.root(), contents.settings);
  write_exdf_index(file.root(), key.range, contents.settings, labels, columns.trains,
                   contents.times, sources);
  write_images(file, source, contents.settings, columns, marks);
  if (jungfrau) jungfrau->write(file.root());
  if (selection) {
    selection->write(file.root(), [&](hid_t group, auto offsets, auto sizes) {
      write_frames(file, group, contents.settings.shape, Processing::raw, offsets, sizes);
    });
  }
  return file.finish();
}

}  // namespace trainline

#include "files/layout/selection_source.h"

#include <fmt/format.h>

#include <stdexcept>

#include "files/hdf5.h"
#include "files/names.h"

namespace trainline {
namespace {

using hdf5::write_array;

// EXtra-data puts the file's tag in front of a name that does not end with that of a real source.
std::string selection_source_name(std::string_view detector, unsigned module) {
  return "KEEP/" + source_name(detector, module);
}

}  // namespace

std::string spots_path(hid_t file, std::string_view detector, unsigned module) {
  if (hdf5::checked(H5Lexists(file, kReduction, H5P_DEFAULT)) == 0) {
    return fmt::format("/INSTRUMENT/{}/KEEP/{}CH0:output/spots/", detector, module);
  }
  return fmt::format("/{}/{}/spots/", kReduction, selection_source_name(detector, module));
}

void name_frame_reasons(hid_t group) {
  hdf5::set_attribute(hdf5::Handle(H5Dopen2(group, "reason", H5P_DEFAULT)), "names",
                      fmt::format("{}", fmt::join(kFrameReasons, ",")).c_str());
}

void SelectionSource::Table::add_row(TrainId train, std::uint64_t pulse) {
  trains.push_back(raw(train));
  pulses.push_back(pulse);
  ++count.back();
}

SelectionSource::SelectionSource(const RunSettings& run, unsigned module,
                                 std::span<const std::uint64_t> trains,
                                 std::span<const std::uint64_t> piece_offsets,
                                 const std::map<TrainId, Annex>& annexes) {
  const std::string name = selection_source_name(run.detector_name, module);
  frames_.name = name + "/frames";
  if (run.keep == Keep::spots) spots_.name = name + "/spots";
  if (run.keeps_originals()) audit_.name = name + "/audit";
  for (std::size_t row = 0; row < trains.size(); ++row) {
    for (Table* table : {&frames_, &spots_, &audit_}) {
      table->first.push_back(table->trains.size());
      table->count.push_back(0);
    }
    const TrainId train{trains[row]};
    if (piece_offsets[row] != 0) add(run, train, piece_offsets[row], annexes.at(train));
  }
}

void SelectionSource::add(const RunSettings& run, TrainId train, std::uint64_t piece_offset,
                          const Annex& annex) {
  const FrameNotes& notes = annex.notes;
  if (notes.reasons.size() != run.frames() || notes.counts.empty() != spots_.name.empty()) {
    throw std::runtime_error(fmt::format("the notes of train {} do not fit its run", raw(train)));
  }
  auto original = annex.originals.begin();  // A lossless run that is fetched as photons has none.
  for (unsigned at = 0; at < run.frames(); ++at) {
    const std::uint64_t pulse = pulse_at(run.pulses, at).id;
    frames_.add_row(train, pulse);
    kept_.push_back(is_kept(notes.reasons[at]) ? 1 : 0);
    reasons_.push_back(raw(notes.reasons[at]));
    audited_.push_back(run.audits(train, at) ? 1 : 0);
    tunings_.push_back(notes.tuning);
    if (audited_.back() == 0 || original == annex.originals.end()) continue;
    audit_.add_row(train, pulse);
    chunk_offsets_.push_back(piece_offset + original->offset);
    chunk_sizes_.push_back((original++)->size);
  }
  counts_.insert(counts_.end(), notes.counts.begin(), notes.counts.end());
  for (const Spot& spot : notes.spots) {
    spots_.add_row(train, pulse_at(run.pulses, spot.position).id);
    rows_.push_back(spot.row);
    cols_.push_back(spot.col);
    photons_.push_back(spot.photons);
    pixels_.push_back(spot.pixels);
  }
}

std::vector<ExdfSource> SelectionSource::sources() const {
  std::vector<ExdfSource> all;
  for (const Table* table : {&frames_, &spots_, &audit_}) {
    if (!table->name.empty()) all.push_back({kReduction, table->name, table->first, table->count});
  }
  return all;
}

void SelectionSource::write(hid_t file, const WriteFrames& write_frames) const {
  const auto group_of = [file](const Table& table) {
    hdf5::Handle group = hdf5::create_group(file, fmt::format("{}/{}", kReduction, table.name));
    write_array(group, "trainId", table.trains);
    write_array(group, "pulseId", table.pulses);
    return group;
  };
  const hdf5::Handle frames = group_of(frames_);
  write_array(frames, "kept", kept_);
  write_array(frames, "reason", reasons_);
  name_frame_reasons(frames);
  write_array(frames, "audited", audited_);
  write_array(frames, "tuning", tunings_);
  if (!spots_.name.empty()) {
    write_array(frames, "spots", counts_);
    const hdf5::Handle spots = group_of(spots_);
    write_array(spots, "row", rows_);
    write_array(spots, "col", cols_);
    write_array(spots, "photons", photons_);
    write_array(spots, "pixels", pixels_);
  }
  if (!audit_.name.empty()) write_frames(group_of(audit_), chunk_offsets_, chunk_sizes_);
}

}  // namespace trainline

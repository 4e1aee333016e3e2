#include "salvage/run_from_files.h"

#include <array>
#include <stdexcept>
#include <string_view>

#include "catalog/ledger_encoding.h"
#include "catalog/ledger_row.h"
#include "files/hdf5.h"
#include "files/layout/plain_frames.h"

namespace trainline {
namespace {

using hdf5::Handle;
using hdf5::read_all;

Pulses listed_pulses(hid_t file) {
  const std::vector table = read_all<std::uint16_t>(file, "SETTINGS/pulses");
  Pulses pulses;
  for (std::size_t at = 0; at + 2 < table.size(); at += 3) {
    pulses.push_back({.id = table[at], .cell = table[at + 1], .row = table[at + 2]});
  }
  return pulses;
}

// Files of 0.4.0 and earlier have no such attribute.
template <class Enum>
void read_named(hid_t file, const char* attribute, Enum& value) {
  if (H5Aexists(file, attribute) <= 0) return;
  const std::string name = hdf5::text_attribute(file, attribute);
  for (std::uint8_t index = 0; index < UINT8_MAX && name_of(value) != name; ++index) {
    value = Enum{index};
  }
}

// Adds what the seal does not have.
void read_hdf5(const std::filesystem::path& path, RunSettings& settings) {
  const auto lock = hdf5::lock();
  const Handle file = hdf5::open_to_read(path);
  if (H5Aexists(file, "gain_stages") > 0) {
    const bool is_agipd = hdf5::text_attribute(file, "gain_stages") == "agipd";
    settings.shape.gain_stages = is_agipd ? GainStages::agipd : GainStages::jungfrau;
  }
  if (H5Aexists(file, "nominal_adu_per_photon") > 0) {
    settings.conversion.nominal_adu_per_photon =
        hdf5::number_attribute(file, "nominal_adu_per_photon");
  }
  if (H5Aexists(file, "ceiling_adu") > 0) {
    settings.conversion.ceiling_adu =
        static_cast<std::uint16_t>(hdf5::number_attribute(file, "ceiling_adu"));
  }
  read_plain_format(file, settings.shape, settings.series);
  settings.gains_misfit = H5Aexists(file, "gains_misfit") > 0;
  if (H5Aexists(file, "also_keep") > 0) {
    settings.audited_per_million = per_million_of(hdf5::number_attribute(file, "also_keep"));
  }
  if (H5Lexists(file, "SETTINGS", H5P_DEFAULT) > 0) settings.pulses = listed_pulses(file);
  const std::vector<std::uint64_t> trains = read_all<std::uint64_t>(file, "INDEX/trainId");
  const std::vector<std::uint64_t> times = read_all<std::uint64_t>(file, "INDEX/timestamp");
  for (std::size_t row = 0; row < trains.size(); ++row) {
    const Anchor anchor{TrainId{trains[row]}, WallTime{Duration(times.at(row))}};
    if (settings.beat.trigger_of(anchor.train) != anchor.time) settings.beat.add(anchor);
  }
  if (!settings.beat.anchors.empty()) settings.identified_by = IdentifiedBy::inference;
  read_named(file, "identified_by", settings.identified_by);
  read_named(file, "checked_by", settings.checked_by);
  if (H5Aexists(file, "arrival_tolerance_s") > 0) {
    const std::chrono::duration<double> within(hdf5::number_attribute(file, "arrival_tolerance_s"));
    settings.arrival_tolerance = std::chrono::round<Duration>(within);
  }
}

// A ledger has a row for each train of its range.
TrainId first_train(const RunSettings& settings, StoredPieces& pieces) {
  for (const RangeKey range : pieces.ranges()) {
    const std::optional<Piece> ledger = pieces.read(ledger_key(range));
    const std::optional<LedgerBlock> rows = ledger ? decode_ledger(ledger->bytes) : std::nullopt;
    if (!rows || rows->empty()) continue;
    return rows_of(*rows, settings.beat.step).at(0).train -
           std::uint64_t{range.index} * settings.trains_per_file * settings.beat.step;
  }
  throw std::runtime_error("the folders have no label, ledger or copy of the catalog for it");
}

std::uint32_t step_of(const FoundRun& found, const FileContents& contents, StoredPieces& pieces,
                      RangeKey range) {
  if (found.label) return found.label->trains_per_file / contents.settings.trains_per_file;
  if (!contents.stretches.empty()) return contents.stretches.front().step;
  const std::optional<Piece> ledger = pieces.read(ledger_key(range));
  const std::optional<LedgerBlock> rows = ledger ? decode_ledger(ledger->bytes) : std::nullopt;
  return rows && rows->size() > 1 ? (*rows)[1].train - (*rows)[0].train : 1;
}

}  // namespace

DescribedRun run_from_files(const FoundRun& found, StoredPieces& pieces) {
  std::optional<DescribedRun> described;
  ModuleSet seen;
  for (const RangeKey range : pieces.ranges()) {
    pieces.check(range);
    if (is_track(found.id) && !described) {
      const std::optional<Piece> ledger = pieces.read(ledger_key(range));
      const auto settings = ledger ? decode_track_settings(ledger->bytes) : std::nullopt;
      if (settings) described = {{.id = found.id, .settings = *settings}};
    }
    const auto file = pieces.hdf5_file(range);
    if (!file) continue;
    if (!described) {
      const FileContents contents = file->second.described();
      described = {{.id = found.id, .settings = contents.settings}};
      described->run.settings.beat.step = step_of(found, contents, pieces, range);
    }
    read_hdf5(file->first, described->run.settings);
    while (const auto other = pieces.hdf5_file(range, seen)) {
      const unsigned module = other->second.key.part.index;
      described->constants_crcs[module] = other->second.described().constants_crc;
      seen.insert(module);
    }
  }
  if (!described) {
    throw std::runtime_error(
        "nothing says what its frames look like, as none of its files is sealed and no copy of the "
        "catalog has it. Add a folder with the hall's file catalog-*");
  }
  Run& run = described->run;
  // Its files do not have its ID, and any will do for a catalog that has no other.
  if (is_track(run.id) && !run.settings.source) run.settings.shape.detector = DetectorId{1};
  if (run.settings.pulses.empty()) run.settings.pulses = pieces.pulses();
  run.first = found.label ? found.label->first : first_train(run.settings, pieces);
  run.uid = found.label ? found.label->run : run_uid(run.id, 0, run.first);
  return *described;
}

}  // namespace trainline

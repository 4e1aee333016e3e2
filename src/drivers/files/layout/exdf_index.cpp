#include "files/layout/exdf_index.h"

#include <array>

#include "catalog/unverified.h"
#include "files/hdf5.h"

namespace trainline {
namespace {

using hdf5::create_group;
using hdf5::Handle;
using hdf5::write_array;

void write_metadata(hid_t file, RangeKey sequence, const RunLabels& labels,
                    const std::vector<ExdfSource>& sources) {
  const Handle metadata = create_group(file, "METADATA");
  hdf5::write_texts(metadata, "dataFormatVersion", {"1.2"});
  write_array(metadata, "runNumber", std::array{run_number(sequence.run)});
  write_array(metadata, "proposalNumber", std::array{labels.proposal});
  for (const auto& [name, text] :
       {std::pair("sample", labels.sample), {"comment", labels.comment}}) {
    if (!text.empty()) hdf5::write_texts(metadata, name, {text}, H5T_CSET_UTF8);
  }
  if (!labels.metadata.empty()) {
    hdf5::write_texts(metadata, kMetadataName, {metadata_json(labels)}, H5T_CSET_UTF8);
  }
  write_array(metadata, "sequenceNumber", std::array{sequence.index});
  std::vector<std::string> ids, roots, names, reductions;
  for (const ExdfSource& source : sources) {
    if (source.root == kReduction) {
      reductions.push_back(source.root + "/" + source.name);
      continue;
    }
    ids.push_back(source.root + "/" + source.name);
    roots.push_back(source.root);
    names.push_back(source.name);
  }
  const Handle listed = create_group(metadata, "dataSources");
  hdf5::write_texts(listed, "dataSourceId", ids);
  hdf5::write_texts(listed, "root", roots);
  hdf5::write_texts(listed, "deviceId", names);
  if (reductions.empty()) return;
  hdf5::write_texts(create_group(metadata, "auxiliarySources"), kReduction, reductions);
}

void write_provenance(hid_t file, const RunSettings& run) {
  hdf5::set_attribute(file, "trainline_version", TRAINLINE_VERSION);
  hdf5::set_attribute(file, "identified_by", std::string(name_of(run.identified_by)).c_str());
  hdf5::set_attribute(file, "checked_by", std::string(name_of(run.checked_by)).c_str());
  if (run.arrival_tolerance != 0ns) {
    hdf5::set_attribute(file, "arrival_tolerance_s", to_seconds(run.arrival_tolerance));
  }
  if (has_unverified_trains(run)) hdf5::set_attribute(file, "unverified", 1U);
}

}  // namespace

// If it had no attribute, EXtra-data would look for its units in a file that is named ".".
void create_view(hid_t group, const char* name, hid_t type, std::span<const hsize_t> extent,
                 hid_t properties) {
  Handle view = hdf5::create_dataset(group, name, type, extent, properties);
  hdf5::set_attribute(view, "is_view", 1U);
  view.close();
}

void write_exdf_index(hid_t file, RangeKey sequence, const RunSettings& run,
                      const RunLabels& labels, const std::vector<std::uint64_t>& trains,
                      const TriggerTimes& times, const std::vector<ExdfSource>& sources,
                      std::optional<Slab> slab) {
  const Slab rows = slab.value_or(Slab{.total = trains.size()});
  if (rows.first == 0) {
    write_provenance(file, run);
    write_metadata(file, sequence, labels, sources);
  }
  std::vector<std::uint64_t> timestamps;
  for (const std::uint64_t train : trains) {
    const auto own = times.find(TrainId{train});
    const WallTime time = own != times.end() ? own->second : run.beat.trigger_of(TrainId{train});
    timestamps.push_back(time.time_since_epoch().count());
  }
  const Handle index = create_group(file, "INDEX");
  rows.write(index, "trainId", trains);
  rows.write(index, "timestamp", timestamps);
  // EXtra-data calls a train with the flag 0 suspect.
  rows.write(index, "flag",
             std::vector<std::int32_t>(trains.size(), has_unverified_trains(run) ? 0 : 1));
  rows.write(index, "origin", std::vector<std::int32_t>(trains.size(), -1));
  for (const ExdfSource& source : sources) {
    const Handle group = create_group(index, source.name);
    rows.write(group, "first", source.first);
    rows.write(group, "count", source.count);
  }
}

}  // namespace trainline

#include "files/layout/source_arrays.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

namespace trainline {
namespace {

using hdf5::checked;
using hdf5::create_group;
using hdf5::Handle;

constexpr hsize_t kIdsInChunk = 1 << 16;

hid_t hdf5_type(ElementType type) {
  return std::array{H5T_STD_U8LE,  H5T_STD_U16LE, H5T_STD_U32LE, H5T_STD_U64LE,  H5T_STD_I8LE,
                    H5T_STD_I16LE, H5T_STD_I32LE, H5T_STD_I64LE, H5T_IEEE_F32LE, H5T_IEEE_F64LE}
      .at(raw(type));
}

std::vector<hsize_t> extent_of(const ArraySpec& array, hsize_t rows) {
  std::vector<hsize_t> extent{rows};
  std::ranges::copy(array.row, std::back_inserter(extent));
  return extent;
}

Handle space_of(const std::vector<hsize_t>& extent) {
  return Handle(H5Screate_simple(static_cast<int>(extent.size()), extent.data(), nullptr));
}

// Makes a dataset of these chunks, each of which has `rows` rows.
void adopt(OverlayFile& file, hid_t parent, const std::string& name, const ArraySpec& array,
           hsize_t rows, std::span<const chunk_index::Place> chunks) {
  const Handle properties = hdf5::timeless(H5P_DATASET_CREATE);
  const std::vector<hsize_t> chunk = extent_of(array, rows);
  checked(H5Pset_chunk(properties, static_cast<int>(chunk.size()), chunk.data()));
  if (array.is_deflated) {
    checked(H5Pset_shuffle(properties));
    checked(H5Pset_deflate(properties, 1));
  }
  Handle dataset = hdf5::create_dataset(parent, name.c_str(), hdf5_type(array.type),
                                        extent_of(array, rows * chunks.size()), properties);
  std::vector<hsize_t> corner(chunk.size());
  for (const chunk_index::Place& place : chunks) {
    file.adopt_chunk(dataset, corner, place.offset, place.size);
    corner.front() += rows;
  }
  dataset.close();
}

// As EXtra-data's `units` reads it.
void state_unit(hid_t parent, const std::string& name, const ArraySpec& array) {
  if (array.unit.empty()) return;
  const Handle dataset(H5Dopen2(parent, name.c_str(), H5P_DEFAULT));
  hdf5::set_attribute(dataset, "unitSymbol", array.unit.c_str());
  hdf5::set_attribute(dataset, "metricPrefixSymbol", "");
}

}  // namespace

SourceArrays::SourceArrays(const SourceSpec& source, std::span<const std::uint64_t> trains,
                           std::span<const std::uint64_t> chunk_trains,
                           std::span<const chunk_index::Place> chunks)
    : source_(source), trains_(trains), places_(source.arrays.size()) {
  for (std::size_t row = 0; row < trains.size(); ++row) {
    const auto own = std::ranges::equal_range(chunk_trains, trains[row]);
    bool fits = own.empty() || own.size() == source.arrays.size();
    for (std::size_t index = 0; fits && index < source.arrays.size(); ++index) {
      const ArraySpec& array = source.arrays[index];
      const chunk_index::Place& place = places_[index].emplace_back(
          own.empty() ? chunk_index::Place{} : chunks[own.begin() - chunk_trains.begin() + index]);
      Group& group = groups_[array.group()];
      const std::size_t size =
          array.is_deflated && place.size != 0 ? array.row_bytes() : place.size;
      if (group.count.size() == row) {
        group.first.push_back(group.rows);
        group.rows += group.count.emplace_back(size / array.row_bytes());
      }
      fits = size == group.count.back() * array.row_bytes() &&
             (array.varies || group.count.back() <= 1);
    }
    if (fits) continue;
    throw std::runtime_error(
        fmt::format("the piece of train {} does not fit the source {}", trains[row], source.name));
  }
}

std::vector<ExdfSource> SourceArrays::index() const {
  std::vector<ExdfSource> sources;
  sources.reserve(groups_.size());
  for (const auto& [name, group] : groups_) {
    sources.push_back({"INSTRUMENT", source_.name + "/" + name, group.first, group.count});
  }
  return sources;
}

void SourceArrays::write(OverlayFile& file) const {
  for (const auto& [name, group] : groups_) write_ids(file, name, group);
  for (std::size_t index = 0; index < source_.arrays.size(); ++index) write_array(file, index);
}

// An event list may have far more bytes of IDs than of data, so they are compressed as they come.
void SourceArrays::write_ids(OverlayFile& file, const std::string& name, const Group& group) const {
  const Handle parent =
      create_group(file.root(), fmt::format("INSTRUMENT/{}/{}", source_.name, name));
  const Handle properties = hdf5::timeless(H5P_DATASET_CREATE);
  if (group.rows > kIdsInChunk) {
    checked(H5Pset_chunk(properties, 1, &kIdsInChunk));
    checked(H5Pset_deflate(properties, 1));
  }
  const std::vector<hsize_t> extent{group.rows};
  Handle dataset = hdf5::create_dataset(parent, "trainId", H5T_STD_U64LE, extent, properties);
  const Handle space = space_of(extent);
  std::vector<std::uint64_t> ids;
  std::size_t row = 0;
  for (hsize_t begin = 0; begin < group.rows; begin += kIdsInChunk) {
    const hsize_t count = std::min<hsize_t>(kIdsInChunk, group.rows - begin);
    for (ids.clear(); ids.size() < count;) {
      const hsize_t end = group.first[row] + group.count[row] - begin;
      ids.resize(std::min(end, count), trains_[row]);
      if (end <= count) ++row;
    }
    checked(H5Sselect_hyperslab(space, H5S_SELECT_SET, &begin, nullptr, &count, nullptr));
    checked(H5Dwrite(dataset, H5T_STD_U64LE, space_of({count}), space, H5P_DEFAULT, ids.data()));
  }
  dataset.close();
}

// A dataset's chunks are all of one size. So if the length varies, each train has a dataset of its
// own under PARTS, and a virtual one joins them.
void SourceArrays::write_array(OverlayFile& file, std::size_t index) const {
  const ArraySpec& array = source_.arrays[index];
  const Group& group = groups_.at(array.group());
  const std::size_t dot = array.key.rfind('.');
  const std::string name = array.key.substr(dot + 1);
  std::string path = array.key.substr(0, dot);
  std::ranges::replace(path, '.', '/');
  const Handle parent =
      create_group(file.root(), fmt::format("INSTRUMENT/{}/{}", source_.name, path));
  if (!array.varies || group.rows == 0) {
    std::vector<chunk_index::Place> chunks = places_[index];
    std::erase_if(chunks, [](const chunk_index::Place& it) { return it.size == 0; });
    adopt(file, parent, name, array, 1, chunks);
    return state_unit(parent, name, array);
  }

  const Handle parts = create_group(file.root(), "PARTS/" + array.key);
  const Handle properties = hdf5::timeless(H5P_DATASET_CREATE);
  const std::vector<hsize_t> extent = extent_of(array, group.rows);
  const Handle whole = space_of(extent);
  std::vector<hsize_t> corner(extent.size());
  for (std::size_t row = 0; row < trains_.size(); ++row) {
    if (group.count[row] == 0) continue;
    adopt(file, parts, std::to_string(trains_[row]), array, group.count[row],
          {&places_[index][row], 1});
    const std::vector<hsize_t> size = extent_of(array, group.count[row]);
    corner.front() = group.first[row];
    checked(
        H5Sselect_hyperslab(whole, H5S_SELECT_SET, corner.data(), nullptr, size.data(), nullptr));
    const std::string part = fmt::format("/PARTS/{}/{}", array.key, trains_[row]);
    checked(H5Pset_virtual(properties, whole, ".", part.c_str(), space_of(size)));
  }
  create_view(parent, name.c_str(), hdf5_type(array.type), extent, properties);
  state_unit(parent, name, array);
}

}  // namespace trainline

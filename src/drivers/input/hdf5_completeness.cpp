#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>
#include <boost/algorithm/string.hpp>
#include <climits>
#include <cstdlib>
#include <stdexcept>

#include "input/hdf5_input.h"

namespace trainline::hdf5_input {
namespace {

namespace fs = std::filesystem;
using Place = std::vector<hsize_t>;

constexpr unsigned kDeepestNesting = 8;  // Virtual datasets can name each other in a circle.

void check_selected(hid_t dataset, hid_t selection, unsigned depth);

// The corners of the box around a selection. Both belong to the box.
std::pair<Place, Place> bounds_of(hid_t selection) {
  Place first(H5Sget_simple_extent_ndims(selection));
  Place last = first;
  H5Sget_select_bounds(selection, first.data(), last.data());
  return {first, last};
}

// A mapping of a virtual dataset can grow with its source.
bool is_unlimited(hid_t selection) {
  if (H5Sget_select_type(selection) != H5S_SEL_HYPERSLABS) return false;
  const Place last = bounds_of(selection).second;
  return std::ranges::find(last, H5S_UNLIMITED) != last.end();
}

void check_filters(hid_t properties) {
  for (int i = 0; i < H5Pget_nfilters(properties); ++i) {
    std::array<char, 64> name{};
    const H5Z_filter_t filter =
        H5Pget_filter2(properties, i, nullptr, nullptr, nullptr, name.size(), name.data(), nullptr);
    if (H5Zfilter_avail(filter) > 0) continue;
    throw std::runtime_error(fmt::format(
        "it is compressed with filter {} ({}), whose plugin is not installed; name the plugin's "
        "folder in HDF5_PLUGIN_PATH, or save the data with gzip or without compression",
        filter, name.data()));
  }
}

void check_chunks(hid_t dataset, hid_t properties, hid_t selection) {
  const auto [first, last] = bounds_of(selection);
  Place chunk(first.size());
  H5Pget_chunk(properties, static_cast<int>(chunk.size()), chunk.data());
  Place start = first;
  for (std::size_t axis = 0; axis < start.size(); ++axis) start[axis] -= start[axis] % chunk[axis];
  for (Place at = start;;) {
    Place end = at;
    for (std::size_t axis = 0; axis < at.size(); ++axis) end[axis] += chunk[axis] - 1;
    hsize_t stored = 0;
    if (H5Sselect_intersect_block(selection, at.data(), end.data()) > 0 &&
        (H5Dget_chunk_storage_size(dataset, at.data(), &stored) < 0 || stored == 0)) {
      throw std::runtime_error(
          fmt::format("its chunk at ({}) was never written", fmt::join(at, ", ")));
    }
    std::size_t axis = at.size();
    while (axis > 0 && end[axis - 1] >= last[axis - 1]) --axis;
    if (axis == 0) return;
    at[axis - 1] += chunk[axis - 1];
    for (; axis < at.size(); ++axis) at[axis] = start[axis];
  }
}

// Looks where libhdf5 does, in the same order. If the file is nowhere, gives the likeliest place.
fs::path find_source_file(const fs::path& parent, const fs::path& name) {
  if (name == ".") return parent;
  if (name.is_absolute() && fs::exists(name)) return name;
  const fs::path relative = name.is_absolute() ? name.filename() : name;
  std::vector<std::string> folders;
  if (const char* prefix = std::getenv("HDF5_VDS_PREFIX")) {  // NOLINT(concurrency-mt-unsafe)
    boost::split(
        folders,
        boost::replace_all_copy(std::string(prefix), "${ORIGIN}", parent.parent_path().string()),
        boost::is_any_of(":"));
  }
  folders.insert(folders.end(), {parent.parent_path(), ".", fs::canonical(parent).parent_path()});
  for (const fs::path folder : folders) {
    if (fs::exists(folder / relative)) return folder / relative;
  }
  return parent.parent_path() / name;
}

// The names in a mapping are patterns, in which "%b" stands for 0, 1, 2 and so on.
template <class Get>
std::string name_in_mapping(Get get, hid_t properties, std::size_t mapping) {
  std::string name(std::max<ssize_t>(get(properties, mapping, nullptr, 0), 0), '\0');
  get(properties, mapping, name.data(), name.size() + 1);
  return name;
}

std::string expand(const std::string& pattern, hsize_t block) {
  std::string name;
  for (std::size_t i = 0; i < pattern.size(); ++i) {
    const bool is_block = pattern[i] == '%' && pattern[++i] == 'b';
    name += is_block ? std::to_string(block) : std::string(1, pattern[i]);
  }
  return name;
}

// `wanted` is what a mapping takes from the source, and `values` how many values that should be.
void check_source(const fs::path& path, const std::string& name, hid_t wanted, hssize_t values,
                  unsigned depth) try {
  const Handle source = open_dataset(*open_file(path), name);
  const Handle space = own(H5Dget_space(*source));
  const bool takes_all = H5Sget_select_type(wanted) == H5S_SEL_ALL || is_unlimited(wanted);
  const Place sizes = sizes_of(*source);
  if (takes_all ? H5Sget_simple_extent_npoints(*space) < values
                : !std::ranges::equal(bounds_of(wanted).second, sizes, std::less())) {
    throw std::runtime_error(fmt::format("its shape is ({}), which is less than is taken from it",
                                         fmt::join(sizes, ", ")));
  }
  check_selected(*source, takes_all ? *space : wanted, depth + 1);
} catch (const std::runtime_error& error) {
  throw std::runtime_error(
      fmt::format("it is a virtual dataset, whose source \"{}\" in {} is unusable: {}", name,
                  path.string(), error.what()));
}

// The part of an unlimited mapping that lies within the dataset, and the number of its blocks.
std::pair<Handle, hsize_t> clip(hid_t mapped, const Place& sizes) {
  Place start(sizes.size());
  Place stride = start;
  Place count = start;
  Place block = start;
  H5Sget_regular_hyperslab(mapped, start.data(), stride.data(), count.data(), block.data());
  hsize_t blocks = 1;
  for (std::size_t axis = 0; axis < sizes.size(); ++axis) {
    const hsize_t room = sizes[axis] - std::min(sizes[axis], start[axis]);
    if (block[axis] == H5S_UNLIMITED) block[axis] = room;
    if (count[axis] == H5S_UNLIMITED)
      blocks = count[axis] = (room + stride[axis] - 1) / stride[axis];
  }
  Handle part = own(H5Screate_simple(static_cast<int>(sizes.size()), sizes.data(), nullptr));
  H5Sselect_hyperslab(*part, H5S_SELECT_SET, start.data(), stride.data(), count.data(),
                      block.data());
  H5Sselect_hyperslab(*part, H5S_SELECT_AND, Place(sizes.size()).data(), nullptr, sizes.data(),
                      nullptr);
  return {part, blocks};
}

void check_mappings(hid_t dataset, hid_t properties, unsigned depth) {
  if (depth == kDeepestNesting) throw std::runtime_error("virtual datasets are nested too deeply");
  const Place sizes = sizes_of(dataset);
  const Handle unmapped =
      own(H5Screate_simple(static_cast<int>(sizes.size()), sizes.data(), nullptr));
  H5Sselect_hyperslab(*unmapped, H5S_SELECT_SET, Place(sizes.size()).data(), nullptr, sizes.data(),
                      nullptr);
  std::size_t mappings = 0;
  H5Pget_virtual_count(properties, &mappings);
  for (std::size_t i = 0; i < mappings; ++i) {
    Handle mapped = own(H5Pget_virtual_vspace(properties, i));
    hsize_t blocks = 1;
    if (is_unlimited(*mapped)) std::tie(mapped, blocks) = clip(*mapped, sizes);
    const std::string file = name_in_mapping(H5Pget_virtual_filename, properties, i);
    const std::string name = name_in_mapping(H5Pget_virtual_dsetname, properties, i);
    const bool is_series = expand(file + name, 0) != expand(file + name, 1);
    const hsize_t sources = is_series ? blocks : 1;
    const Handle wanted = own(H5Pget_virtual_srcspace(properties, i));
    for (hsize_t block = 0; block < sources; ++block) {
      check_source(find_source_file(file_of(dataset), expand(file, block)), expand(name, block),
                   *wanted, H5Sget_select_npoints(*mapped) / static_cast<hssize_t>(sources), depth);
    }
    if (H5Sget_select_type(*mapped) == H5S_SEL_ALL) H5Sselect_none(*unmapped);
    if (H5Sget_select_npoints(*unmapped) > 0) H5Smodify_select(*unmapped, H5S_SELECT_NOTB, *mapped);
  }
  if (H5Sget_select_npoints(*unmapped) > 0) {
    throw std::runtime_error(
        fmt::format("it is a virtual dataset, and has no source for its values near ({})",
                    fmt::join(bounds_of(*unmapped).first, ", ")));
  }
}

// The values lie in raw files, one after the other. libhdf5 reads zeros beyond the end of each.
void check_external_files(hid_t dataset, hid_t properties, hid_t selection) {
  const Place sizes = sizes_of(dataset);
  const Place last = bounds_of(selection).second;
  hsize_t index = 0;
  for (std::size_t axis = 0; axis < sizes.size(); ++axis) index = index * sizes[axis] + last[axis];
  hsize_t wanted = (index + 1) * H5Tget_size(*own(H5Dget_type(dataset)));
  std::array<char, PATH_MAX + 1> folder{};
  H5Pget_efile_prefix(*own(H5Dget_access_plist(dataset)), folder.data(), PATH_MAX);
  for (int i = 0; i < H5Pget_external_count(properties) && wanted > 0; ++i) {
    std::array<char, PATH_MAX + 1> name{};
    off_t offset = 0;
    hsize_t size = 0;
    H5Pget_external(properties, i, PATH_MAX, name.data(), &offset, &size);
    size = std::min(size, wanted);
    wanted -= size;
    const fs::path path = fs::path(folder.data()) / name.data();
    std::error_code error;
    const std::uintmax_t found = fs::file_size(path, error);
    if (!error && found >= offset + size) continue;
    throw std::runtime_error(fmt::format(
        "its values lie in {}: {}", path.string(),
        error ? error.message() : fmt::format("that has {} bytes of {}", found, offset + size)));
  }
}

void check_selected(hid_t dataset, hid_t selection, unsigned depth) {
  if (H5Sget_select_npoints(selection) == 0) return;
  const Handle properties = own(H5Dget_create_plist(dataset));
  check_filters(*properties);
  const H5D_layout_t layout = H5Pget_layout(*properties);
  if (layout == H5D_VIRTUAL) return check_mappings(dataset, *properties, depth);
  if (layout == H5D_CHUNKED) return check_chunks(dataset, *properties, selection);
  if (H5Pget_external_count(*properties) > 0) {
    return check_external_files(dataset, *properties, selection);
  }
  if (H5Dget_storage_size(dataset) == 0) {
    throw std::runtime_error("its values were never written");
  }
}

}  // namespace

void check_complete(hid_t dataset) { check_selected(dataset, *own(H5Dget_space(dataset)), 0); }

}  // namespace trainline::hdf5_input

#include "files/layout/overlay_file.h"

#if H5_VERSION_GE(1, 13, 0)
#include <H5FDdevelop.h>
#endif

#include <algorithm>
#include <cstring>
#include <limits>
#include <optional>
#include <stdexcept>

#include "files/layout/chunk_index.h"
#include "files/store/records.h"

namespace trainline {

// The file's address space: the first page, the log (which libhdf5 never touches), and metadata.
struct OverlayFile::Space {
  struct Adoption {
    haddr_t address = 0;
    hsize_t size = 0;
    bool allocated = false;
    bool written = false;
  };
  struct Dataset {
    hid_t id = 0;
    std::vector<haddr_t> allocations;  // For its first chunk. One is the block of its index.
    std::vector<chunk_index::Place> chunks;
    std::vector<hsize_t> last_corner;
  };

  haddr_t log_end = 0;
  haddr_t end = 0;  // 0 until the superblock is allocated.
  Hdf5Overlay overlay;
  std::optional<Adoption> adoption;
  std::vector<Dataset> datasets;

  haddr_t allocate(H5FD_mem_t type, hsize_t size) {
    if (end == 0) {
      end = log_end;
      return type == H5FD_MEM_SUPER ? 0 : HADDR_UNDEF;
    }
    if (type == H5FD_MEM_DRAW && adoption && !adoption->allocated && size == adoption->size) {
      adoption->allocated = true;
      return adoption->address;
    }
    if (adoption && datasets.back().chunks.size() == 1) datasets.back().allocations.push_back(end);
    return std::exchange(end, end + size);
  }

  // Null within the log.
  std::byte* bytes_at(haddr_t address, std::size_t size) {
    const bool in_first_page = address + size <= kLogStart;
    if (!in_first_page && address < log_end) return nullptr;
    auto& bytes = in_first_page ? overlay.superblock : overlay.metadata;
    const std::size_t offset = in_first_page ? address : address - log_end;
    bytes.resize(std::max(bytes.size(), offset + size));
    return bytes.data() + offset;
  }

  bool read(haddr_t address, std::size_t size, void* into) {
    const std::byte* bytes = bytes_at(address, size);
    if (bytes != nullptr) std::memcpy(into, bytes, size);
    return bytes != nullptr;
  }

  bool write(haddr_t address, std::size_t size, const void* from) {
    if (adoption && address == adoption->address && size == adoption->size) {
      return adoption->written = true;
    }
    std::byte* bytes = bytes_at(address, size);
    if (bytes != nullptr) std::memcpy(bytes, from, size);
    return bytes != nullptr;
  }
};

namespace {

using hdf5::checked;
using hdf5::Handle;
using Space = OverlayFile::Space;

struct DriverFile {
  H5FD_t base{};
  Space* space = nullptr;
};

Space& space_of(const H5FD_t* file) { return *reinterpret_cast<const DriverFile*>(file)->space; }

// It claims no features, so libhdf5 neither pools allocations nor merges writes.
H5FD_class_t driver_class() {
  H5FD_class_t driver{};
#if H5_VERSION_GE(1, 13, 2)
  driver.version = H5FD_CLASS_VERSION;
  driver.value = H5_VFD_RESERVED;
#endif
  driver.name = "trainline-overlay";
  driver.maxaddr = std::numeric_limits<std::int64_t>::max();
  driver.fc_degree = H5F_CLOSE_STRONG;
  driver.fapl_size = sizeof(void*);
  driver.open = [](const char*, unsigned, hid_t access, haddr_t) {
    return &(new DriverFile{.space = *static_cast<Space* const*>(H5Pget_driver_info(access))})
                ->base;
  };
  driver.close = [](H5FD_t* file) {
    delete reinterpret_cast<DriverFile*>(file);
    return herr_t{0};
  };
  driver.alloc = [](H5FD_t* file, H5FD_mem_t type, hid_t, hsize_t size) {
    return space_of(file).allocate(type, size);
  };
  driver.get_eoa = [](const H5FD_t* file, H5FD_mem_t) { return space_of(file).end; };
  driver.get_eof = driver.get_eoa;
  driver.set_eoa = [](H5FD_t* file, H5FD_mem_t, haddr_t end) {
    Space& space = space_of(file);
    if (end != 0 && end < space.log_end) return -1;
    space.end = end;
    return 0;
  };
  driver.read = [](H5FD_t* file, H5FD_mem_t, hid_t, haddr_t address, size_t size, void* into) {
    return space_of(file).read(address, size, into) ? 0 : -1;
  };
  driver.write = [](H5FD_t* file, H5FD_mem_t, hid_t, haddr_t address, size_t size,
                    const void* from) {
    return space_of(file).write(address, size, from) ? 0 : -1;
  };
  return driver;
}

Handle create_file(Space* space) {
  static const H5FD_class_t kClass = driver_class();
  static const hid_t kDriver = checked(H5FDregister(&kClass));
  const Handle access(H5Pcreate(H5P_FILE_ACCESS));
  checked(H5Pset_driver(access, kDriver, static_cast<const void*>(&space)));
  checked(H5Pset_libver_bounds(access, H5F_LIBVER_V110, H5F_LIBVER_V110));
  // Any setting that needs a superblock extension would put the time of day into the file.
  const Handle creation = hdf5::timeless(H5P_FILE_CREATE);
  return Handle(H5Fcreate("overlay", H5F_ACC_TRUNC, creation, access));
}

}  // namespace

OverlayFile::OverlayFile(std::uint64_t log_end)
    : space_(std::make_unique<Space>(Space{.log_end = log_end})),
      file_(create_file(space_.get())) {}

OverlayFile::~OverlayFile() = default;

void OverlayFile::adopt_chunk(hid_t dataset, std::span<const hsize_t> corner, std::uint64_t offset,
                              std::uint32_t size) {
  if (space_->datasets.empty() || space_->datasets.back().id != dataset) {
    space_->datasets.push_back({dataset});
  }
  Space::Dataset& known = space_->datasets.back();
  check(std::ranges::lexicographical_compare(known.last_corner, corner), "chunks come in order");
  known.last_corner.assign(corner.begin(), corner.end());
  known.chunks.push_back({offset, size});
  if (known.chunks.size() % chunk_index::kChunksInPage != 1) return;

  space_->adoption = {offset, size};
  const std::byte never_read{};
  checked(H5Dwrite_chunk(dataset, H5P_DEFAULT, 0, corner.data(), size, &never_read));
  if (!space_->adoption->allocated || !space_->adoption->written) {
    throw std::runtime_error("this libhdf5 does not leave a chunk where it lies");
  }
  space_->adoption.reset();
}

std::uint64_t OverlayFile::add_bytes(std::span<const std::byte> bytes) {
  const haddr_t address = space_->allocate(H5FD_MEM_DRAW, bytes.size());
  space_->write(address, bytes.size(), bytes.data());
  return address;
}

Hdf5Overlay OverlayFile::finish() {
  file_.close();
  std::vector<std::byte>& metadata = space_->overlay.metadata;
  metadata.resize(space_->end - space_->log_end);
  for (const Space::Dataset& dataset : space_->datasets) {
    if (dataset.chunks.size() == 1) continue;
    const auto block = std::ranges::find_if(dataset.allocations, [&](haddr_t address) {
      return chunk_index::is_block(std::span(metadata).subspan(address - space_->log_end));
    });
    if (block == dataset.allocations.end()) {
      throw std::runtime_error("this libhdf5 does not keep chunks in a fixed array");
    }
    chunk_index::fill(metadata, space_->log_end, *block, dataset.chunks);
  }
  return std::move(space_->overlay);
}

}  // namespace trainline

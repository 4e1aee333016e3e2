#include "files/folders/export_file.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "files/hdf5.h"
#include "files/layout/exdf.h"
#include "files/layout/overlay_file.h"
#include "files/names.h"
#include "files/part_file.h"
#include "files/store/seal.h"
#include "processing/calibration/constants.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

// Small pieces are gathered into writes of this size.
constexpr std::size_t kWriteBytes = 4 << 20;

void write_padded(PartFile& file, std::uint64_t offset, std::span<const std::byte> bytes) {
  const Bytes pages = Bytes::allocate(page_ceil(bytes.size()), Bytes::Use::direct_io);
  std::fill(std::ranges::copy(bytes, pages.data()).out, pages.data() + pages.size(), std::byte{});
  file.disk().write(offset, {&pages, 1});
}

// Where a module's offsets lie.
struct OffsetsPlace {
  std::uint64_t begin = 0;
  std::uint64_t step = 0;  // From one frame position to the next.
};

// One chunk for each frame position of each module.
Hdf5Overlay describe_offsets(const Shape& shape, RunId dark_run,
                             std::span<const OffsetsPlace> places, std::uint64_t end) {
  const auto lock = hdf5::lock();
  OverlayFile file(end);
  hdf5::set_attribute(file.root(), "dark_run", run_number(dark_run));
  const hdf5::Handle properties = hdf5::timeless(H5P_DATASET_CREATE);
  const std::vector<hsize_t> chunk = extent_of_frames(shape, {1, 1});
  hdf5::checked(H5Pset_chunk(properties, static_cast<int>(chunk.size()), chunk.data()));
  const std::vector<hsize_t> extent = extent_of_frames(shape, {shape.modules, shape.frames});
  hdf5::Handle offsets =
      hdf5::create_dataset(file.root(), "offset", H5T_STD_U16LE, extent, properties);
  for (hsize_t module = 0; module < shape.modules; ++module) {
    for (hsize_t frame = 0; frame < shape.frames; ++frame) {
      const hsize_t corner[] = {module, frame, 0, 0, 0};
      file.adopt_chunk(offsets, corner, places[module].begin + frame * places[module].step,
                       shape.frame_bytes());
    }
  }
  offsets.close();
  return file.finish();
}

}  // namespace

struct ExportFile::State {
  State(const fs::path& folder, FileKey key, FileContents contents)
      : key(key),
        contents(std::move(contents)),
        file(folder / visible_name(key, this->contents.settings.processing,
                                   this->contents.settings.detector_in_names())) {}

  void write_waiting() {
    for (Record& record : append_records(file.disk(), append_offset(end), waiting)) {
      end = record.end();
      log.add(std::move(record));
    }
    waiting.clear();
    waiting_bytes = 0;
  }

  FileKey key;
  FileContents contents;
  std::optional<RunLabel> owner;
  PartFile file;
  Log log;
  std::uint64_t end = 0;
  std::vector<Piece> waiting;
  std::size_t waiting_bytes = 0;
};

ExportFile::ExportFile(const fs::path& folder, FileKey key, FileContents contents,
                       const std::optional<RunLabel>& owner)
    : state_(std::make_unique<State>(folder, key, std::move(contents))) {
  state_->owner = owner;
}

ExportFile::~ExportFile() = default;

void ExportFile::add(const Piece& piece) {
  check(file_of(piece.info.key) == state_->key, "an exported piece belongs to its file");
  state_->waiting.push_back(piece);
  state_->waiting_bytes += piece.bytes.size();
  if (state_->waiting_bytes >= kWriteBytes) state_->write_waiting();
}

fs::path ExportFile::finish(const FrameMarks* marks) {
  state_->write_waiting();
  write_seal(state_->file.disk(), state_->key, state_->log, state_->contents, state_->owner, marks);
  return state_->file.finish();
}

// The array goes where a log would, and the same overlay describes it. So libhdf5 does no I/O, and
// is not locked while constants are fetched.
fs::path export_offsets(const fs::path& folder, const Shape& shape, RunId dark_run,
                        const std::function<Bytes(unsigned module)>& constants_of, RunId owner) {
  PartFile file(folder / constants_folder_name(owner) / "offset.h5");
  std::uint64_t end = kLogStart;
  const auto append = [&](std::span<const std::byte> bytes) {
    write_padded(file, end, bytes);
    return std::exchange(end, end + page_ceil(bytes.size()));
  };
  std::vector<OffsetsPlace> places;
  std::optional<std::uint64_t> zeros;  // One frame of them stands for all.
  for (unsigned module = 0; module < shape.modules; ++module) {
    if (const Bytes constants = constants_of(module); !constants.empty()) {
      places.push_back({append(std::as_bytes(offsets_in(shape, constants))), shape.frame_bytes()});
      continue;
    }
    if (!zeros) zeros = append(std::vector<std::byte>(shape.frame_bytes()));
    places.push_back({*zeros, 0});
  }

  const Hdf5Overlay overlay = describe_offsets(shape, dark_run, places, end);
  write_padded(file, end, overlay.metadata);
  write_padded(file, 0, overlay.superblock);
  return file.finish();
}

}  // namespace trainline

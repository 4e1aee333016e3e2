#include "files/run_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <limits>
#include <ranges>

#include "files/constants_files.h"
#include "files/hdf5.h"
#include "files/manifest.h"
#include "files/names.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kFramesPerTask = 90;
constexpr std::size_t kBytesWorthAThread = 256 << 10;

std::runtime_error damaged(const fs::path& file) {
  return std::runtime_error(file.string() + " is damaged; fetch the run into this folder again");
}

struct LoadedPiece {
  Bytes bytes;
  std::vector<Chunk> chunks;
};

// Reads pieces on threads of their own, so that the disk works while frames are being decoded.
class PieceLoader {
 public:
  PieceLoader(const RunReader::Train& train, std::size_t ahead) : train_(train), ahead_(ahead) {}

  LoadedPiece get(std::size_t slot) {
    std::unique_lock lock(mutex_);
    while (pieces_.size() < std::min(slot + 1 + ahead_, train_.modules.size())) {
      const RunReader::Train::Module& module = train_.modules[pieces_.size()];
      const bool is_large = module.record && module.record->info.digest.size > kBytesWorthAThread;
      pieces_.push_back(std::async(is_large ? std::launch::async : std::launch::deferred,
                                   [this, &module] { return load(module); }));
    }
    const std::shared_future<LoadedPiece> piece = pieces_[slot];
    lock.unlock();
    return piece.get();
  }

 private:
  [[nodiscard]] LoadedPiece load(const RunReader::Train::Module& module) const {
    if (!module.record) return {};
    const auto piece = read_record(DiskFile(module.file, DiskFile::Mode::read_only),
                                   module.record->piece_offset(), module.record->info);
    auto index = piece ? read_piece_index(piece->bytes.span(), piece->bytes.size()) : std::nullopt;
    if (!index || !std::ranges::equal(index->chunks, train_.positions, {}, &Chunk::position)) {
      throw damaged(module.file);
    }
    return {piece->bytes, std::move(index->chunks)};
  }

  const RunReader::Train& train_;
  std::size_t ahead_;
  std::mutex mutex_;
  std::vector<std::shared_future<LoadedPiece>> pieces_;
};

std::vector<std::uint32_t> read_positions(const fs::path& path, const Record& record) {
  const std::size_t size = record.info.digest.size;
  const std::size_t tail = std::min(size, max_index_bytes({.frames = record.info.frames}));
  const DiskFile file(path, DiskFile::Mode::read_only);
  const auto index = read_piece_index(file.read(record.end() - tail, tail).span(), size);
  if (!index) throw damaged(path);
  std::vector<std::uint32_t> positions;
  for (const Chunk& chunk : index->chunks) positions.push_back(chunk.position);
  return positions;
}

}  // namespace

RunReader::RunReader(fs::path folder) : folder_(std::move(folder)) {
  if (!fs::is_directory(folder_)) throw std::invalid_argument(folder_.string() + " is no folder");
  const std::optional<Manifest> manifest = read_manifest(folder_);
  if (manifest) std::tie(run_, conversion_) = std::tie(manifest->run, manifest->conversion);
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_)) {
    const std::optional<FileKey> key = module_file_key(entry.path().filename());
    if (!key) continue;
    if (run_ != RunId{} && run_ != key->range.run) {
      throw std::invalid_argument(folder_.string() + " holds files of several runs");
    }
    run_ = key->range.run;
    // A fetch is still writing that batch, or could not get all of it.
    const std::pair id(Manifest::Batch::Kind::frames, key->range.index);
    if (manifest && manifest->batches.contains(id) && !manifest->batches.at(id).files) continue;
    if (!files_.contains(key->range.index)) learn_sequence(*key, entry.path());
    files_[key->range.index].insert(key->part.index);
    modules_.insert(key->part.index);
  }
  if (manifest) modules_ = manifest->selection.modules;
  if (run_ == RunId{}) throw std::invalid_argument(folder_.string() + " holds no fetched run");
}

void RunReader::learn_sequence(FileKey key, const fs::path& path) {
  const auto lock = hdf5::lock();
  const hdf5::Handle file = hdf5::open_to_read(path);
  const hdf5::Handle ids(H5Dopen2(file, "INDEX/trainId", H5P_DEFAULT));
  const std::vector<hsize_t> count = hdf5::extent_of(ids);
  std::array<char, 256> detector{};
  hdf5::checked(H5Lget_name_by_idx(file, "INSTRUMENT", H5_INDEX_NAME, H5_ITER_INC, 0,
                                   detector.data(), detector.size(), H5P_DEFAULT));
  detector_ = detector.data();
  const std::string name = "INSTRUMENT/" + source_name(detector_, key.part.index) + "/image/data";
  const hdf5::Handle data(H5Dopen2(file, name.c_str(), H5P_DEFAULT));
  const std::vector<hsize_t> extent = hdf5::extent_of(data);
  if (count.size() != 1 || extent.size() < 3) throw damaged(path);

  std::vector<TrainId> trains(count[0]);
  hdf5::checked(H5Dread(ids, H5T_NATIVE_UINT64, H5S_ALL, H5S_ALL, H5P_DEFAULT, trains.data()));
  for (const TrainId train : trains) sequences_[train] = key.range.index;
  planes_ = extent.size() == 3 ? 1 : extent[1];
  rows_ = extent[extent.size() - 2];
  cols_ = extent.back();
  if (path.filename() == visible_name(key, Processing::raw, detector_)) {
    processing_ = Processing::raw;
  } else {
    const bool is_signed = H5Tget_sign(hdf5::Handle(H5Dget_type(data))) == H5T_SGN_2;
    processing_ = is_signed ? Processing::offset : Processing::photons;
  }
  has_constants_ = hdf5::number_attribute(file, "dark_run") != 0;
  conversion_.adu_per_photon = hdf5::number_attribute(file, "adu_per_photon");
}

std::vector<TrainId> RunReader::trains() const {
  const auto ids = sequences_ | std::views::keys;
  return {ids.begin(), ids.end()};
}

fs::path RunReader::path_of(FileKey key) const {
  return folder_ / visible_name(key, processing_, detector_);
}

std::optional<Record> RunReader::find_record(FileKey key, TrainId train) {
  const std::scoped_lock lock(mutex_);
  Seal& seal = seals_[key.part.index];
  if (seal.key != key) {
    auto read = read_seal(DiskFile(path_of(key), DiskFile::Mode::read_only), key);
    if (!read) throw damaged(path_of(key));
    seal = std::move(*read);
  }
  const auto train_of = [](const Seal::Entry& entry) { return entry.info.key.train; };
  const auto found = std::ranges::lower_bound(seal.entries, train, {}, train_of);
  if (found == seal.entries.end() || train_of(*found) != train) return std::nullopt;
  return Record{found->offset, found->info};
}

RunReader::Train RunReader::locate(TrainId train, std::span<const unsigned> modules) {
  const auto sequence = sequences_.find(train);
  if (sequence == sequences_.end()) {
    throw std::invalid_argument(fmt::format("{} has no train {}", folder_.string(), raw(train)));
  }
  Train found;
  for (const unsigned module : modules) {
    if (!modules_.contains(module)) {
      throw std::invalid_argument(fmt::format("{} has no module {}", folder_.string(), module));
    }
    const FileKey key{{run_, sequence->second}, module_part(module)};
    found.modules.push_back({module, path_of(key), find_record(key, train)});
  }
  for (const unsigned module : files_.at(sequence->second).members()) {
    const FileKey key{{run_, sequence->second}, module_part(module)};
    if (const std::optional<Record> record = find_record(key, train)) {
      found.positions = read_positions(path_of(key), *record);
      break;
    }
  }
  return found;
}

const Calibrator& RunReader::calibrator(unsigned module, const fs::path& file) {
  const std::scoped_lock lock(mutex_);
  if (const auto known = calibrators_.find(module); known != calibrators_.end()) {
    return known->second;
  }
  std::uint32_t crc = 0;
  {
    const auto hdf5_lock = hdf5::lock();
    crc = static_cast<std::uint32_t>(
        hdf5::number_attribute(hdf5::open_to_read(file), "constants_crc32c"));
  }
  const Shape shape = shape_of_constants(folder_);
  if (shape.rows != rows_ || shape.cols != cols_ ||
      shape.as_stored(processing_).planes() != planes_) {
    throw std::runtime_error("the constants in " + folder_.string() + " are of another detector");
  }
  const Bytes constants = read_constants(folder_, shape, module, crc);
  return calibrators_.try_emplace(module, shape, module, constants, processing_, conversion_)
      .first->second;
}

// `put` is given a module's place in `train.modules`, a frame's chunk, its planes and its place.
template <class Pixel, class Put>
void RunReader::read(const Train& train, std::span<Pixel> out, unsigned threads, Put put) {
  const std::size_t frames = train.positions.size();
  const std::size_t words = planes_ * rows_ * cols_;
  const std::size_t pixels = std::is_integral_v<Pixel> ? words : rows_ * cols_;
  check(out.size() == frames * train.modules.size() * pixels, "the array fits the train");
  const std::size_t tasks_per_module = (frames + kFramesPerTask - 1) / kFramesPerTask;
  PieceLoader loader(train, 1 + threads / 4);
  std::atomic<std::size_t> next_task = 0;

  const auto work = [&] {
    ChunkDecoder decoder;
    for (std::size_t task = 0; (task = next_task++) < tasks_per_module * train.modules.size();) {
      const std::size_t slot = task / tasks_per_module;
      const std::size_t first = task % tasks_per_module * kFramesPerTask;
      const std::size_t count = std::min(kFramesPerTask, frames - first);
      const auto place = [&](std::size_t at) {
        return out.subspan(((first + at) * train.modules.size() + slot) * pixels, pixels);
      };
      const LoadedPiece piece = loader.get(slot);
      if (piece.bytes.empty()) {
        for (std::size_t at = 0; at < count; ++at) {
          std::ranges::fill(place(at), std::numeric_limits<Pixel>::quiet_NaN());  // 0 in integers.
        }
        continue;
      }
      const auto take = [&](std::size_t at, Planes planes) {
        put(slot, piece.chunks[first + at], planes, place(at));
      };
      const auto chunks = chunks_in(piece.bytes, std::span(piece.chunks).subspan(first, count));
      if (!decoder.decode(chunks, words, take)) throw damaged(train.modules[slot].file);
    }
  };
  std::vector<std::future<void>> helpers;
  while (helpers.size() + 1 < std::min<std::size_t>(threads, out.size() / kBytesWorthAThread)) {
    helpers.push_back(std::async(std::launch::async, work));
  }
  work();
  for (std::future<void>& helper : helpers) helper.get();
}

void RunReader::read_stored(const Train& train, std::span<std::uint16_t> out, unsigned threads) {
  read(train, out, threads,
       [](std::size_t /*slot*/, const Chunk& /*chunk*/, Planes planes,
          std::span<std::uint16_t> place) { planes.join(place); });
}

void RunReader::read_photons(const Train& train, std::span<float> out, unsigned threads) {
  if (!has_constants_) {
    throw std::invalid_argument(fmt::format(
        "run {} was recorded without constants, so it cannot be calibrated", raw(run_)));
  }
  std::vector<const Calibrator*> calibrators;
  for (const Train::Module& module : train.modules) {
    calibrators.push_back(module.record ? &calibrator(module.index, module.file) : nullptr);
  }
  read(train, out, threads,
       [&](std::size_t slot, const Chunk& chunk, Planes planes, std::span<float> place) {
         calibrators[slot]->render(planes, chunk, place);
       });
}

}  // namespace trainline

#include "files/reading/run_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "files/hdf5.h"
#include "files/layout/constants_files.h"
#include "files/layout/plain_frames.h"
#include "files/names.h"
#include "files/reading/ledger_trains.h"
#include "files/store/stretches.h"
#include "processing/reading/train_decoder.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kCacheBytes = 16 << 20;

std::runtime_error damaged(const fs::path& file) {
  return std::runtime_error(file.string() + " is damaged; fetch the run into this folder again");
}

std::vector<Chunk> read_chunks(const fs::path& path, const RecordEntry& record) {
  const std::size_t size = record.info.digest.size;
  const std::size_t tail = index_tail_bytes(record.info);
  const DiskFile file(path, DiskFile::Mode::read_only);
  const auto index = read_piece_index(file.read(record.end() - tail, tail).span(), size);
  if (!index) throw damaged(path);
  return index->chunks;
}

}  // namespace

RunReader::RunReader(const fs::path& folder, RunId track) : index_(folder, track) {
  if (index_.manifest) conversion_ = index_.manifest->conversion;
  if (index_.files.empty() || index_.files.back().empty()) {
    if (!index_.manifest) return;
    processing_ = processing_by_ledger(index_.folder, *index_.manifest).value_or(processing_);
    return;
  }
  const auto& [module, file] = *index_.files.back().begin();  // A fetch replaces the oldest first.
  learn_settings(module, file);
}

void RunReader::learn_settings(unsigned module, const FileSum& sum) {
  const fs::path path = index_.folder / sum.name;
  const Seal seal = index_.seal_of(sum);
  if (!seal.processing) {
    throw damaged(path);
  }
  processing_ = *seal.processing;

  const auto lock = hdf5::lock();
  const hdf5::Handle file = hdf5::open_to_read(path);
  std::array<char, 256> detector{};
  hdf5::checked(H5Lget_name_by_idx(file, "INSTRUMENT", H5_INDEX_NAME, H5_ITER_INC, 0,
                                   detector.data(), detector.size(), H5P_DEFAULT));
  const std::string name = "INSTRUMENT/" + source_name(detector.data(), module) + "/image/data";
  const std::vector<hsize_t> extent =
      hdf5::extent_of(hdf5::Handle(H5Dopen2(file, name.c_str(), H5P_DEFAULT)));
  if (extent.size() < 3) throw damaged(path);
  planes_ = extent.size() == 3 ? 1 : extent[1];
  rows_ = extent[extent.size() - 2];
  cols_ = extent.back();
  format_ = {1, 1, static_cast<std::uint32_t>(rows_), static_cast<std::uint32_t>(cols_)};
  read_plain_format(file, format_, series_);
  // A dark run names the constants that it renews, but has none.
  has_constants_ =
      hdf5::number_attribute(file, "dark_run") != 0 && hdf5::number_attribute(file, "is_dark") == 0;
  gains_misfit_ = H5Aexists(file, "gains_misfit") != 0;
  checks_thresholds_ = H5Aexists(file, "checks_thresholds") != 0;
  conversion_.adu_per_photon = hdf5::number_attribute(file, "adu_per_photon");
  if (hdf5::checked(H5Aexists(file, "nominal_adu_per_photon")) != 0) {
    conversion_.nominal_adu_per_photon = hdf5::number_attribute(file, "nominal_adu_per_photon");
  }
  if (hdf5::checked(H5Aexists(file, "ceiling_adu")) != 0) {
    conversion_.ceiling_adu =
        static_cast<std::uint16_t>(hdf5::number_attribute(file, "ceiling_adu"));
  }
}

PiecePlace RunReader::find_piece(unsigned module, const FileSum& file, TrainId train,
                                 bool with_out_of_step) {
  const std::scoped_lock lock(mutex_);
  auto& [name, seal, stretches] = seals_[module];
  if (name != file.name) {
    seal = std::make_shared<const Seal>(index_.seal_of(file));
    stretches = seal->stretches();
    name = file.name;
  }
  PiecePlace place{module, index_.folder / file.name};
  const PieceStretch* stretch = find_stretch(stretches, train);
  if (stretch == nullptr || (stretch->is_out_of_step && !with_out_of_step)) return place;
  const auto key_of = [](const Seal::Entry& entry) { return entry.info.key; };
  place.record = {seal,
                  &*std::ranges::lower_bound(seal->entries, stretch->key(seal->key), {}, key_of)};
  place.offset = (train - stretch->block) / stretch->step;
  return place;
}

std::vector<Chunk> RunReader::chunks_at(const PiecePlace& place) {
  const std::scoped_lock lock(mutex_);
  if (last_index_.first != place.record) {
    last_index_ = {place.record, read_chunks(place.file, *place.record)};
  }
  const auto own = std::ranges::equal_range(last_index_.second, place.offset, {}, &Chunk::train);
  return {own.begin(), own.end()};
}

RunReader::Train RunReader::locate(TrainId train, std::span<const unsigned> modules,
                                   bool with_out_of_step) {
  const std::string folder = index_.folder;
  const auto place = index_.trains.find(train);
  if (!place) {
    throw std::invalid_argument(fmt::format("{} has no train {}", folder, raw(train)));
  }
  const ReadingIndex::Files& files = index_.files[*place];
  Train found{train};
  for (const unsigned module : modules) {
    if (!files.contains(module)) {
      throw std::runtime_error(
          fmt::format("{} lacks the file with module {} of train {}", folder, module, raw(train)));
    }
    found.modules.push_back(find_piece(module, files.at(module), train, with_out_of_step));
  }
  for (const auto& [module, file] : files) {
    if (const PiecePlace piece = find_piece(module, file, train, true); piece.record) {
      for (const Chunk& chunk : chunks_at(piece)) {
        found.positions.push_back(chunk.position);
        found.pulses.push_back(chunk.pulse_id());
        found.cells.push_back(chunk.cell());
      }
      found.is_described = true;
      break;
    }
  }
  return found;
}

std::pair<std::uint32_t, std::vector<std::uint32_t>> RunReader::frames_by_ledger(TrainId train) {
  const std::scoped_lock lock(mutex_);
  if (!ledger_.count_of(train)) ledger_ = read_ledger_frames(index_, processing_, train);
  return {ledger_.count_of(train).value(), ledger_.pulses};
}

// A reader that has come from the train before will most likely want the same of the next.
std::vector<PiecePlace> RunReader::likely_next(const Train& train) try {
  {
    const std::scoped_lock lock(mutex_);
    const std::optional<TrainId> before = std::exchange(last_read_, train.id);
    if (!before || index_.trains.after(*before) != train.id) return {};
  }
  const std::optional<TrainId> next = index_.trains.after(train.id);
  if (!next) return {};
  const std::size_t files = index_.trains.find(*next).value();
  std::vector<PiecePlace> places;
  for (const PiecePlace& piece : train.modules) {
    const auto file = index_.files[files].find(piece.module);
    if (file == index_.files[files].end()) break;
    PiecePlace its = find_piece(piece.module, file->second, *next);
    if (its.record != piece.record) places.push_back(std::move(its));
  }
  return places;
} catch (const std::runtime_error&) {
  return {};  // It is no fault of this train.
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
  const Shape shape = shape_of_constants(index_.folder, index_.run);
  if (shape.rows != rows_ || shape.cols != cols_ ||
      shape.as_stored(processing_).planes() != planes_) {
    throw std::runtime_error("the constants in " + index_.folder.string() +
                             " are of another detector");
  }
  const Bytes constants = read_constants(index_.folder, index_.run, shape, module, crc);
  return calibrators_
      .try_emplace(module, shape, module, constants, processing_, conversion_, !checks_thresholds_)
      .first->second;
}

template <class Use>
void RunReader::with_pieces(const Train& train, unsigned threads, Use use) {
  std::vector<std::uint32_t> offsets;
  std::ranges::transform(train.modules, std::back_inserter(offsets), &PiecePlace::offset);
  std::vector<PiecePlace> places = train.modules;
  std::ranges::move(likely_next(train), std::back_inserter(places));
  std::unique_lock lock(mutex_);
  PieceLoader loader(std::move(places), 1 + threads * 3 / 4, std::exchange(read_ahead_, {}));
  lock.unlock();
  try {
    use(TrainPieces{train.modules.size(), train.positions, planes_ * rows_ * cols_,
                    [&](std::size_t slot) { return loader.get(slot); }, offsets});
  } catch (const DamagedPiece& piece) {
    throw damaged(train.modules[piece.slot].file);
  }
  PieceLoader::Loaded next = loader.take_from(train.modules.size());
  lock.lock();
  read_ahead_ = std::move(next);
}

// `put` is given a module's place in `train.modules`, a frame's chunk, its planes and its place.
template <class Pixel, class Put>
void RunReader::read(const Train& train, std::span<Pixel> out, unsigned threads, Put put) {
  const std::size_t pixels = (std::is_integral_v<Pixel> ? planes_ : 1) * rows_ * cols_;
  check(out.size() == train.positions.size() * train.modules.size() * pixels,
        "the array fits the train");
  with_pieces(train, threads,
              [&](const TrainPieces& pieces) { decode_train<Pixel>(pieces, out, threads, put); });
}

// Null for a module that the train lacks.
std::vector<const Calibrator*> RunReader::calibrators_of(const Train& train) {
  std::vector<const Calibrator*> calibrators;
  calibrators.reserve(train.modules.size());
  for (const PiecePlace& module : train.modules) {
    calibrators.push_back(module.record ? &calibrator(module.module, module.file) : nullptr);
  }
  return calibrators;
}

void RunReader::read_stored(const Train& train, std::span<std::byte> bytes, unsigned threads) {
  if (!format_.takes_constants()) {
    return with_pieces(train, threads, [&](const TrainPieces& pieces) {
      decode_plain_train(pieces, format_, bytes, threads);
    });
  }
  const std::span out(reinterpret_cast<std::uint16_t*>(bytes.data()), bytes.size() / 2);
  const bool is_large = out.size_bytes() > kCacheBytes;
  const bool marks = processing_ == Processing::photons;
  const auto calibrators = marks ? calibrators_of(train) : std::vector<const Calibrator*>{};
  read(train, out, threads,
       [&](std::size_t slot, const Chunk& chunk, Planes planes, std::span<std::uint16_t> place) {
         is_large && !marks ? planes.join_past_cache(place) : planes.join(place);
         if (marks) calibrators[slot]->mark_masked(chunk, place);
       });
  const std::uint16_t unknown =
      processing_ == Processing::offset ? static_cast<std::uint16_t>(kMaskedPixel) : kUnknownCount;
  const std::size_t words = planes_ * rows_ * cols_;
  for (std::size_t image = 0; image * words < out.size(); ++image) {
    if (train.modules[image % train.modules.size()].record) continue;
    std::ranges::fill(out.subspan(image * words, words), unknown);
  }
}

void RunReader::read_photons(const Train& train, std::span<float> out, unsigned threads) {
  if (format_.counts_photons) {
    const PlainValues values(format_, 0, series_);
    return with_pieces(train, threads, [&](const TrainPieces& pieces) {
      render_plain_train(pieces, values, out, threads);
    });
  }
  if (!format_.takes_constants()) {
    throw std::invalid_argument(fmt::format(
        "run {} was recorded without detector.counts_photons, and such pixels cannot be calibrated",
        run_number(index_.run)));
  }
  if (!has_constants_) {
    throw std::invalid_argument(
        fmt::format("run {} was recorded without constants, so it cannot be calibrated",
                    run_number(index_.run)));
  }
  if (gains_misfit_) {
    throw std::invalid_argument(fmt::format(
        "run {} began with no gains, or those of another wavelength, so it cannot be calibrated; "
        "`fetch --as photons` says what is missing",
        run_number(index_.run)));
  }
  const std::vector<const Calibrator*> calibrators = calibrators_of(train);
  read(train, out, threads,
       [&](std::size_t slot, const Chunk& chunk, Planes planes, std::span<float> place) {
         calibrators[slot]->render(planes, chunk, place);
       });
}

}  // namespace trainline

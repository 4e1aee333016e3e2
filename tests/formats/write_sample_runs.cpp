// write_sample_runs FOLDER: the files that test_sealed_files.py reads. That file describes them.

#include <algorithm>
#include <cstring>
#include <iostream>

#include "files/folders/export_file.h"
#include "files/store/disk_shelf.h"
#include "processing/calibration/constants.h"
#include "processing/piece.h"

namespace trainline {
namespace {

constexpr std::uint64_t kFirst = 17'000'000'000;

// Fills frames with pixels that differ by `seed` and by their place.
Bytes pattern(std::size_t bytes, std::uint64_t seed) {
  Bytes filled = Bytes::allocate(bytes);
  for (std::size_t i = 0; i < bytes / 2; ++i) {
    const auto pixel = static_cast<std::uint16_t>(seed * 1009 + i * i % 65521);
    std::memcpy(filled.data() + i * 2, &pixel, 2);
  }
  return filled;
}

Bytes constants_of(const Shape& shape, unsigned module) {
  return pattern(constants_bytes(shape), 7 + module);
}

Piece make_piece(const RunSettings& run, const PieceKey& key, unsigned frames) {
  const Shape& shape = run.shape;
  const bool is_raw = run.processing == Processing::raw;
  PieceWriter writer(shape, is_raw ? Bytes{} : constants_of(shape, key.part.index), 0xabcd);
  const Bytes pixels = pattern(shape.fragment_bytes(), (key.train - TrainId{kFirst}) * 16 +
                                                           key.part.index + raw(key.attempt));
  for (unsigned frame = 0; frame < frames; ++frame) {
    writer.add_frame(pixels.span().subspan(frame * shape.frame_bytes(), shape.frame_bytes()));
  }
  writer.finish();
  return {{key, digest_of(writer.bytes()), frames}, writer.bytes()};
}

// The frames of each saved train of one range.
using Trains = std::map<unsigned, unsigned>;

void write_file(const std::filesystem::path& folder, FileKey file, const RunSettings& run,
                const Trains& trains) {
  DiskShelf shelf(folder);
  FileContents contents{run, run.processing == Processing::raw ? 0U : 0xabcdU};
  std::vector<Piece> winners;
  std::vector<PieceKey> keep;
  for (const auto& [train, frames] : trains) {
    contents.trains.push_back(TrainId{kFirst + train});
    if (file.part.index == 1 && train == 1) continue;
    keep.push_back({file.range, contents.trains.back(), AttemptId{0}, file.part});
    winners.push_back(make_piece(run, keep.back(), frames));
  }
  for (auto winner = winners.rbegin(); winner != winners.rend(); ++winner) {
    PieceKey loser = winner->info.key;
    loser.attempt = AttemptId{5};
    shelf.store(std::vector{make_piece(run, loser, winner->info.frames), *winner});
  }
  shelf.seal(file, keep, contents);
  shelf.set_visible(file, true);

  ExportFile copy(folder / "fetched" / std::to_string(raw(file.range.run)), file, contents);
  for (const Piece& piece : winners) copy.add(piece);
  copy.finish();
}

void write_run(const std::filesystem::path& folder, RunId id, const RunSettings& run,
               const std::vector<Trains>& ranges) {
  for (std::uint32_t index = 0; index < ranges.size(); ++index) {
    for (unsigned module = 0; module < run.shape.modules; ++module) {
      write_file(folder, {{id, index}, module_part(module)}, run, ranges[index]);
    }
  }
}

void write_runs(const std::filesystem::path& folder) {
  const Shape agipd{.modules = 3, .frames = 4};
  const std::vector<Trains> ranges{{{0, 4}, {1, 4}, {3, 4}}, {}, {{8, 0}}, {{12, 1}}, {{16, 4}}};
  write_run(folder, RunId{1}, {.shape = agipd}, ranges);

  const RunSettings corrected{
      .shape = agipd, .processing = Processing::offset, .dark_run = RunId{1}};
  write_run(folder, RunId{2}, corrected, ranges);
  export_offsets(folder / "fetched" / "2", agipd, RunId{1},
                 [&agipd](unsigned module) { return constants_of(agipd, module); });

  Trains many;
  for (unsigned train = 0; train < 256; ++train) many[train] = 352;
  write_run(folder, RunId{3}, {.shape = {.modules = 1, .rows = 3, .cols = 5}}, {many});
}

}  // namespace
}  // namespace trainline

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "usage: write_sample_runs FOLDER\n";
    return 2;
  }
  trainline::write_runs(argv[1]);
}

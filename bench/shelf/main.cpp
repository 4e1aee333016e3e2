// bench_shelf FOLDER: times one storage node's disk work. Needs 5 GB in a new subfolder of FOLDER.

#include <fmt/format.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <random>

#include "files/names.h"
#include "files/store/disk_shelf.h"
#include "processing/piece.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

template <class Work>
void measure(std::string_view name, double bytes, Work work) {
  const auto began = std::chrono::steady_clock::now();
  const std::clock_t cpu_began = std::clock();
  work();
  const double seconds = to_seconds(std::chrono::steady_clock::now() - began);
  const double cpu = static_cast<double>(std::clock() - cpu_began) / CLOCKS_PER_SEC;
  fmt::print("  {:<24} {:9.2f} ms {:9.2f} CPU-ms", name, seconds * 1e3, cpu * 1e3);
  if (bytes > 0)
    fmt::print(" {:6.2f} GB/s {:6.3f} CPU-s/GB", bytes / seconds / 1e9, cpu * 1e9 / bytes);
  fmt::print("\n");
}

// Frames of noise, which keep their size.
Piece make_piece(const Shape& shape) {
  std::mt19937 random(1);
  std::vector<std::uint16_t> frame(shape.frame_pixels());
  PieceWriter writer(shape, {}, 0);
  while (writer.frames() < shape.frames) {
    for (auto& pixel : frame) pixel = random();
    writer.add_frame(std::as_bytes(std::span(frame)));
  }
  writer.finish();
  return {{{}, digest_of(writer.bytes()), shape.frames}, writer.bytes()};
}

void time_one_file(const fs::path& node, const Shape& shape, unsigned trains, unsigned batch) {
  const FileKey file{{RunId{1}, 0}, module_part(0)};
  std::vector pieces(trains, make_piece(shape));
  std::vector<PieceKey> keys;
  FileContents contents{{.shape = shape}};
  for (Piece& piece : pieces) {
    piece.info.key = {file.range, TrainId{keys.size() + 1}, {}, file.part};
    keys.push_back(piece.info.key);
    contents.trains.push_back(piece.info.key.train);
  }
  const double bytes = 1.0 * trains * pieces[0].bytes.size();
  fmt::print("{} pieces of {} bytes, {} a call\n", trains, pieces[0].bytes.size(), batch);

  DiskShelf shelf(node);
  measure("store", bytes, [&] {
    for (unsigned n = 0; n < trains; n += batch) shelf.store(std::span(pieces).subspan(n, batch));
  });
  measure("seal and name", 0, [&] {
    shelf.seal(file, keys, contents);
    shelf.set_visible(file, true);
  });
  measure("seal again", 0, [&] { shelf.seal(file, keys, contents); });
  measure("list after a restart", 0, [&] { DiskShelf(node).list(file.range, false); });
  measure("list", 0, [&] { shelf.list(file.range, false); });
  measure("read", bytes, [&] {
    for (const PieceKey& key : keys) check(shelf.read(key).has_value(), "it reads back");
  });
  measure("audit", bytes,
          [&] { check(shelf.list(file.range, true).problems.empty(), "it is whole"); });
  const auto size = fs::file_size(node / "runs/r0001" / visible_name(file, Processing::raw));
  fmt::print("  file bytes / piece bytes {:9.4f}\n", static_cast<double>(size) / bytes);
  shelf.remove(file);
}

void time_many_files(const fs::path& node) {
  const fs::path folder = node / "runs/r0001";
  fs::create_directories(folder);
  for (std::uint32_t n = 0; n < 100'000; ++n) {
    std::ofstream(folder / open_name({{RunId{1}, n / 4}, module_part(n % 4)}));
  }
  fmt::print("100,000 files\n");
  fs::last_write_time(folder, fs::last_write_time(folder) - 1h);
  DiskShelf shelf(node);
  for (const char* name : {"ranges", "ranges again"}) {
    measure(name, 0, [&] { check(shelf.ranges().size() == 25'000, "all are found"); });
  }
}

}  // namespace
}  // namespace trainline

int main(int argc, char** argv) {
  using namespace trainline;
  if (argc != 2) {
    fmt::print(stderr, "usage: bench_shelf FOLDER\n");
    return 2;
  }
  const fs::path node = fs::path(argv[1]) / fmt::format("bench-shelf-{}", getpid());
  time_one_file(node, {.rows = 210}, 256, 1);  // The size of the hall's compressed pieces.
  time_one_file(node, {.frames = 1, .rows = 210}, 2048, 1);
  time_one_file(node, {.frames = 1, .rows = 210}, 2048, 8);
  time_many_files(node);
  fs::remove_all(node);
}

#include "harness.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>

#include "processing/piece.h"

namespace trainline::fuzz {

namespace fs = std::filesystem;

fs::path fresh_folder() {
  static const struct Folder {
    fs::path path = "/dev/shm/trainline-fuzz-" + std::to_string(getpid());
    ~Folder() { fs::remove_all(path); }
  } kFolder;
  fs::remove_all(kFolder.path);
  fs::create_directory(kFolder.path);
  return kFolder.path;
}

void write_file(const fs::path& path, std::string_view bytes) {
  fs::create_directories(path.parent_path());
  std::ofstream(path, std::ios::binary) << bytes;
}

Bytes sample_piece() {
  const Shape shape{.frames = 3, .rows = 4, .cols = 8};
  PieceWriter writer(shape, {}, 0);
  std::vector<std::byte> frame(shape.frame_bytes());
  while (writer.frames() < shape.frames) {
    writer.add_frame(frame);
    for (std::size_t i = 0; i < frame.size(); ++i) frame[i] = std::byte(i * i * writer.frames());
  }
  writer.finish();
  return writer.bytes();
}

}  // namespace trainline::fuzz

extern "C" unsigned __wrap_crc32_iscsi(unsigned char* /*bytes*/, int /*size*/, unsigned state) {
  return state;
}

// Writes the seeds into the folder that TRAINLINE_FUZZ_SEEDS names, if any.
extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  using namespace trainline::fuzz;
  spdlog::set_level(spdlog::level::critical);
  if (const char* folder = std::getenv("TRAINLINE_FUZZ_SEEDS")) {
    unsigned count = 0;
    for (const std::string& seed : seeds()) {
      write_file(fs::path(folder) / ("seed-" + std::to_string(count++)), seed);
    }
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  trainline::fuzz::run({data, size});
  return 0;
}

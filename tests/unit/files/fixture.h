#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <random>
#include <sstream>

#include "files/names.h"
#include "files/store/disk_shelf.h"
#include "processing/piece.h"

namespace trainline::test {

namespace fs = std::filesystem;
using State = ShelfListing::State;

inline constexpr RangeKey kRange{RunId{1}, 0};
inline constexpr FileKey kModule{kRange, module_part(3)};
inline constexpr FileKey kParity{kRange, parity_part(0)};
inline constexpr Shape kTiny{.modules = 4, .frames = 3, .rows = 8, .cols = 8};
inline constexpr Shape kLarge{.modules = 4, .frames = 5, .rows = 256, .cols = 128};

inline Bytes noise(std::size_t size, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  Bytes bytes = Bytes::allocate(size);
  for (std::byte& byte : bytes.span()) byte = static_cast<std::byte>(random());
  return bytes;
}

inline Piece module_piece(std::uint64_t train, const Shape& shape = kTiny,
                          std::uint64_t attempt = 1, FileKey file = kModule) {
  PieceWriter writer(shape, {}, 0);
  for (unsigned frame = 0; frame < shape.frames; ++frame) {
    writer.add_frame(noise(shape.frame_bytes(), train * 1000 + frame).span());
  }
  writer.finish();
  const PieceKey key{file.range, TrainId{train}, AttemptId{attempt}, file.part};
  return {{key, digest_of(writer.bytes()), shape.frames}, writer.bytes()};
}

inline Piece parity_piece(std::uint64_t train, Bytes bytes, unsigned row = 0) {
  const PieceKey key{kRange, TrainId{train}, AttemptId{1}, parity_part(row)};
  return {{key, digest_of(bytes), 3, ModuleSet::first(4)}, bytes};
}

inline std::vector<PieceKey> keys_of(const std::vector<Piece>& pieces) {
  std::vector<PieceKey> keys;
  for (const Piece& piece : pieces) keys.push_back(piece.info.key);
  return keys;
}

inline FileContents contents_of(const std::vector<Piece>& pieces, const Shape& shape = kTiny) {
  FileContents contents{{.shape = shape}};
  for (const Piece& piece : pieces) contents.trains.push_back(piece.info.key.train);
  return contents;
}

inline std::string slurp(const fs::path& path) {
  std::ostringstream bytes;
  bytes << std::ifstream(path, std::ios::binary).rdbuf();
  return bytes.str();
}

inline void overwrite(const fs::path& path, std::string_view bytes) {
  std::ofstream(path, std::ios::binary) << bytes;
}

// As rot does it: the file's time of change stays.
inline void flip(const fs::path& path, std::size_t offset) {
  const auto modified = fs::last_write_time(path);
  {
    std::fstream file(path, std::ios::binary | std::ios::in | std::ios::out);
    const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
    file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(byte ^ 0x10));
  }
  fs::last_write_time(path, modified);
}

class TempFolder {
 public:
  explicit TempFolder(const fs::path& parent = fs::temp_directory_path()) {
    std::string pattern = parent / "trainline-files-XXXXXX";
    check(mkdtemp(pattern.data()) != nullptr, "there is a folder for temporary files");
    path = pattern;
  }
  TempFolder(const TempFolder&) = delete;
  ~TempFolder() { fs::remove_all(path); }
  fs::path path;
};

class ShelfTest : public testing::Test {
 protected:
  explicit ShelfTest(const fs::path& parent = fs::temp_directory_path()) : temp(parent) {
    spdlog::set_level(spdlog::level::err);
    restart();
  }

  void restart() { shelf = std::make_unique<DiskShelf>(node); }
  void store(const Piece& piece) { shelf->store({&piece, 1}); }

  void publish(const std::vector<Piece>& pieces, const Shape& shape = kTiny) {
    shelf->seal(kModule, keys_of(pieces), contents_of(pieces, shape));
    shelf->set_visible(kModule, true);
  }

  // The shelf lists exactly these, and reads each back.
  void expect_holds(const std::vector<Piece>& pieces) {
    std::vector<PieceInfo> infos;
    for (const Piece& piece : pieces) infos.push_back(piece.info);
    std::ranges::sort(infos);
    const auto listed = shelf->list(kRange, false).pieces;
    EXPECT_TRUE(listed == infos) << listed.size() << " listed, " << infos.size() << " expected";
    for (const Piece& piece : pieces) {
      const auto read = shelf->read(piece.info.key);
      EXPECT_TRUE(read && read->info == piece.info && read->bytes.text() == piece.bytes.text())
          << "train " << raw(piece.info.key.train);
    }
  }

  void expect_clean(State state, FileKey file = kModule) {
    ShelfListing listing = shelf->list(kRange, true);
    EXPECT_THAT(listing.problems, testing::IsEmpty());
    EXPECT_EQ(listing.files[file], state);
  }

  TempFolder temp;
  fs::path node = temp.path / "storage-0";
  fs::path folder = node / "runs" / "r0001";
  fs::path log = folder / "module03-S00000.log";
  fs::path h5 = folder / "RAW-R0001-AGIPD03-S00000.h5";
  std::unique_ptr<DiskShelf> shelf;
};

// For tests that write thousands of times.
class TmpfsShelfTest : public ShelfTest {
 protected:
  TmpfsShelfTest() : ShelfTest("/dev/shm") {}
};

}  // namespace trainline::test

// A file on a storage node: its first byte picks an open or a sealed name, and the rest follows the
// first page. Whatever it holds, it can be listed, read, added to and sealed.

#include <fstream>
#include <sstream>

#include "files/names.h"
#include "files/store/piece_file.h"
#include "harness.h"

namespace trainline::fuzz {
namespace {

constexpr FileKey kFile{{RunId{1}, 0}, module_part(0)};

Piece piece_of(std::uint64_t train) {
  const Bytes bytes = sample_piece();
  return {{{kFile.range, TrainId{train}, {}, kFile.part}, digest_of(bytes), 3}, bytes};
}

ShelfListing listing_of(PieceFile& file, bool audit) {
  ShelfListing listing;
  file.list(audit, listing);
  return listing;
}

// Keeps one piece of each train.
void seal(PieceFile& file, bool as_hdf5) {
  std::vector<PieceKey> keep;
  FileContents contents{{.shape = {.rows = 4, .cols = 8}}};
  for (const PieceInfo& info : listing_of(file, false).pieces) {
    if (!keep.empty() && keep.back().train == info.key.train) continue;
    keep.push_back(info.key);
    contents.trains.push_back(info.key.train);
  }
  file.seal(keep, as_hdf5 ? std::optional(contents) : std::nullopt);
}

}  // namespace

std::vector<std::string> seeds() {
  RunFolders folders(fresh_folder());
  const auto seed = [&](char first, const std::string& name) {
    std::ostringstream bytes;
    bytes << std::ifstream(folders.path(kFile.range.run) / name, std::ios::binary).rdbuf();
    return first + bytes.str().substr(kLogStart);
  };
  PieceFile file(folders, kFile);
  file.store(std::vector{piece_of(2), piece_of(1), piece_of(2)});
  std::string log = seed(0, open_name(kFile));
  log.resize(log.find_last_not_of('\0') + 16);
  seal(file, false);
  return {log, seed(1, sealed_name(kFile))};
}

void run(std::string_view input) try {
  if (input.empty()) return;
  RunFolders folders(fresh_folder());
  const std::string name = input[0] % 2 == 0 ? open_name(kFile) : sealed_name(kFile);
  write_file(folders.path(kFile.range.run) / name,
             std::string(kLogStart, '\0').append(input.substr(1)));
  parse_file_name(kFile.range.run, input.substr(0, 40));

  PieceFile file(folders, kFile);
  for (const bool audit : {false, true}) {
    for (const PieceInfo& info : listing_of(file, audit).pieces) {
      check(file.read(info.key) || !audit, "what passes an audit can be read");
    }
  }
  file.store(std::vector{piece_of(7)});
  try {
    seal(file, true);
  } catch (const std::runtime_error&) {
    seal(file, false);  // A piece is malformed.
  }
  PieceFile restarted(folders, kFile);
  check(listing_of(restarted, true).problems.empty(), "sealing leaves a sound file");
} catch (const std::runtime_error& error) {
  check(std::string_view(error.what()).find("has file format") != std::string_view::npos,
        error.what());
}

}  // namespace trainline::fuzz

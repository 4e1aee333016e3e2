#include "files/store/first_format.h"

#include <cstdint>
#include <string>
#include <vector>

#include "files/checked_archive.h"

namespace trainline {
namespace {

// These structs are format 1. Never change them.

struct OldKey {
  RunId run{};
  std::uint32_t range = 0;
  TrainId train{};
  AttemptId attempt{};
  Part::Kind kind{};
  std::uint8_t index = 0;

  [[nodiscard]] PieceKey key() const { return {{run, range}, train, attempt, {kind, index}}; }
};

struct OldEntry {
  std::uint64_t offset = 0;
  OldKey key;
  std::uint32_t size = 0, crc = 0, frames = 0;
  std::uint64_t modules = 0;
};

struct OldSeal {
  RunId run{};
  std::uint32_t range = 0;
  Part::Kind kind{};
  std::uint8_t index = 0;
  std::vector<OldEntry> entries;
  std::uint64_t log_end = 0, metadata_end = 0;
  std::uint32_t first_page_crc = 0, metadata_crc = 0;
  std::optional<Processing> processing;
  std::string contents;
};

struct OldContents {
  std::uint32_t modules = 0, frames = 0, rows = 0, cols = 0;
  Duration period{};
  bool dark = false;
  Processing processing{};
  Keep keep{};
  RunId dark_run{};
  std::uint32_t trains_per_file = 0, builders = 0, storage = 0;
  bool redundancy = false;
  double adu_per_photon = 0;
  bool common_mode = false;
  std::uint32_t constants_crc = 0;
  std::vector<TrainId> trains;
};

// Only for a detector that does not have the default name.
struct NamedContents {
  std::optional<OldContents> contents;
  std::string detector;
};

// Only for a file with unlisted pieces, or one that is not its module's first of the range.
struct ContentsWithUnlisted {
  NamedContents named;
  std::vector<OldKey> unlisted;
  std::uint8_t segment = 0;
};

std::optional<FileContents> contents_in(std::string_view bytes) {
  auto all = from_archive<ContentsWithUnlisted>(bytes);
  if (!all) {
    const auto plain = from_archive<std::optional<OldContents>>(bytes).value_or(std::nullopt);
    all.emplace().named = from_archive<NamedContents>(bytes).value_or(
        NamedContents{plain, std::string(kDefaultDetectorName)});
  }
  if (!all->named.contents) return std::nullopt;
  const OldContents& old = *all->named.contents;
  FileContents contents;
  contents.constants_crc = old.constants_crc;
  contents.trains = old.trains;
  for (const OldKey& piece : all->unlisted) contents.unlisted.push_back(piece.key());
  contents.segment = all->segment;
  RunSettings& run = contents.settings;
  run.shape = {old.modules, old.frames, old.rows, old.cols};
  run.beat.period = old.period;
  run.dark = old.dark;
  run.processing = old.processing;
  run.keep = old.keep;
  run.dark_run = old.dark_run;
  run.trains_per_file = old.trains_per_file;
  run.builders = old.builders;
  run.storage = old.storage;
  run.redundancy = old.redundancy;
  run.conversion = {old.adu_per_photon, old.common_mode};
  run.detector_name = all->named.detector;
  return contents;
}

}  // namespace

std::optional<Seal> seal_of_first_format(std::string_view index) {
  const std::optional<OldSeal> old = from_checked_archive<OldSeal>(index);
  if (!old) return std::nullopt;
  Seal seal{.key = {{old->run, old->range}, {old->kind, old->index}},
            .log_end = old->log_end,
            .metadata_end = old->metadata_end,
            .first_page_crc = old->first_page_crc,
            .metadata_crc = old->metadata_crc,
            .processing = old->processing,
            .contents = encode_contents(contents_in(old->contents))};
  for (const OldEntry& entry : old->entries) {
    seal.entries.push_back(
        {entry.offset,
         kFixedHeaderBytes,
         {entry.key.key(), {entry.size, entry.crc}, entry.frames, ModuleSet{entry.modules}}});
  }
  return seal;
}

}  // namespace trainline

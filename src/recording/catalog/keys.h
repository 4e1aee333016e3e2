#pragma once

#include <compare>
#include <cstdint>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "base/trigger.h"
#include "catalog/block.h"

namespace trainline {

// `trains_per_file` consecutive trains of a run: the unit of files, placement and repair.
struct RangeKey {
  static constexpr std::uint32_t kConstants = 0xffffffff;  // Holds a dark run's constants.
  RunId run{};
  std::uint32_t index = 0;

  [[nodiscard]] bool is_constants() const { return index == kConstants; }
  auto operator<=>(const RangeKey&) const = default;
};

struct Part {
  enum class Kind : std::uint8_t { module, parity, ledger, constants };
  Kind kind{};
  std::uint8_t index = 0;  // The module, or the parity row.
  auto operator<=>(const Part&) const = default;
};

constexpr Part module_part(unsigned module) {
  return {Part::Kind::module, static_cast<std::uint8_t>(module)};
}
constexpr Part parity_part(unsigned row) {
  return {Part::Kind::parity, static_cast<std::uint8_t>(row)};
}

// Names anything that storage holds. Ledgers and constants have no train or attempt.
struct PieceKey {
  RangeKey range;
  TrainId train{};
  AttemptId attempt{};
  Part part;
  // Storage compares these in every look-up, and GCC stops inlining it in large files.
  [[gnu::always_inline]] auto operator<=>(const PieceKey&) const = default;
};

constexpr PieceKey ledger_key(RangeKey range) { return {range, {}, {}, {Part::Kind::ledger, 0}}; }
constexpr PieceKey constants_key(RunId dark_run, unsigned module) {
  return {{dark_run, RangeKey::kConstants},
          {},
          {},
          {Part::Kind::constants, static_cast<std::uint8_t>(module)}};
}

struct Digest {
  std::uint32_t size = 0;
  std::uint32_t crc = 0;
  auto operator<=>(const Digest&) const = default;
};
Digest digest_of(const Bytes& bytes);

// Stored with each piece. It can gain fields as base/fields.h says.
struct PieceInfo {
  PieceKey key;
  Digest digest;
  std::uint32_t frames = 0;  // Of each module of the attempt.
  ModuleSet modules;         // Parity only: the modules that it covers.
  // Copies of a piece may differ in these two. They are zero where they are not known.
  WallTime triggered_at{};
  FrameHeaders out_of_step;  // The attempt's modules whose frames are of another trigger.
  TrainBlock block;          // As the attempt had it. `frames` is then the sum over its trains.
  bool parity_is_copy =
      false;  // Every piece of such an attempt says so (processing/parity/parity.h).
  std::uint32_t shed_frames = 0;  // As in Verdict.
  auto operator<=>(const PieceInfo&) const = default;
};

// A piece, and the storage nodes that have it.
struct Holding {
  PieceInfo info;
  StorageSet nodes;
};

struct Piece {
  PieceInfo info;
  Bytes bytes;
};

// One file of a range: a module's pieces, all parity rows, the ledger, or a module's constants.
struct FileKey {
  RangeKey range;
  Part part;
  auto operator<=>(const FileKey&) const = default;
};

constexpr FileKey file_of(const PieceKey& key) {
  return {key.range, key.part.kind == Part::Kind::parity ? parity_part(0) : key.part};
}

}  // namespace trainline

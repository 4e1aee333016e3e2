#pragma once

#include <cstdint>

#include "v4/ids.h"

namespace trainline::v4 {

// Drawn at random when a hall first starts. Storage disks keep it too, so a catalog that is rebuilt
// from them has the same one. HallId{} means that it is not known.
enum class HallId : std::uint64_t {};

// Tells a run from every other, also from one with the same number in another hall or catalog.
// RunUid{} means that it is not known.
enum class RunUid : std::uint64_t {};

// Names one entry of the log. A log that has gone back uses its indexes again, but never with the
// same writer.
struct Stamp {
  std::uint64_t writer = 0;
  std::uint64_t index = 0;
  bool operator==(const Stamp&) const = default;
};

// How far a node has seen the catalog get.
struct CatalogPosition {
  HallId hall{};  // None if it has no copy. `last_change` may then be the mark of release 0.1.0.
  Stamp last_change;
  std::uint64_t changes = 0;
  RunId newest_run{};
  bool operator==(const CatalogPosition&) const = default;
};

// `request` is the random number of the request that started the run. Stored: never change this.
constexpr RunUid run_uid(RunId run, std::uint64_t request, TrainId first) {
  std::uint64_t hash = 0;
  for (const std::uint64_t word : {std::uint64_t{raw(run)}, request, raw(first)}) {
    hash = (hash ^ word) * 0x9e3779b97f4a7c15;
    hash ^= hash >> 32U;
  }
  return RunUid{hash | 1U};
}

}  // namespace trainline::v4

#pragma once

#include <functional>
#include <optional>

#include "catalog/catalog.h"
#include "config/config.h"
#include "protocol/survey/range_reader.h"

namespace trainline {

struct Calibration {
  Piece piece;
  ModuleConstants record;
};

// Computes a module's constants from the first saved trains of a dark run that have the module.
// The gains are read afresh. Every node with the same gains gets the same result, or nothing if one
// of those trains is out of reach. Imported constants cannot be computed. It gives up between two
// steps once `is_needed` says no.
void calibrate(Host& host, const Config& config, const Catalog& catalog, RangeReader& reader,
               RunId dark_run, unsigned module,
               std::function<void(std::optional<Calibration>)> done,
               std::function<bool()> is_needed);

// The most that `calibrate` reads and holds for one module.
std::uint64_t trains_to_read(const Run& dark);
std::uint64_t memory_to_calibrate(const Run& dark);

// The catalog says that something is gone from which the module's constants are made.
bool is_beyond_calibrating(const Catalog& catalog, RunId dark_run, unsigned module);

}  // namespace trainline

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"

// Which dark run's constants new runs get. The answer follows from the runs in the catalog alone,
// so every node gives the same one.
namespace trainline {

// A dark run with fewer trains than this gives offsets that add noticeably to the noise.
inline constexpr unsigned kLeastDarkTrains = 8;

// The modules that have no offsets: the dark run has no frames of them, or none in the first gain
// stage.
ModuleSet modules_without_dark(const Run& dark);

// Why this run's constants can never be used. Empty if they can.
std::string why_unusable(const Run& dark);

// What is poor about a dark run by itself, as clauses such as "it has only 2 trains".
std::vector<std::string> weaknesses_of(const Run& dark);

// How `dark` is clearly worse than `in_use`, as such clauses. Empty if it may replace it.
std::vector<std::string> why_worse(const Run& dark, const Run& in_use);

// Beginning with the dark run that an operator chose last, or else with the first, each later one
// takes over unless it is clearly worse. Null if no dark run of this shape has usable constants.
const Run* dark_in_use(const Catalog& catalog, const Shape& shape);

// A dark run that may yet take over, once its constants have been computed.
const Run* pending_dark(const Catalog& catalog, const Shape& shape);

// The pending dark run, if a run that is asked for in this way would apply or renew its constants.
const Run* dark_to_await(const Catalog& catalog, const Shape& shape, bool dark,
                         std::optional<Processing> processing, bool goes_by_photons);

// Whether the next dark run renews this one's constants, and keeps what it cannot measure itself:
// imported gains, and the pedestals of gain stages of which it has no frames.
inline bool is_renewed_by_next_dark(const Run& dark) {
  const RunSettings& settings = dark.settings;
  return settings.shape.stages() > 1 || settings.imported || settings.dark_run != RunId{};
}

// Whose constants a dark run would renew now, or 0.
RunId dark_to_renew(const Catalog& catalog, const Shape& shape);

// Whether `heir` has taken over parts of that dark run's constants, or may be about to.
bool may_have_parts_of(const Run& heir, RunId source);

// The dark run in use, if it has taken over parts of this other one's constants.
const Run* heir_in_use(const Catalog& catalog, const Run& dark);

// Whether these constants are in use, or none if `dark` is 0, and no others are about to be.
bool can_be_renewed(const Catalog& catalog, const Shape& shape, RunId dark);

// The number of the next UseConstants.
std::uint32_t next_choice(const Catalog& catalog);

}  // namespace trainline

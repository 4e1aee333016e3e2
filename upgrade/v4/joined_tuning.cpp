#include "v4/joined_tuning.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <ranges>

namespace trainline::v4 {
namespace {

std::optional<Region> region_named(const Tuning& tuning, const std::string& name) {
  const auto found = std::ranges::find(tuning.regions, name, &Region::name);
  return found == tuning.regions.end() ? std::nullopt : std::optional(*found);
}

bool are_alike(const Tuning& one, const Tuning& other) {
  return one.revision == other.revision && have_same_values(one, other);
}

// The defaults, if the two remember none.
Tuning last_in_common(std::span<const Tuning> one, std::span<const Tuning> other) {
  for (const Tuning& tuning : one | std::views::reverse) {
    if (std::ranges::any_of(other, std::bind_front(are_alike, tuning))) return tuning;
  }
  return {};
}

}  // namespace

bool have_same_values(const Tuning& one, const Tuning& other) {
  return one.lit_photons == other.lit_photons && one.hit_percent == other.hit_percent &&
         one.regions == other.regions;
}

Tuning joined_tuning(std::span<const Tuning> one, std::span<const Tuning> other) {
  const Tuning base = last_in_common(one, other);
  Tuning joined = tuning_at(one, kNoHorizon);
  Tuning earlier = tuning_at(other, kNoHorizon);
  if (earlier.from > joined.from) std::swap(joined, earlier);
  joined.revision = std::max(joined.revision, earlier.revision) + 1;
  if (joined.lit_photons == base.lit_photons) joined.lit_photons = earlier.lit_photons;
  if (joined.hit_percent == base.hit_percent) joined.hit_percent = earlier.hit_percent;
  std::erase_if(joined.regions, [&](const Region& region) {
    return region_named(base, region.name) == region && !region_named(earlier, region.name);
  });
  for (const Region& region : earlier.regions) {
    if (region_named(joined, region.name) != region_named(base, region.name)) continue;
    const auto old = std::ranges::find(joined.regions, region.name, &Region::name);
    if (old != joined.regions.end()) {
      *old = region;
    } else if (joined.regions.size() < Tuning::kMostRegions) {
      joined.regions.push_back(region);
    }
  }
  return joined;
}

void splice_tuning(Run& run, TrainId train, Tuning tuning) {
  if (are_alike(tuning, run.tuning_at(train))) return;
  Tuning after = run.tuning_at(train + run.step());
  after.from = train + run.step();
  tuning.from = train;
  std::erase_if(run.tunings,
                [&](const Tuning& it) { return it.from >= train && it.from <= after.from; });
  for (const Tuning& next : {tuning, after}) {
    if (!run.contains(next.from)) continue;
    if (next.from != run.first && are_alike(next, run.tuning_at(next.from))) continue;
    run.tunings.insert(std::ranges::upper_bound(run.tunings, next.from, {}, &Tuning::from), next);
  }
}

}  // namespace trainline::v4

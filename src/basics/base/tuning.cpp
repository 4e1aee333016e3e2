#include "base/tuning.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace trainline {

bool is_plain_name(std::string_view name) {
  const auto is_letter = [](char c) { return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z'); };
  return !name.empty() && name.size() <= 32 && is_letter(name.front()) &&
         std::ranges::all_of(
             name, [&](char c) { return is_letter(c) || (c >= '0' && c <= '9') || c == '_'; });
}

bool Region::fits(const Shape& shape) const {
  return module < shape.modules && rows > 0 && cols > 0 &&
         std::uint64_t{row} + rows <= shape.rows && std::uint64_t{col} + cols <= shape.cols;
}

std::string Tuning::flaw() const {
  const auto within = [](double value, double most) { return value >= 0 && value <= most; };
  if (!within(lit_photons, 10'000)) return "the lit threshold must be from 0 to 10000 photons";
  if (!within(hit_percent, 100)) return "the hit threshold must be from 0 to 100 percent";
  if (regions.size() > kMostRegions) return fmt::format("at most {} regions fit", kMostRegions);
  for (const Region& region : regions) {
    if (!is_plain_name(region.name)) {
      return fmt::format("the region name \"{}\" {}", region.name, kPlainNameRule);
    }
    if (std::ranges::count(regions, region.name, &Region::name) > 1) {
      return fmt::format("two regions are named {}", region.name);
    }
  }
  return spots.flaw();
}

const Tuning& tuning_at(std::span<const Tuning> tunings, TrainId train) {
  static const Tuning initial;
  const auto later = std::ranges::upper_bound(tunings, train, {}, &Tuning::from);
  return later == tunings.begin() ? initial : *std::prev(later);
}

std::string Unstated::keys() const {
  std::vector<std::string_view> names;
  if (gain_stages) names.emplace_back("detector.gain_stages");
  if (gain) names.emplace_back("processing.adu_per_photon");
  if (ceiling) names.emplace_back("processing.ceiling_adu");
  return fmt::to_string(fmt::join(names, ", "));
}

std::string_view stage_state_name(StageResult::State state) {
  constexpr std::array kNames{"done", "threw", "timed out", "crashed", "skipped"};
  return kNames[std::min<std::size_t>(raw(state), kNames.size() - 1)];
}

}  // namespace trainline

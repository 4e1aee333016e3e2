#include "client/runs/tuning_json.h"

namespace trainline {

using Json = nlohmann::ordered_json;

Json tuning_json(const Tuning& tuning) {
  Json regions = Json::object();
  const auto rectangle = [](const auto& it) -> Json {
    return {{"module", it.module},
            {"rows", {it.row, it.row + it.rows}},
            {"cols", {it.col, it.col + it.cols}}};
  };
  for (const Region& region : tuning.regions) regions[region.name] = rectangle(region);
  Json mask = Json::array();
  for (const PixelArea& area : tuning.spots.masked) mask.push_back(rectangle(area));
  const auto or_null = [](double limit) { return limit == 0 ? Json() : Json(limit); };
  return {{"revision", tuning.revision},
          {"from_train", raw(tuning.from)},
          {"lit_photons", tuning.lit_photons},
          {"hit_percent", tuning.hit_percent},
          {"min_spots", tuning.spots.min_spots},
          {"spot_pixels", tuning.spots.min_pixels},
          {"spot_sigma", tuning.spots.sigma},
          {"spot_dispersion", tuning.spots.dispersion},
          {"spot_d_min", or_null(tuning.spots.d_min_angstrom)},
          {"spot_d_max", or_null(tuning.spots.d_max_angstrom)},
          {"ice_ring_width", or_null(tuning.spots.ice_ring_width)},
          {"spot_mask", mask},
          {"regions", regions}};
}

Json result_json(const TrainResult& result, const Tuning& tuning) {
  Json regions = Json::object();
  for (std::size_t i = 0; i < std::min(result.regions.size(), tuning.regions.size()); ++i) {
    regions[tuning.regions[i].name] = result.regions[i];
  }
  Json stages = Json::object();
  for (const StageResult& stage : result.stages) {
    stages[stage.name] = {{"state", stage_state_name(stage.state)}, {"values", stage.values}};
  }
  return {{"dark_run", run_number(result.dark_run)},
          {"frames", result.frames},
          {"hits", result.is_measured() ? Json(result.hits) : Json()},
          {"hit_rate", result.hit_rate()},
          {"intensity", result.intensity},
          {"regions", regions},
          {"clipped", result.clipped},
          {"missing_modules", result.missing.members()},
          {"stages", stages}};
}

}  // namespace trainline

#include "control/placement/piece_finder.h"

#include <algorithm>

namespace trainline {
namespace {

constexpr int kMostAtOnce = 4;
constexpr Duration kPatience = 5s;
constexpr Duration kKeepFor = 10s;  // So one that has failed is repeated only after this.

}  // namespace

std::shared_ptr<Survey> PieceFinder::find(RangeKey range, StorageSet nodes) {
  if (const auto found = searches_.find(range); found != searches_.end()) {
    const std::shared_ptr<Survey>& survey = found->second.survey;
    if (!survey || !(nodes - (survey->answered - survey->failed)).empty()) return nullptr;
    return searches_.extract(found).mapped().survey;
  }
  const auto is_under_way = [](const auto& entry) { return !entry.second.survey; };
  if (std::ranges::count_if(searches_, is_under_way) >= kMostAtOnce) return nullptr;
  searches_[range] = {};
  surveyor_.survey(range, nodes, /*audit=*/false, kPatience,
                   [this, range](std::shared_ptr<Survey> survey) {
                     searches_[range] = {std::move(survey), host_.now()};
                   });
  return nullptr;
}

void PieceFinder::on_tick() {
  surveyor_.on_tick();
  std::erase_if(searches_, [this](const auto& entry) {
    return entry.second.survey && host_.now() - entry.second.ended > kKeepFor;
  });
}

}  // namespace trainline

#include "client/runs/damage_report.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <ranges>

#include "client/runs/run_facts.h"

namespace trainline {
namespace {

constexpr std::size_t kMostLines = 12;

}  // namespace

nlohmann::ordered_json damage_json(const Run& run) {
  using Json = nlohmann::ordered_json;
  const Damage damage = damage_of(run);
  if (!damage.exists()) return nullptr;
  Json json{{"trains", Json::array()},
            {"ledgers", Json::array()},
            {"constants", damage.constants.members()},
            {"unheard", Json::array()}};
  for (const Damage::Span& span : damage.spans) {
    json["trains"].push_back({{"first_train", raw(span.first)},
                              {"last_train", raw(span.last)},
                              {"modules", span.modules.members()}});
  }
  for (const std::uint32_t range : damage.ledgers) {
    json["ledgers"].push_back(
        {{"first_train", raw(run.range_first(range))}, {"last_train", raw(run.range_last(range))}});
  }
  for (const unsigned node : damage.unheard.members()) {
    json["unheard"].push_back(node_name(storage_node(node)));
  }
  return json;
}

std::vector<std::string> damage_lines(const Run& run) {
  const Damage damage = damage_of(run);
  std::vector<std::string> lines;
  for (const auto& [first, last, modules] : damage.spans | std::views::take(kMostLines)) {
    const std::string trains = first == last
                                   ? fmt::format("train {}", raw(first))
                                   : fmt::format("trains {} to {}", raw(first), raw(last));
    lines.push_back(fmt::format("{} of {}", modules_text(modules), trains));
  }
  if (damage.spans.size() > kMostLines) lines.emplace_back("and more, which --json lists");
  if (!damage.ledgers.empty()) {
    lines.push_back(fmt::format("the ledger of {}{}", trains_of(run, damage.ledgers.front()),
                                damage.ledgers.size() == 1 ? "" : ", and of later ones"));
  }
  if (!damage.constants.empty()) {
    lines.push_back("the constants of " + modules_text(damage.constants));
  }
  return lines;
}

std::string damage_warning(const Run& run) {
  const Damage damage = damage_of(run);
  if (!damage.exists()) return {};
  return fmt::format(
      "Storage has lost part of {}{}. `trainline fetch` gives what is left.",
      damage.trains == 0 ? "this run" : fmt::format("{} of the saved trains", damage.trains),
      damage.unheard.empty()
          ? ""
          : fmt::format(", unless the disks of {} come back", storage_names(damage.unheard)));
}

}  // namespace trainline

#include "client/nodes/survival.h"

#include <fmt/core.h>

#include <algorithm>

#include "catalog/tracks.h"
#include "client/nodes/duty_control.h"
#include "config/roster.h"
#include "config/survival.h"

namespace trainline {
namespace {

bool counts_any(const NodeStatus& status, const char* key) {
  return status.fields.value(key, nlohmann::json(0)) != 0;
}

// The catalog does not know that a node lacks part of its share. Each such node may cost one loss,
// and so may each that was `counted` on and has not said.
Margin less_lacking_nodes(Margin margin, const std::vector<NodeStatus>& statuses, bool has_runs,
                          StorageSet counted = {}) {
  StorageSet in_doubt = has_runs ? counted : StorageSet{};
  for (const NodeStatus& it : statuses) {
    if (it.node.role != Role::storage || !it.answered()) continue;
    in_doubt.erase(it.node.index);
    if (counts_any(it, "exposed_runs") || (has_runs && !it.says("ready"))) {
      in_doubt.insert(it.node.index);
    }
  }
  const unsigned lacking = in_doubt.size();
  for (int& losses : margin.losses) {
    losses = std::max(losses - static_cast<int>(lacking), std::min(losses, 0));
  }
  return margin;
}

std::optional<Margin> margin_in(const std::vector<NodeStatus>& statuses) {
  std::optional<Margin> margin;
  bool has_runs = false;
  StorageSet counted;
  for (const NodeStatus& status : statuses) {
    const auto said = status.fields.find("losses_survived");
    if (said == status.fields.end()) continue;
    if (!margin) margin.emplace();
    margin->include({said->get<decltype(Margin::losses)>()});
    has_runs |= counts_any(status, "runs");
    for (const unsigned node : status.fields.value("counted_storage", std::vector<unsigned>{})) {
      counted.insert(node);
    }
  }
  if (!margin) return margin;
  return less_lacking_nodes(*margin, statuses, has_runs, counted);
}

std::string sentence_on(const Config& config, const HallSurvival& survival) {
  if (!config.hall.redundancy)
    return "Runs have no redundancy, so the loss of any disk loses data.";
  const Tolerance aim = roster_of(config).protection.aim;
  const auto falls_short = [](std::string_view loss, std::string_view why) {
    return fmt::format("Runs are meant to survive the loss of {}, but {}.", loss, why);
  };
  const std::string loss = aim.text().substr(std::string_view("any ").size());
  if (!survival.margin) return falls_short(loss, "no control node can say whether they do");
  const Tolerance met = survival.margin->towards(aim);
  if (met.any == 0) return falls_short(loss, "some saved trains may not at present");
  if (met != aim) return falls_short(loss, "at present some survive only " + met.text());
  if (aim.of != Domain::node) return fmt::format("Runs survive the loss of {}.", aim.text());
  if (has_disk_for_each_node(config) && !survival.disk) {
    return falls_short("a disk", "some saved trains may not at present");
  }
  return fmt::format(
      "Runs survive the loss of {}{}, but not of {}{}.", aim.text(),
      !survival.disk ? ""
      : aim.any == 1 ? " or disk"
                     : " or disks",
      fullest_machine_text(config),
      survival.disk || config.hall.disks.empty() ? "" : ", nor of a disk that several nodes share");
}

}  // namespace

HallSurvival survival_in(const Config& config, const std::vector<NodeStatus>& statuses) {
  HallSurvival survival{.margin = margin_in(statuses)};
  const auto shares_a_disk = [](const NodeStatus& it) {
    return counts_any(it, "ranges_on_shared_disks");
  };
  survival.disk = survival.survives_one(Domain::machine) ||
                  (survival.survives_one(Domain::node) && has_disk_for_each_node(config) &&
                   std::ranges::none_of(statuses, shares_a_disk));
  survival.text = sentence_on(config, survival);
  return survival;
}

std::string survival_of_run(const Config& config, RunId id) {
  const Catalog catalog = read_catalog(config);
  const Run* run = catalog.find(id);
  if (run == nullptr) return {};
  std::vector<RunId> parts = with_tracks(*run);
  std::erase_if(parts, [&](RunId part) {
    const Tally& tally = catalog.find(part)->tally;
    return tally.lost == tally.total();
  });
  if (parts.empty()) return {};
  if (!run->settings.redundancy) return "The run was recorded with no redundancy.";
  Config hall = config;
  adopt_roster(hall);
  if (roster_of(hall).fingerprint() != catalog.roster().fingerprint()) {
    return "The hall's nodes are changing, so what the run survives is not known.";
  }
  std::vector<NodeId> nodes = hall.nodes();
  std::erase_if(nodes, [](NodeId node) { return node.role != Role::storage; });
  const std::vector<NodeStatus> statuses = query_status(hall, {.nodes = nodes});
  StorageSet absent = StorageSet::first(StorageSet::kCapacity);
  for (const NodeStatus& status : statuses) {
    if (status.answered()) absent.erase(status.node.index);
  }
  Margin margin;
  for (const RunId part : parts) margin.include(margin_of(catalog, *catalog.find(part), absent));
  const Tolerance met =
      less_lacking_nodes(margin, statuses, true).towards(catalog.protection_of(run->settings).aim);
  if (met.any == 0)
    return "At present some saved trains may not survive the loss of a storage node.";
  return fmt::format("At present the saved trains survive the loss of {}.", met.text());
}

nlohmann::json margin_json(const Margin& margin) {
  return {{"node", margin[Domain::node]},
          {"machine", margin[Domain::machine]},
          {"rack", margin[Domain::rack]}};
}

}  // namespace trainline

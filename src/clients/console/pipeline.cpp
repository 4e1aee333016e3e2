#include "console/pipeline.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "catalog/phase_names.h"

namespace trainline::console {
namespace {

constexpr double kLongBacklogS = 0.5;

using Loads = std::vector<NodeLoad>;

double figure(const Json& fields, const char* name) {
  const auto found = fields.find(name);
  return found != fields.end() && found->is_number() ? found->get<double>() : 0;
}

std::optional<Limp> limp_of(const Json& fields) {
  if (fields.value("slow_link", false)) return Limp::link;
  if (fields.value("slow_disk", false)) return Limp::disk;
  return fields.value("pausing", false) ? std::optional(Limp::pauses) : std::nullopt;
}

double share(double part, double whole) { return whole > 0 ? std::min(part / whole, 1.0) : 0; }

template <class Predicate>
Loads where(std::span<const NodeLoad> loads, Predicate predicate) {
  Loads found;
  std::ranges::copy_if(loads, std::back_inserter(found), predicate);
  return found;
}

bool works(const NodeLoad& load) { return load.state == NodeState::up; }
bool answers(const NodeLoad& load) { return works(load) || load.state == NodeState::stalled; }

Bottleneck blame(Role role, const Loads& culprits, std::string_view cause) {
  constexpr std::size_t kMostNamed = 3;
  Bottleneck bottleneck{std::string(role_name(role))};
  std::vector<std::string> names;
  for (const NodeLoad& load : culprits) {
    bottleneck.nodes.push_back(load.node);
    if (names.size() < kMostNamed) names.push_back(node_name(load.node));
  }
  std::string list = fmt::to_string(fmt::join(names, ", "));
  if (culprits.size() > names.size()) {
    list += fmt::format(" and {} more", culprits.size() - names.size());
  }
  bottleneck.text = fmt::format("{}: {}", list, cause);
  return bottleneck;
}

}  // namespace

Bottleneck find_bottleneck(std::span<const NodeLoad> loads, const std::optional<Delay>& delay) {
  const auto of = [&](Role role) {
    return where(loads, [role](const NodeLoad& load) { return load.node.role == role; });
  };
  const Loads frontends = of(Role::frontend);
  const Loads builders = of(Role::builder);
  const Loads storage = of(Role::storage);
  const Loads control = of(Role::control);

  if (std::ranges::none_of(control, works)) {
    return blame(Role::control, control, "no quorum, so no train gets a verdict");
  }
  if (std::ranges::none_of(storage, answers)) {
    return blame(Role::storage, storage, "no storage node answers");
  }
  // Of silent front-ends and builders, the statuses say more.
  if (delay && (delay->cause != DelayCause::silent || delay->node.role == Role::storage)) {
    return {std::string(role_name(delay->node.role)), {delay->node}, present_text(*delay)};
  }
  if (std::ranges::none_of(builders, answers)) {
    return blame(Role::builder, builders, "no builder answers");
  }
  // The hall makes up for a limp, and only trains can clear one. So it must not hide their absence.
  if (const auto lame = std::ranges::find_if(storage, [](auto& it) { return it.limp.has_value(); });
      lame != storage.end() && std::ranges::all_of(frontends, works)) {
    return blame(Role::storage,
                 where(storage, [&](const NodeLoad& it) { return it.limp == lame->limp; }),
                 fmt::format("a {}, so others take more", limp_name(lame->limp.value())));
  }
  const Loads slow_disks = where(storage, [](const NodeLoad& load) {
    return load.backlog_s > kLongBacklogS || load.state == NodeState::stalled;
  });
  return slow_disks.empty() ? Bottleneck{} : blame(Role::storage, slow_disks, "writing to disk");
}

std::vector<NodeLoad> Pipeline::measure(const std::vector<NodeStatus>& statuses) {
  std::vector<NodeLoad> loads;
  for (const NodeStatus& status : statuses) {
    const Json& now = status.fields;
    const Json before = std::exchange(before_[status.node], now);
    const double seconds = figure(now, "uptime_s") - figure(before, "uptime_s");
    const bool same_life = before.contains("uptime_s") && seconds > 0;
    Lives& lives = lives_[status.node];
    if (const double uptime_s = figure(now, "uptime_s"); uptime_s > 0) {
      if (uptime_s < std::exchange(lives.uptime_s, uptime_s)) {
        ++lives.restarts;
        lives.restarted_at = figure(now, "time") - uptime_s;
      }
    }
    const auto rate = [&](const char* name) {
      return same_life ? (figure(now, name) - figure(before, name)) / seconds : 0;
    };
    const double memory = status.node.role == Role::storage
                              ? static_cast<double>(config_.hall.storage_memory_bytes)
                              : figure(now, "memory_bytes");
    const double slots = figure(now, "slots");
    loads.push_back({
        .node = status.node,
        .state = status.state,
        .buffer = slots > 0 ? share(slots - figure(now, "free_slots"), slots)
                            : share(figure(now, "reserved_bytes"), memory),
        .credit = share(figure(now, "granted_bytes"), config_.detector.shape.fragment_bytes()),
        .granted_bytes = figure(now, "granted_bytes"),
        .cores = std::max(0.0, rate("cpu_s") - rate("source_cpu_s")),
        // Each role reports one of these.
        .bytes_per_s = rate("sent_bytes") + rate("received_bytes") + rate("written_bytes"),
        .backlog_s = figure(now, "write_backlog_s"),
        .limp = limp_of(now),
        .restarts = lives.restarts,
        .restarted_at = lives.restarted_at,
        .warnings = now.value("warnings", std::vector<std::string>{}),
        .hall_warnings = now.value("hall_warnings", std::vector<std::string>{}),
    });
  }
  return loads;
}

Json pipeline_json(std::span<const NodeLoad> loads, const std::optional<Delay>& delay) {
  const Bottleneck bottleneck = find_bottleneck(loads, delay);
  const auto rounded = [](double value) { return std::round(value * 100) / 100; };
  Json nodes = Json::array();
  for (const NodeLoad& load : loads) {
    nodes.push_back({{"name", node_name(load.node)},
                     {"role", role_name(load.node.role)},
                     {"state", state_name(load.state)},
                     {"buffer", rounded(load.buffer)},
                     {"credit", rounded(load.credit)},
                     {"granted_bytes", load.granted_bytes},
                     {"cores", rounded(load.cores)},
                     {"bytes_per_s", std::round(load.bytes_per_s)},
                     {"blamed", std::ranges::count(bottleneck.nodes, load.node) != 0},
                     {"restarts", load.restarts},
                     {"restarted_at", load.restarted_at},
                     {"warnings", load.warnings},
                     {"hall_warnings", load.hall_warnings}});
  }
  return {{"nodes", nodes},
          {"bottleneck", bottleneck.stage.empty()
                             ? Json()
                             : Json{{"stage", bottleneck.stage}, {"text", bottleneck.text}}}};
}

}  // namespace trainline::console

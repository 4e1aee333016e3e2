#include "control/delays/diagnosis.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <ranges>

namespace trainline {
namespace {

using enum TrainPhase;

constexpr Duration kLongExcess = 500ms;
constexpr Duration kSilentAfter = 1s;
constexpr Duration kVitalsLast = 5s;         // A node that gets hardly any CPU seldom reports.
constexpr Duration kSilenceMattersFor = 3s;  // After the trains that it has held up.
constexpr float kStarved = 0.75F;            // Of its time, a thread has waited for a core.

template <class Value>
Value sum_of(const std::map<NodeId, Value>& by_node) {
  const auto values = by_node | std::views::values;
  return std::accumulate(values.begin(), values.end(), Value{});
}

template <class Map>
auto largest_of(const Map& map) {
  return *std::ranges::max_element(map, {}, [](const auto& it) { return it.second; });
}

bool takes_part(Role role, TrainPhase phase) {
  if (role == Role::frontend) return phase == offer || phase == transfer;
  if (role == Role::storage) return phase == storage;
  return role == Role::builder ? phase != commit : phase == verdict || phase == commit;
}

// A slow phase fills all those before it, so the last one that is slow is the cause.
TrainPhase slow_phase(const Observations& seen) {
  Duration all{};
  for (const auto& by_node : seen.excess) all += sum_of(by_node);
  const Duration much = std::min(all / 4, kLongExcess * seen.late_trains);
  for (const TrainPhase phase : {commit, verdict, storage, processing, transfer}) {
    if (sum_of(seen.excess[raw(phase)]) > much) return phase;
  }
  return offer;
}

// The builder of nearly all late trains, if the others' trains are on time.
std::optional<NodeId> lone_late_builder(const Observations& seen) {
  const auto [builder, late] = largest_of(seen.late_by_builder);
  const auto own = seen.on_time_by_builder.find(builder);
  const unsigned own_on_time = own == seen.on_time_by_builder.end() ? 0 : own->second;
  const bool is_alone = 5 * late >= 4 * seen.late_trains;
  const unsigned others_on_time = sum_of(seen.on_time_by_builder) - own_on_time;
  return is_alone && late > own_on_time && others_on_time > own_on_time ? std::optional(builder)
                                                                        : std::nullopt;
}

// The last node to acknowledge may only have stood in for the slow one. So this goes by how long
// the pieces waited for each.
Delay slowest_storage(const Observations& seen) {
  std::map<NodeId, double> means;
  for (const auto& [node, waits] : seen.storage_waits) {
    if (waits.pieces != 0)
      means[storage_node(node)] = waits.seconds / static_cast<double>(waits.pieces);
  }
  if (means.empty()) return {storage, largest_of(seen.excess[raw(storage)]).first};
  const auto [node, mean] = largest_of(means);
  // These waits leave out the time in which a builder's own link was busy.
  if (4 * mean * seen.late_trains < to_seconds(sum_of(seen.excess[raw(storage)]))) {
    return {.phase = storage,
            .node = largest_of(seen.late_by_builder).first,
            .is_shared = seen.late_by_builder.size() > 1 && !lone_late_builder(seen)};
  }
  const auto is_alike = [half = mean / 2](const auto& it) { return it.second > half; };
  const bool is_shared = std::ranges::count_if(means, is_alike) > 1;
  if (const auto builder = lone_late_builder(seen); builder && is_shared)
    return {storage, *builder};
  return {.phase = storage, .node = node, .is_shared = is_shared};
}

Delay most_awaited(const Observations& seen, TrainPhase phase) {
  const Observations::ByNode& excess = seen.excess[raw(phase)];
  if (excess.empty()) return {phase, largest_of(seen.late_by_builder).first};
  if (phase == storage) return slowest_storage(seen);
  const auto [node, time] = largest_of(excess);
  Duration of_its_role{};
  for (const auto& [other, its] : excess) of_its_role += other.role == node.role ? its : 0ns;
  return {.phase = phase, .node = node, .is_shared = 3 * time < 2 * of_its_role};
}

std::vector<NodeId> nodes_where(const HallView& view, const std::function<bool(NodeId)>& test) {
  std::vector<NodeId> nodes;
  std::ranges::copy_if(view.peers() | std::views::keys, std::back_inserter(nodes), test);
  return nodes;
}

// Of the first of the nodes.
Delay blame(TrainPhase phase, std::span<const NodeId> nodes, DelayCause cause) {
  return {.phase = phase,
          .node = nodes.front(),
          .cause = cause,
          .is_shared = std::ranges::count(nodes, nodes.front().role, &NodeId::role) > 1};
}

float need_of(const Vitals& vitals) { return vitals.running + vitals.queued; }

// Its busiest thread has hardly any time left over, or spends much of it waiting for a core.
bool lacks_cpu(NodeId node, const HallView& view) {
  const Vitals& vitals = view.peer(node).report.vitals;
  return view.silence(node) < kVitalsLast && (need_of(vitals) > 0.7F || vitals.queued > 0.3F);
}

// A node that alone is slow has only itself to blame. Otherwise those that it works with may be
// what it waits for.
std::optional<Delay> shortage_of_cpu(const Delay& awaited, const HallView& view) {
  const bool is_alone = !awaited.is_shared && awaited.phase != offer &&
                        awaited.node.role != Role::builder && view.up(awaited.node.role).size() > 1;
  std::vector<NodeId> nodes = nodes_where(view, [&](NodeId node) {
    return (is_alone ? node == awaited.node : takes_part(node.role, awaited.phase)) &&
           lacks_cpu(node, view);
  });
  if (nodes.empty()) return std::nullopt;
  const auto vitals = [&](NodeId node) { return view.peer(node).report.vitals; };
  std::ranges::stable_sort(nodes, std::greater{}, [&](NodeId it) { return need_of(vitals(it)); });
  const Vitals worst = vitals(nodes.front());
  return blame(awaited.phase, nodes,
               3 * worst.queued > worst.running ? DelayCause::cpu : DelayCause::thread);
}

}  // namespace

Delay why_late(const Observations& seen, std::span<const NodeId> pausing, const HallView& view) {
  const TrainPhase phase = slow_phase(seen);
  Delay delay = most_awaited(seen, phase);

  std::vector<NodeId> paused;
  std::ranges::copy_if(pausing, std::back_inserter(paused),
                       [phase](NodeId node) { return takes_part(node.role, phase); });
  if (!paused.empty()) return blame(phase, paused, DelayCause::pauses);

  std::vector<NodeId> silent = nodes_where(view, [&](NodeId node) {
    const bool is_news = view.peer(node).reported &&
                         view.silence(node) < seen.longest[raw(saved)] + kSilenceMattersFor;
    return takes_part(node.role, phase) && view.silence(node) > kSilentAfter &&
           (is_news || node == delay.node) && !lacks_cpu(node, view);
  });
  std::ranges::stable_partition(silent, [&](NodeId node) { return node.role == delay.node.role; });
  if (!silent.empty()) return blame(phase, silent, DelayCause::silent);

  if (!view.peers().contains(delay.node)) return {phase, delay.node, DelayCause::silent};
  if (const std::optional<Delay> shortage = shortage_of_cpu(delay, view)) return *shortage;

  const Report& report = view.peer(delay.node).report;
  const bool is_disk = report.stalled || report.storage.pace.bottleneck == Limp::disk;
  delay.cause = phase != transfer && phase != storage         ? DelayCause::work
                : delay.node.role == Role::storage && is_disk ? DelayCause::disk
                                                              : DelayCause::link;
  return delay;
}

Delay held_up_by(std::span<const NodeId> nodes, DelayCause cause,
                 const Observations::ByPhase& longest) {
  const TrainPhase phase = std::ranges::max(
      {offer, transfer, processing, storage, verdict}, {},
      [&](TrainPhase it) { return takes_part(nodes.front().role, it) ? longest[raw(it)] : -1ns; });
  return blame(phase, nodes, cause);
}

std::vector<NodeId> starved_nodes(const HallView& view) {
  const auto queued = [&](NodeId node) { return view.peer(node).report.vitals.queued; };
  std::vector<NodeId> nodes = nodes_where(view, [&](NodeId node) {
    return view.silence(node) < kVitalsLast && queued(node) > kStarved;
  });
  std::ranges::stable_sort(nodes, std::greater{}, queued);
  return nodes;
}

bool waits_for_cpu(unsigned storage_node, const HallView& view) {
  const std::vector<NodeId> builders = view.up(Role::builder);
  const auto is_short = [&](NodeId node) { return lacks_cpu(node, view); };
  return is_short(trainline::storage_node(storage_node)) ||
         2 * std::ranges::count_if(builders, is_short) >=
             std::max<std::ptrdiff_t>(std::ssize(builders), 1);
}

}  // namespace trainline

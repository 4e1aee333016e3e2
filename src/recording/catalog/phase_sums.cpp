#include "catalog/phase_sums.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <span>
#include <utility>

namespace trainline {
namespace {

constexpr std::size_t kMostDelays = 8;
constexpr Duration kLongest = 24h;  // So that no sum overflows, whatever a clock says.

// Each doubling of the time has 16 bins. All nodes must agree on them, so there are only integers.
constexpr unsigned kBinBits = 4;
constexpr Duration kFinestBin = 16us;

std::uint16_t bin_of(Duration time) {
  const auto steps = static_cast<std::uint64_t>(time / kFinestBin);
  const unsigned shift = std::max<unsigned>(std::bit_width(steps), kBinBits + 1) - kBinBits - 1;
  return (shift << kBinBits) + (steps >> shift);
}

Duration middle_of(std::size_t bin) {
  const std::size_t shift = std::max<std::size_t>(bin >> kBinBits, 1) - 1;
  const auto from = static_cast<Duration::rep>((bin - (shift << kBinBits)) << shift);
  return kFinestBin * from + kFinestBin * (Duration::rep{1} << shift) / 2;
}

Duration percentile(const PhaseRecord& record, unsigned percent) {
  const std::uint64_t rank = (record.figures.trains * percent + 99) / 100;
  if (rank == record.figures.trains) return record.figures.max;
  std::uint64_t so_far = 0;
  for (const auto& [bin, trains] : record.bins) {
    so_far += trains;
    if (so_far >= rank) return std::min(middle_of(bin), record.figures.max);
  }
  return record.figures.max;
}

Duration bounded(Duration time) { return std::clamp(time, 0ns, kLongest); }

Duration between(WallTime from, WallTime to) {
  return to <= from || from <= WallTime{} ? 0ns : bounded(to - from);
}

}  // namespace

TrainWaits waits_of(const TrainTimes& times, WallTime triggered_at, WallTime decided_at) {
  const NodeId builder = builder_node(times.builder);
  const Duration transfer = bounded(times.transfer);
  const Duration processing = bounded(times.processing);
  const Duration storage = bounded(times.storage);
  const Duration in_builder = transfer + processing + storage;
  const Duration rest = bounded(between(triggered_at, decided_at) - in_builder);
  const Duration offer = std::min(between(triggered_at, times.began), rest);
  const NodeId control = control_node(times.control);
  TrainWaits waits{{{offer, frontend_node(times.offered_by)},
                    {transfer, times.straggler ? frontend_node(*times.straggler) : builder},
                    {processing, builder},
                    {storage, storage_node(times.last_storage)},
                    {rest - offer, control},
                    {},
                    {bounded(times.commit), control}}};
  const auto parts = std::span(waits).first(raw(TrainPhase::saved));
  waits[raw(TrainPhase::saved)] = {in_builder + rest,
                                   std::ranges::max(parts, {}, &PhaseWait::time).node};
  return waits;
}

void count(RunPhases& phases, const TrainWaits& waits, std::uint32_t trains) {
  phases.records.resize(kTrainPhases);
  for (unsigned phase = 0; phase < kTrainPhases; ++phase) {
    PhaseRecord& record = phases.records[phase];
    const auto& [time, node] = waits[phase];
    record.bins[bin_of(time)] += trains;
    record.figures.trains += trains;
    record.figures.max = std::max(record.figures.max, time);
    Duration& sum = record.waits[node];
    sum = std::min(sum, Duration::max() - time * trains) + time * trains;
  }
}

bool count(RunPhases& phases, const Delay& delay) {
  std::vector<Delay>& delays = phases.delays;
  const auto known = std::ranges::find_if(delays, [&](const Delay& it) {
    const bool is_same_node =
        it.is_shared ? it.node.role == delay.node.role : it.node == delay.node;
    return is_same_node && it.is_shared == delay.is_shared && it.cause == delay.cause;
  });
  if (known == delays.end()) {
    delays.push_back(delay);
  } else {
    if (delay.until <= known->until) return false;
    Delay merged = delay.longest > known->longest ? delay : *known;
    merged.is_late = known->is_late || delay.is_late;
    merged.falls_behind = known->falls_behind || delay.falls_behind;
    merged.from = std::min(known->from, delay.from);
    merged.until = delay.until;
    *known = merged;
  }
  std::ranges::stable_sort(delays, std::greater{}, [](const Delay& it) {
    return std::pair(it.is_late, between(it.from, it.until));
  });
  if (delays.size() > kMostDelays) {
    // The newest stays, or a new trouble could never last long enough to count.
    delays.erase(delays.end() - (delays.back().until == delay.until ? 2 : 1));
  }
  return true;
}

void conclude(RunPhases& phases) {
  for (PhaseRecord& record : phases.records) record = {figures_of(record)};
}

PhaseFigures figures_of(const PhaseRecord& record) {
  PhaseFigures figures = record.figures;
  if (record.waits.empty()) return figures;
  figures.p50 = percentile(record, 50);
  figures.p90 = percentile(record, 90);
  figures.p99 = percentile(record, 99);
  figures.slowest =
      std::ranges::max_element(record.waits, {}, [](const auto& it) { return it.second; })->first;
  return figures;
}

}  // namespace trainline

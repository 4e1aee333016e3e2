#include "control/runs/readings_size.h"

#include <algorithm>
#include <map>
#include <string_view>

#include "catalog/tracks.h"

namespace trainline {
namespace {

// Every node holds the values of the ranges that are not sealed yet.
constexpr std::size_t kMostUnsealedBytes = 2 * kMostLargeBytesInRange;

// An array of varying length is an HDF5 dataset for each train. Sealing needs 6 kB for each,
// and several files may be sealed at once.
constexpr std::uint64_t kMostListsInFile = 8192;

bool is_large(const Series::Step& step) {
  return devices::payload_bytes(step.reading.value) > kShortValueBytes;
}

void count_silence(Readings& readings, const std::string& device, std::uint64_t trains) {
  auto found = std::ranges::find(readings.silences, device, &Readings::Silence::device);
  if (found == readings.silences.end()) found = readings.silences.insert(found, {device});
  found->trains = std::max(found->trains, trains);
}

// A range has whole cells. If it cannot have even one, its blocks get shorter.
void shorten_ranges_to(std::uint64_t trains, RunSettings& settings) {
  const auto most =
      static_cast<std::uint32_t>(std::clamp<std::uint64_t>(trains, 1, settings.trains_per_file));
  settings.block_trains = std::min(settings.block_trains, most);
  settings.trains_per_file = most - most % settings.cell_trains();
}

}  // namespace

void make_room_for(std::size_t bytes_per_train, RunSettings& settings) {
  shorten_ranges_to(most_trains_in_range(bytes_per_train, settings.beat.period), settings);
}

void make_room_for(const std::vector<SourceSpec>& sources, RunSettings& settings) {
  for (const SourceSpec& source : sources) {
    const std::uint64_t lists = std::ranges::count_if(source.arrays, &ArraySpec::varies);
    if (lists == 0) continue;
    shorten_ranges_to(kMostListsInFile / lists * trains_per_due(settings, source), settings);
  }
}

std::size_t large_bytes(const Readings& readings) {
  std::size_t bytes = 0;
  for (const Series& series : readings.series) {
    for (const Series::Step& step : series.steps) {
      bytes += is_large(step) ? devices::payload_bytes(step.reading.value) : 0;
    }
  }
  return bytes;
}

std::string drop_excess(Readings& readings, const Run& run) {
  std::size_t in_range = large_bytes(readings);
  if (in_range == 0) return "";
  std::size_t unsealed = in_range;
  for (const auto& [first, part] : run.readings) {
    const Placement* placement = run.placement(run.range_of(first).index);
    if (placement != nullptr && placement->sealed) continue;
    const std::size_t bytes = large_bytes(part);
    unsealed += bytes;
    if (run.range_of(first) == run.range_of(readings.first)) in_range += bytes;
  }
  if (in_range <= kMostLargeBytesInRange && unsealed <= kMostUnsealedBytes) return "";
  std::string device;
  for (Series& series : readings.series) {
    const auto large = std::ranges::find_if(series.steps, is_large);
    if (large == series.steps.end()) continue;
    device = series.device;
    count_silence(readings, device, (readings.last - large->from) / run.step() + 1);
    large->reading = {};
    series.steps.erase(std::next(large), series.steps.end());
  }
  return device;
}

void drop_repeats(Readings& readings, const Run& run) {
  std::map<std::pair<std::string_view, std::string_view>, Series*> unsettled;
  for (Series& series : readings.series) unsettled[{series.device, series.property}] = &series;

  const TrainId range_first = run.range_first(run.range_of(readings.first).index);
  TrainId covered_from = readings.first;
  for (auto part = run.readings.rbegin(); part != run.readings.rend(); ++part) {
    const Readings& earlier = part->second;
    if (earlier.last + run.step() != covered_from || earlier.first < range_first) return;
    covered_from = earlier.first;
    for (const Series& before : earlier.series) {
      if (before.steps.empty()) continue;
      const auto found = unsettled.extract({before.device, before.property});
      if (!found) continue;
      std::vector<Series::Step>& steps = found.mapped()->steps;
      const devices::Reading& last = before.steps.back().reading;
      if (steps.front().reading.time == last.time && steps.front().reading.value == last.value) {
        steps.erase(steps.begin());
      }
    }
    if (unsettled.empty()) return;
  }
}

}  // namespace trainline

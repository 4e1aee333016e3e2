#include "builder/step_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <vector>

#include "builder/step_proof.h"

namespace trainline {
namespace {

constexpr Duration kUsualJitter = 20ms;  // Of arrivals, on a busy machine.

// Modules that are in step with the first of them.
struct Camp {
  const Evidence* first = nullptr;
  ModuleSet modules;
  unsigned votes = 0;  // A module that was out of step has none.
  bool is_new = true;
};

std::vector<Camp> camps_of(const DetectorConfig& detector,
                           const std::map<unsigned, Evidence>& fragments) {
  // Those that can show most go first.
  std::vector<std::tuple<bool, TrainId, unsigned>> order;
  order.reserve(fragments.size());
  for (const auto& [module, it] : fragments) {
    order.emplace_back(it.out_since.has_value(),
                       it.history.empty() ? TrainId{UINT64_MAX} : it.history.front().train, module);
  }
  std::ranges::sort(order);

  std::vector<Camp> camps;
  for (const auto& rank : order) {
    const unsigned module = std::get<unsigned>(rank);
    const Evidence& own = fragments.at(module);
    auto camp = std::ranges::find_if(
        camps, [&](const Camp& it) { return prove_step(detector, own, *it.first).holds(); });
    if (camp == camps.end()) camp = camps.insert(camp, Camp{&own});
    camp->modules.insert(module);
    if (!own.out_since) ++camp->votes;
    camp->is_new = camp->is_new && own.is_new;
  }
  return camps;
}

// Of equal camps, the one that has kept to its rhythm is believed, or else the one that was before.
bool prevails(const DetectorConfig& detector, const Camp& one, const Camp& other) {
  if (one.votes != other.votes) return one.votes > other.votes;
  if (one.modules.size() != other.modules.size()) return one.modules.size() > other.modules.size();
  const StepProof proof = prove_step(detector, *one.first, *other.first);
  // With no witness, a history that has begun anew may be of other triggers altogether.
  const bool can_blame = proof.blame != 0ns && (proof.has_witness || one.is_new == other.is_new);
  return can_blame ? proof.blame < 0ns : !one.is_new && other.is_new;
}

// Nothing if there is no telling which has the right IDs. Any counter is as right as another.
const Camp* best_of(const DetectorConfig& detector, const std::vector<Camp>& camps) {
  const Camp* best = &camps.at(0);
  bool is_tied = false;
  for (const Camp& camp : camps) {
    if (&camp == best || prevails(detector, *best, camp)) continue;
    is_tied = !prevails(detector, camp, *best);
    if (!is_tied) best = &camp;
  }
  if (is_tied && detector.identified_by() == IdentifiedBy::facility_id) return nullptr;
  const bool can_stand_alone = best->votes != 0 && !best->first->is_id_unconfirmed;
  return can_stand_alone || best->modules.size() > 1 ? best : nullptr;
}

std::string failure_of(const DetectorConfig& detector, unsigned module, const Evidence& own,
                       const Evidence& other) {
  const auto milliseconds = [](Duration time) { return to_seconds(time) * 1e3; };
  if (const Duration off = prove_step(detector, own, other).off_by; off != 0ns) {
    return fmt::format("module {} is off by {:+.4g} ms by its timestamps", module,
                       milliseconds(off));
  }
  if (own.is_id_unconfirmed && &own == &other) {
    return fmt::format("no other module or train confirms the train ID that module {} gave",
                       module);
  }
  if (&own == &other) return fmt::format("no other module shows that {} is back in step", module);
  return fmt::format(
      "nothing shows that module {} is in step, and its frames came {:+.4g} ms from the others'",
      module, milliseconds(own.triggered_at - other.triggered_at));
}

// A front-end that has started since the jump has not seen it.
bool is_after_jump(const std::map<unsigned, Evidence>& fragments, ModuleSet good) {
  bool has_jumped = false;
  for (const unsigned module : good.members()) {
    const Evidence& it = fragments.at(module);
    if (!it.has_jumped && (!it.is_new || it.restarted_at != TrainId{})) return false;
    has_jumped = has_jumped || it.has_jumped;
  }
  return has_jumped && good.size() > 1;
}

void add_time(const DetectorConfig& detector, const std::map<unsigned, Evidence>& fragments,
              StepCheck& check) {
  std::vector<const Evidence*> counted;
  for (const auto& [module, it] : fragments) {
    if (check.good.empty() || check.good.contains(module)) counted.push_back(&it);
  }
  std::tie(check.triggered_at, check.time_quality) = measure_time(detector, counted);
  if (check.good.empty()) check.time_quality = TimeQuality::doubtful;
}

StepCheck compare(const DetectorConfig& detector, const std::map<unsigned, Evidence>& fragments) {
  const std::vector<Camp> camps = camps_of(detector, fragments);
  const Camp* best = best_of(detector, camps);
  StepCheck check;
  if (best != nullptr) check.good = best->modules;
  for (const auto& [module, own] : fragments) {
    if (!check.good.contains(module)) {
      const Camp& rival = camps.front().modules.contains(module) ? camps.back() : camps.front();
      check.failures[module] =
          failure_of(detector, module, own, *(best != nullptr ? *best : rival).first);
      if (fragments.size() > 1 || !own.is_id_unconfirmed) check.slipped.insert(module);
    } else if (check.good.size() > 1 && (own.is_new || own.out_since)) {
      check.confirmed.insert(module);
    }
  }
  check.is_after_jump = is_after_jump(fragments, check.good);
  add_time(detector, fragments, check);
  return check;
}

}  // namespace

// Packets can be late but never early, so of two in the middle the earlier counts.
std::pair<WallTime, TimeQuality> measure_time(const DetectorConfig& detector,
                                              std::span<const Evidence* const> fragments) {
  const bool are_doubtful = std::ranges::all_of(fragments, &Evidence::is_time_doubtful);
  std::vector<WallTime> times;
  times.reserve(fragments.size());
  for (const Evidence* it : fragments) {
    if (are_doubtful || !it->is_time_doubtful) times.push_back(it->triggered_at);
  }
  std::ranges::sort(times);
  const WallTime middle = times[(times.size() - 1) / 2];
  const Duration within = std::max(detector.arrivals_within(), kUsualJitter);
  const auto agreeing =
      std::ranges::count_if(times, [&](WallTime it) { return abs(it - middle) <= within; });
  const bool is_sure = !are_doubtful && 2 * agreeing > std::ssize(times);
  return {middle, is_sure ? TimeQuality::measured : TimeQuality::doubtful};
}

StepCheck check_step(const DetectorConfig& detector, const std::map<unsigned, Evidence>& fragments,
                     CheckedBy checked_by) {
  const auto has_no_clock = [](const auto& it) { return !it.second.header.stamp; };
  if (checked_by != CheckedBy::timestamps || !detector.trust_frame_counter ||
      std::ranges::none_of(fragments, has_no_clock)) {
    return compare(detector, fragments);
  }
  std::map<unsigned, Evidence> timed = fragments;
  std::erase_if(timed, has_no_clock);
  StepCheck check = timed.empty() ? StepCheck{} : compare(detector, timed);
  for (const auto& [module, evidence] : fragments) {
    if (timed.contains(module)) continue;
    check.failures[module] = fmt::format(
        "module {} no longer gives timestamps; a new run takes its trains as unverified", module);
  }
  add_time(detector, fragments, check);
  return check;
}

}  // namespace trainline

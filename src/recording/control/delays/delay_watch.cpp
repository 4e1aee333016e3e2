#include "control/delays/delay_watch.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "catalog/limping.h"
#include "catalog/phase_names.h"
#include "control/delays/diagnosis.h"

namespace trainline {
namespace {

constexpr Duration kStep = 500ms;
constexpr std::size_t kSteps = 6;
constexpr std::ptrdiff_t kLateSteps = 3;  // So that one hiccup is no delay.
constexpr Duration kSlack = 1s;
constexpr Duration kGrowth = 300ms;  // Within those steps, of a hall that falls behind.
constexpr Duration kShortPause = 100ms;
constexpr Duration kPausesInAll = 400ms;
constexpr Duration kLongPause = 1s;
constexpr Duration kReportedWithin = 1500ms;  // A pause, after its end.
constexpr Duration kVitalsCover = 1s;
constexpr Duration kRemembered = 1min;

constexpr auto kSaved = raw(TrainPhase::saved);

bool is_same_trouble(const Delay& one, const Delay& other) {
  return one.cause == other.cause && one.is_shared == other.is_shared &&
         (one.is_shared ? one.node.role == other.node.role : one.node == other.node);
}

DelayCause cause_of(Limp limp) {
  if (limp == Limp::link) return DelayCause::link;
  if (limp == Limp::disk) return DelayCause::disk;
  return limp == Limp::cpu ? DelayCause::cpu : DelayCause::pauses;
}

}  // namespace

void DelayWatch::on_report(NodeId node, const Report& report) {
  if (!view_.peers().contains(node)) return;
  Observations& step = steps_.back();
  Duration& known = paused_.try_emplace(node, report.vitals.paused).first->second;
  const Duration paused = report.vitals.paused - std::exchange(known, report.vitals.paused);
  if (paused >= kShortPause) step.pauses[node] += paused;
  step.add(report.builder.storage_waits);
  for (const TrainTimes& times : report.builder.under_way) observe(times, waits_of(times, {}, {}));
  if (node.role == Role::builder && !report.trains.empty()) untaken_since_.clear();
  if (node.role == Role::frontend) observe_untaken(node, report);
}

void DelayWatch::observe_untaken(NodeId frontend, const Report& report) {
  if (std::ranges::count(report.trains, Reason::none, &TrainSpan::dropped) == 0) {
    untaken_since_.erase(frontend);
    return;
  }
  const Instant since = untaken_since_.try_emplace(frontend, host_.now()).first->second;
  TrainWaits waits{};
  waits[raw(TrainPhase::offer)] = waits[kSaved] = {host_.now() - since, frontend};
  observe({}, waits);
}

void DelayWatch::on_saved(const TrainTimes& times, const TrainWaits& waits) {
  untaken_since_.clear();
  if (!observe(times, waits)) ++steps_.back().on_time_by_builder[builder_node(times.builder)];
}

// A builder that needs longer than it has until its next turn cannot keep up, which is no excuse.
Duration DelayWatch::intake_time(const TrainTimes& times) const {
  return std::min(usual_intake_time_.value_or(times.least > 0ns ? times.least : times.transfer),
                  config_.detector.beat.period * config_.hall.block_trains * config_.hall.builders);
}

// A train's frames may take its whole period to come. It needs the intake time to enter its
// builder, and longer to leave with its parity.
bool DelayWatch::observe(const TrainTimes& times, const TrainWaits& waits) {
  Observations& step = steps_.back();
  if (times.least > 0ns) intake_times_[times.builder] = times.least;
  std::array<Duration, kTrainPhases> due{};
  due[raw(TrainPhase::offer)] = config_.detector.beat.period;
  due[raw(TrainPhase::transfer)] = 3 * intake_time(times) / 2;
  due[raw(TrainPhase::storage)] = 3 * intake_time(times) / 2;
  due[kSaved] = Duration::max();
  std::array<Duration, kTrainPhases> excess{};
  for (unsigned phase = 0; phase < kTrainPhases; ++phase) {
    step.longest[phase] = std::max(step.longest[phase], waits[phase].time);
    excess[phase] = std::max(waits[phase].time - due[phase], 0ns);
  }
  const Duration readout =
      std::min(waits[raw(TrainPhase::offer)].time, config_.detector.beat.period);
  const Duration in_all = waits[kSaved].time + waits[raw(TrainPhase::commit)].time - readout;
  if (in_all <= kSlack + due[raw(TrainPhase::transfer)] + due[raw(TrainPhase::storage)])
    return false;
  ++step.late_trains;
  ++step.late_by_builder[builder_node(times.builder)];
  for (unsigned phase = 0; phase < kTrainPhases; ++phase) {
    if (excess[phase] > 0ns) step.excess[phase][waits[phase].node] += excess[phase];
  }
  return true;
}

void DelayWatch::on_tick(bool coordinates) {
  if (host_.now() - step_began_ < kStep) return;
  step_began_ = host_.now();
  follow_limps();
  if (keeper_.catalog().open_runs().empty()) {
    steps_.assign(1, {});
    longest_.clear();
    starved_since_.clear();
    suspected_.clear();
    delays_.clear();
    last_late_.reset();
    intake_times_.clear();
    usual_intake_time_.reset();
    return;
  }
  const WallTime now = steps_.back().ended = view_.hall_time();
  longest_[now] = steps_.back().longest;
  longest_.erase(longest_.begin(), longest_.lower_bound(now - kRemembered));
  review();
  if (coordinates) note_in_runs();
  if (steps_.size() == kSteps) steps_.pop_front();
  steps_.emplace_back();
}

void DelayWatch::review() {
  std::vector<Duration> intake_times;
  for (const auto& [builder, time] : intake_times_) {
    if (builder < config_.hall.builders) intake_times.push_back(time);
  }
  std::ranges::sort(intake_times);
  if (!intake_times.empty()) usual_intake_time_ = intake_times[intake_times.size() / 2];

  Observations seen;
  for (const Observations& step : steps_) seen.add(step);
  std::vector<Delay> found = diagnose(seen);
  const std::vector<Delay> before = std::exchange(suspected_, std::move(found));
  delays_.clear();
  for (Delay& delay : suspected_) {
    const auto known = std::ranges::find_if(before, std::bind_front(is_same_trouble, delay));
    if (known == before.end()) continue;
    delay.from = std::min(delay.from, known->from);
    delays_.push_back(delay);
  }
}

std::vector<Delay> DelayWatch::diagnose(const Observations& seen) {
  const std::vector<NodeId> nodes = pausing(seen);
  const std::vector<NodeId> starved = starving();
  std::vector<Delay> found;
  for (const Role role : {Role::frontend, Role::builder, Role::storage, Role::control}) {
    const auto first = std::ranges::find(nodes, role, &NodeId::role);
    if (first != nodes.end()) found.push_back(delay_by({first, nodes.end()}));
    const auto worst = std::ranges::find(starved, role, &NodeId::role);
    if (worst != starved.end()) found.push_back(shortage_of({worst, starved.end()}, seen));
  }
  const auto has_late_trains = [](const Observations& step) { return step.late_trains != 0; };
  if (std::ranges::count_if(steps_, has_late_trains) < kLateSteps) return found;
  Delay late = why_late(seen, nodes, view_);
  late.is_late = true;
  late.falls_behind = falls_behind();
  if (is_aftermath(late)) {
    late = last_late_.value();
    late.falls_behind = false;
  } else if (std::ranges::any_of(suspected_, std::bind_front(is_same_trouble, late))) {
    last_late_ = late;
    last_late_->until = view_.hall_time() + seen.longest[kSaved] + kStep * kSteps;
  }
  const auto first = std::ranges::find_if(steps_, has_late_trains);
  late.from = first->ended - kStep / 2 - first->longest[kSaved];
  late.until = std::ranges::find_if(steps_.rbegin(), steps_.rend(), has_late_trains)->ended;
  late.longest = seen.longest[kSaved];
  std::erase_if(found, std::bind_front(is_same_trouble, late));
  found.insert(found.begin(), late);
  return found;
}

// Those that have paused often or long, the worst first.
std::vector<NodeId> DelayWatch::pausing(const Observations& seen) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, paused] : seen.pauses) {
    const auto times = std::ranges::count_if(
        steps_, [node = node](const Observations& step) { return step.pauses.contains(node); });
    if (paused >= (times > 1 ? kPausesInAll : kLongPause)) nodes.push_back(node);
  }
  std::ranges::stable_sort(nodes, std::greater{}, [&](NodeId it) { return seen.pauses.at(it); });
  return nodes;
}

// For the first of the nodes.
Delay DelayWatch::delay_by(std::span<const NodeId> pausing) const {
  const NodeId node = pausing.front();
  const auto tells_of_it = [node](const Observations& step) { return step.pauses.contains(node); };
  const auto first = std::ranges::find_if(steps_, tells_of_it);
  const WallTime from = first->ended - kStep - first->pauses.at(node);
  const Observations::ByPhase longest = longest_since(from - kReportedWithin);
  Delay delay = held_up_by(pausing, DelayCause::pauses, longest);
  delay.from = from;
  delay.until = std::ranges::find_if(steps_.rbegin(), steps_.rend(), tells_of_it)->ended;
  delay.longest = longest[kSaved];
  return delay;
}

// Those that have been starved for longer than one reading of their vitals lasts, the worst first.
std::vector<NodeId> DelayWatch::starving() {
  std::vector<NodeId> nodes = starved_nodes(view_);
  std::erase_if(starved_since_,
                [&](const auto& it) { return std::ranges::count(nodes, it.first) == 0; });
  std::erase_if(nodes, [this, now = host_.now()](NodeId node) {
    return now - starved_since_.try_emplace(node, now).first->second < kVitalsCover;
  });
  return nodes;
}

// For the first of the nodes. Its backlog may need seconds to make trains late.
Delay DelayWatch::shortage_of(std::span<const NodeId> starved, const Observations& seen) const {
  Delay delay = held_up_by(starved, DelayCause::cpu, seen.longest);
  delay.until = view_.hall_time();
  delay.from = delay.until - (host_.now() - starved_since_.at(delay.node)) - kVitalsCover;
  delay.longest = seen.longest[kSaved];
  return delay;
}

Observations::ByPhase DelayWatch::longest_since(WallTime from) const {
  Observations all;
  for (auto step = longest_.lower_bound(from); step != longest_.end(); ++step) {
    all.add(Observations{.longest = step->second});
  }
  return all.longest;
}

std::map<std::uint8_t, Limp> DelayWatch::limping() const {
  auto nodes = limping_nodes(keeper_.catalog(), view_.hall_time());
  std::erase_if(nodes, [this](const auto& it) { return !host_.linked(storage_node(it.first)); });
  return nodes;
}

void DelayWatch::follow_limps() {
  const WallTime now = view_.hall_time();
  const auto slow = limping();
  std::erase_if(limping_since_, [&](const auto& it) { return !slow.contains(it.first); });
  for (const unsigned node : slow | std::views::keys) limping_since_.try_emplace(node, now);
}

// Trains were late all along, and each third of the time had slower ones than the one before.
bool DelayWatch::falls_behind() const {
  if (steps_.size() < kSteps || std::ranges::count(steps_, 0U, &Observations::late_trains) != 0) {
    return false;
  }
  const auto longest = [this](std::size_t third) {
    return std::max(steps_[2 * third].longest[kSaved], steps_[2 * third + 1].longest[kSaved]);
  };
  return longest(1) - longest(0) > kGrowth / 2 && longest(2) - longest(1) > kGrowth / 2;
}

// When a trouble ends, its trains are still late, and nothing shows why. Their bytes then come all
// at once, so that sound links seem slow.
bool DelayWatch::is_aftermath(const Delay& late) const {
  const bool has_no_sign = late.cause == DelayCause::link || late.cause == DelayCause::work;
  return has_no_sign && !late.falls_behind && last_late_ && !is_same_trouble(late, *last_late_) &&
         view_.hall_time() < last_late_->until;
}

// With the storage nodes whose shares the table has given to others.
std::vector<Delay> DelayWatch::present() const {
  std::vector<Delay> delays = delays_;
  if (keeper_.catalog().open_runs().empty()) return delays;
  for (const auto& [node, limp] : limping()) {
    if (std::ranges::count(delays_, storage_node(node), &Delay::node) != 0) continue;
    const auto since = limping_since_.find(node);
    if (since == limping_since_.end()) continue;
    delays.push_back({.phase = TrainPhase::storage,
                      .node = storage_node(node),
                      .cause = cause_of(limp),
                      .from = since->second,
                      .until = view_.hall_time(),
                      .longest = longest_since(since->second - kStep * kSteps)[kSaved]});
  }
  return delays;
}

void DelayWatch::note_in_runs() {
  const std::vector<Delay> delays = present();
  std::vector<Command> commands;
  for (const RunId run : keeper_.catalog().open_runs()) {
    const Run& entry = *keeper_.catalog().find(run);
    const WallTime began = entry.settings.beat.trigger_of(entry.first);
    for (Delay delay : delays) {
      // It is an earlier run's if it had ended, or had been made up for, before this one began.
      const bool is_limp = std::ranges::count(delays_, delay.node, &Delay::node) == 0;
      if (is_limp ? delay.from < began : delay.until - began < kReportedWithin) continue;
      // The table names such a node for longer than it pauses, and it tells of each pause itself.
      if (is_limp && delay.cause == DelayCause::pauses) continue;
      delay.from = std::max(delay.from, began);
      delay.longest = std::min(delay.longest, delay.until - began);
      commands.emplace_back(NoteDelay{run, delay});
    }
  }
  if (!commands.empty()) keeper_.propose(std::move(commands));
}

void DelayWatch::describe(nlohmann::json& status, std::vector<std::string>& warnings) const {
  status["delays"] = nlohmann::json::array();
  const auto slow = limping();
  for (const Delay& delay : present()) {
    const bool has_own_warning =
        delay.node.role == Role::storage && slow.contains(delay.node.index) && !delay.is_shared;
    if (!has_own_warning) warnings.push_back(present_text(delay));
    status["delays"].push_back({{"phase", name_of(delay.phase)},
                                {"node", node_name(delay.node)},
                                {"cause", name_of(delay.cause)},
                                {"shared", delay.is_shared},
                                {"text", present_text(delay)}});
  }
  status["late"] = std::ranges::any_of(delays_, &Delay::is_late);
  status["falling_behind"] = std::ranges::any_of(delays_, &Delay::falls_behind);
}

}  // namespace trainline

#include "control/runs/beam.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "catalog/trigger_time.h"
#include "protocol/landmarks.h"

namespace trainline {
namespace {

constexpr Duration kSilentAfter = 500ms;  // On top of two periods, or less at low rates.
constexpr Duration kReportedWithin = 500ms;
constexpr Duration kLongestNotice = 3s;  // Of a tuning whose train no user has named.
constexpr std::size_t kFewLandmarks = 2;

}  // namespace

Beam::Beam(const Config& config, const HallView& view)
    : config_(config), detector_(config.detector), view_(view) {
  if (!detector_.gives_train_ids()) return;
  now_ = view.hall_time();
  for (const NodeId node : view.up(Role::frontend)) {
    const FrontendReport& report = view.peer(node).report.frontend;
    if (report.sending) modules_.push_back({node.index, &report, &*report.sending});
  }
  if (modules_.empty()) return;

  const auto rank = [this](const Module& it) {
    return std::pair(is_silent(it), it.sending->has_slipped);
  };
  std::vector<Module> best = modules_;
  const auto least = rank(std::ranges::min(best, {}, rank));
  std::erase_if(best, [&](const Module& it) { return rank(it) != least; });
  std::ranges::sort(best, {}, [](const Module& it) { return it.sending->newest; });
  lead_ = steady_ = best[best.size() / 2];
  // If the modules are evenly split, those whose IDs have leapt are not followed. They would
  // seem to take all IDs back when they return.
  const Module& lower = best[(best.size() - 1) / 2];
  const auto steady_since = [](const Module& it) {
    return it.sending->landmarks.empty() ? WallTime::max() : it.sending->landmarks.front().time;
  };
  if (steady_since(lower) < steady_since(lead_) &&
      lateness(lower) > detector_.beat.period * 3 / 2) {
    steady_ = lower;
  }
}

std::optional<Anchor> Beam::newest() const {
  if (modules_.empty()) return std::nullopt;
  const Anchor& newest = steady_.sending->newest;
  return Anchor{newest.train, is_silent(steady_) ? now_ : std::min(newest.time, now_)};
}

bool Beam::is_off() const {
  return detector_.gives_train_ids() && (modules_.empty() || is_silent(lead_));
}

std::string Beam::hindrance() const {
  if (!detector_.gives_train_ids() || detector_.sends_series()) return {};
  const std::vector<NodeId> frontends = view_.up(Role::frontend);
  std::vector<std::string> complaints;
  for (const NodeId node : frontends) {
    const std::string& complaint = view_.peer(node).report.frontend.complaint;
    if (!complaint.empty())
      complaints.push_back(fmt::format("at {}, {}", config_.name_of(node), complaint));
  }
  // A front-end that has just started may be going through old packets.
  const bool is_silence = modules_.empty() || is_silent(lead_) ||
                          abs(now_ - lead_.sending->newest.time) >
                              3 * detector_.beat.period + kSilentAfter + kReportedWithin;
  if (!complaints.empty() && (is_silence || complaints.size() == frontends.size())) {
    return "no train IDs are coming as configured: " + complaints.front();
  }
  if (is_silence) {
    return "no train IDs are coming from the detector at detector.train_rate_hz; start it, and see "
           "`trainline status`";
  }

  // The trains of a few modules that are far off can never meet the others', so they do no harm.
  const bool are_few =
      2 * std::ranges::count_if(modules_, [this](const Module& it) { return is_far_off(it); }) <
      std::ranges::count_if(
          modules_, [this](const Module& it) { return !is_silent(it); });
  for (const Module& module : modules_) {
    if (module.sending->has_slipped || (are_few && is_far_off(module))) continue;
    if (std::string doubt = doubt_about(module); !doubt.empty()) return doubt;
  }
  return {};
}

void Beam::describe(RunSettings& settings) const {
  settings.identified_by = detector_.identified_by();
  const std::optional<Anchor> anchor = newest();
  if (!anchor || settings.is_armed()) return;
  settings.beat.anchors = {*anchor};
  for (const Module& module : modules_) {
    if (!is_silent(module) && doubt_about(module).empty()) {
      settings.arrived_together.insert(module.index);
    }
  }
  if (settings.shape.modules == 1) return;
  const bool have_clocks =
      std::ranges::all_of(modules_, [](const Module& it) { return it.sending->has_clock; });
  settings.checked_by = have_clocks ? CheckedBy::timestamps : CheckedBy::arrival;
  settings.arrival_tolerance = detector_.arrival_tolerance.value_or(
      detector_.beat.period / detector_.triggers_in_train(lead_.sending->span) / 2);
}

std::optional<TrainId> Beam::reached(const Run& run) const {
  if (modules_.empty()) return std::nullopt;
  return progress_of(lead_, run).through;
}

std::optional<TrainId> Beam::last_if_stopped(const Run& run, WallTime time) const {
  if (modules_.empty())
    return run.settings.is_armed() ? std::optional(run.newest_decided) : std::nullopt;
  const RunProgress progress = progress_of(lead_, run);
  if (run.settings.is_armed() && progress.through != TrainId{}) return lead_.sending->newest.train;
  const std::optional<Anchor>& pending = lead_.sending->pending;
  const bool is_with_run = progress.through != TrainId{} && !progress.has_left;
  return is_with_run && pending && pending->time <= time ? pending->train : progress.through;
}

bool Beam::is_known_until(WallTime time) const {
  return !modules_.empty() &&
         (lead_.sending->newest.time + detector_.beat.period > time || !may_send_more(lead_));
}

TrainId Beam::passed(const Run& run) const {
  std::optional<TrainId> slowest;
  TrainId furthest = run.newest_decided;
  for (const Module& module : modules_) {
    const RunProgress progress = progress_of(module, run);
    furthest = std::max(furthest, progress.through);
    if (may_send_more(module) && !progress.has_left && progress.through != TrainId{}) {
      slowest = std::min(slowest.value_or(kNoHorizon), progress.through);
    }
  }
  if (slowest) return *slowest;
  if (run.last && run.end_cause != EndCause::none) return *run.last;
  if (run.settings.is_armed()) return furthest;  // The detector keeps its images for a while.
  // With no front-end to ask, the trains may be yet to come until the longest pause is over.
  if (!view_.up(Role::frontend).empty()) return furthest;
  return std::max(furthest, run.settings.beat.train_at(view_.hall_time() - kLongestJump));
}

std::vector<Command> Beam::consequences(const Catalog& catalog) const {
  std::vector<Command> commands;
  for (const RunId id : catalog.open_runs(detector_.shape.detector)) {
    if (const std::optional<StopRun> end = end_of(*catalog.find(id))) commands.emplace_back(*end);
  }
  if (detector_.sends_series()) {
    if (const auto* offer =
            modules_.empty() || !lead_.report->series ? nullptr : &*lead_.report->series) {
      const Run* run = catalog.find(offer->run);
      if (run != nullptr && !run->settings.series && run->end_cause == EndCause::none) {
        commands.emplace_back(TakeSeries{offer->run, offer->series, offer->geometry});
      }
    }
  } else if (!modules_.empty() && !is_silent(lead_)) {
    const Beat& beat = detector_.beat;
    const TrainId now = lead_.sending->newest.train;
    const bool has_begun_anew = lead_.sending->landmarks.size() <= kFewLandmarks;
    const FollowIds follow{
        catalog.newest_tuning(detector_.shape.detector).revision, now,
        has_begun_anew ? now : now + (kLongestNotice / beat.period + 3) * beat.step,
        tuning_horizon(beat, now), detector_.shape.detector};
    if (catalog.would_change(follow)) commands.emplace_back(follow);
  }
  return commands;
}

std::optional<StopRun> Beam::end_of(const Run& run) const {
  if (!run.settings.has_own_ids() || run.end_cause != EndCause::none) return std::nullopt;
  int left_over_staying = 0;
  TrainId left_after{};
  TrainId furthest{};
  for (const Module& module : modules_) {
    const RunProgress progress = progress_of(module, run);
    furthest = std::max(furthest, progress.through);
    if (progress.has_left) {
      ++left_over_staying;
      left_after = std::max(left_after, progress.through);
    } else if (may_send_more(module)) {
      --left_over_staying;
    }
  }
  const auto cut = [&](TrainId last, EndCause cause) -> std::optional<StopRun> {
    if (run.last && *run.last <= std::max(last, run.newest_decided)) return std::nullopt;
    return StopRun{run.id, last, cause};
  };
  // A front-end that is away for a moment may be one whose module is still with the run.
  for (unsigned module = 0; module < detector_.shape.modules; ++module) {
    const NodeId node = frontend_node(module);
    if (!view_.is_up(node) && view_.silence(node) < HallView::kGrace) --left_over_staying;
  }
  // An armed run waits for any length of time.
  if (run.settings.is_armed()) {
    return left_over_staying > 0 ? cut(left_after, EndCause::series_ended) : std::nullopt;
  }
  if (left_over_staying > 0) return cut(left_after, EndCause::ids_jumped);

  const Beat& beat = run.settings.beat;
  const Duration longest = kLongestJump + beat.period;
  const std::vector<NodeId> frontends = view_.up(Role::frontend);
  const auto has_waited = [&](NodeId node) {
    const Report& report = view_.peer(node).report;
    return (report.frontend.sending ? report.frontend.sending->silence : report.uptime) > longest;
  };
  if (!frontends.empty() && std::ranges::all_of(frontends, has_waited) &&
      view_.hall_time() - beat.trigger_of(run.newest_decided) > longest) {
    return cut(furthest, EndCause::ids_stopped);
  }
  return std::nullopt;
}

void Beam::add_warnings(const Catalog& catalog, std::vector<std::string>& warnings) const {
  if (const TrainId train = catalog.cancelled_tuning(detector_.shape.detector);
      train != TrainId{}) {
    warnings.push_back(fmt::format(
        "the tuning for train {} was cancelled, because the train IDs began anew; tune again",
        raw(train)));
  }
  for (const RunId id : catalog.open_runs(detector_.shape.detector)) {
    const Run& run = *catalog.find(id);
    if (!run.settings.has_own_ids() || run.settings.is_armed() || !has_triggers_left(run, now_))
      continue;
    const TrainId newest = std::max(run.newest_decided, reached(run).value_or(TrainId{}));
    if (newest < run.last.value_or(kNoHorizon) && !view_.up(Role::frontend).empty() &&
        (modules_.empty() || is_silent(lead_))) {
      warnings.push_back(
          is_track(id)
              ? fmt::format("no train is coming from {}, so the run lacks it", detector_.name)
              : fmt::format("no train has come since {}, and the run waits for the next",
                            raw(newest)));
    }
  }
  for (const Module& module : modules_) {
    std::string doubt = doubt_about(module);
    if (!doubt.empty() && !module.sending->has_slipped) warnings.push_back(std::move(doubt));
  }
}

bool Beam::is_silent(const Module& module) const {
  const Duration period = detector_.beat.period;
  return module.sending->silence > period + std::min(period, kSilentAfter) + kSilentAfter;
}

// Its packets may only be held up.
bool Beam::may_send_more(const Module& module) const {
  return module.sending->pending ||
         module.sending->silence <= detector_.buffer + detector_.beat.period;
}

// A front-end that has yet to hear of the run has got somewhere all the same.
RunProgress Beam::progress_of(const Module& module, const Run& run) const {
  const auto found = module.report->progress.find(run.id);
  if (found != module.report->progress.end()) return found->second;
  return {may_send_more(module) && !run.settings.is_armed() ? module.sending->newest.train
                                                            : TrainId{}};
}

// How much later it gets a train ID than the lead does, as a rule. A brief delay of either's
// packets must neither feign an offset nor hide one.
Duration Beam::lateness(const Module& module) const {
  const Sending& own = *module.sending;
  const Beat theirs{detector_.beat.period, {lead_.sending->newest}, detector_.beat.step};
  if (theirs.train_from(own.newest.train) != own.newest.train) return Duration::max();
  std::vector<Duration> delays;
  for (const Anchor& mark : latest_of(own.landmarks)) {
    const auto same = std::ranges::find(lead_.sending->landmarks, mark.train, &Anchor::train);
    if (same != lead_.sending->landmarks.end()) delays.push_back(mark.time - same->time);
  }
  if (delays.empty()) return own.newest.time - theirs.trigger_of(own.newest.train);
  std::ranges::sort(delays, {}, [](Duration it) { return abs(it); });
  return delays[delays.size() / 2];
}

bool Beam::is_far_off(const Module& module) const {
  return !is_silent(module) &&
         abs(lateness(module)) > std::max(detector_.buffer, detector_.arrivals_within());
}

std::string Beam::doubt_about(const Module& module) const {
  const Duration late = lateness(module);
  if (is_silent(module) || abs(late) <= detector_.arrivals_within(module.sending->span)) return {};
  const std::string name = config_.name_of(frontend_node(module.index));
  if (is_far_off(module)) {
    return fmt::format(
        "{} gets train ID {} when the other modules get {}; no train can have modules whose train "
        "IDs differ so",
        name, raw(module.sending->newest.train), raw(lead_.sending->newest.train));
  }
  return fmt::format(
      "{} gets its train IDs {:.3g} s {} than {}, so trains might mix two triggers; check its "
      "timing "
      "feed and its clock, and start all modules together (if its packets only take longer, raise "
      "detector.arrival_tolerance_s)",
      name, to_seconds(abs(late)), late > 0ns ? "later" : "earlier",
      config_.name_of(frontend_node(lead_.index)));
}

}  // namespace trainline

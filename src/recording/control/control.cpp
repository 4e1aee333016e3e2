#include "control/control.h"
#include "catalog/ledger_row.h"
#include "catalog/places.h"
#include "catalog/run_sums.h"
#include "catalog/trigger_time.h"
#include "control/placement/exposure.h"
#include "control/runs/clock_step.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <ranges>

#include "control/runs/beam.h"

namespace trainline {
namespace {

constexpr Duration kTick = 10ms;
constexpr Duration kRestingTick = 50ms;
constexpr Duration kReportEvery = 200ms;

// Until its range is sealed, a train lies as it was saved, which old verdicts may not say.
bool may_depend_on(const Run& run, unsigned node) {
  const auto needs_it = [node](const Placement& placement) { return placement.depends_on(node); };
  const auto lies_on_it = [&](const Verdict& verdict) {
    const Placement* placement = run.placement(run.range_of(verdict.train).index);
    if (!verdict.saved() || (placement != nullptr && placement->sealed)) return false;
    const Layout& layout = verdict.layout;
    return layout.modules.empty() || std::ranges::count(layout.modules, node) != 0 ||
           std::ranges::count(layout.parity, node) != 0;
  };
  return std::ranges::any_of(run.placements | std::views::values, needs_it) ||
         std::ranges::any_of(run.verdicts | std::views::values, lies_on_it);
}

// With those that wait only for a further detector.
std::size_t count_open_runs(const Catalog& catalog) {
  std::set<RunId> runs;
  for (const RunId id : catalog.open_runs_of_all_detectors()) runs.insert(main_of(id));
  return runs.size();
}

}  // namespace

Control::Control(Host& host, const Config& config, ReplicatedLog& log, CatalogFile& file,
                 ReadingSource* devices)
    : host_(host),
      config_(config),
      views_(host, config),
      health_(host, config, view_),
      keeper_(host, log, file,
              [this](const Command& command) {
                check_.on_command(command);
                desk_.on_command(command);
                placer_.on_command(command);
                planner_.on_command(command);
                streams_.on_command(command);
                exports_.on_command(command);
                spares_.on_command(command);
                count(command);
                hurry_if_busy();
              }),
      check_(host, config, views_.whole(), keeper_),
      desk_(host, config, views_, keeper_, devices),
      readings_(host, view_, keeper_, devices),
      placer_(host, config, view_, health_, keeper_, readings_, absent_),
      planner_(host, config, view_, health_, keeper_),
      room_(host, config, view_, keeper_),
      streams_(host, keeper_.catalog()),
      exports_(host, config, keeper_, room_),
      newest_trains_(config.detectors()),
      born_(host.now()),
      counting_since_(host.wall()) {
  for (const DetectorView& detector : views_.detectors()) {
    sweepers_.emplace_back(host, detector.config, detector.view, views_.whole(), keeper_);
  }
}

void Control::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (const auto* report = std::get_if<Report>(&message)) {
    views_.note(from, *report);
    absent_.on_report(from, *report);
    delays_.on_report(from, *report);
    if (from.role == Role::storage) {
      copies_.on_report(from.index, report->storage);
      for (Sweeper& it : sweepers_) it.on_storage_report(from.index, *report);
    }
    if (from.role == Role::client) sweepers_.front().on_client_report(from, *report);
    if (from.role == Role::builder && !report->builder.storage_waits.empty()) {
      health_.note(from.index, report->builder.storage_waits);
      host_.tick_within(kTick);
    }
    if (from.role != Role::control) answer(from, *report);
  } else if (const auto* propose = std::get_if<Propose>(&message)) {
    std::vector<Command> commands = propose->commands;
    std::erase_if(commands, [this](const Command& command) { return comes_too_late(command); });
    sweepers_.front().screen(commands);
    desk_.number_imports(commands);
    keeper_.feed().on_proposal(from);
    keeper_.propose(std::move(commands));
  } else if (const auto* subscribe = std::get_if<Subscribe>(&message)) {
    if (keeper_.is_confirmed()) {
      keeper_.feed().subscribe(from, *subscribe);
    } else {
      keeper_.feed().defer(from, *subscribe);
    }
  } else if (const auto* wish = std::get_if<StreamWish>(&message)) {
    streams_.on_wish(from, *wish);
  } else if (const auto* offer = std::get_if<SpareOffer>(&message)) {
    spares_.on_offer(*offer);
  } else if (std::holds_alternative<Farewell>(message)) {
    absent_.on_farewell(from);
  } else if (std::holds_alternative<Unsubscribe>(message)) {
    keeper_.feed().unsubscribe(from);
  } else if (const auto* mark = std::get_if<FeedMark>(&message)) {
    keeper_.feed().on_mark(from, *mark);
  } else if (std::holds_alternative<WitnessCopyRequest>(message)) {
    send_snapshot(host_, from, WitnessCopy{}, keeper_.copy().furthest());
  } else if (!check_.on_message(from, message, payload) && !desk_.on_message(from, message) &&
             !exports_.on_message(from, message) && !copies_.on_message(from, message)) {
    for (Sweeper& it : sweepers_) it.on_message(from, message);
    placer_.on_message(from, message);
  }
  hurry_if_busy();
}

void Control::on_link(NodeId peer, bool up) {
  if (!up) keeper_.feed().on_unlinked(peer);
  if (!up) streams_.on_unlinked(peer);
  roster_.on_link(peer, up);
  for (Sweeper& it : sweepers_) it.on_link(peer, up);
  placer_.on_link(peer, up);
}

Duration Control::on_tick() {
  views_.watch_clock();
  roster_.on_tick();
  check_.on_tick();
  if (host_.now() - reported_ >= kReportEvery) send_report();
  coordinates_ = is_coordinator();
  follow_beam();
  readings_.on_tick(coordinates_);
  const bool health_has_changed = health_.on_tick(
      std::bind_front(&TablePlanner::helps_to_relieve, &planner_), planner_.given_spare_pieces());
  if (coordinates_) planner_.on_tick(health_has_changed);
  if (coordinates_) placer_.on_tick();
  for (Sweeper& it : sweepers_) it.on_tick(coordinates_);
  if (coordinates_) room_.on_tick();
  if (coordinates_ && roster_.is_current()) spares_.on_tick();
  constants_.on_tick(coordinates_);
  exports_.on_tick(coordinates_);
  delays_.on_tick(coordinates_);
  desk_.set_newest_archived(exports_.newest_archived());
  desk_.on_tick();
  copies_.on_tick();
  streams_.on_tick(coordinates_);
  keeper_.on_tick(coordinates_);
  return is_busy() ? kTick : kRestingTick;
}

void Control::follow_beam() {
  const bool acts = coordinates_ && host_.now() - beam_followed_ >= kReportEvery;
  for (const auto& [config, view] : views_.detectors()) {
    const Beam beam(config, view);
    newest_trains_[config.detector_number] = beam.newest();
    if (!acts) continue;
    if (std::vector<Command> commands = beam.consequences(keeper_.catalog()); !commands.empty()) {
      beam_followed_ = host_.now();
      keeper_.propose(std::move(commands));
    }
  }
}

bool Control::is_busy() const {
  return keeper_.is_busy() || desk_.is_busy() ||
         (coordinates_ && (placer_.has_news() || planner_.has_news() || readings_.is_busy()));
}

void Control::hurry_if_busy() {
  if (is_busy()) host_.tick_within(kTick);
}

void Control::describe(nlohmann::json& status) {
  const Catalog& catalog = keeper_.catalog();
  std::vector<std::string> warnings;
  if (!keeper_.has_quorum() && duty_ == Duty::serving)
    warnings.emplace_back("it cannot reach a quorum of control nodes");
  if (!check_.hindrance().empty()) warnings.push_back(check_.hindrance());
  if (const std::string& failure = keeper_.copy().failure(); !failure.empty()) {
    warnings.push_back("it cannot keep its copy of the catalog: " + failure);
  }
  const auto own_warnings = std::ssize(warnings);
  if (is_coordinator() && !catalog.open_runs().empty()) readings_.add_warnings(warnings);
  if (is_coordinator()) warn_of_silent_frontends(warnings);
  for (const Sweeper& sweeper : sweepers_) {
    std::ranges::unique_copy(sweeper.warnings(), std::back_inserter(warnings));
  }
  if (const auto step = clocks_stepped_back(catalog, view_); step && is_coordinator()) {
    warnings.push_back(*step);
  }
  if (is_coordinator()) {
    delays_.describe(status, warnings);
    for (const auto& [config, view] : views_.detectors()) {
      Beam(config, view).add_warnings(catalog, warnings);
    }
    if (const auto shortfall = copies_.shortfall()) warnings.push_back(*shortfall);
    placer_.describe(status, warnings);
    spares_.add_warnings(warnings);
    absent_.add_warnings(catalog.roster(), warnings);
    for (const Sweeper& sweeper : sweepers_ | std::views::reverse) {
      for (const auto& [run, what] : sweeper.waits())
        status["run_waits"][std::to_string(run)] = what;
    }
    if (roster_.is_current()) describe_exposure(catalog, view_, status, warnings);
    // Such a node says so itself, but its answer may not get through.
    for (const auto& [node, limp] : delays_.limping()) {
      warnings.push_back(fmt::format("{} cannot take its share, because of a {}",
                                     node_name(storage_node(node)), limp_name(limp)));
    }
  }
  std::vector<std::string> in_service;
  for (const NodeId node : views_.whole().peers() | std::views::keys) {
    if (is_in_service(node)) in_service.push_back(node_name(node));
  }
  // On a machine of its own, it must get ready before any storage node has been started.
  const bool ready =
      keeper_.writable() || (keeper_.has_quorum() && view_.up(Role::storage).empty());
  status.update(
      {{"ready", ready},
       {"withholds_catalog", !check_.hindrance().empty()},
       {"catalog_changes", keeper_.copy().furthest().changes()},
       {"in_service", in_service},
       {"warnings", warnings},
       {"hall_warnings", std::vector(warnings.begin() + own_warnings, warnings.end())},
       {"phase_s", histograms_.json()},
       {"coordinator", is_coordinator()},
       {"log_index", catalog.index()},
       {"complete_trains", counted_.complete},
       {"partial_trains", counted_.partial},
       {"lost_trains", counted_.lost},
       {"streams", streams_.workers()},
       {"runs", std::ranges::count_if(catalog.runs() | std::views::keys, std::not_fn(is_track))},
       {"open_runs", count_open_runs(catalog)}});
  room_.describe(status, is_coordinator() && !exports_.keeps_room());
  exports_.describe(status);
  for (const auto& [node, spare] : catalog.roster().stand_ins()) {
    status["stand_ins"][node_name(node)] = spare;
  }
}

void Control::warn_of_silent_frontends(std::vector<std::string>& warnings) const {
  for (const auto& [config, view] : views_.detectors()) {
    const DetectorConfig& detector = config.detector;
    if (keeper_.catalog().open_runs(detector.shape.detector).empty()) continue;
    for (unsigned module = 0; module < detector.shape.modules; ++module) {
      if (view.silence(frontend_node(module)) < detector.buffer) continue;
      warnings.push_back(fmt::format("{} is silent, so trains lack module {}{}",
                                     config.name_of(frontend_node(module)), module,
                                     config.detector_number == 0 ? "" : " of " + detector.name));
    }
  }
}

// A retuning of trains that front-ends may have let go could not be applied to them.
bool Control::comes_too_late(const Command& command) const {
  const auto* retune = std::get_if<Retune>(&command);
  const DetectorView* tuned = retune == nullptr ? nullptr : views_.find(retune->detector);
  if (tuned == nullptr || keeper_.catalog().open_runs(retune->detector).empty()) return false;
  const DetectorConfig& detector = tuned->config.detector;
  return retune->tuning.from < detector.beat.from(newest_trains_[tuned->config.detector_number])
                                   .train_at(view_.hall_time() - detector.buffer / 2);
}

// Verdicts that the log replays after a restart are not news.
void Control::count(const Command& command) {
  const auto* decide = std::get_if<Decide>(&command);
  if (decide == nullptr || is_track(decide->run) || decide->verdict.decided_at < counting_since_)
    return;
  const Run& run = *keeper_.catalog().find(decide->run);
  for (const auto [first, trains] : decide->verdict.alike()) {
    const Outcome outcome = row_of(decide->verdict, first, run.step()).outcome;
    if (outcome == Outcome::complete) counted_.complete += trains;
    if (outcome == Outcome::partial) counted_.partial += trains;
    if (outcome == Outcome::lost) counted_.lost += trains;
  }
  // A control node whose clock is ahead must not make trains seem late.
  const std::vector<WaitSample> samples =
      sample_waits(run, *decide, std::min(decide->verdict.decided_at, view_.hall_time()));
  for (const auto& [waits, trains] : samples) histograms_.add(waits, trains);
  // That a block takes time to fill is no delay.
  if (!samples.empty()) delays_.on_saved(decide->times, samples.back().waits);
}

void Control::send_report() {
  reported_ = host_.now();
  const Message report = Report{
      .now = host_.wall(),
      .uptime = host_.now() - born_,
      .stalled = !keeper_.writable(),
      .duty = duty_,
      .position = position_of(keeper_.copy().furthest()),
      .control = {.log_end = keeper_.catalog().log_end(),
                  .hears_no_storage = view_.up(Role::storage).empty(),
                  .half_deaf = view_.up(Role::frontend).empty() || view_.up(Role::builder).empty(),
                  .roster_in_file = roster_.in_file(),
                  .expected_back = absent_.expected_back()},
      .vitals = vitals_.read(!keeper_.catalog().open_runs().empty())};
  for (unsigned index = 0; index < config_.hall.control; ++index) {
    host_.send(control_node(index), report);
  }
}

void Control::answer(NodeId node, const Report& report) {
  const std::uint64_t due = keeper_.feed().on_report(node, report);
  const unsigned detector = detector_of(node);
  host_.send(node,
             ControlBeat{.identity = keeper_.catalog().identity(),
                         .index = due,
                         .writable = keeper_.writable(),
                         .hindrance = check_.hindrance(),
                         .newest_train = newest_trains_.at(detector),
                         .hall_time = view_.knows_the_time() ? std::optional(view_.hall_time())
                                                             : std::nullopt,
                         .log_end = keeper_.catalog().log_end(),
                         .confirmed = copies_.confirmed(),
                         .frontends = views_.detectors().at(detector).view.heard_frontends(),
                         .asked_at = report.now});
}

// A silent storage node is, until the others have rebuilt its share.
bool Control::is_in_service(NodeId node) const {
  if (keeper_.copy().furthest().roster().duty_of(node) == Duty::drained) return false;
  const HallView& view = views_.whole();
  if (view.peer(node).report.duty == Duty::drained) return false;
  if (view.is_up(node) || node.role != Role::storage) return view.is_up(node);
  const auto has_a_share_of = [node](const Run& run) { return may_depend_on(run, node.index); };
  return host_.linked(node) ||
         std::ranges::any_of(keeper_.catalog().runs() | std::views::values, has_a_share_of);
}

bool Control::is_coordinator() const {
  std::optional<std::tuple<bool, bool, NodeId>> best;
  for (const NodeId node : view_.up(Role::control)) {
    const Report& report = view_.peer(node).report;
    const std::tuple rank(report.control.hears_no_storage, report.control.half_deaf, node);
    if (!report.stalled && (!best || rank < *best)) best = rank;
  }
  return keeper_.writable() && best && std::get<NodeId>(*best) == host_.self();
}

}  // namespace trainline

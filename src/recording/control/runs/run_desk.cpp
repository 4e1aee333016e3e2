#include "control/runs/run_desk.h"

#include <utility>

#include "catalog/dark_runs.h"
#include "catalog/run_queue.h"
#include "catalog/trigger_time.h"
#include "control/runs/beam.h"
#include "control/runs/readings_size.h"
#include "control/runs/run_plan.h"

namespace trainline {
namespace {

using Result = Reply::Result;

constexpr Duration kLead = 100ms;  // For every node to learn of a run before its first trigger.
constexpr Duration kWaitFor = 2500ms;
constexpr Duration kWaitForArchive = 1500ms;
constexpr Duration kWaitForHall = 6s;  // With kWaitFor, less than a client's patience.
constexpr Duration kGiveUpAfter = 5s;
constexpr Duration kProposeAgainAfter = 400ms;
constexpr std::size_t kMostRequests = 256;
constexpr const char* kNoQuorum = "the control nodes have no quorum";

// A builder that hears no control node gets the catalog from the front-ends.
bool builders_know(const Config& config, const HallView& view, std::uint64_t changes) {
  const auto knowing = [&](Role role) -> std::size_t {
    return std::ranges::count_if(view.up(role), [&](NodeId node) {
      return view.peer(node).report.position.value_or(CatalogPosition{}).changes >= changes;
    });
  };
  const std::size_t builders = knowing(Role::builder);
  return builders == config.hall.builders ||
         (builders == view.up(Role::builder).size() &&
          2 * knowing(Role::frontend) >= config.detector.shape.modules);
}

// If all other nodes have just fallen silent, it is probably the way to them that has failed.
bool is_newly_cut_off(const HallView& view) {
  bool has_heard_one = false;
  for (const auto& [node, peer] : view.peers()) {
    if (node.role == Role::control) continue;
    if (view.is_up(node)) return false;
    has_heard_one |= peer.reported && view.silence(node) < kWaitForHall;
  }
  return has_heard_one;
}

bool is_measured(const Catalog& catalog, const TuningRequest& request, WallTime now) {
  return std::ranges::any_of(catalog.open_runs(request.detector), [&](RunId id) {
    const Run& run = *catalog.find(id);
    return !run.settings.dark &&
           (!run.last || request.from.value_or(newest_train(run, now)) <= *run.last);
  });
}

}  // namespace

bool RunDesk::on_message(NodeId from, const Message& message) {
  if (const auto* start = std::get_if<StartRequest>(&message)) {
    accept(from, start->request, *start);
    on_tick();
  } else if (const auto* stop = std::get_if<StopRequest>(&message)) {
    accept(from, stop->request, std::nullopt);
    if (requests_.contains(stop->request)) requests_.at(stop->request).stop = *stop;
    on_tick();
  } else if (const auto* ask = std::get_if<ConstantsRequest>(&message)) {
    // A dark run that is not in use is loaded by nobody.
    const Run* asked = keeper_.catalog().find(ask->dark_run);
    const DetectorView* its =
        asked == nullptr ? nullptr : views_.find(asked->settings.shape.detector);
    const std::optional<Objection> loading =
        its != nullptr && dark_in_use(keeper_.catalog(), its->config.detector.shape) == asked
            ? wait_for_loading(its->view, ask->dark_run)
            : std::nullopt;
    // "Unknown" says that enough have them for a run, and that the rest may never get them.
    Result result = loading ? Result::unknown : Result::done;
    if (asked == nullptr || !asked->finished() ||
        (loading && loading->kind != Objection::Kind::advisory)) {
      result = Result::refused;
    }
    host_.send(from, Reply{ask->request, result, ask->dark_run, {}});
  } else if (const auto* tuning = std::get_if<TuningRequest>(&message)) {
    const bool has_no_run = keeper_.catalog().changes() >= tuning->changes &&
                            !is_measured(keeper_.catalog(), *tuning, view_.hall_time());
    const DetectorView* its = views_.find(tuning->detector);
    const bool is_safe =
        has_no_run || (its != nullptr && builders_know(its->config, its->view, tuning->changes));
    host_.send(from, Reply{tuning->request, is_safe ? Result::done : Result::refused, {}, {}});
  } else {
    return false;
  }
  return true;
}

void RunDesk::on_command(const Command& command) {
  const auto* barrier = std::get_if<Barrier>(&command);
  if (barrier == nullptr) return;
  for (auto& [id, request] : requests_) {
    if (request.in_doubt.erase(barrier->token) != 0 && !request.start) request.stopped = true;
    if (barrier->token == id && !request.probe_index)
      request.probe_index = keeper_.catalog().index();
  }
}

void RunDesk::number_imports(std::vector<Command>& commands) {
  const auto is_import = [](const Command& it) { return std::holds_alternative<BeginImport>(it); };
  if (std::ranges::none_of(commands, is_import)) return;
  if (newest_archived_) {
    imports_wait_since_.reset();
    commands.insert(commands.begin(), SkipRunNumbers{*newest_archived_});
    return;
  }
  if (!imports_wait_since_) imports_wait_since_ = host_.now();
  if (host_.now() - *imports_wait_since_ < kWaitForArchive) std::erase_if(commands, is_import);
}

void RunDesk::on_tick() {
  // A node that wakes from a pause must not start a run that its client has long given up on.
  std::erase_if(requests_, [&](const auto& it) { return !host_.linked(it.second.client); });
  if (!view_.knows_the_time()) {
    // Nor one that another node has refused meanwhile. A client that still wants it asks again.
    for (const auto& [id, request] : std::exchange(requests_, {})) {
      host_.send(request.client, Reply{id, Result::unknown, {}, "this control node was paused"});
    }
    return;
  }
  for (auto it = requests_.begin(); it != requests_.end();) {
    auto& [id, request] = *it;
    std::optional<Reply> reply =
        request.start ? pursue_start(id, request) : pursue_stop(id, request);
    if (!reply && host_.now() - request.received > kGiveUpAfter) {
      const bool is_unheard = request.probe_index && !request.probe_took;
      reply = {id,
               request.in_doubt.empty() ? Result::refused : Result::unknown,
               {},
               is_unheard ? "word of a run would not reach the front-ends in time" : kNoQuorum};
    }
    if (reply) host_.send(request.client, *reply);
    it = reply ? requests_.erase(it) : std::next(it);
  }
}

void RunDesk::accept(NodeId client, std::uint64_t id, std::optional<StartRequest> start) {
  if (requests_.size() >= kMostRequests && !requests_.contains(id)) {
    host_.send(client, Reply{id, Result::refused, {}, "too many requests are waiting"});
    return;
  }
  requests_.try_emplace(id, Request{client, std::move(start), host_.now()}).first->second.client =
      client;
}

std::optional<Reply> RunDesk::pursue_start(std::uint64_t id, Request& request) {
  const Catalog& catalog = keeper_.catalog();
  if (const Run* run = catalog.started_by(id)) return Reply{id, Result::done, run->id, {}};
  if (catalog.is_withdrawn(id)) return Reply{id, Result::refused, {}, "it has been withdrawn"};
  if (keeper_.writable() && is_newly_cut_off(view_)) {
    // It begins anew when they are back, so the cut does not count as the log's delay.
    request = {.client = request.client,
               .start = std::move(request.start),
               .received = host_.now(),
               .in_doubt = std::move(request.in_doubt)};
    return std::nullopt;
  }
  const StartRequest& start = request.start.value();
  const bool waited = host_.now() - request.received > kWaitFor;
  RunPlan plan(views_, catalog, start);
  RunSettings& settings = plan.settings();
  make_room_for(start.sources, settings);
  if (devices_ != nullptr) {
    devices_->advance(view_.hall_time());
    make_room_for(devices_->bytes_per_train(), settings);
  }
  const std::optional<Objection> objection =
      keeper_.writable() ? plan.objection() : Objection{Objection::Kind::passing, kNoQuorum};
  const auto heed = [&](const Objection& it) -> std::optional<Reply> {
    const bool may_pass = it.kind >= Objection::Kind::passing && !waited;
    if (may_pass || !request.in_doubt.empty()) return std::nullopt;
    const bool is_final = it.kind == Objection::Kind::final;
    return Reply{id, is_final ? Result::bad_request : Result::refused, {}, it.cause};
  };

  if (objection && !(objection->kind == Objection::Kind::advisory && waited))
    return heed(*objection);
  if (!newest_archived_ && host_.now() - request.received < kWaitForArchive) return std::nullopt;
  // The front-ends' buffers make up for a part of the time that word of the run takes.
  const std::optional<Duration> delay = time_to_reach_frontends(id, request);
  if (!delay) return std::nullopt;
  const Duration lead = std::max(kLead, *delay - config_.detector.buffer / 4);
  TrainId first = settings.beat.train_at(view_.hall_time() + lead) + settings.beat.step;
  const Run* ahead = start.may_queue ? catalog.triggering_at(view_.hall_time()) : nullptr;
  const bool is_queued = ahead != nullptr && ahead->last && *ahead->last + ahead->step() >= first;
  first = is_queued ? *ahead->last + ahead->step() : plan.first_in_tune(first);
  if (const auto misfit = plan.begin(first, view_.hall_time() + lead)) return heed(*misfit);
  std::optional<TrainId> last;
  if (start.trains) last = first + (*start.trains - 1) * settings.beat.step;
  propose(request,
          {StartRun{id, settings, first, last, tuning_horizon(settings.beat, first), true,
                    newest_archived_.value_or(RunId{}), start.sources, is_queued, plan.further()}});
  return std::nullopt;
}

// Nothing until that is known. The first train is chosen only then, so a log or a feed that is
// stalled delays the run, and takes no trains from it.
std::optional<Duration> RunDesk::time_to_reach_frontends(std::uint64_t id, Request& request) {
  if (request.probe_took) return request.probe_took;
  const Instant now = host_.now();
  const Instant probed = request.probed.value_or(now);
  request.probed = probed;
  if (!request.probe_index) {
    if (now - request.proposed < kProposeAgainAfter) return std::nullopt;
    request.proposed = now;
    keeper_.propose({Barrier{id, /*asks_frontends=*/true}});
    return std::nullopt;
  }

  const std::vector<NodeId> frontends = view_.up(Role::frontend);
  const auto behind = std::ranges::count_if(frontends, [&](NodeId node) {
    return view_.peer(node).report.frontend.log_index < request.probe_index;
  });
  const auto answers = std::ssize(frontends) - behind;
  if (answers > std::exchange(request.answers, answers)) request.answered = now;
  const bool has_waited = now - request.received > kWaitFor;
  if (behind != 0 && (!has_waited || 2 * behind > std::ssize(frontends))) return std::nullopt;
  request.proposed = {};
  // One that hears no control node gets the run from its peers, and would gain nothing by a lead.
  return request.probe_took = request.answered - probed;
}

std::optional<Reply> RunDesk::pursue_stop(std::uint64_t id, Request& request) {
  if (request.stopped) return Reply{id, Result::done, request.stop.run, {}};
  const Catalog& catalog = keeper_.catalog();
  if (!keeper_.writable() || request.stop.run > catalog.newest_run()) return std::nullopt;
  const WallTime now = view_.hall_time();
  const Beam beam(config_, view_);
  const Run* run = catalog.find(request.stop.run);
  const auto is_over = [&] {
    return !has_triggers_left(*run, now) || (run->last && beam.reached(*run) >= run->last);
  };
  if (run == nullptr || (request.in_doubt.empty() && is_over())) {
    // Another control node may have acted on its own copy of the request.
    const bool is_stopped = run != nullptr && run->end_cause == EndCause::stopped;
    return Reply{id, Result::done, is_stopped ? run->id : RunId{}, "it has no triggers to come"};
  }
  std::vector<const Run*> queue;
  if (request.stop.with_queue && run->was_queued) queue = run_queue(catalog, now);
  std::erase_if(queue, [&](const Run* it) { return it->id >= run->id; });
  queue.push_back(run);
  run = queue.front();
  // A detector's last trains before the request may still be on their way.
  const Duration waited = host_.now() - request.received;
  std::optional<TrainId> last;
  if (!run->settings.has_own_ids()) {
    last = newest_train(*run, now);
  } else if (waited > kWaitFor || beam.is_known_until(now - waited)) {
    last = beam.last_if_stopped(*run, now - waited)
               .value_or(run->settings.beat.train_at(now - waited));
  }
  if (last) propose(request, stops_of(queue, *last, EndCause::stopped));
  return std::nullopt;
}

void RunDesk::propose(Request& request, std::vector<Command> commands) {
  if (host_.now() - request.proposed < kProposeAgainAfter) return;
  request.proposed = host_.now();
  const std::uint64_t token = host_.random();
  request.in_doubt.insert(token);
  commands.emplace_back(Barrier{token});
  keeper_.propose(std::move(commands));
}

}  // namespace trainline

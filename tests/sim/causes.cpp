#include "sim/causes.h"
#include "catalog/ledger_row.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

#include "catalog/layout.h"
#include "processing/piece.h"
#include "sim/hall.h"
#include "sim/show.h"
#include "sim/true_rows.h"

namespace trainline::sim {
namespace {

constexpr Duration kLookEvery = 10ms;
constexpr Duration kAskEvery = 1s;
// Beyond a buffer's time of backlog, for links to be dialled again and reports to arrive.
constexpr Duration kAftermath = 1500ms;
constexpr Duration kDelivery = 250ms;  // Of a log entry, at the latest with the next report.
constexpr Duration kMostEarly = 5s;    // For a train from a front-end whose clock is ahead.
// A job that began on a slow machine takes its full time, also after the fault has healed.
constexpr Duration kLongestJob = 60s;

}  // namespace

// What has happened since some moment.
class Causes::Past {
 public:
  Past(const Causes& causes, Duration since, bool started_late = false)
      : records_(causes.records_),
        config_(causes.hall_.config),
        since_(since),
        last_start_(causes.hall_.checker.last_start()),
        started_late_(started_late) {}

  [[nodiscard]] bool had(NodeId node, std::initializer_list<Trouble> troubles) const {
    return std::ranges::any_of(troubles, [&](Trouble trouble) {
      return records_.at(node).last.at(raw(trouble)) >= since_;
    });
  }
  [[nodiscard]] bool was_cut(NodeId node, NodeId peer) const {
    const auto& cuts = records_.at(node).last_cut;
    return cuts.contains(peer) && cuts.at(peer) >= since_;
  }
  [[nodiscard]] bool was_cut(NodeId node, Role peers) const {
    return any(peers, [&](NodeId peer) { return was_cut(node, peer); });
  }
  template <class Test>
  [[nodiscard]] unsigned count(Role role, Test test) const {
    unsigned found = 0;
    for (unsigned index = 0; index < config_.count(role); ++index) found += test({role, index});
    return found;
  }
  [[nodiscard]] bool any(Role role, const std::function<bool(NodeId)>& test) const {
    return count(role, test) > 0;
  }
  [[nodiscard]] bool all(Role role, const std::function<bool(NodeId)>& test) const {
    return count(role, test) == config_.count(role);
  }

  // Whether something happened that this reason is a true account of.
  [[nodiscard]] bool bears_out(Reason reason, const Run& run, NodeId frontend,
                               StorageSet offered) const {
    using enum Trouble;
    const auto is_out_of_reach = [&](NodeId node) { return was_out_of_reach(node); };
    switch (reason) {
      case Reason::not_read_out:
        return had(frontend, {stopped, wrong_clock});
      case Reason::run_unknown:
        return had(frontend, {stopped, slow, wrong_clock}) || was_cut(frontend, Role::control) ||
               was_control_late();
      case Reason::given_up:
        return any(Role::storage, [&](NodeId node) { return has_failed_to_store(node); });
      case Reason::bad_readout:
        return had(frontend, {glitch});
      case Reason::frontend_silent:
        return had(frontend, {stopped, slow}) || was_cut(frontend, Role::builder) ||
               was_cut(frontend, Role::control);
      case Reason::overload:
        return lacked_capacity(frontend) || was_catalog_late();
      case Reason::builders_unreachable:
        return count(Role::builder, [&](NodeId builder) {
                 return had(builder, {stopped, slow}) || was_cut(frontend, builder);
               }) >= builders_tried();
      case Reason::builder_died:
        return any(Role::builder, [&](NodeId builder) { return has_failed(builder); });
      case Reason::no_builder:
        // A builder declines a train that it takes for one of the future. A short buffer may
        // overflow before its front-end can be sure that it is cut off.
        return lacked_capacity(frontend) || was_catalog_late() ||
               any(Role::builder, [&](NodeId it) { return had(it, {wrong_clock}); }) ||
               (has_short_buffer() && is_cut_off(frontend));
      case Reason::no_storage:
        // A builder does not go round a slow node without which the train would survive less.
        return !can_stand_for(run.settings, storing_nodes(), storing_nodes() | offered) ||
               have_most_failed(offered) ||
               any(Role::builder, [&](NodeId it) { return had(it, {slow_port}); }) ||
               config_.hall.storage_memory_bytes <
                   2 * run.settings.shape.modules * max_piece_bytes(run.settings.shape);
      case Reason::storage_full:
        return any(Role::storage, [&](NodeId node) { return had(node, {disk_full}); });
      case Reason::hall_down:
        return all(Role::control, is_out_of_reach) && all(Role::builder, is_out_of_reach) &&
               all(Role::frontend, is_out_of_reach);
      case Reason::no_constants:
        return run.settings.processing == Processing::photons;
      default:
        return false;  // Nothing here sends packets.
    }
  }

  [[nodiscard]] std::string story() const {
    constexpr std::array<const char*, kTroubles> kNames{
        "stopped",  "was slow",       "had a slow port", "had a wrong clock", "glitched",
        "was full", "had a bad disk", "lost a link",     "lost its feed"};
    std::vector<std::string> events;
    for (const auto& [node, record] : records_) {
      for (std::size_t trouble = 0; trouble < kTroubles; ++trouble) {
        if (record.last.at(trouble) < since_) continue;
        events.push_back(fmt::format("{} {}", node_name(node), kNames.at(trouble)));
      }
      for (const Role role : {Role::frontend, Role::builder, Role::storage, Role::control}) {
        const unsigned cuts = count(role, [&, at = node](NodeId it) { return was_cut(at, it); });
        if (cuts == 0 || role < node.role) continue;
        events.push_back(fmt::format("{} was cut from {} of {} {}", node_name(node), cuts,
                                     config_.count(role), role_name(role)));
      }
    }
    return events.empty() ? "nothing had happened" : fmt::to_string(fmt::join(events, ", "));
  }

 private:
  [[nodiscard]] bool was_out_of_reach(NodeId node) const {
    return had(node, {Trouble::stopped}) || was_cut(node, Role::control);
  }
  [[nodiscard]] bool has_lagged(NodeId control) const {
    return was_out_of_reach(control) || had(control, {Trouble::slow});
  }
  [[nodiscard]] bool was_control_late() const {
    return started_late_ || any(Role::control, [&](NodeId node) { return has_lagged(node); });
  }
  // Once a run has begun, it does not notice the loss of a few control nodes.
  [[nodiscard]] bool was_catalog_late() const {
    if (started_late_ || last_start_ >= since_) return was_control_late();
    return 2 * count(Role::control, [&](NodeId node) { return has_lagged(node); }) >
           config_.hall.control;
  }
  [[nodiscard]] bool has_short_buffer() const { return config_.detector.buffer < 1s; }
  // A front-end tries one builder after another, and a short buffer leaves time for only one.
  [[nodiscard]] unsigned builders_tried() const {
    return has_short_buffer() ? 1 : std::min(2U, config_.hall.builders);
  }
  [[nodiscard]] bool is_cut_off(NodeId frontend) const {
    return all(Role::builder, [&](NodeId builder) { return was_cut(frontend, builder); });
  }
  // A front-end that is cut off from all builders is not their failure.
  [[nodiscard]] bool has_failed(NodeId builder) const {
    return had(builder, {Trouble::stopped, Trouble::slow, Trouble::lost_link}) ||
           was_cut(builder, Role::storage) ||
           any(Role::frontend, [&](NodeId it) { return was_cut(builder, it) && !is_cut_off(it); });
  }
  [[nodiscard]] StorageSet storing_nodes() const {
    StorageSet nodes;
    for (unsigned node = 0; node < config_.hall.storage; ++node) {
      if (!has_failed_to_store(storage_node(node))) nodes.insert(node);
    }
    return nodes;
  }

  [[nodiscard]] bool has_failed_to_store(NodeId node) const {
    using enum Trouble;
    return had(node, {stopped, slow, disk_full, disk_bad}) || was_cut(node, Role::builder) ||
           was_cut(node, Role::control);
  }
  // Of the nodes that were offered a train. A builder goes round one, but waits for more.
  [[nodiscard]] bool have_most_failed(StorageSet offered) const {
    const unsigned failed = count(Role::storage, [&](NodeId node) {
      return offered.contains(node.index) && has_failed_to_store(node);
    });
    return failed > 1 && 2 * failed >= offered.size();
  }
  [[nodiscard]] bool missed_the_start(NodeId node) const {
    return last_start_ >= since_ && had(node, {Trouble::lost_feed});
  }
  // Something on the fragment's way was slow or out. A front-end that wakes, or hears of the run
  // late, has a buffer's worth of trains at once. The others hold theirs while builders wait for
  // it.
  [[nodiscard]] bool lacked_capacity(NodeId frontend) const {
    const auto holds_up = [&](NodeId other) {
      return had(other, {Trouble::stopped, Trouble::slow, Trouble::wrong_clock}) ||
             missed_the_start(other) || (other != frontend && was_cut(other, Role::builder));
    };
    const HallConfig usual;
    return config_.hall.builder_memory_bytes < usual.builder_memory_bytes ||
           config_.hall.storage_memory_bytes < usual.storage_memory_bytes ||
           any(Role::frontend, holds_up) ||
           any(Role::storage, [&](NodeId node) { return has_failed_to_store(node); }) ||
           any(Role::builder, [&](NodeId it) { return has_failed(it) || missed_the_start(it); });
  }

  const std::map<NodeId, Record>& records_;
  const Config& config_;
  Duration since_;
  Duration last_start_;
  bool started_late_;  // The train came before its run's start was in the log.
};

void Causes::observe() {
  const Duration now = hall_.world.now();
  if (now < look_at_) return;
  look();
  if (now < ask_at_) return;
  ask_at_ = now + kAskEvery;
  for (unsigned index = 0; index < hall_.config.hall.builders; ++index) {
    check_status(builder_node(index));
  }
}

void Causes::look() {
  look_at_ = hall_.world.now() + kLookEvery;
  if (records_.empty()) {
    for (const NodeId node : hall_.config.nodes()) {
      if (detector_of(node) == 0) records_[node].process = hall_.machine(node).process;
    }
  }
  for (const NodeId node : records_ | std::views::keys) look_at(node);
  for (const auto& [a, b] : hall_.network.cuts()) {
    if (detector_of(a) == 0 && detector_of(b) == 0) note_cut(a, b);
  }
}

void Causes::begin() {
  began_ = hall_.world.now();
  records_.clear();
  look();
}

void Causes::look_at(NodeId node) {
  Machine& machine = hall_.machine(node);
  const Duration now = hall_.world.now();
  Record& record = records_.at(node);
  const auto note = [&](Trouble trouble, bool has_it) {
    if (has_it) record.last.at(raw(trouble)) = now;
  };
  const bool restarted = std::exchange(record.process, machine.process) != machine.process;
  note(Trouble::stopped, restarted || machine.process == nullptr || !machine.process->running());
  note(Trouble::lost_link, std::exchange(machine.lost_a_link, false));
  note(Trouble::wrong_clock, machine.clock_error != 0s);
  // A port is slow if a train's pieces and parity can fill it for more than half of a period.
  const Shape& shape = hall_.config.detector.shape;
  const auto most_bytes = static_cast<std::int64_t>(2 * shape.modules * max_piece_bytes(shape));
  const bool has_slow_port = machine.slow || machine.jammed_until > now ||
                             2 * machine.byte_time * most_bytes > hall_.config.detector.beat.period;
  note(Trouble::slow_port, has_slow_port);
  const bool has_narrow_disk = machine.disk_byte_time > 0s || machine.writing_until > now;
  note(Trouble::slow, has_slow_port || has_narrow_disk || machine.delayed_until > now ||
                          machine.disk_delay + machine.compute_delay + machine.readout_delay > 0s);
  if (node.role == Role::control) {
    // It serves no catalog meanwhile.
    note(Trouble::stopped, !hall_.checker.is_confirmed());
    std::optional<Duration>& stopped = record.last.at(raw(Trouble::stopped));
    if (const Duration last = hall_.checker.last_confirmation(); last > began_)
      stopped = std::max(stopped, std::optional(last));
  } else if (node.role == Role::frontend) {
    note(Trouble::glitch, std::exchange(hall_.modules[node.index].has_glitched, false));
  } else if (node.role == Role::storage) {
    const Disk& disk = hall_.disks[node.index];
    note(Trouble::disk_full, disk.capacity || disk.health == Disk::Health::full);
    const std::optional<DiskLabel>& label = disk.image().label;
    const bool is_own = label && label->node == node.index && label->hall == hall_.catalog().hall();
    note(Trouble::disk_bad, disk.health == Disk::Health::failing || disk.harmed || !is_own);
  }
}

void Causes::note_cut(NodeId a, NodeId b) {
  if (!records_.contains(a) || !records_.contains(b)) return;
  for (const auto& [node, peer] : {std::pair{a, b}, std::pair{b, a}}) {
    Record& record = records_.at(node);
    record.last_cut[peer] = hall_.world.now();
    if (feeds_.contains(node) && feeds_.at(node) == peer) {
      record.last.at(raw(Trouble::lost_feed)) = hall_.world.now();
    }
  }
}

void Causes::check_status(NodeId builder) {
  const Process* process = hall_.machine(builder).process;
  const Past past(*this, hall_.world.now() - kLongestJob);
  if (process == nullptr || !process->running() ||
      past.had(builder, {Trouble::slow, Trouble::stopped})) {
    return;
  }
  if (hall_.status(builder).value("stalled", false)) {
    hall_.world.fail("untrue cause: status calls {} stalled, but {}", node_name(builder),
                     past.story());
  }
}

void Causes::on_verdict(const Run& run, const Verdict& verdict) {
  for (const LedgerRow& row : true_rows(verdict, run.step())) {
    const ModuleSet missing = ModuleSet::first(run.settings.shape.modules) - row.present();
    check_reason(row.saved() ? "partial" : "lost", run, row.train, missing, row.reason);
    offered_.erase({run.id, row.train});
  }
}

// A builder's trace repeats the reasons that it hears and gives.
void Causes::on_message(NodeId from, NodeId to, const Message& message, bool dropped) {
  if (std::holds_alternative<Subscribe>(message)) feeds_[from] = to;
  if (dropped) return note_cut(from, to);
  const auto check = [&](TrainKey train, ModuleSet missing, Reason reason) {
    const Run* run = hall_.catalog().find(train.run);
    if (run == nullptr || hall_.catalog().is_closed(train)) return;
    check_reason("trace", *run, train.train, missing, reason);
  };
  const auto train_at = [&](TrainKey block, std::uint64_t offset) {
    return TrainKey{block.run, block.train + offset * hall_.config.detector.beat.step};
  };
  if (const auto* lack = std::get_if<Lack>(&message)) {
    ModuleSet own;
    own.insert(from.index);
    std::uint32_t explained = 0;
    for (const BlockGap& gap : lack->gaps) {
      check(train_at(lack->train, gap.trains.offset), own, gap.reason);
      explained += gap.trains.count;
    }
    if (explained < std::max(lack->train.count, 1U)) check(lack->train, own, lack->reason);
  } else if (const auto* abandon = std::get_if<Abandon>(&message); abandon && to.index == 0) {
    check(abandon->train, ModuleSet::first(hall_.config.detector.shape.modules), abandon->reason);
  } else if (const auto* offer = std::get_if<PieceOffer>(&message);
             offer && from.role == Role::builder) {
    const PieceInfo& piece = offer->info;
    for (std::uint32_t offset = 0; offset < std::max(piece.block.count, 1U); ++offset) {
      offered_[train_at({piece.key.range.run, piece.key.train}, offset)].insert(to.index);
    }
  }
}

// A train has one reason, which must be true of at least one of the modules that it lacks.
void Causes::check_reason(const char* where, const Run& run, TrainId train, ModuleSet missing,
                          Reason reason) {
  if (reason == Reason::none || run.settings.has_own_ids()) return;
  look();
  const Duration age =
      std::max<Duration>(hall_.world.wall() - run.settings.beat.trigger_of(train), 0s);
  const Duration triggered = hall_.world.now() - age;
  Duration since = triggered - hall_.config.detector.buffer - kAftermath;
  const Past early(*this, since - kMostEarly);
  if (early.any(Role::frontend, [&](NodeId it) { return early.had(it, {Trouble::wrong_clock}); })) {
    since -= kMostEarly;
  }
  const Past past(*this, since, hall_.checker.start_of(run.id) + kDelivery >= triggered);
  for (const unsigned module : missing.members()) {
    if (past.bears_out(reason, run, frontend_node(module), offered_[{run.id, train}])) return;
  }
  hall_.world.fail("untrue cause: {} of {} without modules {} says \"{}\", but {}", where,
                   show(TrainKey{run.id, train}), fmt::join(missing.members(), " "),
                   explain(reason), past.story());
}

}  // namespace trainline::sim

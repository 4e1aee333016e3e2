#include "sim/schedule.h"

#include <algorithm>

#include "config/roster.h"
#include "sim/domains.h"
#include "sim/limps.h"

namespace trainline::sim {
namespace {

template <class... Kinds>
std::vector<std::size_t> indexes_of() {
  return {Message(Kinds{}).index()...};
}

}  // namespace

Schedule::Schedule(Hall& hall) : hall_(hall), random_(hall.world.random) {
  hall.network.tap = [this](NodeId from, NodeId to, const Message& message) {
    if (const auto* start = std::get_if<StartRequest>(&message)) {
      start_request_ = start->request;
      start_requested_ = hall_.world.now();
    }
    for (Ambush& ambush : ambushes_) {
      if (ambush.sprung || ambush.kind != message.index() || ambush.let_pass-- > 0) continue;
      spring(ambush, from.role == Role::client || (to.role != Role::client && random_.percent(50))
                         ? to
                         : from);
    }
    return true;
  };
}

void Schedule::begin_round(Duration span) {
  nodes_ = hall_.config.nodes();
  std::erase_if(nodes_, [&](NodeId node) { return !hall_.is_up(node); });
  allowed_ = {.may_delay = false};
  may_skew_far_ = true;
  persists_ = false;
  may_destroy_ = hall_.config.hall.redundancy;
  doomed_disk_ = any(Role::storage).index;
  const auto age = [this] { old_image_ = hall_.disks[doomed_disk_].image(); };
  age();
  hall_.world.after(random_.between(0s, span / 2), age);
}

void Schedule::add(Duration span) {
  ++count_;
  ++ongoing_;
  if (random_.percent(50)) {
    hall_.world.after(random_.between(0s, span), [this] { strike(std::nullopt); });
    return;
  }
  static const auto kKinds = indexes_of<StartRequest, Offer, Claims, Pull, FragmentData, Lack,
                                        Decline, Assign, PieceOffer, PiecePull, PieceData, PieceAck,
                                        PieceAck, Propose, Propose, HoldingsReply, PieceRequest>();
  const std::size_t kind = random_.pick(kKinds);
  Ambush& ambush = ambushes_.emplace_back(Ambush{kind, random_.below(random_.pick({1, 8, 40}))});
  hall_.world.after(span, [this, &ambush] { spring(ambush, std::nullopt); });
}

void Schedule::add_passing(Duration span, const std::function<Fault()>& begin) {
  ++count_;
  ++ongoing_;
  hall_.world.after(random_.between(0s, span), [this, begin] {
    const Fault fault = begin();
    hall_.note_fault();
    hall_.world.after(random_.between(0s, random_.pick<Duration>({300ms, 1s, 3s})), [this, fault] {
      fault.heal();
      --ongoing_;
    });
  });
}

void Schedule::spring(Ambush& ambush, std::optional<NodeId> target) {
  if (std::exchange(ambush.sprung, true)) return;
  const Duration delay = random_.between(0s, hall_.plan.network.latency * 2);
  hall_.world.after(delay, [this, target] { strike(target); });
}

void Schedule::strike(std::optional<NodeId> target) {
  Duration longest = random_.pick<Duration>({200ms, 1s, 4s, 7s});
  if (random_.percent(4)) longest = random_.pick<Duration>({20s, 20s, 20s, 70s});
  const Duration lasts = persists_ ? Duration::max() : random_.between(0s, longest);
  if (target && std::ranges::count(nodes_, *target) == 0) target.reset();
  const Fault fault = draw(target, lasts);
  hall_.note_fault();
  // With no node to spare, trains wait for a fault to end, but only for so long.
  const bool too_long =
      !persists_ && fault.may_delay && lasts > hall_.config.recovery.patience - 5s;
  allowed_.may_miss = allowed_.may_miss | fault.may_miss;
  allowed_.may_lose = allowed_.may_lose || fault.may_lose || too_long;
  allowed_.may_lose_run = std::max(allowed_.may_lose_run, fault.may_lose_run);
  allowed_.may_delay = allowed_.may_delay || fault.may_delay;
  allowed_.disables = allowed_.disables | fault.disables;
  if (persists_) {
    heal_lasting_ = fault.heal;
    return;
  }
  hall_.world.after(lasts, fault.heal);
  hall_.world.after(lasts + fault.heals_within + 1ns, [this] { --ongoing_; });
}

void Schedule::relent() {
  persists_ = false;
  if (!heal_lasting_) return;
  std::exchange(heal_lasting_, nullptr)();
  --ongoing_;
}

NodeId Schedule::any(Role role) {
  std::vector<NodeId> candidates = nodes_;
  std::erase_if(candidates, [&](NodeId node) { return node.role != role; });
  return random_.pick(candidates);
}

Fault Schedule::draw(std::optional<NodeId> target, Duration lasts) {
  const unsigned roll = random_.below(100);
  if (roll < 10 && !persists_) return on_hall();
  if (roll < 13) {
    const auto kind = static_cast<Glitch::Kind>(random_.below(raw(Glitch::Kind::id_jump) + 1));
    return glitch(hall_, any(Role::frontend).index % kNodesPerDetector, kind);
  }
  const NodeId node =
      target ? *target
             : any(random_.pick({Role::frontend, Role::builder, Role::builder, Role::storage,
                                 Role::storage, Role::storage, Role::control}));
  if (node.role == Role::storage && roll < 55) return on_disk(node.index);
  if (node.role == Role::storage && roll < 75) {
    const StorageSet lost = draw_loss(node.index);
    if (lost.size() > 1) return on_storage(lost);
  }
  Fault fault = on_node(node, lasts);
  fault.may_delay = node.role != Role::builder;
  return fault;
}

Fault Schedule::on_node(NodeId node, Duration lasts) {
  const unsigned roll = random_.below(100);
  const auto way = static_cast<Way>(random_.below(3));
  std::vector<NodeId> peers = nodes_;
  std::erase_if(peers, [&](NodeId peer) { return !dials(node, peer) && !dials(peer, node); });
  const NodeId peer = random_.pick(peers);

  if (roll < 20) return crash(hall_, node);
  if (roll < 30) return power_off(hall_, node);
  if (roll < 50) {
    Fault fault = pause(hall_, node);
    if (lasts <= hall_.config.detector.buffer / 2) fault.may_miss = {};
    return fault;
  }
  if (roll < 56) return slow_down(hall_, node);
  if (roll < 68) return isolate(hall_, node, way);
  if (roll < 82) {
    Fault fault = cut(hall_, node, {peer}, way);
    fault.may_miss = {};
    return fault;
  }
  if (roll < 88) {
    std::erase_if(peers, [&](NodeId other) { return other.role != peer.role; });
    return cut(hall_, node, peers, way);
  }
  if (roll < 94) {
    hall_.world.note("FAULT {} resets its link to {}", node_name(node), node_name(peer));
    hall_.network.reset(hall_.machine(node), hall_.machine(peer));
    return {};
  }
  // The hall goes by most clocks, so only one of a round is ever far out.
  const Duration most = random_.percent(15) && std::exchange(may_skew_far_, false) ? 1h : 4s;
  return skew_clock(hall_, node, random_.between(-most, most));
}

StorageSet Schedule::draw_loss(unsigned node) {
  const Protection protection = roster_of(hall_.config).protection;
  const std::vector<StorageSet> domains = domains_in(hall_.config, protection.aim.of);
  StorageSet up;
  for (const NodeId each : nodes_) {
    if (each.role == Role::storage) up.insert(each.index);
  }
  StorageSet lost =
      *std::ranges::find_if(domains, [node](StorageSet it) { return it.contains(node); });
  for (unsigned count = 1; count < protection.best_on(up).any; ++count)
    lost = lost | random_.pick(domains);
  return protection.can_meet(protection.floor, up - lost) ? lost & up : StorageSet{};
}

Fault Schedule::on_storage(StorageSet nodes) {
  std::vector<Action> heals;
  for (const unsigned node : nodes.members())
    heals.push_back(power_off(hall_, storage_node(node)).heal);
  return {.heal = [heals] { std::ranges::for_each(heals, &Action::operator()); }};
}

Fault Schedule::on_disk(unsigned node) {
  if (const unsigned drives = hall_.disks[doomed_disk_].drives;
      may_destroy_ && drives > 1 && random_.percent(25)) {
    return lose_drive(hall_, doomed_disk_, random_.below(drives));
  }
  if (random_.percent(25)) return draw_limp(hall_, node);
  switch (random_.below(may_destroy_ ? 6 : 3)) {
    case 0:
      return spoil_disk(hall_, node, Disk::Health::full);
    case 1:
      return spoil_disk(hall_, node, Disk::Health::failing);
    case 2:
      return slow_disk(hall_, node, random_.pick<Duration>({200ms, 1s, 10s}));
    case 3:
      return swap_disk(hall_, doomed_disk_, {});
    case 4:
      return swap_disk(hall_, doomed_disk_, old_image_);
    default:
      return damage_disk(hall_, doomed_disk_);
  }
}

Fault Schedule::on_hall() {
  const unsigned roll = random_.below(6);
  if (roll == 0) return on_all(hall_, Role::storage, pause);
  if (roll == 1) {
    Fault fault = on_all(hall_, Role::control, crash, 500ms);
    // Front-ends cannot record a run if every node that knows of it dies as it is being started:
    // while the start is on its way into the log, or from there to them.
    const Duration now = hall_.world.now();
    const RunId newest = hall_.catalog().newest_run();
    if (now - hall_.checker.last_start() < 50ms) {
      fault.may_lose_run = newest;
    } else if (hall_.catalog().started_by(start_request_) == nullptr &&
               now - start_requested_ < 100ms) {
      fault.may_lose_run = RunId{raw(newest) + 1};
    }
    return fault;
  }
  Fault fault = roll == 2 ? on_all(hall_, Role::builder, crash, 500ms)
                          : on_all(hall_, std::nullopt, power_off, 1s);
  fault.may_lose = true;
  return fault;
}

}  // namespace trainline::sim

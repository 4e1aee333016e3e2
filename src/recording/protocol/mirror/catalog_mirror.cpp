#include "protocol/mirror/catalog_mirror.h"

namespace trainline {
namespace {

constexpr Duration kReportEvery = 200ms;
constexpr Duration kSilentAfter = 700ms;
constexpr Duration kMostLag = 150ms;    // Before another control node becomes the feed.
constexpr Duration kSnapshotTime = 1s;  // A new feed gets this long to start.
// One that is sending all it can gets this long, and twice that after each that was given up. The
// slow link may be this node's own.
constexpr Duration kLoadingTime = 8s;
constexpr unsigned kMostDoublings = 10;
constexpr Duration kBarrierEvery = 300ms;
constexpr Duration kWitnessesComeWithin = 2s;
constexpr Duration kUneasyTick = 20ms;
// Not at once, or a front-end could offer a train before its builder has heard of the run.
constexpr Duration kNewsWithin = 10ms;

}  // namespace

bool is_routine(const Command& command) {
  return std::holds_alternative<Decide>(command) || std::holds_alternative<Barrier>(command) ||
         std::holds_alternative<RecordReadings>(command) ||
         std::holds_alternative<NoteDelay>(command);
}

CatalogMirror::CatalogMirror(Host& host, unsigned control_nodes, Hooks hooks)
    : host_(host),
      hooks_(std::move(hooks)),
      controls_(control_nodes),
      values_of_(host.self().role == Role::client ? std::optional(RunId{}) : std::nullopt),
      born_(host.now()),
      barrier_(host.random()) {}

bool CatalogMirror::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (const auto* part = std::get_if<CatalogPart>(&message)) {
    receive(from, *part, payload);
    return true;
  }
  if (from.role != Role::control) return on_peer_message(from, message, payload);
  if (from.index >= controls_.size()) return false;
  if (const auto* entry = std::get_if<CatalogEntry>(&message)) {
    receive(from, *entry);
  } else if (const auto* beat = std::get_if<ControlBeat>(&message)) {
    receive(from, *beat);
  } else if (std::holds_alternative<CatalogSnapshot>(message)) {
    receive_snapshot(payload);
  } else if (std::holds_alternative<WitnessCopyRequest>(message)) {
    send_snapshot(host_, from, WitnessCopy{}, furthest());
  } else if (const auto* mark = std::get_if<FeedMark>(&message)) {
    if ((feed_ != from || is_feed_of_use_) && mark->has_more) loading_at_ = host_.now();
    host_.send(from, message);
  } else {
    return false;
  }
  return true;
}

bool CatalogMirror::on_peer_message(NodeId from, const Message& message, const Bytes& payload) {
  if (!std::holds_alternative<CatalogSnapshot>(message)) return gossip_.on_message(from, message);
  std::optional<Catalog> catalog =
      from.role == Role::client ? std::nullopt : Catalog::from_snapshot(payload.text());
  if (catalog && gossip_.accepts(*catalog)) {
    from_peer_ = true;
    jump_to(std::move(*catalog));
  }
  return true;
}

// A client says that it has no contact instead. A storage node's position stands for its disk, so
// it takes only a catalog of the hall that its disk has a copy of.
void CatalogMirror::update_gossip() {
  const Role role = host_.self().role;
  const HallId hall = furthest().hall();
  const bool may_ask = role != Role::client && (role != Role::storage || hall != HallId{});
  gossip_.ask_for(may_ask && !in_contact() ? std::optional(hall) : std::nullopt);
}

void CatalogMirror::on_link(NodeId peer, bool up) {
  update_gossip();
  gossip_.on_link(peer, up);
  parts_.forget(peer);
  if (peer.role != Role::control) return;
  if (peer.index >= controls_.size()) controls_.resize(peer.index + 1);
  controls_[peer.index] = {};
  if (up) {
    send_report(peer);
  } else if (feed_ == peer) {
    feed_.reset();
    choose_feed();
  }
}

void CatalogMirror::on_tick() {
  update_gossip();
  gossip_.on_tick();
  if (host_.now() >= report_at_) {
    // All nodes report at the same moments, so that one wake-up of a control node serves many.
    const Duration into_period = host_.wall().time_since_epoch() % kReportEvery;
    report_at_ = host_.now() + kReportEvery - into_period;
    send_report();
    gossip_.ask_another();
  }
  choose_feed();
  if (!synced_ && host_.now() - barrier_sent_ >= kBarrierEvery) send_barrier();
}

Duration CatalogMirror::rest() {
  const Instant now = host_.now();
  Instant due = std::min(report_at_, gossip_.due());
  if (feed_ && usable(feed_->index))
    due = std::min(due, controls_[feed_->index].heard + kSilentAfter + host_.usual_lag());
  if (!synced_ || lag_ || wants_snapshot_) due = std::min(due, now + kUneasyTick);
  return std::max(due, now) - now;
}

bool CatalogMirror::in_contact() {
  for (unsigned control = 0; control < controls_.size(); ++control) {
    if (usable(control)) return true;
  }
  return false;
}

bool CatalogMirror::is_ready() const {
  return synced_ || from_peer_ ||
         (hindered_since_ && host_.now() - *hindered_since_ > kWitnessesComeWithin);
}

std::string CatalogMirror::hindrance() const {
  for (const Control& control : controls_) {
    if (!control.beat.hindrance.empty()) return control.beat.hindrance;
  }
  return {};
}

void CatalogMirror::propose(std::vector<Command> commands, unsigned retry) {
  std::vector<NodeId> ways;
  for (unsigned step = 0; step < controls_.size(); ++step) {
    const unsigned control = ((feed_ ? feed_->index : 0) + step) % controls_.size();
    if (usable(control)) ways.push_back(control_node(control));
  }
  if (!ways.empty()) host_.send(ways[retry % ways.size()], Propose{std::move(commands)});
}

void CatalogMirror::receive(NodeId from, const ControlBeat& beat) {
  if (beat.newest_train) newest_train_ = beat.newest_train;
  controls_[from.index] = {beat, host_.now()};
  if (beat.confirmed.epoch == catalog_.epoch() && !is_confirmed(beat.confirmed)) {
    confirmed_ = beat.confirmed;
  }
  if (hindrance().empty()) {
    hindered_since_.reset();
  } else if (!hindered_since_) {
    hindered_since_ = host_.now();
  }
  // A longer log shows by its next entry whether it continues this one.
  if (beat.writable && beat.identity != catalog_.identity() && beat.index <= catalog_.index()) {
    wants_snapshot_ = true;
  }
  if (!lag_ && beat.writable && beat.index > catalog_.index()) lag_ = Lag{beat.index, host_.now()};
  choose_feed();
}

void CatalogMirror::receive(NodeId from, const CatalogEntry& entry) {
  if (feed_ == from) is_feed_of_use_ = leads_on(entry);
  if (entry.index != catalog_.index() + 1) return;
  if (entry.history != catalog_.history()) {
    wants_snapshot_ = true;
    return;
  }
  controls_[from.index].heard = host_.now();
  const Stamp before = catalog_.last_change();
  bool restored = false;
  catalog_.apply(entry.entry, [&](const Command& command) {
    restored |= replaces_the_catalog(command);
    const auto* barrier = std::get_if<Barrier>(&command);
    if (barrier != nullptr && barrier->token == barrier_) synced_ = true;
    if (!is_routine(command)) {
      gossip_.note_news();
      host_.tick_within(kNewsWithin);
    }
    if (hooks_.on_command) hooks_.on_command(command);
  });
  for (const auto& [range, ledger] : entry.ledgers) catalog_.take_ledger(range, ledger);
  forked_ |= restored && !catalog_.continues(before);
  if (restored && hooks_.on_replaced) hooks_.on_replaced();
  if (!restored && hooks_.on_entry) hooks_.on_entry(entry.entry);
  if (hooks_.on_changed) hooks_.on_changed();
}

bool CatalogMirror::leads_on(const CatalogEntry& entry) const {
  return !wants_snapshot_ && entry.index <= catalog_.index() + 1;
}

void CatalogMirror::receive(NodeId from, const CatalogPart& part, const Bytes& payload) {
  if (from.role == Role::client) return;
  const auto* entry = std::get_if<CatalogEntry>(&part.head);
  if (from.role != Role::control) gossip_.note_part();
  if (feed_ == from) {
    is_feed_of_use_ = entry == nullptr || leads_on(*entry);
    if (entry == nullptr && part.offset == 0) followed_ = host_.now();
  }
  // The feed's words may wait behind the last window of an earlier feed.
  if (feed_ && from.role == Role::control) {
    controls_[feed_->index].heard = host_.now();
    if (feed_ != from || is_feed_of_use_) loading_at_ = host_.now();
  }
  const std::optional<PartReceiver::Whole> whole = parts_.add(from, part, payload);
  if (!whole) return;
  on_message(from, whole->message, whole->payload);
  if (feed_ != from) return;
  broken_off_ = 0;
  if (entry == nullptr) followed_ = host_.now();  // The entries since are still to come.
}

void CatalogMirror::receive_snapshot(const Bytes& payload) {
  std::optional<Catalog> catalog = Catalog::from_snapshot(payload.text());
  if (!catalog || (!wants_snapshot_ && catalog->identity() == catalog_.identity() &&
                   catalog->index() <= catalog_.index())) {
    return;
  }
  if (catalog->hall() == catalog_.hall() && !catalog->covers(catalog_)) {
    wants_snapshot_ = true;  // Once the control nodes have caught up, or restored what they lack.
    return;
  }
  wants_snapshot_ = false;
  jump_to(std::move(*catalog));
}

void CatalogMirror::jump_to(Catalog catalog) {
  forked_ |= !catalog.continues(catalog_.last_change());
  catalog_ = std::move(catalog);
  gossip_.note_news();
  host_.tick_within(kNewsWithin);
  if (hooks_.on_replaced) hooks_.on_replaced();
  if (hooks_.on_changed) hooks_.on_changed();
}

const Catalog& CatalogMirror::furthest() const {
  return hooks_.furthest ? hooks_.furthest() : catalog_;
}

void CatalogMirror::send_report(std::optional<NodeId> only) {
  Report report{.now = host_.wall(), .uptime = host_.now() - born_};
  if (host_.self().role != Role::client) {
    report.position = position_of(furthest());
    report.vitals = vitals_.read(!catalog_.open_runs_of_all_detectors().empty());
  }
  for (unsigned control = 0; control < controls_.size(); ++control) {
    const Stamp end = controls_[control].beat.log_end;
    if (usable(control) && (!report.served || report.served->index < end.index))
      report.served = end;
  }
  if (hooks_.report) hooks_.report(report);
  const Message message = std::move(report);
  for (unsigned control = 0; control < controls_.size(); ++control) {
    if (!only || only->index == control) host_.send(control_node(control), message);
  }
}

void CatalogMirror::send_barrier() {
  if (!feed_) return;
  barrier_sent_ = host_.now();
  propose({Barrier{barrier_}}, barrier_tries_++);
}

void CatalogMirror::choose_feed() {
  const Instant now = host_.now();
  if (lag_ && catalog_.index() >= lag_->index) lag_.reset();
  const bool lagging = (lag_ && now - lag_->since > kMostLag) || wants_snapshot_;
  const bool is_loading = feed_ && now - loading_at_ < kSnapshotTime;
  const Duration patience = is_loading ? kLoadingTime * (1U << broken_off_) : kSnapshotTime;
  if (feed_ && usable(feed_->index) && (!lagging || now - followed_ < patience)) return;

  // Start after the present feed, so that it is taken again only if it is the only one.
  for (unsigned step = 1; step <= controls_.size(); ++step) {
    const unsigned control = ((feed_ ? feed_->index : 0) + step) % controls_.size();
    if (usable(control)) {
      if (!is_loading || feed_ != control_node(control)) follow(control_node(control));
      return;
    }
  }
}

void CatalogMirror::follow(NodeId control) {
  if (feed_ && feed_ != control) host_.send(*feed_, Unsubscribe{});
  if (feed_ && parts_.forget(*feed_)) broken_off_ = std::min(broken_off_ + 1, kMostDoublings);
  feed_ = control;
  followed_ = host_.now();
  lag_.reset();
  host_.send(control,
             Subscribe{wants_snapshot_ ? 0 : catalog_.identity(), catalog_.index(), values_of_});
  if (!synced_) {
    barrier_tries_ = 0;
    send_barrier();
  }
}

bool CatalogMirror::usable(unsigned control) {
  return controls_[control].beat.writable &&
         host_.now() - controls_[control].heard < kSilentAfter + host_.usual_lag();
}

}  // namespace trainline

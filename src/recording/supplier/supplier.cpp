#include "supplier/supplier.h"

#include <algorithm>
#include <utility>

#include "catalog/tracks.h"
#include "protocol/train_spans.h"

namespace trainline {
namespace {

constexpr Duration kTick = 20ms;
constexpr Duration kWordOfRunWithin = 2s;  // Of a trigger, while the control nodes answer.
constexpr std::size_t kMostVisits = 1024;
constexpr std::size_t kMostSpans = 256;
constexpr std::size_t kMostQuoted = 8192;  // Dropped trains in one report.

TrainFate fate_of(const Verdict& verdict, const std::vector<Digest>& own) {
  if (!verdict.saved()) return {TrainFate::Kind::missing, explain(verdict)};
  if (std::ranges::count(own, verdict.pieces.front()) != 0) return {TrainFate::Kind::stored};
  return {TrainFate::Kind::missing, "what another program has handed in for it was stored first"};
}

// The oldest, and the others in turn, so that a tick's work does not grow with a backlog. `visited`
// is the last whose turn it was.
template <class Value>
std::vector<TrainId> next_to_visit(const std::map<TrainId, Value>& all, TrainId& visited) {
  std::vector<TrainId> trains;
  auto next = all.begin();
  for (; next != all.end() && trains.size() < kMostVisits / 2; ++next)
    trains.push_back(next->first);
  if (next != all.end() && next->first <= visited) next = all.upper_bound(visited);
  for (; next != all.end() && trains.size() < kMostVisits; ++next) trains.push_back(next->first);
  visited = next == all.end() ? TrainId{} : trains.back();
  return trains;
}

}  // namespace

Supplier::Supplier(Host& host, const Config& config, SourceSpec source, std::uint64_t memory_bytes)
    : host_(host),
      config_(config),
      mirror_(host, config.hall.control,
              {.on_command = std::bind_front(&Supplier::on_command, this),
               .report = std::bind_front(&Supplier::fill_in, this)}),
      reception_(config, std::move(source), memory_bytes, mirror_, clock_),
      sender_(host, std::bind_front(&Supplier::on_transfer_ended, this)) {}

std::optional<Supplier::Refusal> Supplier::hand_in(const Arrival& arrival) {
  take_in();
  const TrainId train = arrival.train;
  if (const auto old = held_.find(train);
      old != held_.end() && old->second.phase <= Held::Phase::ready &&
      config_.detector.gives_train_ids() &&
      reception_.is_after(train, old->second.handed_in + IdWatch::kMostEarly)) {
    if (is_approached(train, old->second)) {
      release(train, {TrainFate::Kind::missing, std::string(IdWatch::kTooEarly)});
    } else {
      release(train, {TrainFate::Kind::no_run});  // It was of an earlier trigger with this ID.
    }
  }
  std::optional<Refusal> refusal = admit(arrival);
  const auto lacks_room = [&] {
    return refusal && refusal->obstacle == Refusal::Obstacle::no_room;
  };
  while (lacks_room() && release_one_without_a_run()) refusal = admit(arrival);
  if (lacks_room() && track_for(train) != nullptr) note_dropped(train, Reason::sender_full);
  take_in();
  return refusal;
}

void Supplier::take_in() {
  for (Arrival& arrival : reception_.take_arrivals()) {
    held_
        .emplace(arrival.train, Held{std::move(arrival.piece), arrival.digest,
                                     std::move(arrival.done), arrival.at, host_.now()})
        .first->second.sent_in = {arrival.digest};
    trackless_.insert(arrival.train);
    dropped_.erase(arrival.train);
    advance(arrival.train);
    host_.tick_within(kTick);
  }
  if (may_cut_) cut_blocks();
}

void Supplier::hurry(std::optional<TrainId> train) {
  take_in();
  const auto end = train ? held_.upper_bound(*train) : held_.end();
  for (auto it = train ? held_.lower_bound(*train) : held_.begin(); it != end; ++it) {
    it->second.is_awaited = true;
  }
  cut_blocks();
}

bool Supplier::release_one_without_a_run() {
  while (!trackless_.empty() && !is_ahead(*trackless_.begin()) && mirror_.in_contact()) {
    const TrainId train = *trackless_.begin();
    if (track_for(train) == nullptr) {
      release(train, {TrainFate::Kind::no_run});
      return true;
    }
    advance(train);  // To its track.
  }
  return false;
}

void Supplier::leave() {
  reception_.close();
  take_in();
  while (!held_.empty()) {
    note_dropped(held_.begin()->first, Reason::sender_silent);
    release(held_.begin()->first,
            {TrainFate::Kind::unknown, "the source was closed before its verdict"});
  }
  mirror_.send_report();
}

void Supplier::advance(TrainId train) {
  const auto found = held_.find(train);
  if (found == held_.end()) return;
  if (const std::optional<TrainFate> fate = advance(train, found->second)) release(train, *fate);
}

std::optional<TrainFate> Supplier::advance(TrainId train, Held& held) {
  using enum Held::Phase;
  // A stop may have handed the train to the next run, or an outage may have undone its run's start.
  const Run* track = catalog().find(held.track);
  if (track == nullptr || track->uid != held.uid || !track->contains(train)) {
    if (auto fate = find_track(train, held)) return fate;
    track = catalog().find(held.track);
    if (track == nullptr) return std::nullopt;
  }
  if (track->has_verdict(train)) return look_up(train, held, *track);
  if (held.phase == in_block) return std::nullopt;
  if (held.phase == looking_up) held.phase = waiting;
  return make_ready(train, held, *track);
}

std::optional<TrainFate> Supplier::find_track(TrainId train, Held& held) {
  if (held.track != RunId{}) {
    take_out(train, held);
    held.track = {};
    trackless_.insert(train);
    held.since = host_.now();
  }
  const Run* track = track_for(train);
  if (track == nullptr) {
    if (is_ahead(train) && is_approached(train, held)) held.since = host_.now();
    if (host_.now() - std::max(held.since, out_of_touch_at_) < kWordOfRunWithin)
      return std::nullopt;
    return TrainFate{TrainFate::Kind::no_run};
  }
  if (!track->contains(train)) return TrainFate{TrainFate::Kind::not_due};
  if (std::string misfit = reception_.misfit_of(*track); !misfit.empty()) {
    return TrainFate{TrainFate::Kind::missing, std::move(misfit)};
  }
  trackless_.erase(train);
  held.track = track->id;
  held.uid = track->uid;
  return std::nullopt;
}

std::optional<TrainFate> Supplier::make_ready(TrainId train, Held& held, const Run& track) {
  const Run& run = *catalog().find(main_of(track.id));
  // A train that a stop can still cut from its run would stay on the disks unlisted.
  bool is_ready = train <= run.newest_decided || !is_ahead(train);
  // The coordinator adopts what it finds on storage, so doubts are settled first.
  if (run.settings.has_own_ids()) {
    const std::string_view doubt =
        ids_.doubt(run, train, held.handed_in, track.settings.source.value().late);
    if (!doubt.empty()) {
      note_dropped(train, Reason::doubtful_id);
      return TrainFate{TrainFate::Kind::missing, std::string(doubt)};
    }
    const Duration in_touch_for = host_.now() - std::max(held.since, out_of_touch_at_);
    is_ready =
        train <= run.newest_decided && IdWatch::would_know(run, held.handed_in, in_touch_for);
  }
  if (!is_ready) {
    take_out(train, held);
  } else if (std::exchange(held.phase, Held::Phase::ready) != Held::Phase::ready) {
    ready_.insert(ready_.end(), train);
    may_cut_ = may_cut_ || held.is_awaited || train == track.cell_last(train) ||
               held.digest.size >= kFullBlockBytes;
  }
  return std::nullopt;
}

// The verdict came in a snapshot, and may have left the catalog since.
std::optional<TrainFate> Supplier::look_up(TrainId train, Held& held, const Run& track) {
  if (const Verdict* verdict = track.verdict_of(train)) return fate_of(*verdict, held.sent_in);
  if (held.phase == Held::Phase::looking_up) return *held.found;
  take_out(train, held);
  held.phase = Held::Phase::looking_up;
  held.found = std::make_shared<std::optional<TrainFate>>();
  const auto counts = [train, step = track.step()](const Verdict& it) {
    return it.train <= train && it.counts_for((train - it.train) / step);
  };
  reader_.ledger(
      track, track.range_of(train).index,
      [counts, own = held.sent_in, found = held.found](const std::optional<LedgerBlock>& ledger) {
        *found = TrainFate{TrainFate::Kind::unknown, "its verdict cannot be read now"};
        if (!ledger) return;
        const auto verdict = std::ranges::find_if(*ledger, counts);
        if (verdict != ledger->end()) *found = fate_of(*verdict, own);
      });
  return *held.found;
}

// They would get there within a tick, for which a program that awaits each train has no time.
void Supplier::advance_unblocked() {
  const auto span = std::exchange(unblocked_, {});
  if (!span) return;
  for (auto it = held_.lower_bound(span->first); it != held_.end() && it->first <= span->second;) {
    const TrainId train = it->first;
    if (it->second.phase == Held::Phase::waiting) {
      advance(train);
    } else if (it->second.phase == Held::Phase::in_block) {
      if (blocks_.at(it->second.block).last == train) advance_block(it->second.block);
    }
    it = held_.upper_bound(train);
  }
  if (may_cut_) cut_blocks();
}

void Supplier::take_out(TrainId train, Held& held) {
  if (held.phase == Held::Phase::in_block) end_block(held.block);
  if (held.phase == Held::Phase::ready) ready_.erase(train);
  held.phase = Held::Phase::waiting;
}

void Supplier::release(TrainId train, const TrainFate& fate) {
  take_out(train, held_.at(train));
  Held held = std::move(held_.extract(train).mapped());
  trackless_.erase(train);
  reception_.release(train, held.digest);
  held.done(fate);
}

void Supplier::note_dropped(TrainId train, Reason reason) {
  dropped_[train] = reason;
  if (dropped_.size() > Reception::kMostHeld) dropped_.erase(dropped_.begin());
}

void Supplier::on_command(const Command& command) {
  const auto* decide = std::get_if<Decide>(&command);
  if (decide == nullptr) return;
  const Run& run = *catalog().find(decide->run);
  if (is_track(run.id) &&
      (!run.settings.source || run.settings.source->name != reception_.source().name))
    return;
  const Verdict& verdict = decide->verdict;
  const TrainId last = run.last_of(verdict);
  if (!is_track(run.id)) {
    // A train may have waited for the one after it (IdWatch::would_know).
    TrainId first = verdict.train - run.step();
    if (unblocked_) first = std::min(first, unblocked_->first);
    unblocked_ = {first, std::max(last, unblocked_ ? unblocked_->second : last)};
    return;
  }
  for (auto it = held_.lower_bound(verdict.train); it != held_.end() && it->first <= last; ++it) {
    const auto& [train, held] = *it;
    if (held.track == run.id && held.uid == run.uid &&
        verdict.counts_for(run.offset_in(verdict, train))) {
      decided_.emplace(train, fate_of(verdict, held.sent_in));
    }
  }
}

void Supplier::on_transfer_ended(NodeId node, const PieceKey& key, bool accepted) {
  timer_.on_ended(node.index, key, accepted);
  const auto found = blocks_.find(key.train);
  if (found == blocks_.end()) return;
  const Block& block = found->second;
  if (!block.delivery || block.verdict.attempt != key.attempt) return;
  block.delivery->on_ended(node.index, key.part, accepted);
  if (accepted) advance_block(key.train);
}

void Supplier::fill_in(Report& report) const {
  if (!reception_.is_closed()) report.source = reception_.source().name;
  for (std::size_t quoted = 0; const auto& [train, reason] : dropped_) {
    if (report.trains.size() == kMostSpans || quoted++ == kMostQuoted) {
      report.trains.push_back({train, dropped_.rbegin()->first});  // Until it is their turn.
      break;
    }
    add_train(report.trains, train, reason);
  }
  reception_.report(report.trains);
}

bool Supplier::learn_of_the_hall(NodeId from, const Message& message, const Bytes& payload) {
  const auto lock = reception_.lock();
  if (const auto* beat = std::get_if<ControlBeat>(&message)) {
    clock_.hear(from.index, *beat);
    knows_the_time_ = knows_the_time_ || beat->hall_time;
  }
  return mirror_.on_message(from, message, payload);
}

void Supplier::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (learn_of_the_hall(from, message, payload)) {
    for (const auto& [train, fate] : std::exchange(decided_, {})) release(train, fate);
    if (mirror_.newest_train()) ids_.note(*mirror_.newest_train());
    advance_unblocked();
    is_ready_ = is_ready_ || (knows_the_time_ && mirror_.synced());
  } else if (from.role == Role::storage) {
    storage_.heard_from(from.index);
    if (!storage_.on_message(from.index, message) && !reader_.on_message(from, message) &&
        !sender_.on_message(from, message)) {
      receiver_.on_message(from, message, payload);
    }
  }
}

void Supplier::on_link(NodeId peer, bool up) {
  if (peer.role == Role::storage) storage_.on_link(peer.index, up);
  mirror_.on_link(peer, up);
  receiver_.on_link(peer, up);
  reader_.on_link(peer, up);
  sender_.on_link(peer, up);
  if (peer.role != Role::storage || !up) return;
  for (const TrainId train : storing_) {
    blocks_.at(train).delivery->forget_acknowledgements(peer.index);
  }
}

Duration Supplier::on_tick() {
  mirror_.on_tick();
  receiver_.on_tick();
  reader_.on_tick();
  timer_.on_tick();
  verdicts_.on_tick();
  if (!mirror_.synced() || !mirror_.in_contact()) out_of_touch_at_ = host_.now();
  in_touch_for_ += host_.now() - std::max(std::exchange(ticked_, host_.now()), out_of_touch_at_);
  for (const TrainId train : next_to_visit(held_, held_visited_)) advance(train);
  for (const TrainId first : next_to_visit(blocks_, block_visited_)) advance_block(first);
  cut_blocks();
  for (const TrainId first : storing_) blocks_.at(first).delivery->tend();
  for (const TrainId train : next_to_visit(dropped_, dropped_visited_)) {
    const Run* track = track_for(train);
    if (track == nullptr || catalog().is_closed({track->id, train})) dropped_.erase(train);
  }
  return held_.empty() ? mirror_.rest() : kTick;
}

}  // namespace trainline

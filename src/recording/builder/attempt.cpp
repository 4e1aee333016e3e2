#include "builder/attempt.h"

#include <fmt/format.h>

#include <array>

namespace trainline {
namespace {

// A front-end that keeps saying "later" has a slow clock or a hung source.
constexpr Duration kLongestLater = 10s;
// A train waits this part of the buffer's time for a front-end that is gone. That lets one which
// has just returned make its links, and leaves time to save the train before it needs a copy.
constexpr int kWaitForTheGone = 3;
// The detector gave the fragment, but its front-end could not keep it.
constexpr std::array kNotKept{Reason::overload,     Reason::not_read_out,
                              Reason::builder_died, Reason::no_builder,
                              Reason::run_unknown,  Reason::builders_unreachable};

// Its front-end knows that it was not the load that kept a fragment waiting.
constexpr std::array kNoBuilder{Reason::no_builder, Reason::builder_died,
                                Reason::builders_unreachable};

// A front-end that has just started gives no stamp until it has seen the module's clock run.
bool are_of_two_triggers(const FrameHeader& one, const FrameHeader& other) {
  return one.number != other.number || (one.stamp && other.stamp && one.stamp != other.stamp);
}

}  // namespace

Attempt::Attempt(const Context& context, const Run& run, TrainId train, bool is_copy)
    : context_(context),
      train_{run.id, train},
      range_(run.range_of(train)),
      id_(attempt_with(run.tuning_at(train), context.delivery.host.random())),
      shape_(run.settings.shape),
      is_copy_(is_copy),
      keeps_all_(run.settings.keep == Keep::all),
      started_(now()),
      early_(std::max<Duration>(run.settings.beat.trigger_of(train) - context.delivery.host.wall(),
                                0ns)),
      assembly_(context.analyst.begin(run, train)),
      delivery_(std::make_shared<Delivery>(context.delivery, run.settings,
                                           PieceKey{range_, train, id_, {}})),
      asking_(ModuleSet::first(shape_.modules)) {
  // Nothing could show that a sole module is back in step.
  if (shape_.modules > 1) out_since_.insert(run.out_of_step.begin(), run.out_of_step.end());
  // Frames that are made to order are of the train that they were made for.
  if (!run.settings.has_own_ids()) step_ = StepCheck{.good = asking_};
  intakes_.resize(shape_.modules);
  for (unsigned module = 0; is_copy && module < shape_.modules; ++module) {
    if (context.delivery.host.linked(frontend_node(module))) {
      intakes_[module].assignment = Assignment::standby;
    }
  }
  delivery_->hold_back(is_standby());
}

void Attempt::on_offer(unsigned module, const Offer& offer) {
  stopwatch_.offered_by(module);
  if (offer.pressed) pressed_.insert(module);
  if (!asking_.contains(module) || offer.summary.size == 0 || offer.summary.size >= offer.size ||
      offer.size > IncomingFragment::most_bytes(shape_)) {
    return;
  }
  // After a restart, a front-end can offer a later trigger that had the same ID.
  if (const auto checked = evidence_.find(module);
      checked != evidence_.end() &&
      are_of_two_triggers(checked->second.header, offer.evidence.header)) {
    do_without(module, Reason::other_ids);
    advance();
    return;
  }
  // It can also offer the same frames, encoded anew. Storage would mix the two.
  if (Intake& intake = intakes_[module]; intake.summary != offer.summary) {
    if (intake.is_handed_on) return abandon(Reason::none);
    intake.fragment.emplace(
        IncomingFragment::Label{train_.train, module, shape_, assembly_->frames()},
        offer.summary.size, offer.summary.crc, offer.size);
    intake.summary = offer.summary;
    intake.size = offer.size;
    intake.received = 0;
  }
  if (!step_) evidence_.insert_or_assign(module, offer.evidence);
  asking_.erase(module);
  pulling_.insert(module);
  if (phase_ != Phase::polling) pull(module);
  advance();
}

Bytes Attempt::landing(unsigned module, const FragmentData& data, std::size_t size) {
  if (!context_.grants.expects(frontend_node(module), key(), data.offset, size)) return {};
  return intakes_[module].fragment.value().landing(size);
}

void Attempt::on_data(unsigned module, const FragmentData& data, const Bytes& payload) {
  const Bytes fresh = context_.grants.accept(frontend_node(module), key(), data.offset, payload);
  if (fresh.empty()) return;
  check(phase_ == Phase::pulling && pulling_.contains(module), "granted bytes are being pulled");
  if (data.pressed) pressed_.insert(module);
  Intake& intake = intakes_[module];
  context_.meter.arrived(fresh.size(), intake.size, data.crowded);
  first_bytes_at_ = first_bytes_at_.value_or(now());
  IncomingFragment& fragment = intake.fragment.value();
  const IncomingFragment::Progress progress = fragment.add(fresh);
  intake.received = fragment.received();
  switch (progress) {
    case IncomingFragment::Progress::more:
      hand_on_start(module);
      break;
    case IncomingFragment::Progress::whole:
      on_last_bytes(module);
      break;
    case IncomingFragment::Progress::damaged:
      ask_again(module);
      break;
    case IncomingFragment::Progress::unfit:
      do_without(module, Reason::wrong_readout);
      break;
  }
  advance();
}

void Attempt::on_last_bytes(unsigned module) {
  const Instant before = std::exchange(last_whole_at_, now());
  const Duration long_wait = std::max(ScheduleTimes::kMargin * (before - first_bytes_at_.value()),
                                      context_.times.takeover);
  const bool lags =
      !(whole_ | redoing_).empty() && !delayed_.contains(module) && now() - before > long_wait;
  laggard_ = lags ? std::optional(module) : std::nullopt;
  stop_pulling(module);
  ModulePiece piece = std::exchange(intakes_[module].fragment, std::nullopt).value().take();
  if (assembly_->must_redo(piece.summary)) return redo(std::move(piece));
  assembly_->skip_stages();
  on_piece(module, std::move(piece));
}

void Attempt::redo(ModulePiece piece) {
  const unsigned module = piece.summary.module;
  redoing_.insert(module);
  const std::weak_ptr<Assembly> wanted = assembly_;
  const auto go = [wanted, module, train = train_, &context = context_, piece = std::move(piece)] {
    const auto result = std::make_shared<std::optional<ModulePiece>>();
    context.delivery.host.offload(
        Host::Pool::encode,
        [result, wanted, work = wanted.lock()->redo(piece)] {
          if (!wanted.expired()) *result = work();
        },
        [result, wanted, module, train, &context](const std::exception_ptr& error) {
          if (error) std::rethrow_exception(error);  // It has run out of memory.
          if (wanted.expired()) return;
          context.update(train, [&](Attempt& attempt) {
            attempt.redoing_.erase(module);
            attempt.on_piece(module, std::move(*result));
            attempt.advance();
          });
        });
  };
  context_.analyst.when_equipped(assembly_, module, go);
}

// A front-end whose catalog gives the run other constants has made a piece that is of no use.
void Attempt::on_piece(unsigned module, std::optional<ModulePiece> piece) {
  claimed_stage_.reset();
  if (!piece || !assembly_->add(std::move(*piece))) {
    phase_ = Phase::pulling;
    return do_without(module, Reason::no_constants);
  }
  whole_.insert(module);
  if (step_ && keeps_all_) hand_on(module);
}

void Attempt::on_lack(unsigned module, const Lack& lack, bool is_new) {
  if (!unsettled().contains(module)) return;
  const Reason reason = in_saved_train(lack.reason);
  if (reason == Reason::other_ids) elsewhere_.insert(module);
  if (lack.lost_packets != 0) lost_packets_[module] = lack.lost_packets;
  if (reason == Reason::overload || reason == Reason::builders_unreachable) pressed_.insert(module);
  // One that has only just started has not fallen behind, and the others' modules are worth saving.
  const bool was_down = is_new && reason == Reason::not_read_out;
  if (std::ranges::count(kNotKept, reason) != 0 && !was_down) overflowed_.insert(module);
  do_without(module, reason, lack.detail);
  advance();
}

void Attempt::spare(unsigned module) {
  if (!unsettled().contains(module)) return;
  do_without(module, Reason::frontend_silent);
  advance();
}

void Attempt::on_link(unsigned module, bool up) {
  claimed_stage_.reset();
  if (up) return;
  if (pulling_.contains(module)) ask_again(module);
  on_assign(module, Assignment::lead);
}

void Attempt::on_outbid(const Outbid& outbid) {
  if (outbid.stored_modules != 0) {
    least_modules_ = std::max<unsigned>(least_modules_, outbid.stored_modules);
    if (shape_.modules - lacking_.size() < least_modules_) abandon(Reason::none);
    return;
  }
  outbid_until_ = now() + context_.times.lease;
  renew_at_ = std::min(renew_at_, now() + context_.times.takeover);
}

// It gives up a fragment only on the word of that fragment's front-end, which knows whether this is
// the only copy.
void Attempt::on_assign(unsigned module, Assignment assignment) {
  if (phase_ >= Phase::stored) return;
  if (is_standby()) withheld_at_ = now();
  // Front-ends count on its copy again only once they know that it has not given up.
  if (std::exchange(intakes_[module].assignment, assignment) == Assignment::surplus ||
      assignment == Assignment::surplus) {
    claimed_stage_.reset();
  }
  const auto is_surplus = [&](unsigned held) {
    return intakes_[held].assignment == Assignment::surplus;
  };
  if (most_assign(Assignment::surplus) &&
      std::ranges::all_of((whole_ | redoing_).members(), is_surplus)) {
    return abandon(Reason::none);
  }
  delivery_->hold_back(is_standby());
  advance();
}

void Attempt::on_transfer_ended(unsigned node, const PieceKey& key, bool accepted) {
  if (key.attempt != id_ || phase_ >= Phase::stored) return;
  if (accepted) stopwatch_.acknowledged(node);
  delivery_->on_ended(node, key.part, accepted);
  advance();
}

void Attempt::tend() {
  if (phase_ >= Phase::stored) return;
  const Config& config = context_.config;
  const ScheduleTimes& times = context_.times;
  if (!redoing_.empty()) context_.compute.probe(Host::Pool::encode);
  if (delivery_->is_making_parity()) context_.compute.probe(Host::Pool::compute);
  const bool computes =
      !redoing_.empty() || delivery_->is_making_parity() || (findings_ && findings_->pending);
  if (computes || is_standby() || phase_ == Phase::processing) withheld_at_ = now();
  if (phase_ <= Phase::pulling) {
    for (const auto& [age, modules, reason] : limits()) {
      if (now() - started_ <= age) continue;
      for (const unsigned module : (modules & unsettled()).members()) do_without(module, reason);
    }
  } else if (context_.delivery.view.neglected_for(pulled_at_) > config.recovery.patience) {
    const bool is_own_fault =
        withheld_at_ > pulled_at_ + config.recovery.patience / 2 || !delivery_->has_no_way_round();
    return abandon(is_own_fault ? Reason::no_builder : Reason::no_storage);
  } else if (findings_ && findings_->pending) {
    due_ = std::max(due_, now() + times.takeover);  // Stages have a deadline of their own.
  } else {
    due_ = due();
  }
  delivery_->tend();
  is_refused_ = delivery_->is_refused();
  advance();
}

Instant Attempt::next_timeout() const {
  const Instant time = now();
  Instant next = Instant::max();
  const auto at = [&](Instant timeout) {
    if (timeout >= time) next = std::min(next, timeout);
  };
  at(outbid_until_);
  if (phase_ <= Phase::pulling) {
    at(started_ + context_.times.takeover);
    at(started_ + context_.times.lease);
    for (const Limit& limit : limits()) at(started_ + limit.age);
  } else {
    at(findings_ && findings_->pending ? time : pulled_at_ + storing_time_);
  }
  return next;
}

std::array<Attempt::Limit, 5> Attempt::limits() const {
  const Duration buffer = context_.config.detector.buffer;
  const Duration patience = context_.config.recovery.patience + early_;
  // A slow train is old without having waited for anybody.
  const Duration entering = std::max(context_.meter.train_time().value_or(0ns) - buffer / 3, 0ns);
  return {{
      {buffer / kWaitForTheGone, context_.frontends.gone(), Reason::frontend_silent},
      // A silent front-end may only be paused, and then has the fragment for as long as its buffer
      // lasts. If it is cut off from this builder alone, it offers to another, who outbids this
      // one.
      {std::min(buffer + entering + context_.times.takeover, patience),
       silent_for(context_.times.lease), Reason::frontend_silent},
      {buffer + kLongestLater, asking_ & delayed_, Reason::not_read_out},
      // One that cannot hear this builder goes on offering other trains.
      {std::min(buffer + kLongestLater, patience), asking_ - delayed_, Reason::frontend_silent},
      {patience, unsettled(), Reason::no_builder},
  }};
}

// Its promise moves on with its queue. A disk writes in batches, so its queue moves unseen.
Instant Attempt::due() const {
  if (!delivery_ || delivery_->is_cut_off()) return due_;
  const Instant moved = awaits_disks() ? now() : context_.progress.moved_at(train_);
  return std::max(due_, moved + storing_time_ + context_.times.renewal / 2);
}

void Attempt::release() {
  for (const unsigned module : pulling_.members()) stop_pulling(module);
  if (delivery_) delivery_->cancel_transfers();
  delivery_.reset();
  assembly_.reset();
  for (Intake& intake : intakes_) intake.fragment.reset();
}

const Verdict* Attempt::proposal() const {
  return phase_ == Phase::stored && (lacking_.empty() || !outbid()) ? &verdict_ : nullptr;
}

Instant Attempt::claims_due() const { return claimed_stage_ == stage() ? renew_at_ : Instant{}; }

// A train that only waits for storage, or behind many others, is claimed ever more seldom, so that
// a long wait costs little. One that is outbid must keep asking whether it still is.
std::vector<Claim> Attempt::renew_claims(Duration finish, bool is_queued) {
  const ScheduleTimes& times = context_.times;
  Duration rest = lacking_.empty() ? waited() / 2 : 0ns;
  if (is_queued) rest = std::max(times.takeover, 2 * (now() - started_));
  if (is_queued && is_overdue()) rest = std::max(rest, ScheduleTimes::kMemory);
  if (outbid()) rest = std::min(rest, times.takeover);
  renew_at_ = now() + rest;
  claimed_stage_ = stage();

  const ModuleSet unheard = silent_for(times.takeover);
  std::vector<Claim> all(shape_.modules,
                         {.train = train_,
                          .stage = *claimed_stage_,
                          .need = Claim::Need::pulling,
                          .copy = is_copy_,
                          .overloaded = most_are_pressed() && stragglers_.empty(),
                          .whole = static_cast<std::uint8_t>((whole_ | redoing_).size()),
                          .coming = static_cast<std::uint8_t>((unsettled() - unheard).size()),
                          .finish = finish,
                          .lease = times.lease + rest,
                          .awaits_disks = awaits_disks()});
  // A front-end that waits for its turn has nothing to send, so it is asked for a sign of life.
  // The head of the line does that for all, since the front-end may only be busy.
  const ModuleSet asking = is_queued ? asking_ : asking_ | silent_for(times.renewal);
  const ModuleSet deaf = is_queued ? silent_for(times.lease) : unheard;
  for (unsigned module = 0; module < shape_.modules; ++module) {
    Claim& claim = all[module];
    claim.assignment = intakes_[module].assignment;
    if (asking.contains(module)) claim.need = Claim::Need::asking;
    if (deaf.contains(module)) claim.need = Claim::Need::unheard;
    if (whole_.contains(module)) claim.need = Claim::Need::held;
    if (lacking_.contains(module)) claim.need = Claim::Need::lacking;
  }
  return all;
}

// Front-ends that have not offered their fragments count only while that is still to be expected.
double Attempt::backlog() const {
  if (phase_ > Phase::pulling) return 0;
  const Duration takeover = context_.times.takeover;
  double fragments = now() - started_ < takeover ? (asking_ - context_.frontends.gone()).size() : 0;
  const ModuleSet coming = pulling_ - silent_for(takeover);
  for (unsigned module = 0; module < shape_.modules; ++module) {
    if (!coming.contains(module)) continue;
    fragments += 1 - static_cast<double>(intakes_[module].received) / intakes_[module].size;
  }
  return fragments / shape_.modules;
}

double Attempt::unstored() const {
  if (phase_ >= Phase::stored || is_standby()) return backlog();
  const double absent =
      phase_ > Phase::pulling ? 0 : static_cast<double>(unsettled().size()) / shape_.modules;
  return backlog() + std::max(0.0, delivery_->unstored() - absent);
}

Duration Attempt::waited() const { return phase_ > Phase::pulling ? now() - pulled_at_ : 0ns; }

bool Attempt::is_overdue() const {
  if (phase_ <= Phase::pulling) return false;
  return now() > due() || (!is_standby() && context_.delivery.view.is_stalled());
}

std::optional<unsigned> Attempt::last_awaited() const {
  if (unsettled().size() != 1 || (whole_ | redoing_).empty()) return std::nullopt;
  return unsettled().members().front();
}

ModuleSet Attempt::silent_for(Duration span) const {
  ModuleSet silent;
  const Instant since = now() - span;
  if (started_ >= since) return silent;
  for (const unsigned module : unsettled().members()) {
    if (context_.meter.heard(module) < since) silent.insert(module);
  }
  return silent;
}

bool Attempt::most_assign(Assignment at_least) const {
  const std::size_t votes = std::ranges::count_if(
      intakes_, [&](const Intake& intake) { return intake.assignment >= at_least; });
  return 2 * votes > shape_.modules;
}

Claim::Stage Attempt::stage() const {
  if (phase_ <= Phase::pulling) return Claim::Stage::pulling;
  return is_overdue() ? Claim::Stage::overdue : Claim::Stage::storing;
}

void Attempt::pull(unsigned module) {
  const Intake& intake = intakes_[module];
  context_.grants.want(frontend_node(module), key(), intake.received, intake.size);
  context_.meter.begin(module);
}

void Attempt::stop_pulling(unsigned module) {
  if (!pulling_.contains(module)) return;
  pulling_.erase(module);
  if (phase_ == Phase::polling) return;
  context_.grants.forget(frontend_node(module), key());
  context_.meter.end(module);
}

void Attempt::ask_again(unsigned module) {
  stop_pulling(module);
  asking_.insert(module);
}

void Attempt::do_without(unsigned module, Reason reason, const std::string& detail) {
  stop_pulling(module);
  asking_.erase(module);
  lacking_.insert(module);
  why_lacking_.add(module, reason, detail);
  delivery_->withdraw(module);
}

void Attempt::abandon(Reason reason) {
  release();
  why_abandoned_ = reason;
  phase_ = Phase::abandoned;
}

void Attempt::advance() {
  // The shedding rule. When most front-ends are short of room, one that overflows sheds the train
  // for all of them. Otherwise each would drop other trains, and all would be partial.
  if (phase_ <= Phase::processing && !(overflowed_ - stragglers_).empty() && most_are_pressed()) {
    is_shed_ = true;
    const Reason first = why_lacking_.reason();
    abandon(std::ranges::count(kNoBuilder, first) != 0 ? first : Reason::overload);
  }
  if (!step_ && evidence_.size() == 1 && shape_.modules > 1) recall_slip_of_lone_module();
  if (phase_ <= Phase::pulling && !step_ && asking_.empty()) check_step_of_modules();
  if (phase_ == Phase::polling) advance_polling();
  if (phase_ == Phase::pulling) advance_pulling();
  if (phase_ == Phase::processing) advance_processing();
  if (phase_ == Phase::storing) advance_storing();
  stopwatch_.follow(unsettled(), phase_ >= Phase::storing, phase_ == Phase::stored);
}

void Attempt::check_step_of_modules() {
  using enum StepFinding::Kind;
  if (evidence_.empty()) return;
  const auto tell = [this](unsigned module, StepFinding::Kind kind) {
    context_.delivery.host.send(frontend_node(module), StepFinding{train_, kind});
  };

  // Modules whose IDs have run ahead must not use up the train before the others have got to it.
  const bool are_new =
      std::ranges::all_of(evidence_, [](const auto& it) { return it.second.is_new; });
  const auto give_back = [&] {
    for (const auto& [module, evidence] : evidence_) tell(module, astray);
    abandon(Reason::none);
  };
  if (elsewhere_.size() + (are_new ? 1 : 0) > evidence_.size()) return give_back();

  // A front-end that has restarted does not know what the ledger says of its module.
  for (auto& [module, evidence] : evidence_) {
    const auto known = out_since_.find(module);
    if (!evidence.is_new || known == out_since_.end()) continue;
    evidence.out_since = std::min(evidence.out_since.value_or(known->second), known->second);
  }
  if (evidence_.size() == 1 && lone_out_since_) {
    evidence_.begin()->second.out_since = lone_out_since_;
  }
  StepCheck found =
      check_step(context_.config.detector, evidence_, assembly_->recipe()->settings.checked_by);
  if (found.is_after_jump) return give_back();
  const StepCheck& step = step_.emplace(std::move(found));
  FrameHeaders apart;
  for (const auto& [module, evidence] : evidence_) {
    if (!step.good.contains(module)) apart[module] = evidence.header;
    if (step.slipped.contains(module)) tell(module, out_of_step);
    if (step.confirmed.contains(module)) tell(module, in_step);
  }
  assembly_->set_time(step.triggered_at);
  const bool is_sure = step.time_quality == TimeQuality::measured;
  delivery_->set_trigger(is_sure ? step.triggered_at : WallTime{}, apart);
  if (!keeps_all_) return;
  for (const unsigned module : whole_.members()) hand_on(module);
}

// Its offer may be older than the finding, and no other module can show the slip again. A counter
// that is ahead is alone in the last train before the detector stops. The catalog may forget the
// slip before that train is checked, so it is asked all along.
void Attempt::recall_slip_of_lone_module() {
  const Run* run = context_.catalog.find(train_.run);
  if (run == nullptr || run->settings.identified_by != IdentifiedBy::frame_number) return;
  const auto known = run->out_of_step.find(evidence_.begin()->first);
  if (known != run->out_of_step.end() && known->second < train_.train) {
    lone_out_since_ = known->second;
  }
}

void Attempt::hand_on_start(unsigned module) {
  Intake& intake = intakes_[module];
  const IncomingFragment& fragment = intake.fragment.value();
  Bytes so_far = fragment.checked_bytes();
  if (!step_ || !keeps_all_ || so_far.empty() || !assembly_->can_store(*fragment.summary())) return;
  intake.is_handed_on = true;
  delivery_->grow(module, std::move(so_far), 0, false);
}

void Attempt::hand_on(unsigned module) {
  const ModulePiece& piece = assembly_->piece(module);
  delivery_->grow(module, piece.bytes, piece.crc, true);
}

// It waits for answers only if some front-end is short of room.
void Attempt::advance_polling() {
  const auto is_linked = [&](unsigned module) {
    return context_.delivery.host.linked(frontend_node(module));
  };
  if (!pressed_.empty() && now() - started_ < context_.times.lease &&
      std::ranges::any_of(asking_.members(), is_linked)) {
    return;
  }
  spare_laggard();
  phase_ = Phase::pulling;
  for (const unsigned module : pulling_.members()) pull(module);
}

// Waiting for one slow link has made the other front-ends short of room. They would shed whole
// trains, so the train does without that module.
void Attempt::spare_laggard() {
  const std::optional<unsigned> module = context_.meter.laggard();
  if (!module || !pulling_.contains(*module) || pulling_.size() == 1 || is_copy_ ||
      least_modules_ > 1 || 2 * (pressed_ - ModuleSet::only(*module)).size() < shape_.modules) {
    return;
  }
  do_without(*module, Reason::overload);
  context_.delivery.host.send(frontend_node(*module), Abandon{train_, Reason::overload});
}

// A train should need no longer to leave than it did to enter, and parking gets its turn before the
// whole train is handed on.
void Attempt::advance_pulling() {
  const ModuleSet held = whole_ | redoing_;
  if (!unsettled().empty()) {
    // Full front-ends give an unmeasured builder one train at a time, and would shed the others
    // while it waits for a silent one.
    if (pulling_.empty() && !held.empty() && asking_ == silent_for(context_.times.takeover)) {
      context_.meter.note_train();
    }
    return;
  }
  if (!lacking_.empty() && held.size() < least_modules_) {
    return abandon(held.empty() ? why_lacking_.reason() : Reason::none);
  }
  context_.meter.note_train();
  if (!is_copy_) context_.meter.note_modules(held, laggard_);
  phase_ = Phase::processing;
  context_.delivery.log.note_step(
      train_, lacking_.empty()
                  ? "had all modules"
                  : fmt::format("had all modules but {}: {}", fmt::join(lacking_.members(), ", "),
                                explain(Verdict{.reason = why_lacking_.reason(),
                                                .detail = why_lacking_.detail()})));
  pulled_at_ = now();
  const Duration train_time =
      std::min(context_.meter.train_time().value_or(0ns), pulled_at_ - started_);
  storing_time_ = train_time + ScheduleTimes::kMargin * context_.times.takeover;
  due_ = pulled_at_ + storing_time_;
}

// Which frames are hits is known only now, so pieces of hits cannot have been streamed.
void Attempt::advance_processing() {
  if (!redoing_.empty() || is_standby() || (!lacking_.empty() && outbid())) return;
  check(!whole_.empty(), "a train that is stored has a module");
  phase_ = Phase::storing;
  if (!keeps_all_ && (disowned_ || !context_.hears_the_catalog())) {
    assembly_->doubt_tuning();
  }
  findings_ = context_.analyst.conclude(*assembly_, whole_ & step_.value().good);
  if (!keeps_all_) {
    delivery_->set_frames(assembly_->keep_chosen(whole_, findings_->decided));
    for (const unsigned module : whole_.members()) hand_on(module);
  }
  delivery_->close(whole_);
}

void Attempt::advance_storing() {
  const Layout* layout = delivery_->stored();
  if (findings_->pending || layout == nullptr) return;
  context_.delivery.view.note_stored(pulled_at_);
  const StepCheck& step = step_.value();
  const ModuleSet out_of_step = whole_ - step.good;
  for (const unsigned module : out_of_step.members()) {
    why_lacking_.add(module, Reason::out_of_step, step.failures.at(module));
  }
  verdict_ = {.train = train_.train,
              .outcome = (lacking_ | out_of_step).empty() ? Outcome::complete : Outcome::partial,
              .reason = why_lacking_.reason(),
              .attempt = id_,
              .frames = static_cast<std::uint32_t>(
                  assembly_->piece(whole_.members().front()).index.chunks.size()),
              .pieces = std::vector<Digest>(shape_.modules),
              .result = disowned_ ? std::nullopt : findings_->result};
  verdict_.lost_packets = lost_packets_;
  verdict_.detail = why_lacking_.detail();
  verdict_.layout = *layout;
  verdict_.triggered_at = step.triggered_at;
  verdict_.time_quality = step.time_quality;
  for (const unsigned module : out_of_step.members()) {
    verdict_.out_of_step[module] = evidence_.at(module).header;
  }
  for (const unsigned module : whole_.members()) {
    const ModulePiece& piece = assembly_->piece(module);
    verdict_.pieces[module] = {static_cast<std::uint32_t>(piece.bytes.size()), piece.crc};
    const PieceKey key = verdict_.key(range_, module_part(module));
    context_.recent.keep({{key, verdict_.pieces[module], verdict_.frames}, piece.bytes});
  }
  release();
  phase_ = Phase::stored;
  context_.delivery.log.note_step(train_, "had it on storage");
}

}  // namespace trainline

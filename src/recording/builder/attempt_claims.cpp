#include "builder/attempt.h"

#include <algorithm>
#include <array>
#include <utility>

namespace trainline {
namespace {

// A front-end that keeps saying "later" has a slow clock or a hung source.
constexpr Duration kLongestLater = 10s;
// A train waits this part of the buffer's time for a front-end that is gone. That lets one which
// has just returned make its links, and leaves time to save the train before it needs a copy.
constexpr int kWaitForTheGone = 3;

}  // namespace

void Attempt::on_outbid(const Outbid& outbid) {
  if (outbid.stored_modules != 0) {
    least_modules_ = std::max<unsigned>(least_modules_, outbid.stored_modules);
    if (shape_.modules - (lacking_ | thinned_).size() < least_modules_) abandon(Reason::none);
    return;
  }
  outbid_until_ = now() + context_.times.lease + lag();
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

void Attempt::tend() {
  if (phase_ >= Phase::stored) return;
  const Config& config = context_.config;
  const ScheduleTimes& times = context_.times;
  if (!redoing_.empty()) context_.compute.probe(Host::Pool::encode);
  if (delivery_->is_making_parity()) context_.compute.probe(Host::Pool::compute);
  const bool computes = !redoing_.empty() || delivery_->is_making_parity() || awaits_stages();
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
  } else if (awaits_stages()) {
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
  at(choice_due());
  if (phase_ <= Phase::pulling) {
    at(started_ + context_.times.takeover + lag());
    at(started_ + context_.times.lease + lag());
    for (const Limit& limit : limits()) at(started_ + limit.age);
    for (const unsigned module : silent_for(context_.times.lease).members()) {
      at(std::max(context_.meter.heard(module), intakes_[module].awaited_since) +
         longest_silence() + context_.delivery.host.lag_of(frontend_node(module)));
    }
  } else {
    at(awaits_stages() ? time : pulled_at_ + storing_time_);
  }
  return next;
}

// A silent front-end may only be paused, and then has the fragment for as long as its buffer lasts.
// If it is cut off from this builder alone, it offers to another, who outbids this one.
Duration Attempt::longest_silence() const {
  return std::max(context_.config.detector.buffer + context_.times.takeover, context_.times.lease);
}

std::array<Attempt::Limit, 6> Attempt::limits() const {
  const Duration buffer = context_.config.detector.buffer;
  const Duration patience = context_.config.recovery.patience + early_;
  // A slow train is old without having waited for anybody.
  const Duration entering = std::max(context_.meter.train_time().value_or(0ns) - buffer / 3, 0ns);
  const Duration longest_asking = asked_again_after_ + buffer + kLongestLater;
  return {{
      {buffer / kWaitForTheGone, context_.frontends.gone(), Reason::frontend_silent},
      {std::min(buffer + entering + context_.times.takeover, patience),
       silent_for(longest_silence()), Reason::frontend_silent},
      {patience, silent_for(context_.times.lease), Reason::frontend_silent},
      {longest_asking, asking_ & delayed_, Reason::not_read_out},
      // One that cannot hear this builder goes on offering other trains.
      {std::min(longest_asking, patience), asking_ - delayed_, Reason::frontend_silent},
      {patience, unsettled(), Reason::no_builder},
  }};
}

// Its promise moves on with its queue. A disk writes in batches, so its queue moves unseen.
Instant Attempt::due() const {
  if (!delivery_ || delivery_->is_cut_off()) return due_;
  const Instant moved = awaits_disks() ? now() : context_.progress.moved_at(train_);
  return std::max(due_, moved + storing_time_ + context_.times.renewal / 2);
}

const Verdict* Attempt::proposal() const {
  return phase_ == Phase::stored && (!is_partial() || !outbid()) ? &verdict_ : nullptr;
}

Instant Attempt::claims_due() const { return claimed_stage_ == stage() ? renew_at_ : Instant{}; }

// A train that only waits for storage, or behind many others, is claimed ever more seldom, so that
// a long wait costs little. One that is outbid must keep asking whether it still is.
std::vector<Claim> Attempt::renew_claims(Duration finish, bool is_queued) {
  const ScheduleTimes& times = context_.times;
  Duration rest = is_partial() ? 0ns : waited() / 2;
  if (is_queued) rest = std::max(times.takeover, 2 * (now() - started_));
  if (is_queued && is_overdue()) rest = std::max(rest, ScheduleTimes::kMemory);
  if (outbid()) rest = std::min(rest, times.takeover);
  renew_at_ = now() + rest;
  claimed_stage_ = stage();
  // It allows for all frames until it has chosen, since a promise that slips is raced.
  if (finish > 0ns) {
    const double beyond_usual =
        (wanted_share(1) - wanted_share(0)) * (1 - context_.meter.usual_share());
    finish += from_seconds(beyond_usual * to_seconds(context_.meter.train_time().value_or(0ns)));
  }

  const ModuleSet unheard = silent_for(times.takeover);
  std::vector<Claim> all(
      shape_.modules, {.train = train_,
                       .stage = *claimed_stage_,
                       .need = Claim::Need::pulling,
                       .copy = is_copy_,
                       .overloaded = most_are_pressed() && stragglers_.empty(),
                       .whole = static_cast<std::uint8_t>(((whole_ | redoing_) - thinned_).size()),
                       .coming = static_cast<std::uint8_t>(
                           ((unsettled() | undecided_) - unheard - thinned_).size()),
                       .finish = finish,
                       .lease = times.lease + rest + lag(),
                       .awaits_disks = awaits_disks()});
  // A front-end that waits for its turn has nothing to send, so it is asked for a sign of life.
  // The head of the line does that for all, since the front-end may only be busy.
  const ModuleSet asking = is_queued ? asking_ : asking_ | silent_for(times.renewal);
  const ModuleSet deaf = is_queued ? silent_for(times.lease) : unheard;
  for (unsigned module = 0; module < shape_.modules; ++module) {
    Claim& claim = all[module];
    claim.assignment = intakes_[module].assignment;
    claim.is_repeat = !asking_.contains(module) || asked_.contains(module);
    if (asking.contains(module)) claim.need = Claim::Need::asking;
    if (deaf.contains(module)) claim.need = Claim::Need::unheard;
    if (whole_.contains(module)) claim.need = Claim::Need::held;
    if (lacking_.contains(module)) claim.need = Claim::Need::lacking;
  }
  asked_ = asking_;
  return all;
}

// Front-ends that have not offered their fragments count only while that is still to be expected.
double Attempt::backlog() const {
  if (phase_ > Phase::pulling) return 0;
  const Duration takeover = context_.times.takeover;
  const double usual = shortlist_ ? context_.meter.usual_share() : 1;
  double fragments = now() - started_ < takeover + lag()
                         ? usual * (asking_ - context_.frontends.gone()).size()
                         : 0;
  const ModuleSet coming = (pulling_ | undecided_) - silent_for(takeover);
  for (unsigned module = 0; module < shape_.modules; ++module) {
    if (!coming.contains(module)) continue;
    const IncomingFragment& fragment = intakes_[module].fragment.value();
    const double left = fragment.wanted() - fragment.received();
    fragments += knows_size_of(module) ? left / intakes_[module].size : usual;
  }
  return fragments / shape_.modules;
}

double Attempt::unstored() const {
  if (phase_ >= Phase::stored || is_standby()) return backlog();
  const double absent =
      phase_ > Phase::pulling
          ? 0
          : static_cast<double>((unsettled() | undecided_).size()) / shape_.modules;
  return backlog() + std::max(0.0, delivery_->unstored() - absent) * wanted_share(0);
}

Duration Attempt::waited() const { return phase_ > Phase::pulling ? now() - pulled_at_ : 0ns; }

bool Attempt::is_overdue() const {
  if (phase_ <= Phase::pulling) return false;
  return now() > due() || (!is_standby() && context_.delivery.view.is_stalled());
}

std::optional<unsigned> Attempt::last_awaited() const {
  if (unsettled().size() != 1 || (whole_ | redoing_ | undecided_).empty()) return std::nullopt;
  return unsettled().members().front();
}

ModuleSet Attempt::silent_for(Duration span) const {
  ModuleSet silent;
  if (now() - started_ <= span) return silent;
  for (const unsigned module : unsettled().members()) {
    if (context_.meter.is_unheard(module, span, intakes_[module].awaited_since)) {
      silent.insert(module);
    }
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

}  // namespace trainline

#include "builder/attempt.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <utility>

namespace trainline {
namespace {

// The detector gave the fragment, but its front-end could not keep it.
constexpr std::array kNotKept{Reason::overload,     Reason::not_read_out,
                              Reason::builder_died, Reason::no_builder,
                              Reason::run_unknown,  Reason::builders_unreachable};

}  // namespace

void Attempt::on_offer(unsigned module, const Offer& offer) {
  stopwatch_.offered_by(module);
  asked_.erase(module);
  if (offer.pressed) pressed_.insert(module);
  if (offer.summary != intakes_[module].summary) {
    intakes_[module].may_have_changed = true;
    if (pulling_.contains(module)) ask_again(module);
  }
  if (!asking_.contains(module) || offer.summary.size == 0 || offer.summary.size >= offer.size ||
      offer.size > IncomingFragment::most_bytes(shape_, trains())) {
    return;
  }
  const std::optional<std::vector<std::uint32_t>> offsets = trains_outside(offer.gaps, trains());
  if (!offsets || offsets->size() != offer.block_evidence.size() + 1) return;
  if (evidence_.has_other_triggers(module, offer, *offsets)) {
    do_without(module, Reason::other_ids);
    advance();
    return;
  }
  for (std::size_t at = 0; at < std::min(offer.recountable.size(), offsets->size()); ++at) {
    const std::uint32_t basis = offer.recountable[at];
    if (basis == 0 || basis == assembly_->train((*offsets)[at]).recipe()->bases[module]) continue;
    context_.delivery.host.send(frontend_node(module), Recount{train_});
    return on_later(module);
  }
  // It can offer the same frames encoded anew, and storage would mix the two. Or it has other
  // trains than the pieces of this attempt say.
  if (Intake& intake = intakes_[module];
      intake.summary != offer.summary || intake.offsets != *offsets) {
    const bool has_changed = !intake.offsets.empty() && intake.offsets != *offsets;
    if (intake.is_handed_on || (has_changed && !steps_.empty())) return abandon(Reason::none);
    intake.fragment.emplace(
        IncomingFragment::Label{train_.train, module, shape_, assembly_->train(0).frames(),
                                *offsets, step_, shortlist_.has_value()},
        offer.summary.size, offer.summary.crc, offer.size);
    intake.summary = offer.summary;
    intake.offsets = *offsets;
    intake.size = offer.size;
    intake.has_summary = intake.was_whole = false;
    intake.to_redo.clear();
    judged_.erase(module);
  }
  intakes_[module].may_have_changed = false;
  if (steps_.empty()) {
    evidence_.offer(module, offer, *offsets);
    missing_.offer(module, offer.gaps);
    std::uint32_t not_kept = 0;
    for (const BlockGap& gap : offer.gaps) note_absence(module, gap, true, not_kept);
    if (std::ranges::any_of(offer.gaps, was_let_go)) thinned_.insert(module);
  }
  asking_.erase(module);
  pulling_.insert(module);
  if (phase_ != Phase::polling) pull(module);
  advance();
}

Bytes Attempt::landing(unsigned module, const FragmentData& data, std::size_t size) {
  if (!context_.grants.expects(frontend_node(module), key(module), data.offset, size)) return {};
  return intakes_[module].fragment.value().landing(size);
}

Pull Attempt::pull_for(unsigned module, const Grant<PullKey>& grant) const {
  return {train_, grant.offset, grant.size,
          intakes_[module].fragment.value().sources({grant.offset, grant.size})};
}

void Attempt::on_data(unsigned module, const FragmentData& data, const Bytes& payload) {
  const Bytes fresh =
      context_.grants.accept(frontend_node(module), key(module), data.offset, payload);
  if (fresh.empty()) return;
  check(phase_ == Phase::pulling && pulling_.contains(module), "granted bytes are being pulled");
  if (data.pressed) pressed_.insert(module);
  Intake& intake = intakes_[module];
  context_.meter.arrived(fresh.size(), intake.size, data.crowded);
  first_bytes_at_ = first_bytes_at_.value_or(now());
  IncomingFragment& fragment = intake.fragment.value();
  switch (fragment.add(fresh)) {
    case IncomingFragment::Progress::more:
      if (fragment.received() == intake.asked_through) ask_for_more(module);
      hand_on_start(module);
      break;
    case IncomingFragment::Progress::whole:
      shortlist_ ? on_wanted_bytes(module) : on_last_bytes(module);
      break;
    case IncomingFragment::Progress::damaged:
      context_.delivery.log.note_incident(
          train_, fmt::format("asked again for module {}, which came damaged", module));
      ask_again(module);
      break;
    case IncomingFragment::Progress::unfit:
      do_without(module, Reason::wrong_readout);
      break;
  }
  advance();
}

void Attempt::note_last_bytes(unsigned module) {
  const Instant before = std::exchange(last_whole_at_, now());
  const Duration long_wait = std::max(ScheduleTimes::kMargin * (before - first_bytes_at_.value()),
                                      context_.times.takeover + lag());
  const bool lags =
      !(whole_ | redoing_).empty() && !delayed_.contains(module) && now() - before > long_wait;
  laggard_ = lags ? std::optional(module) : std::nullopt;
}

void Attempt::on_last_bytes(unsigned module) {
  note_last_bytes(module);
  stop_pulling(module);
  BlockAssembly::Trains trains =
      std::exchange(intakes_[module].fragment, std::nullopt).value().take();
  assembly_->skip_stages_unless_redone(trains);
  if (assembly_->must_redo(trains)) return redo(std::move(trains));
  on_piece(module, std::move(trains));
}

void Attempt::redo(BlockAssembly::Trains trains) {
  const unsigned module = trains.front().summary.module;
  redoing_.insert(module);
  const std::weak_ptr<BlockAssembly> wanted = assembly_;
  const auto go = [wanted, module, train = train_, &context = context_,
                   trains = std::move(trains)] {
    const auto result = std::make_shared<std::optional<BlockAssembly::Trains>>();
    context.delivery.host.offload(
        Host::Pool::encode,
        [result, wanted, work = wanted.lock()->redo(trains)] {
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
void Attempt::on_piece(unsigned module, std::optional<BlockAssembly::Trains> trains) {
  claimed_stage_.reset();
  if (!trains || !assembly_->add(std::move(*trains))) {
    phase_ = Phase::pulling;
    return do_without(module, Reason::no_constants);
  }
  whole_.insert(module);
  judged_.insert(module);
  if (!steps_.empty() && keeps_all_) hand_on(module);
}

void Attempt::on_lack(unsigned module, const Lack& lack, bool is_new) {
  if (!unsettled().contains(module)) return;
  if (make_do_with(module, lack.reason)) return advance();
  const std::optional<std::vector<std::uint32_t>> rest = trains_outside(lack.gaps, trains());
  const std::span<const BlockGap> gaps = std::span(lack.gaps).first(rest ? lack.gaps.size() : 0);
  BlockGap others{.reason = lack.reason, .lost_packets = lack.lost_packets, .detail = lack.detail};
  std::uint32_t not_kept = 0;
  std::uint32_t next = 0;
  const auto note_others_before = [&](std::uint32_t end) {
    if (next < end) note_absence(module, {{next, end - next}, {}, lack.reason}, is_new, not_kept);
  };
  for (const BlockGap& gap : gaps) {
    note_others_before(gap.trains.offset);
    note_absence(module, gap, is_new, not_kept);
    next = gap.trains.offset + gap.trains.count;
  }
  note_others_before(trains());
  do_without(module, std::move(others), gaps);
  advance();
}

// `not_kept` counts the module's trains. A block is not shed for a few of them.
void Attempt::note_absence(unsigned module, const BlockGap& gap, bool is_new,
                           std::uint32_t& not_kept) {
  const Reason reason = gap.reason;
  if (reason == Reason::other_ids) evidence_.note_elsewhere(module, gap.trains);
  if (reason == Reason::overload || reason == Reason::builders_unreachable) pressed_.insert(module);
  // One that has only just started has not fallen behind, and the others' modules are worth saving.
  const bool was_down = is_new && reason == Reason::not_read_out;
  if (std::ranges::count(kNotKept, reason) != 0 && !was_down) not_kept += gap.trains.count;
  if (2 * not_kept > trains()) overflowed_.insert(module);
}

void Attempt::on_later(unsigned module) {
  delayed_.insert(module);
  asked_.erase(module);
}

void Attempt::spare(unsigned module) {
  if (!unsettled().contains(module)) return;
  do_without(module, Reason::frontend_silent);
  advance();
}

void Attempt::on_link(unsigned module, bool up) {
  claimed_stage_.reset();
  if (up) return;
  intakes_[module].may_have_changed = true;
  if (pulling_.contains(module)) ask_again(module);
  on_assign(module, Assignment::lead);
}

void Attempt::pull(unsigned module) {
  ask_for_more(module);
  context_.meter.begin(module);
}

void Attempt::ask_for_more(unsigned module) {
  context_.grants.forget(frontend_node(module), key(module));
  Intake& intake = intakes_[module];
  const IncomingFragment& fragment = intake.fragment.value();
  const bool is_judged = judged_.contains(module);
  intake.is_unsure = is_judged && fragment.received() >= intake.sure_bytes;
  intake.asked_through = is_judged && !intake.is_unsure ? intake.sure_bytes : fragment.wanted();
  context_.grants.want(frontend_node(module), key(module), fragment.received(),
                       intake.asked_through);
}

void Attempt::stop_pulling(unsigned module) {
  if (!pulling_.contains(module)) return;
  pulling_.erase(module);
  if (phase_ == Phase::polling) return;
  context_.grants.forget(frontend_node(module), key(module));
  context_.meter.end(module);
}

void Attempt::ask_again(unsigned module) {
  stop_pulling(module);
  asking_.insert(module);
  asked_.erase(module);
  asked_again_after_ = now() - started_;
}

void Attempt::do_without(unsigned module, Reason reason) {
  do_without(module, {.reason = reason}, {});
}

void Attempt::do_without(unsigned module, BlockGap others, std::span<const BlockGap> gaps) {
  if (make_do_with(module, others.reason)) return;
  stop_pulling(module);
  asking_.erase(module);
  judged_.erase(module);
  lacking_.insert(module);
  missing_.lack(module, std::move(others), gaps);
  delivery_->withdraw(module);
}

void Attempt::hand_on_start(unsigned module) {
  Intake& intake = intakes_[module];
  const IncomingFragment& fragment = intake.fragment.value();
  Bytes so_far = fragment.checked_bytes();
  if (steps_.empty() || !keeps_all_ || so_far.empty() || !assembly_->can_store(*fragment.summary()))
    return;
  intake.is_handed_on = true;
  delivery_->grow(module, std::move(so_far), 0, false);
}

void Attempt::hand_on(unsigned module) {
  const BlockAssembly::Whole& piece = assembly_->piece(module);
  delivery_->grow(module, piece.bytes, piece.crc, true);
}

}  // namespace trainline

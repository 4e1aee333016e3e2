#include "builder/attempt.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/closing_room.h"

namespace trainline {
namespace {

// Its front-end knows that it was not the load that kept a fragment waiting.
constexpr std::array kNoBuilder{Reason::no_builder, Reason::builder_died,
                                Reason::builders_unreachable};

// Each of a block's frames and annexes also says which train it is of.
std::size_t room_for_piece(const RunSettings& settings, TrainKey block) {
  const std::size_t for_offsets = sizeof(std::uint16_t) * settings.shape.frames + 16;
  return largest_piece(settings) * std::max(block.count, 1U) + for_offsets * block.count;
}

bool is_pending(const std::shared_ptr<const Findings>& findings) {
  return findings && findings->pending;
}

}  // namespace

Attempt::Attempt(const Context& context, const Run& run, TrainKey train, bool is_copy)
    : context_(context),
      train_(train),
      range_(run.range_of(train.train)),
      id_(attempt_with(run.tuning_at(run.last_of(train)), context.delivery.host.random())),
      shape_(run.settings.shape),
      is_copy_(is_copy),
      keeps_all_(!run.settings.reworks_pieces()),
      started_(now()),
      early_(std::max<Duration>(
          run.settings.beat.trigger_of(run.last_of(train)) - context.delivery.host.wall(), 0ns)),
      step_(run.step()),
      evidence_(context.config.detector, run, train),
      assembly_(context.analyst.begin(run, train)),
      delivery_(std::make_shared<Delivery>(context.delivery, run.settings,
                                           PieceKey{range_, train.train, id_, {}},
                                           room_for_piece(run.settings, train))),
      asking_(ModuleSet::first(shape_.modules)) {
  intakes_.resize(shape_.modules, {.awaited_since = started_});
  if (run.settings.keep != Keep::all) shortlist_.emplace(trains(), run.settings.frames());
  for (unsigned module = 0; is_copy && module < shape_.modules; ++module) {
    if (context.delivery.host.linked(frontend_node(module))) {
      intakes_[module].assignment = Assignment::standby;
    }
  }
  // Frames that are made to order are of the train that they were made for, and a single train has
  // no gaps. So no answer need be waited for.
  if (!run.settings.has_own_ids() && train.count == 0) settle({{asking_, asking_}});
  delivery_->hold_back(is_standby());
}

void Attempt::on_transfer_ended(unsigned node, const PieceKey& key, bool accepted) {
  if (key.attempt != id_ || phase_ >= Phase::stored) return;
  if (accepted) stopwatch_.acknowledged(node);
  delivery_->on_ended(node, key.part, accepted);
  advance();
}

void Attempt::release() {
  for (const unsigned module : pulling_.members()) stop_pulling(module);
  if (delivery_) delivery_->cancel_transfers();
  delivery_.reset();
  assembly_.reset();
  for (Intake& intake : intakes_) {
    intake.fragment.reset();
    intake.to_redo.clear();
  }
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
    const Reason first = missing_.why_lacking().reason();
    abandon(std::ranges::count(kNoBuilder, first) != 0 ? first : Reason::overload);
  }
  check_step_of_modules();
  if (phase_ == Phase::polling) advance_polling();
  if (shortlist_ && (phase_ == Phase::pulling || phase_ == Phase::processing)) {
    choose();
    // A choice can end the wait for the last answer, and the steps are grounds for the choice.
    if (steps_.empty()) {
      check_step_of_modules();
      if (!steps_.empty()) choose();
    }
  }
  if (phase_ == Phase::pulling) advance_pulling();
  if (phase_ == Phase::processing) advance_processing();
  if (phase_ == Phase::storing) advance_storing();
  stopwatch_.follow(unsettled(), phase_ >= Phase::storing, phase_ == Phase::stored);
}

// It waits for answers only if some front-end is short of room.
void Attempt::advance_polling() {
  const auto is_linked = [&](unsigned module) {
    return context_.delivery.host.linked(frontend_node(module));
  };
  if (!pressed_.empty() && now() - started_ < context_.times.lease + lag() &&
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
  const ModuleCauses& why = missing_.why_lacking();
  const ModuleSet held = whole_ | redoing_;
  if (!(unsettled() | undecided_).empty()) {
    // Full front-ends give an unmeasured builder one train at a time, and would shed the others
    // while it waits for a silent one.
    if (pulling_.empty() && !held.empty() && asking_ == silent_for(context_.times.takeover)) {
      context_.meter.note_train();
    }
    return;
  }
  if (held.empty() || (is_partial() && (held - thinned_).size() < least_modules_)) {
    return abandon(held.empty() ? why.reason() : Reason::none);
  }
  context_.meter.note_train();
  if (!is_copy_) context_.meter.note_modules(held, laggard_);
  phase_ = Phase::processing;
  context_.delivery.log.note_step(
      train_, lacking_.empty()
                  ? "had all modules"
                  : fmt::format("had all modules but {}: {}", fmt::join(lacking_.members(), ", "),
                                explain(Verdict{.reason = why.reason(), .detail = why.detail()})));
  pulled_at_ = now();
  const Duration train_time =
      std::min(context_.meter.train_time().value_or(0ns), pulled_at_ - started_);
  storing_time_ = train_time + ScheduleTimes::kMargin * (context_.times.takeover + lag());
  due_ = pulled_at_ + storing_time_;
}

// Which frames are hits is known only now, so pieces of hits cannot have been streamed.
void Attempt::advance_processing() {
  if (!redoing_.empty() || is_standby() || (is_partial() && outbid())) return;
  check(!whole_.empty(), "a train that is stored has a module");
  phase_ = Phase::storing;
  if (shortlist_) hand_frames_to_assembly();
  findings_.resize(trains());
  for (std::uint32_t offset = 0; offset < trains(); ++offset) {
    if ((whole_ & steps_.at(offset).modules).empty()) continue;
    findings_[offset] =
        context_.analyst.conclude(assembly_->train(offset), whole_ & steps_[offset].good);
  }
  if (!keeps_all_) keep_chosen_frames();
  assembly_->forget_trains();
  std::ranges::copy_if(findings_, std::back_inserter(with_stages_), is_pending);
  delivery_->close(whole_);
}

bool Attempt::awaits_stages() const { return std::ranges::any_of(with_stages_, is_pending); }

void Attempt::advance_storing() {
  const Layout* layout = delivery_->stored();
  if (layout == nullptr || awaits_stages()) return;
  context_.delivery.view.note_stored(pulled_at_);
  give_verdict(*layout);
  for (const unsigned module : whole_.members()) {
    context_.recent.keep({verdict_.info(range_, module_part(module), verdict_.pieces[module]),
                          assembly_->piece(module).bytes});
  }
  release();
  phase_ = Phase::stored;
  context_.delivery.log.note_step(train_, "had it on storage");
}

}  // namespace trainline

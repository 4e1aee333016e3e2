#include "builder/attempt.h"

namespace trainline {
namespace {

constexpr Duration kOutbidLease = 1s;
constexpr Duration kSilentAfter = 1s;
// A front-end that keeps saying "later" has a slow clock or a hung source.
constexpr Duration kLongestLater = 10s;
// In takeover delays. Parking gets its turn before the whole train is handed on.
constexpr unsigned kStuckAfterTakeovers = 3;

// What a front-end may have packed the module's frames against.
PackingReference packing_reference(const Recipe& recipe, unsigned module) {
  if (!recipe.settings.needs_constants()) return {};
  const Piece& constants = recipe.constants.at(module);
  return {constants.bytes, constants.info.digest.crc};
}

}  // namespace

Attempt::Attempt(const Context& context, const Run& run, TrainId train)
    : context_(context),
      train_{run.id, train},
      id_(attempt_with(run.tuning_at(train), context.delivery.host.random())),
      shape_(run.settings.shape),
      started_(now()),
      assembly_(context.analyst.begin(run, train)),
      delivery_(std::make_shared<Delivery>(context.delivery, run.settings,
                                           PieceKey{run.range_of(train), train, id_, {}})),
      keeps_all_(run.settings.keep == Keep::all),
      asking_(ModuleSet::first(shape_.modules)) {
  for (unsigned module = 0; module < shape_.modules; ++module) {
    intakes_.push_back({std::make_shared<FragmentUnpacker>(
        FragmentLabel{train_, module, shape_}, packing_reference(assembly_->recipe(), module))});
  }
}

void Attempt::on_offer(unsigned module, const Offer& offer) {
  if (offer.pressed) pressed_.insert(module);
  if (!asking_.contains(module) || offer.size <= intakes_[module].received) return;
  intakes_[module].size = offer.size;
  asking_.erase(module);
  pulling_.insert(module);
  if (admitted_) pull(module);
  advance();
}

void Attempt::on_data(unsigned module, const FragmentData& data, const Bytes& payload) {
  const NodeId from = frontend_node(module);
  if (!context_.grants.expects(from, train_, data.offset, payload.size())) return;
  context_.grants.arrived(from, train_, payload.size());
  if (data.pressed) pressed_.insert(module);
  Intake& intake = intakes_[module];
  intake.received += payload.size();
  if (intake.received == intake.size) {
    context_.grants.forget(from, train_);
    pulling_.erase(module);
    checking_.insert(module);
  }
  ++queued_;
  context_.queue.push({assembly_, intake.unpacker, module, intake.size, data.offset, payload});
  advance();
}

void Attempt::on_assembled(const FrameQueue::Entry& entry) {
  using Progress = FragmentUnpacker::Progress;
  if (entry.assembly != assembly_) return;
  --queued_;
  const unsigned module = entry.module;
  if (!lacking_.contains(module)) {
    const bool last = entry.progress == Progress::whole;
    if (last) {
      check(checking_.contains(module), "a fragment is whole only once all its bytes have arrived");
      checking_.erase(module);
      whole_.insert(module);
    } else if (entry.progress == Progress::damaged) {
      intakes_[module].received = entry.next_offset;
      checking_.erase(module);
      pulled_at_.reset();
      ask_again(module);
    }
    if (keeps_all_ && (last || !assembly_->is_whole(module))) {
      const PieceWriter& piece = assembly_->piece(module);
      delivery_->grow(module, piece.bytes(), piece.crc(), last);
    }
  }
  advance();
}

void Attempt::on_lack(unsigned module, Reason reason) {
  if (!unsettled().contains(module)) return;
  if (reason == Reason::overload) pressed_.insert(module);
  if (reason == Reason::overload || reason == Reason::not_read_out) overflowed_ = true;
  do_without(module, reason);
  advance();
}

void Attempt::on_unlinked(unsigned module) {
  if (pulling_.contains(module)) ask_again(module);
}

void Attempt::on_outbid(bool stand_down) {
  if (!stand_down) {
    outbid_until_ = now() + kOutbidLease;
  } else if ((whole_ | checking_).empty()) {  // A whole fragment may be the only copy by now.
    abandoned_ = Reason::none;
  }
}

void Attempt::on_transfer_ended(unsigned node, const PieceKey& key, bool accepted) {
  if (key.attempt != id_ || !delivery_) return;
  delivery_->on_ended(node, key.part, accepted);
  advance();
}

void Attempt::tend() {
  if (!delivery_) return;
  const Config& config = context_.config;
  const Duration age = now() - started_;
  // A silent front-end may only be paused, and then has the fragment for as long as its buffer
  // lasts. If it is cut off from this builder alone, it offers to another, who outbids this one.
  ModuleSet overdue;
  if (age > config.detector.buffer + config.recovery.takeover) overdue = silent_for(kSilentAfter);
  if (age > config.detector.buffer + kLongestLater) overdue = overdue | asking_;
  if (age > config.recovery.patience) overdue = unsettled();
  for (const unsigned module : overdue.members()) do_without(module, Reason::frontend_silent);

  if (pulled_at_ && context_.delivery.view.neglected_for(*pulled_at_) > config.recovery.patience) {
    abandoned_ = Reason::no_storage;
  }
  delivery_->tend();
  advance();
}

void Attempt::release() {
  for (const unsigned module : pulling_.members()) {
    context_.grants.forget(frontend_node(module), train_);
  }
  if (delivery_) delivery_->cancel_transfers();
  delivery_.reset();
  assembly_.reset();
  intakes_.clear();
}

std::vector<Claim> Attempt::claims() const {
  const ModuleSet coming =
      whole_ | checking_ | (unsettled() - silent_for(context_.config.recovery.takeover));
  std::vector<Claim> all(shape_.modules, {.train = train_,
                                          .stuck = stuck(),
                                          .overloaded = most_are_pressed(),
                                          .modules = static_cast<std::uint8_t>(coming.size())});
  for (const unsigned module : asking_.members()) all[module].asking = true;
  for (const unsigned module : whole_.members()) all[module].held = true;
  return all;
}

const Verdict* Attempt::proposal() const {
  return verdict_ && (lacking_.empty() || !outbid()) ? &*verdict_ : nullptr;
}

Duration Attempt::waited() const { return pulled_at_ ? now() - *pulled_at_ : 0ns; }

bool Attempt::stuck() const {
  return waited() > context_.config.recovery.takeover * kStuckAfterTakeovers;
}

bool Attempt::behind() const {
  const Config& config = context_.config;
  return now() - started_ > config.detector.buffer / 2 + config.recovery.takeover &&
         !(pulling_ - silent_for(config.recovery.takeover)).empty();
}

bool Attempt::slow() const { return 2 * pulling_.size() > shape_.modules && behind(); }

ModuleSet Attempt::silent_for(Duration span) const {
  ModuleSet silent;
  const Instant since = now() - span;
  for (const unsigned module : unsettled().members()) {
    if (std::max(started_, context_.heard[module]) < since) silent.insert(module);
  }
  return silent;
}

void Attempt::pull(unsigned module) {
  context_.grants.want(frontend_node(module), train_, intakes_[module].received,
                       intakes_[module].size);
}

// When front-ends are short of room, no byte moves until all have said that they keep the train.
void Attempt::admit_if_kept() {
  const bool is_awaited = std::ranges::any_of(asking_.members(), [&](unsigned module) {
    return context_.delivery.host.linked(frontend_node(module));
  });
  if (!pressed_.empty() && is_awaited && now() - started_ < kSilentAfter) return;
  admitted_ = true;
  for (const unsigned module : pulling_.members()) pull(module);
}

void Attempt::ask_again(unsigned module) {
  context_.grants.forget(frontend_node(module), train_);
  pulling_.erase(module);
  asking_.insert(module);
}

void Attempt::do_without(unsigned module, Reason reason) {
  ask_again(module);
  asking_.erase(module);
  lacking_.insert(module);
  if (why_lacking_ == Reason::none) why_lacking_ = reason;
  delivery_->withdraw(module);
}

// Which frames are hits is known only now, so pieces of hits cannot have been streamed.
void Attempt::close() {
  findings_ = context_.analyst.conclude(*assembly_, whole_);
  if (!keeps_all_) {
    assembly_->keep_only(whole_, findings_->hits);
    delivery_->set_frames(findings_->hits.size());
    for (const unsigned module : whole_.members()) {
      const PieceWriter& piece = assembly_->piece(module);
      delivery_->grow(module, piece.bytes(), piece.crc(), true);
    }
  }
  delivery_->close(whole_);
}

void Attempt::advance() {
  if (!delivery_) return;
  if (!findings_) {
    // The shedding rule. When most front-ends are short of room, one that overflows sheds the
    // train for all of them. Otherwise each would drop other trains, and all would be partial.
    if (overflowed_ && most_are_pressed()) abandoned_ = Reason::overload;
    if (abandoned_) return;
    if (!admitted_) admit_if_kept();
    if (!unsettled().empty()) return;
    if ((whole_ | checking_).empty()) abandoned_ = why_lacking_;
    if (abandoned_ || (!lacking_.empty() && outbid())) return;
    if (!pulled_at_) pulled_at_ = now();
    if (queued_ > 0) return;
    close();
  }
  if (findings_->pending || !delivery_->stored()) return;
  context_.delivery.view.note_stored(*pulled_at_);

  verdict_ = {.train = train_.train,
              .outcome = lacking_.empty() ? Outcome::complete : Outcome::partial,
              .reason = why_lacking_,
              .attempt = id_,
              .frames = assembly_->piece(whole_.members().front()).frames(),
              .pieces = std::vector<Digest>(shape_.modules),
              .result = disowned_ ? std::nullopt : findings_->result};
  for (const unsigned module : whole_.members()) {
    const PieceWriter& piece = assembly_->piece(module);
    verdict_->pieces[module] = {static_cast<std::uint32_t>(piece.bytes().size()), piece.crc()};
  }
  abandoned_.reset();
  release();
}

}  // namespace trainline

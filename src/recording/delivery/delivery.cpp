#include "delivery/delivery.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "processing/piece.h"
#include "protocol/closing_room.h"
#include "protocol/survey/present_rule.h"

namespace trainline {
namespace {

// A growing piece is offered in this many steps, unless they would be tiny or follow quickly.
constexpr std::size_t kSteps = 16;
constexpr Duration kShortestStep = 20ms;
// A node is far behind once it has kept a piece waiting this many times as long as any other node
// did.
constexpr int kLagFactor = 3;

}  // namespace

Delivery::Delivery(const Context& context, const RunSettings& settings, PieceKey first,
                   std::optional<std::size_t> piece_bytes)
    : context_(context),
      settings_(context.view.rule_for(settings)),
      first_(first),
      max_piece_(piece_bytes.value_or(largest_piece(settings))),
      number_(turn_number(*context.view.run(first.range.run), first.train)),
      turn_(turn_id(*context.view.run(first.range.run), first.train)) {
  choose_layout();
}

void Delivery::grow(unsigned module, Bytes so_far, std::uint32_t crc, bool whole) {
  const Part part = module_part(module);
  const Instant now = context_.host.now();
  Outgoing& piece = pieces_.try_emplace(part, Outgoing{.stepped = now}).first->second;
  if (!whole &&
      (so_far.size() < piece.offered + step_bytes() || now - piece.stepped < kShortestStep)) {
    return;
  }
  piece.stepped = now;
  piece.offered = so_far.size();
  piece.bytes = std::move(so_far);
  piece.crc = crc;
  piece.whole = whole;
  pass_on(part, piece);
  offer_to_trials(module, piece);
  if (!whole) extend_parity();
}

std::size_t Delivery::step_bytes() const {
  return std::max(context_.config.network.port_queue_bytes / 4, max_piece_ / kSteps);
}

void Delivery::pass_on(Part part, Outgoing& piece) {
  for (const unsigned node : piece.sending.members()) offer(node, part, piece);
  send_due(part, piece);
}

// The parity so far may include the module, so it is begun again.
void Delivery::withdraw(unsigned module) {
  withdrawn_.insert(module);
  parity_ = GrowingParity(max_piece_);
  std::erase_if(pieces_, [&](const auto& entry) {
    const Part part = entry.first;
    if (part != module_part(module) && part.kind != Part::Kind::parity) return false;
    for (const unsigned node : entry.second.sending.members()) {
      context_.sender.cancel(node, key(part));
    }
    return true;
  });
}

void Delivery::hold_back(bool held) {
  if (std::exchange(held_back_, held) == held) return;
  if (held) return stop_sending();
  sending_since_ = context_.host.now();
  choose_layout();
  for (auto& [part, piece] : pieces_) send_due(part, piece);
}

void Delivery::close(ModuleSet present) {
  present_ = present;
  sending_since_ = context_.host.now();
  extend_parity();
}

void Delivery::on_ended(unsigned node, Part part, bool accepted) {
  const auto found = pieces_.find(part);
  if (found == pieces_.end()) return;
  found->second.sending.erase(node);
  if (accepted) {
    refusals_.erase(node);
  } else {
    const Instant now = context_.host.now();
    auto& [first, last] = refusals_[node];
    if (now - std::exchange(last, now) > time_to_answer(node)) first = now;
  }
  if (!accepted || !found->second.whole) return;
  found->second.acknowledged.insert(node);
  acknowledged_at_ = context_.host.now();
  longest_wait_ = std::max(longest_wait_, acknowledged_at_ - found->second.offered_at);
}

void Delivery::forget_acknowledgements(unsigned node) {
  for (Outgoing& piece : pieces_ | std::views::values) piece.acknowledged.erase(node);
}

void Delivery::tend() {
  if (held_back_) return;
  StorageView& view = context_.view;
  StorageSet sending;
  for (const auto& [part, piece] : pieces_) sending = sending | piece.sending;
  view.await(sending);

  const StorageSet before = layouts_.empty() ? StorageSet{} : layouts_.back().nodes();
  const StorageSet needed = present_ && !layouts_.empty() ? owing(layouts_.back()) : before;
  const StorageTable* advice = table();
  const StorageSet relieved =
      advice != nullptr && advice->revision != revision_ ? advice->relieved : StorageSet{};
  const StorageSet lost = needed - (view.with_room() - view.silent() - refusing());
  const bool lags = lost.empty() && have_fallen_behind(needed);
  if (lags) behind_ = behind_ | needed;
  if (layouts_.empty() || lags || !lost.empty() || !(needed & relieved).empty()) {
    choose_layout();
    const StorageSet left = layouts_.empty() ? before : before - layouts_.back().nodes();
    note_parking(left & view.silent(), "was silent");
    note_parking(left - view.linked(), "had no link");
    note_parking(left & (view.linked() - view.with_room()), "was full");
    note_parking(left & refusing() & (view.with_room() - view.silent()), "refused them");
    note_parking((left - lost) & (behind_ | relieved), "lagged behind the others");
  }
  for (auto& [part, piece] : pieces_) send_due(part, piece);
}

void Delivery::cancel_transfers() {
  stop_sending();
  pieces_.clear();
  layouts_.clear();
}

void Delivery::stop_sending(const std::function<bool(Part, unsigned)>& is_over) {
  for (auto& [part, piece] : pieces_) {
    for (const unsigned node : piece.sending.members()) {
      if (!is_over(part, node)) continue;
      piece.sending.erase(node);
      context_.sender.cancel(node, key(part));
    }
  }
}

void Delivery::stop_sending() {
  stop_sending([](Part /*part*/, unsigned /*node*/) { return true; });
}

double Delivery::unstored() const {
  const std::size_t all =
      settings_.shape.modules + (layouts_.empty() ? 0 : layouts_.back().parity.size());
  const std::size_t done = std::ranges::count_if(
      pieces_, [](const auto& it) { return !it.second.acknowledged.empty(); });
  return 1 - static_cast<double>(std::min(done, all)) / static_cast<double>(all);
}

bool Delivery::is_cut_off() const {
  return !meets_floor(settings_, context_.view.linked() - context_.view.silent());
}

bool Delivery::has_no_way_round() const {
  if (!present_ || layouts_.empty()) return layouts_.empty();
  const StorageView& view = context_.view;
  const StorageSet late = owing(layouts_.back());
  return !may_spare(behind_ | late, view.with_room() - view.silent() - refusing()) ||
         2 * late.size() > layouts_.back().nodes().size();
}

bool Delivery::awaits_disks() const {
  if (!present_ || layouts_.empty() || making_parity_) return false;
  const StorageSet lagging = context_.view.with_lagging_disks() - refusing();
  if (lagging.empty() || !(owing(layouts_.back()) - lagging).empty()) return false;
  const StorageSet used = layouts_.back().nodes();
  return 2 * (used & lagging).size() > used.size() || has_no_way_round();
}

const Layout* Delivery::stored() const {
  if (!present_) return nullptr;
  const auto whole =
      std::ranges::find_if(layouts_, [&](const Layout& layout) { return owing(layout).empty(); });
  return whole == layouts_.end() ? nullptr : &*whole;
}

PieceKey Delivery::key(Part part) const {
  return {first_.range, first_.train, first_.attempt, part};
}

// The nodes that have yet to acknowledge one of their pieces in this layout.
StorageSet Delivery::owing(const Layout& layout) const {
  StorageSet nodes;
  const auto count = [&](Part part, unsigned node) {
    const auto piece = pieces_.find(part);
    if (piece == pieces_.end() || !piece->second.acknowledged.contains(node)) nodes.insert(node);
  };
  for (const unsigned module : present_.value().members()) {
    count(module_part(module), layout.modules[module]);
  }
  for (unsigned row = 0; row < layout.parity.size(); ++row) {
    count(parity_part(row), layout.parity[row]);
  }
  return nodes;
}

// A program's track goes by the table of its run.
const StorageTable* Delivery::table() const {
  const Run* run =
      context_.view.run(settings_.source ? main_of(first_.range.run) : first_.range.run);
  return run == nullptr ? nullptr : run->table_at(run->cell_first(first_.train));
}

// Nodes that are only slow are not left out if the train would then survive less. Whether they are
// slow or hang, the coordinator knows: its table settles for less only if they do no work.
bool Delivery::may_spare(StorageSet slow, StorageSet nodes) const {
  if (slow.empty()) return meets_floor(settings_, nodes);
  const StorageTable* advice = table();
  return can_stand_for(settings_, nodes - slow, nodes) ||
         (advice != nullptr && can_stand_for(settings_, nodes - slow, nodes_of(*advice)));
}

// A piece that is on its way to a sound node stays there.
Layout Delivery::wanted_layout(StorageSet nodes) const {
  const StorageTable* advice = table();
  if (advice == nullptr) return lay_out(settings_, nodes, turn_);
  Layout layout = advice->layout_of(number_);
  const StorageSet resting = advice->relieved - layout.nodes();
  if (may_spare(resting, nodes)) nodes = nodes - resting;
  const StorageSet sound = nodes - advice->relieved;
  if (const RunId id = first_.range.run; settings_.source) {
    layout = {.modules = {layout.modules[track_index(id) % layout.modules.size()]}};
  }
  for (const Part part : pieces_ | std::views::keys) {
    const auto sent = layouts_.empty() ? std::nullopt : layouts_.back().node_of(part);
    if (!sent || !sound.contains(*sent) || !layout.node_of(part)) continue;
    (part.kind == Part::Kind::parity ? layout.parity : layout.modules)[part.index] = *sent;
  }
  return fit_to(settings_, std::move(layout), nodes, sound, turn_);
}

Duration Delivery::time_to_answer(unsigned node) const {
  return context_.config.recovery.takeover + context_.host.lag_of(storage_node(node));
}

// A node may refuse for a moment because it has not yet heard of the run, or once because
// a transfer has stood still.
StorageSet Delivery::refusing() const {
  StorageSet nodes;
  for (const auto& [node, refusals] : refusals_) {
    if (refusals.last - refusals.first > time_to_answer(node)) nodes.insert(node);
  }
  return nodes;
}

// A slow node is spared the pieces that it no longer owes. A silent one may yet be the quicker way.
void Delivery::choose_layout() {
  StorageSet nodes = context_.view.preferred(settings_);
  const StorageTable* advice = table();
  // Where one node refuses, others that the table leaves out may do so too.
  const bool is_wary = advice != nullptr && !refusing().empty();
  if (meets_floor(settings_, nodes - refusing())) nodes = nodes - refusing();
  const StorageSet advised = advice == nullptr ? nodes : nodes_of(*advice);
  for (const StorageSet avoided : {behind_, is_wary ? nodes - advised : StorageSet{},
                                   nodes_without_a_disk(context_.config, settings_, advised)}) {
    if (may_spare(avoided, nodes)) nodes = nodes - avoided;
  }
  if (!meets_floor(settings_, nodes)) return;
  if (advice != nullptr) revision_ = advice->revision;
  const Layout layout = wanted_layout(nodes);
  if (!layouts_.empty() && layout == layouts_.back()) return;
  std::erase(layouts_, layout);
  layouts_.push_back(layout);
  sending_since_ = context_.host.now();
  const StorageSet slow = behind_ | (advice == nullptr ? StorageSet{} : advice->relieved);
  stop_sending([&](Part part, unsigned node) {
    return slow.contains(node) && layout.node_of(part) != node;
  });
  extend_parity();
}

// For when no table comes. If the nodes that have finished were slow too, storage is overloaded,
// and parking would only add bytes. So would parking a second time, which is a last resort.
bool Delivery::have_fallen_behind(StorageSet nodes) const {
  if (!present_ || making_parity_ || nodes.empty() ||
      2 * nodes.size() > std::max(2U, layouts_.back().nodes().size())) {
    return false;
  }
  const RecoveryConfig& recovery = context_.config.recovery;
  const Duration usual = ScheduleTimes::kMargin * context_.view.storing_time();
  const Duration longest = recovery.patience / 2;
  const Duration cost =
      behind_.empty() ? std::min(std::max(kLagFactor * longest_wait_, usual), longest) : longest;
  return context_.host.now() - std::max(acknowledged_at_, sending_since_) >
         std::max(cost, ScheduleTimes::kMargin * (recovery.takeover + context_.host.usual_lag()));
}

// The modules take turns, so that the spare pieces come as real ones would.
void Delivery::offer_to_trials(unsigned module, const Outgoing& piece) {
  const StorageTable* advice = table();
  if (advice == nullptr || settings_.source || held_back_ || piece.bytes.empty()) return;
  for (const unsigned node : advice->trial_turns | std::views::keys) {
    if ((module + number_) % settings_.shape.modules >= advice->trial_pieces(node, number_) ||
        !context_.host.linked(storage_node(node))) {
      continue;
    }
    const PieceInfo info{.key = {first_.range, first_.train, kTrialAttempt, parity_part(module)},
                         .digest = {static_cast<std::uint32_t>(piece.bytes.size()), piece.crc}};
    context_.sender.offer(node, {info, max_piece_, piece.whole}, piece.bytes);
  }
}

void Delivery::note_parking(StorageSet nodes, std::string_view cause) const {
  if (nodes.empty()) return;
  context_.view.note_parking();
  for (const unsigned node : nodes.members()) {
    context_.log.note_incident(
        {first_.range.run, first_.train, block_.count},
        fmt::format("parked the pieces of {}, which {}", node_name(storage_node(node)), cause));
  }
}

void Delivery::send_due(Part part, Outgoing& piece) {
  if (held_back_ || layouts_.empty() || piece.bytes.empty()) return;
  const std::optional<unsigned> node = layouts_.back().node_of(part);
  if (!node || (piece.sending | piece.acknowledged).contains(*node) ||
      !context_.host.linked(storage_node(*node))) {
    return;
  }
  piece.sending.insert(*node);
  offer(*node, part, piece);
}

void Delivery::offer(unsigned node, Part part, Outgoing& piece) {
  piece.offered_at = context_.host.now();
  const PieceInfo info{
      .key = key(part),
      .digest = {static_cast<std::uint32_t>(piece.bytes.size()), piece.crc},
      .frames = frames_,
      .modules = part.kind == Part::Kind::parity && piece.whole ? present_.value() : ModuleSet{},
      .triggered_at = triggered_at_,
      .out_of_step = out_of_step_,
      .block = block_,
      .parity_is_copy = makes_copies(settings_.shape),
      .shed_frames = shed_frames_};
  context_.sender.offer(node, {info, max_piece_, piece.whole}, piece.bytes);
}

std::vector<Bytes> Delivery::module_bytes() const {
  std::vector<Bytes> modules(settings_.shape.modules);
  for (const auto& [part, piece] : pieces_) {
    if (part.kind == Part::Kind::module) modules[part.index] = piece.bytes;
  }
  return modules;
}

// A row is whole only once it is known which modules it covers.
void Delivery::extend_copies() {
  const auto found = pieces_.find(module_part(0));
  if (found == pieces_.end()) return;
  const Outgoing& original = found->second;
  for (unsigned row = 0; row < layouts_.back().parity.size(); ++row) {
    Outgoing& copy = pieces_[parity_part(row)];
    if (copy.whole || (!present_ && copy.bytes.size() == original.bytes.size())) continue;
    copy.bytes = original.bytes;
    copy.crc = original.crc;
    copy.whole = present_.has_value();
    pass_on(parity_part(row), copy);
  }
}

// Parity goes as far as the shortest piece that is still growing.
void Delivery::extend_parity() {
  if (making_parity_ || layouts_.empty() || (held_back_ && !present_)) return;
  if (makes_copies(settings_.shape)) return extend_copies();
  std::size_t end = SIZE_MAX;
  const ModuleSet expected = ModuleSet::first(settings_.shape.modules) - withdrawn_;
  for (const unsigned module : present_.value_or(expected).members()) {
    const auto piece = pieces_.find(module_part(module));
    if (piece == pieces_.end()) return;
    if (!piece->second.whole) end = std::min(end, piece->second.bytes.size());
  }
  const std::shared_ptr<GrowingParity::Step> step = parity_.next_step(
      module_bytes(), layouts_.back().parity.size(), end, present_.has_value(), step_bytes());
  if (!step) return;

  making_parity_ = true;
  context_.host.offload(
      Host::Pool::compute, [step] { step->make(); },
      [step, weak = weak_from_this(), withdrawn = withdrawn_](const std::exception_ptr& error) {
        if (error) std::rethrow_exception(error);  // It has run out of memory.
        const std::shared_ptr<Delivery> self = weak.lock();
        if (!self) return;
        self->making_parity_ = false;
        if (withdrawn == self->withdrawn_) {
          if (step->is_last) self->sending_since_ = self->context_.host.now();
          for (const GrowingParity::Row& row : self->parity_.finish(*step)) {
            Outgoing& piece = self->pieces_[parity_part(row.index)];
            piece.bytes = row.buffer.slice(0, row.made);
            piece.crc = row.crc;
            piece.whole = row.whole;
            self->pass_on(parity_part(row.index), piece);
          }
        }
        self->extend_parity();
      });
}

}  // namespace trainline

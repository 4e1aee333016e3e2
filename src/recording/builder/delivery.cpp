#include "builder/delivery.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "processing/parity.h"
#include "processing/piece.h"

namespace trainline {
namespace {

// A growing piece is offered in this many steps, unless they would be tiny or follow quickly.
constexpr std::size_t kSteps = 16;
constexpr Duration kShortestStep = 20ms;
// A node lags once it has kept a piece waiting this many times as long as any other node did.
constexpr int kLagFactor = 3;

}  // namespace

Delivery::Delivery(const Context& context, const RunSettings& settings, PieceKey first)
    : context_(context),
      settings_(settings),
      first_(first),
      max_piece_(max_piece_bytes(settings.shape)) {
  choose_layout(context_.view.preferred(settings_));
}

void Delivery::grow(unsigned module, Bytes so_far, std::uint32_t crc, bool whole) {
  const Part part = module_part(module);
  const Instant now = context_.host.now();
  Outgoing& piece = pieces_.try_emplace(part, Outgoing{.stepped = now}).first->second;
  const std::size_t smallest_step = context_.config.network.port_queue_bytes / 4;
  if (!whole && (so_far.size() < piece.offered + std::max(smallest_step, max_piece_ / kSteps) ||
                 now - piece.stepped < kShortestStep)) {
    return;
  }
  piece.stepped = now;
  piece.offered = so_far.size();
  piece.bytes = std::move(so_far);
  piece.crc = crc;
  piece.whole = whole;
  for (const unsigned node : piece.sending.members()) offer(node, part, piece);
  send_due(part, piece);
}

void Delivery::withdraw(unsigned module) {
  const auto piece = pieces_.extract(module_part(module));
  if (piece.empty()) return;
  for (const unsigned node : piece.mapped().sending.members()) {
    context_.sender.cancel(storage_node(node), key(piece.key()));
  }
}

void Delivery::hold_back(bool held) {
  if (std::exchange(held_back_, held) == held) return;
  if (held) return stop_sending();
  sending_since_ = context_.host.now();
  choose_layout(context_.view.preferred(settings_));
  for (auto& [part, piece] : pieces_) send_due(part, piece);
}

void Delivery::close(ModuleSet present) {
  present_ = present;
  sending_since_ = context_.host.now();
  make_missing_parity();
}

void Delivery::on_ended(unsigned node, Part part, bool accepted) {
  const auto found = pieces_.find(part);
  if (found == pieces_.end()) return;
  found->second.sending.erase(node);
  if (!accepted || !found->second.whole) return;
  found->second.acknowledged.insert(node);
  acknowledged_at_ = context_.host.now();
  longest_wait_ = std::max(longest_wait_, acknowledged_at_ - found->second.offered_at);
}

void Delivery::tend() {
  if (held_back_) return;
  StorageView& view = context_.view;
  StorageSet sending;
  for (const auto& [part, piece] : pieces_) sending = sending | piece.sending;
  view.await(sending);

  const StorageSet needed = present_ && !layouts_.empty() ? owing(layouts_.back()) : nodes_;
  if (layouts_.empty() || !(needed - (view.with_room() - view.silent())).empty()) {
    const StorageSet before = nodes_;
    choose_layout(view.preferred(settings_));
    const StorageSet left = before - nodes_;
    note_parking(left & view.silent(), "was silent");
    note_parking(left - view.linked(), "had no link");
    note_parking(left & (view.linked() - view.with_room()), "was full");
  } else if (present_) {
    park_laggards(needed);
  }
  for (auto& [part, piece] : pieces_) send_due(part, piece);
}

void Delivery::cancel_transfers() {
  stop_sending();
  pieces_.clear();
  layouts_.clear();
}

void Delivery::stop_sending() {
  for (auto& [part, piece] : pieces_) {
    for (const unsigned node : std::exchange(piece.sending, {}).members()) {
      context_.sender.cancel(storage_node(node), key(part));
    }
  }
}

double Delivery::unstored() const {
  const std::size_t all =
      settings_.shape.modules + (layouts_.empty() ? 0 : layouts_.back().parity.size());
  const std::size_t done = std::ranges::count_if(
      pieces_, [](const auto& it) { return !it.second.acknowledged.empty(); });
  return 1 - static_cast<double>(std::min(done, all)) / static_cast<double>(all);
}

bool Delivery::stored() const {
  return present_ &&
         std::ranges::any_of(layouts_, [&](const Layout& layout) { return owing(layout).empty(); });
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

void Delivery::choose_layout(StorageSet nodes) {
  if (nodes.size() < fewest_nodes(settings_) || nodes == nodes_) return;
  nodes_ = nodes;
  Layout layout = lay_out(settings_, nodes, first_.train);
  std::erase(layouts_, layout);
  layouts_.push_back(std::move(layout));
  sending_since_ = context_.host.now();
  make_missing_parity();
}

// The nodes that use a fair share of this builder's link. They are late because of that link.
StorageSet Delivery::keeping_pace(StorageSet nodes) const {
  double bytes = 0;
  for (const auto& [part, piece] : pieces_) bytes += static_cast<double>(piece.bytes.size());
  const double train_s = to_seconds(context_.meter.train_time().value_or(0ns));
  for (const unsigned node : nodes.members()) {
    const double share = context_.view.rate_of(node) * train_s / bytes;
    if (share * nodes_.size() * kLagFactor < 1) nodes.erase(node);
  }
  return nodes;
}

// The nodes that have finished show what it would cost to send them more. If they were slow too,
// storage is overloaded, and parking would only add bytes.
void Delivery::park_laggards(StorageSet laggards) {
  const bool parity_is_made = parity_rows_ == 0 || pieces_.contains(parity_part(parity_rows_ - 1));
  if (!parity_is_made || laggards.empty() || 2 * laggards.size() > std::max(2U, nodes_.size())) {
    return;
  }
  const RecoveryConfig& recovery = context_.config.recovery;
  const Instant since = std::max(acknowledged_at_, sending_since_);
  const Duration cost = std::min(kLagFactor * longest_wait_, recovery.patience / 2);
  if (context_.host.now() - since < std::max(cost, recovery.takeover)) return;
  laggards = laggards - keeping_pace(laggards);
  if (laggards.empty()) return;
  StorageSet rest = context_.view.preferred(settings_) - laggards;
  if (rest.size() < fewest_nodes(settings_)) rest = context_.view.linked() - laggards;
  if (rest.size() < fewest_nodes(settings_)) return;
  context_.view.avoid(laggards);
  note_parking(laggards, "lagged behind the others");
  choose_layout(rest);
}

void Delivery::note_parking(StorageSet nodes, std::string_view cause) const {
  if (nodes.empty()) return;
  context_.view.note_parking();
  for (const unsigned node : nodes.members()) {
    context_.log.note_incident(
        {first_.range.run, first_.train},
        fmt::format("parked the pieces of {}, which {}", node_name(storage_node(node)), cause));
  }
}

void Delivery::send_due(Part part, Outgoing& piece) {
  if (held_back_ || layouts_.empty() || piece.bytes.empty()) return;
  const Layout& layout = layouts_.back();
  const auto& nodes = part.kind == Part::Kind::parity ? layout.parity : layout.modules;
  if (part.index >= nodes.size()) return;
  const unsigned node = nodes[part.index];
  if ((piece.sending | piece.acknowledged).contains(node) ||
      !context_.host.linked(storage_node(node))) {
    return;
  }
  piece.sending.insert(node);
  offer(node, part, piece);
}

void Delivery::offer(unsigned node, Part part, Outgoing& piece) {
  piece.offered_at = context_.host.now();
  const PieceInfo info{.key = key(part),
                       .digest = {static_cast<std::uint32_t>(piece.bytes.size()), piece.crc},
                       .frames = frames_,
                       .modules = part.kind == Part::Kind::parity ? present_.value() : ModuleSet{}};
  context_.sender.offer(storage_node(node), {info, max_piece_, piece.whole}, piece.bytes);
}

void Delivery::make_missing_parity() {
  if (!present_ || layouts_.empty() || layouts_.back().parity.size() <= parity_rows_) return;
  struct Job {
    std::vector<Bytes> modules;
    std::vector<unsigned> rows;
    std::vector<Outgoing> made;
  };
  const auto job = std::make_shared<Job>();
  job->modules.resize(settings_.shape.modules);
  for (const unsigned module : present_->members()) {
    job->modules[module] = pieces_.at(module_part(module)).bytes;
  }
  job->rows.resize(layouts_.back().parity.size() - parity_rows_);
  std::iota(job->rows.begin(), job->rows.end(), parity_rows_);
  parity_rows_ += job->rows.size();

  context_.host.offload(
      Host::Pool::compute,
      [job] {
        for (const Bytes& row : make_parity(job->modules, job->rows)) {
          job->made.push_back({.bytes = row, .crc = digest_of(row).crc, .whole = true});
        }
      },
      [job, weak = weak_from_this()](const std::exception_ptr& error) {
        check(!error, "parity can be made");
        const std::shared_ptr<Delivery> self = weak.lock();
        if (!self) return;
        self->sending_since_ = self->context_.host.now();
        for (std::size_t i = 0; i < job->rows.size(); ++i) {
          const Part part = parity_part(job->rows[i]);
          self->send_due(part, self->pieces_[part] = std::move(job->made[i]));
        }
      });
}

}  // namespace trainline

#include "storage/constants_supply.h"

#include <algorithm>
#include <utility>

#include "catalog/layout.h"

namespace trainline {
namespace {

// Several times what a healthy node needs for its modules.
Duration patience_for_maker(const Run& dark, StorageSet nodes) {
  constexpr double kRawBytesPerSecond = 100e6;
  constexpr double kSecondsPerTrain = 0.002;
  const Shape& shape = dark.settings.shape;
  const std::size_t modules = (shape.modules + nodes.size() - 1) / nodes.size();
  const double each =
      static_cast<double>(shape.fragment_bytes()) / kRawBytesPerSecond + kSecondsPerTrain;
  return 1s + from_seconds(static_cast<double>(modules * trains_to_read(dark)) * each);
}

}  // namespace

void ConstantsSupply::get(unsigned module, const Placement& placement, Done done) {
  const Run& dark = *catalog_.find(dark_run_);
  const RunSettings rule = rule_of(dark, placement);
  Want& want = wants_[module] = {std::move(done), constants_holders(rule, placement.nodes, module),
                                 lay_out(rule, placement.nodes, TrainId{}).modules[module]};
  if (const Digest digest = dark.constants[module].digest; digest.size != 0) {
    return copy(module, digest, placement.nodes);
  }
  want.patience = patience_for_maker(dark, placement.nodes);
  advance(module);
}

void ConstantsSupply::advance() {
  ModuleSet modules;
  for (const auto& [module, want] : wants_) modules.insert(module);
  for (const unsigned module : modules.members()) {
    if (wants_.contains(module)) advance(module);
  }
}

void ConstantsSupply::advance(unsigned module) {
  const Want& want = wants_.at(module);
  if (want.patience == Duration::max()) return;  // They had been made before it asked.
  const Run* dark = catalog_.find(dark_run_);
  if (dark == nullptr || module >= dark->constants.size()) {
    if (!want.is_computing && !want.is_copying) finish(module, {}, {});
    return;
  }
  const std::vector<unsigned> makers = makers_of(want);
  const auto turn = std::ranges::find(makers, host_.self().index) - makers.begin();
  const Duration each = std::max(want.patience, 2 * own_time_);
  const Duration waited = host_.now() - began_;
  const Digest digest = dark->constants[module].digest;
  if (digest.size != 0 && !want.is_copying && has_room_for(digest.size)) {
    const bool is_from_first = turn != 0 && waited < each;
    return copy(module, digest, is_from_first ? StorageSet::only(makers.front()) : want.holders);
  }
  if (want.is_computing) return;
  if (digest.size == 0 && (turn == 0 || dark->deleted)) {
    making_.insert(module);
    return compute(module);
  }
  // Where all are slow, computing for the others would only make that worse.
  if (making_.empty() && waited >= std::max<std::ptrdiff_t>(turn, 1) * each) compute(module);
}

// The holders that are able to, in their order. The first is the module's home, which usually has
// the dark trains on its own disk.
std::vector<unsigned> ConstantsSupply::makers_of(const Want& want) {
  const Placement* latest = catalog_.placement({dark_run_, RangeKey::kConstants});
  StorageSet able =
      want.holders & reader_.responsive() & (latest == nullptr ? StorageSet{} : latest->nodes);
  able.insert(host_.self().index);
  std::vector<unsigned> makers = able.members();
  std::ranges::rotate(makers, std::ranges::lower_bound(makers, want.home));
  return makers;
}

void ConstantsSupply::copy(unsigned module, Digest digest, StorageSet from) {
  wants_.at(module).is_copying = true;
  reader_.copy(constants_key(dark_run_, module), digest, from,
               [self = shared_from_this(), module](std::optional<Piece> piece) {
                 piece ? self->finish(module, std::move(piece), {}) : self->compute(module);
               });
}

void ConstantsSupply::compute(unsigned module) {
  const auto want = wants_.find(module);
  if (want == wants_.end() || std::exchange(want->second.is_computing, true)) return;
  to_compute_.push_back(module);
  compute_some();
}

std::uint64_t ConstantsSupply::memory_for_each() const {
  const Run* dark = catalog_.find(dark_run_);
  return dark == nullptr ? 0 : memory_to_calibrate(*dark);
}

bool ConstantsSupply::has_room_for(std::uint64_t bytes) const {
  return computing_ == 0 ||
         computing_ * memory_for_each() + bytes <= config_.hall.storage_memory_bytes;
}

void ConstantsSupply::compute_some() {
  while (!to_compute_.empty() && has_room_for(memory_for_each())) {
    const unsigned module = to_compute_.front();
    to_compute_.pop_front();
    if (!wants_.contains(module)) continue;
    ++computing_;
    const auto self = shared_from_this();
    calibrate(host_, config_, catalog_, reader_, dark_run_, module,
              std::bind_front(&ConstantsSupply::on_computed, self, module),
              [self, module] { return self->wants_.contains(module); });
  }
}

// Other gains than they were first made with give other bytes.
void ConstantsSupply::on_computed(unsigned module, std::optional<Calibration> made) {
  --computing_;
  compute_some();
  const Run* dark = catalog_.find(dark_run_);
  const Digest known = dark != nullptr && module < dark->constants.size()
                           ? dark->constants[module].digest
                           : Digest{};
  const auto settle = [self = shared_from_this(), module, made](std::optional<Piece> borrowed) {
    if (borrowed || !made) return self->finish(module, std::move(borrowed), {});
    self->finish(module, made->piece, made->record);
  };
  if (known.size == 0 || !wants_.contains(module) || (made && made->piece.info.digest == known)) {
    return settle(std::nullopt);
  }
  borrower_.borrow({constants_key(dark_run_, module), known}, settle);
}

void ConstantsSupply::finish(unsigned module, std::optional<Piece> piece,
                             std::optional<ModuleConstants> record) {
  if (making_.contains(module)) {
    making_.erase(module);
    own_time_ = host_.now() - began_;
  }
  if (auto want = wants_.extract(module)) want.mapped().done(std::move(piece), std::move(record));
}

}  // namespace trainline

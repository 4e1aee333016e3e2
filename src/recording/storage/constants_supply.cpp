#include "storage/constants_supply.h"

#include <algorithm>
#include <utility>

#include "catalog/layout.h"
#include "storage/calibration.h"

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
  want.compute_at = host_.now() + patience_for_maker(dark, placement.nodes);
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
  if (want.is_computing) return;
  // Where all are slow, computing for the others would only make that worse.
  if (making_.empty() && host_.now() >= std::max(want.compute_at, expected_by_)) {
    return compute(module);
  }
  if (want.is_copying) return;
  const Run* dark = catalog_.find(dark_run_);
  if (dark == nullptr || module >= dark->constants.size()) return finish(module, {}, {});
  const unsigned maker = maker_of(want);
  if (const Digest digest = dark->constants[module].digest; digest.size != 0) {
    if (has_room_for(digest.size)) copy(module, digest, StorageSet::only(maker));
  } else if (maker == host_.self().index || dark->deleted) {
    making_.insert(module);
    compute(module);
  }
}

// The module's home usually has its dark trains on its own disk.
unsigned ConstantsSupply::maker_of(const Want& want) {
  const Placement* latest = catalog_.placement({dark_run_, RangeKey::kConstants});
  StorageSet able =
      want.holders & reader_.responsive() & (latest == nullptr ? StorageSet{} : latest->nodes);
  able.insert(host_.self().index);
  const StorageSet from_home = able - StorageSet::first(want.home);
  return (from_home.empty() ? able : from_home).lowest();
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
    calibrate(host_, config_, catalog_, reader_, dark_run_, module,
              [self = shared_from_this(), module](std::optional<Calibration> made) {
                --self->computing_;
                self->compute_some();
                if (!made) return self->finish(module, {}, {});
                self->finish(module, std::move(made->piece), std::move(made->record));
              });
  }
}

void ConstantsSupply::finish(unsigned module, std::optional<Piece> piece,
                             std::optional<ModuleConstants> record) {
  if (making_.contains(module)) {
    making_.erase(module);
    expected_by_ = host_.now() + (host_.now() - began_);
  }
  if (auto want = wants_.extract(module)) want.mapped().done(std::move(piece), std::move(record));
}

}  // namespace trainline

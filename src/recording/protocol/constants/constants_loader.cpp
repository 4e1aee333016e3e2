#include "protocol/constants/constants_loader.h"

#include <algorithm>
#include <set>

#include "catalog/dark_runs.h"

namespace trainline {
namespace {

constexpr Duration kRetryAfter = 30ms;
constexpr Duration kRetryKeepingAfter = 5s;  // Nothing waits for those.
constexpr unsigned kAtOnce = 8;              // They come from different storage nodes.
constexpr Duration kLongestSilence = 300ms;  // Trains may be waiting.
constexpr Duration kKeepDemanded = 1min;

}  // namespace

void ConstantsLoader::on_tick(RunId also) {
  std::set<RunId> wanted;
  if (also != RunId{}) wanted.insert(also);
  in_use_ = choice_.get();
  if (in_use_ != RunId{}) wanted.insert(in_use_);
  for (const RunId run : catalog_.open_runs(shape_.detector)) {
    const RunSettings& settings = catalog_.find(run)->settings;
    if (settings.shape != shape_) continue;
    if (settings.needs_constants()) wanted.insert(settings.dark_run);
    const Run* measuring = catalog_.find(settings.measured_with);
    if (measuring != nullptr && why_unusable(*measuring).empty()) wanted.insert(measuring->id);
  }
  std::erase_if(sets_, [&](const auto& entry) { return !wanted.contains(entry.first); });
  for (const RunId id : wanted) {
    const Run* dark = catalog_.find(id);
    Set& set = sets_[id];
    if (set.modules.empty() && dark != nullptr && dark->has_constants()) {
      for (unsigned module = 0; module < shape_.modules; ++module) {
        set.modules.push_back({{constants_key(id, module), dark->constants.at(module).digest}, {}});
      }
    }
    if (catalog_.open_runs(shape_.detector).empty() &&
        host_.now() - set.demanded_at > kKeepDemanded) {
      drop_demanded(set);
    }
  }
  lender_.on_tick();
  pass_over_silent_holders();
  load_next();
}

void ConstantsLoader::pass_over_silent_holders() {
  std::vector<Fetch> overdue;
  for (const auto& [key, it] : fetches_) {
    const Instant heard = std::max(it.asked, receiver_->last_heard(storage_node(it.node)));
    if (host_.now() - heard > kLongestSilence && !(it.unasked & reader_.responsive()).empty()) {
      overdue.push_back(it);
    }
  }
  for (const Fetch& it : overdue) {
    ++loading_;
    fetch(it.wanted, it.unasked);
  }
}

void ConstantsLoader::drop_demanded(Set& set) const {
  const ModuleSet staying = modules_ | kept_;
  for (const unsigned module : (set.loaded - staying).members()) set.modules[module].bytes = {};
  set.loaded = set.loaded & staying;
  set.failed = set.for_saving = set.for_viewing = {};
}

const Piece* ConstantsLoader::loaded(const PieceKey& key) const {
  const auto set = sets_.find(key.range.run);
  if (set == sets_.end() || !set->second.loaded.contains(key.part.index)) return nullptr;
  const Piece& piece = set->second.modules[key.part.index];
  return piece.info.key == key ? &piece : nullptr;
}

void ConstantsLoader::demand(RunId dark_run, ModuleSet modules, Use use) {
  const auto found = sets_.find(dark_run);
  if (found == sets_.end()) return;
  Set& set = found->second;
  ModuleSet& demanded = use == Use::saving ? set.for_saving : set.for_viewing;
  set.demanded_at = host_.now();
  if ((modules - demanded).empty()) return;
  demanded = demanded | modules;
  load_next();
}

bool ConstantsLoader::has_failed(RunId dark_run, unsigned module) const {
  const auto found = sets_.find(dark_run);
  return found == sets_.end() || found->second.failed.contains(module);
}

bool ConstantsLoader::is_done() const {
  return loading_ == 0 && std::ranges::all_of(sets_, [this](const auto& entry) {
           const Set& set = entry.second;
           return ((modules_ | set.for_saving | set.for_viewing) - set.loaded).empty();
         });
}

std::size_t ConstantsLoader::bytes() const {
  std::size_t sum = 0;
  for (const auto& [id, set] : sets_) {
    for (const Piece& piece : set.modules) sum += piece.bytes.size();
  }
  return sum;
}

const std::vector<Piece>* ConstantsLoader::find(RunId dark_run) const {
  const auto found = sets_.find(dark_run);
  if (found == sets_.end()) return nullptr;
  const Set& set = found->second;
  return !set.modules.empty() && (modules_ - set.loaded).empty() ? &set.modules : nullptr;
}

void ConstantsLoader::load_next() {
  if (host_.now() < resume_at_) return;
  for (auto& [id, set] : sets_) load_some(id, set, modules_ | set.for_saving, kAtOnce);
  for (auto& [id, set] : sets_) load_some(id, set, set.for_viewing, 1);
  if (host_.now() < resume_keeping_at_) return;
  for (auto& [id, set] : sets_) load_some(id, set, kept_, 1);
}

void ConstantsLoader::load_some(RunId id, Set& set, ModuleSet wanted, unsigned at_once) {
  const Run* dark = catalog_.find(id);
  if ((wanted - set.loaded).empty() || set.modules.empty() || dark == nullptr ||
      !dark->has_constants()) {
    return;
  }
  const StorageSet nodes = dark->placement(RangeKey::kConstants)->nodes;
  for (unsigned tried = 0; tried < shape_.modules && loading_ < at_once; ++tried) {
    const unsigned module = turn_++ % shape_.modules;
    if (!(wanted - set.loaded - set.loading).contains(module)) continue;
    set.loading.insert(module);
    ++loading_;
    load(set.modules[module].info, constants_holders(dark->settings, nodes, module));
  }
}

// The cache is used from the source pool, which a builder has no other work for.
void ConstantsLoader::load(const PieceInfo& wanted, StorageSet holders) {
  if (cache_ == nullptr) return fetch(wanted, holders);
  struct Lookup {
    std::optional<Bytes> bytes;
    bool must_fetch = false;
  };
  const auto lookup = std::make_shared<Lookup>();
  host_.offload(
      Host::Pool::source,
      [lookup, wanted, cache = cache_] {
        lookup->bytes = cache->find(wanted.key, wanted.digest);
        lookup->must_fetch = !lookup->bytes && cache->volunteer(wanted.key, wanted.digest);
      },
      [=, this](const std::exception_ptr& error) {
        if (error || lookup->must_fetch) {
          fetch(wanted, holders);
        } else {
          finish(wanted, lookup->bytes);
        }
      });
}

void ConstantsLoader::fetch(const PieceInfo& wanted, StorageSet holders) {
  if (const auto able = (holders & reader_.responsive()).members(); receiver_ && !able.empty()) {
    const unsigned node = able[host_.random() % able.size()];
    fetches_[wanted.key] = {wanted, node, holders - StorageSet::only(node), host_.now()};
    holders = StorageSet::only(node);
  }
  reader_.copy(wanted.key, wanted.digest, holders, [=, this](std::optional<Piece> fetched) {
    fetches_.erase(wanted.key);
    if (!fetched) {
      const auto set = sets_.find(wanted.key.range.run);
      if (set != sets_.end()) set->second.failed.insert(wanted.key.part.index);
      resume_keeping_at_ = host_.now() + kRetryKeepingAfter;
      return finish(wanted, std::nullopt);
    }
    if (cache_ == nullptr) return finish(wanted, fetched->bytes);
    // If the cache cannot take them, as on a full disk, this builder keeps its own copy.
    const auto piece = std::make_shared<Piece>(std::move(*fetched));
    host_.offload(
        Host::Pool::source,
        [piece, cache = cache_] {
          cache->put(*piece);
          piece->bytes = cache->find(piece->info.key, piece->info.digest).value_or(piece->bytes);
        },
        [=, this](const std::exception_ptr& /*error*/) { finish(wanted, piece->bytes); });
  });
}

void ConstantsLoader::finish(const PieceInfo& wanted, const std::optional<Bytes>& bytes) {
  --loading_;
  const unsigned module = wanted.key.part.index;
  const auto set = sets_.find(wanted.key.range.run);
  if (set != sets_.end()) set->second.loading.erase(module);
  if (!bytes || set == sets_.end() || set->second.modules.empty() ||
      set->second.modules[module].info.digest != wanted.digest) {
    resume_at_ = host_.now() + kRetryAfter;
    return;
  }
  if (!set->second.loaded.contains(module)) set->second.modules[module].bytes = *bytes;
  set->second.failed.erase(module);
  set->second.loaded.insert(module);
  load_next();
}

}  // namespace trainline

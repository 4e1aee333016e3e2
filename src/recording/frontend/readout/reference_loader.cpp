#include "frontend/readout/reference_loader.h"

namespace trainline {
namespace {

constexpr Duration kTickWhileFetching = 20ms;
constexpr Duration kRetryAfter = 500ms;

}  // namespace

ReferenceLoader::ReferenceLoader(Host& host, const Config& config, const Catalog& catalog)
    : host_(host),
      catalog_(catalog),
      shape_(config.detector.shape),
      module_(host.self().index),
      receiver_(host, config.network, 0),
      reader_(host, receiver_, config.hall.storage) {}

void ReferenceLoader::on_message(NodeId storage, const Message& message, const Bytes& payload) {
  if (!reader_.on_message(storage, message)) receiver_.on_message(storage, message, payload);
}

void ReferenceLoader::on_link(NodeId peer, bool up) {
  receiver_.on_link(peer, up);
  reader_.on_link(peer, up);
}

Duration ReferenceLoader::on_tick() {
  receiver_.on_tick();
  reader_.on_tick();
  const std::map<RunId, Digest> digests = wanted();
  std::erase_if(loaded_, [&](const auto& entry) {
    const auto found = digests.find(entry.first);
    return found == digests.end() || found->second != entry.second.info.digest;
  });
  for (const auto& [dark, digest] : digests) {
    if (loaded_.contains(dark)) continue;
    if (!fetching_ && host_.now() >= resume_at_) fetch(*catalog_.find(dark));
    return fetching_ ? kTickWhileFetching : kRetryAfter;
  }
  return fetching_ ? kTickWhileFetching : Duration::max();
}

PackingReference ReferenceLoader::for_run(const Run& run) const {
  const Run* dark = with_constants(run.settings.dark_run);
  if (!run.settings.needs_constants() || dark == nullptr) return {};
  const auto found = loaded_.find(dark->id);
  if (found == loaded_.end()) return {};
  const auto& [info, bytes] = found->second;
  if (info.digest != dark->constants[module_].digest) return {};
  return {bytes, info.digest.crc};
}

RunId ReferenceLoader::newest_loaded() const {
  return loaded_.empty() ? RunId{} : loaded_.rbegin()->first;
}

// Those of the open runs, and those that the next run will use.
std::map<RunId, Digest> ReferenceLoader::wanted() const {
  std::map<RunId, Digest> digests;
  const auto want = [&](RunId id) {
    if (const Run* dark = with_constants(id)) digests[id] = dark->constants[module_].digest;
  };
  want(choice_.get());
  for (const RunId id : catalog_.open_runs()) {
    const RunSettings& settings = catalog_.find(id)->settings;
    if (settings.needs_constants()) want(settings.dark_run);
  }
  return digests;
}

const Run* ReferenceLoader::with_constants(RunId dark_run) const {
  const Run* dark = catalog_.find(dark_run);
  return dark != nullptr && dark->has_constants() && dark->settings.shape == shape_ ? dark
                                                                                    : nullptr;
}

void ReferenceLoader::fetch(const Run& dark) {
  fetching_ = true;
  const StorageSet nodes = dark.placement(RangeKey::kConstants)->nodes;
  reader_.copy(constants_key(dark.id, module_), dark.constants[module_].digest,
               constants_holders(dark.settings, nodes, module_),
               [this, id = dark.id](std::optional<Piece> piece) {
                 fetching_ = false;
                 if (piece) {
                   loaded_[id] = std::move(*piece);
                 } else {
                   resume_at_ = host_.now() + kRetryAfter;
                 }
               });
}

}  // namespace trainline

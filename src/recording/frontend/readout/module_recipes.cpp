#include "frontend/readout/module_recipes.h"

#include <algorithm>

#include "protocol/constants/recipes.h"

namespace trainline {
namespace {

constexpr Duration kTickWhileLoading = 20ms;
constexpr std::size_t kMostEncoders = 4;  // Two runs or tunings, each judged and unjudged.

}  // namespace

ModuleRecipes::ModuleRecipes(Host& host, const Config& config, const Catalog& catalog)
    : config_(config),
      catalog_(catalog),
      module_(host.self().index),
      receiver_(host, config.network, 0),
      reader_(host, receiver_, config.hall.storage),
      constants_(host, catalog, reader_, nullptr, config.detector.shape, ModuleSet::only(module_),
                 &receiver_) {}

void ModuleRecipes::on_message(NodeId storage, const Message& message, const Bytes& payload) {
  if (constants_.lender().on_message(storage, message)) return;
  if (!reader_.on_message(storage, message)) receiver_.on_message(storage, message, payload);
}

void ModuleRecipes::on_link(NodeId peer, bool up) {
  receiver_.on_link(peer, up);
  reader_.on_link(peer, up);
  constants_.lender().on_link(peer, up);
}

Duration ModuleRecipes::on_tick() {
  receiver_.on_tick();
  reader_.on_tick();
  constants_.on_tick();
  last_.reset();
  if (catalog_.open_runs_of_all_detectors().empty()) encoders_.clear();
  return constants_.is_done() ? Duration::max() : kTickWhileLoading;
}

std::shared_ptr<const ModuleEncoder> ModuleRecipes::encoder_for(TrainKey train, bool is_behind) {
  const Run* run = catalog_.find(train.run);
  if (run == nullptr) return nullptr;
  const std::vector<Piece>* loaded = constants_.find(dark_run_for(run->settings));
  const Piece* own = loaded == nullptr ? nullptr : &loaded->at(module_);
  const Question question{catalog_.index(), run, &run->tuning_at(train.train), own, is_behind};
  if (!last_ || last_->first != question) last_ = {question, find_encoder(question)};
  return last_->second;
}

std::shared_ptr<const ModuleEncoder> ModuleRecipes::find_encoder(const Question& question) {
  const Run* const run = question.run;
  const Piece* const own = question.constants;
  ModuleRecipe recipe =
      recipe_for(run->settings, *question.tuning, module_,
                 own == nullptr ? std::nullopt : std::optional(own->info.digest.crc));
  // Stages are given corrected ADU, so their builders decode and correct every frame anyway.
  const bool is_for_stages = !config_.processing.stages.empty();
  const bool measures = own != nullptr || run->settings.shape.counts_photons;
  if (measures ? question.is_behind || is_for_stages : run->settings.needs_constants()) {
    recipe = recipe.unjudged();
  }
  const auto known =
      std::ranges::find_if(encoders_, [&](const auto& it) { return it->recipe() == recipe; });
  if (known != encoders_.end()) return *known;
  if (encoders_.size() == kMostEncoders) encoders_.pop_back();
  return encoders_.emplace_front(
      std::make_shared<ModuleEncoder>(std::move(recipe), own == nullptr ? Bytes{} : own->bytes));
}

}  // namespace trainline

#pragma once

#include <deque>
#include <memory>

#include "processing/module/module_encoder.h"
#include "protocol/constants/constants_loader.h"

namespace trainline {

// Keeps this module's constants loaded, and says how each train is encoded. Nothing waits for the
// constants: until they are here, frames go on without loss and unjudged, and their builder
// finishes the work.
class ModuleRecipes {
 public:
  ModuleRecipes(Host& host, const Config& config, const Catalog& catalog);

  void on_message(NodeId storage, const Message& message, const Bytes& payload);
  void on_link(NodeId peer, bool up);
  // Returns the time until it needs another tick.
  Duration on_tick();
  [[nodiscard]] ConstantsLoader& constants() { return constants_; }

  // Null if the catalog no longer has the run. If the front-end `is_behind`, it leaves all the work
  // that it can to the builder.
  [[nodiscard]] std::shared_ptr<const ModuleEncoder> encoder_for(TrainKey train, bool is_behind);

 private:
  // All that a recipe depends on, between two ticks.
  struct Question {
    std::uint64_t catalog_index = 0;
    const Run* run = nullptr;
    const Tuning* tuning = nullptr;
    const Piece* constants = nullptr;
    bool is_behind = false;
    bool operator==(const Question&) const = default;
  };

  std::shared_ptr<const ModuleEncoder> find_encoder(const Question& question);

  const Config& config_;
  const Catalog& catalog_;
  unsigned module_;
  PieceReceiver receiver_;
  RangeReader reader_;
  ConstantsLoader constants_;
  std::deque<std::shared_ptr<const ModuleEncoder>> encoders_;  // The newest first.
  std::optional<std::pair<Question, std::shared_ptr<const ModuleEncoder>>> last_;
};

}  // namespace trainline

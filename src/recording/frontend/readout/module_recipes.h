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
  const Config& config_;
  const Catalog& catalog_;
  unsigned module_;
  PieceReceiver receiver_;
  RangeReader reader_;
  ConstantsLoader constants_;
  std::deque<std::shared_ptr<const ModuleEncoder>> encoders_;  // The newest first.
};

}  // namespace trainline

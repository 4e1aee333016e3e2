#pragma once

#include <functional>
#include <set>
#include <utility>

#include "frontend/dispatch/fragment_buffer.h"
#include "frontend/readout/module_recipes.h"

namespace trainline {

// Counts cannot be measured again with another tuning. So on a builder's word, this puts a lossless
// encoding of their raw frames in their place.
class Recounter {
 public:
  // Is called when a fragment has changed.
  using Done = std::function<void(TrainKey, Fragment&)>;

  Recounter(Host& host, ModuleRecipes& recipes, FragmentBuffer& buffer, Done done)
      : host_(host), recipes_(recipes), buffer_(buffer), done_(std::move(done)) {}

  void begin(TrainKey block);

 private:
  struct Job;

  void finish(TrainKey block, Job& job);

  Host& host_;
  ModuleRecipes& recipes_;
  FragmentBuffer& buffer_;
  Done done_;
  std::set<TrainKey> under_way_;
};

}  // namespace trainline

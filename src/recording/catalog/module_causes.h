#pragma once

#include <string>
#include <vector>

#include "catalog/verdict.h"

namespace trainline {

// To a module that missed a trigger it seems that there was none, but the others have the train.
inline Reason in_saved_train(Reason reason) {
  return reason == Reason::id_skipped || reason == Reason::no_trigger ? Reason::missed_trigger
                                                                      : reason;
}

// Why a train lacks each of its missing modules.
class ModuleCauses {
 public:
  void add(unsigned module, Reason reason, const std::string& detail = {});

  // These two are for the verdict. The reason is the first that was added. If there are others, the
  // detail says which modules each covers.
  [[nodiscard]] Reason reason() const { return causes_.empty() ? Reason::none : causes_[0].reason; }
  [[nodiscard]] std::string detail() const;

 private:
  struct Cause {
    Reason reason = Reason::none;
    std::string detail;  // The first that came with it.
    ModuleSet modules;
  };

  std::vector<Cause> causes_;
};

}  // namespace trainline

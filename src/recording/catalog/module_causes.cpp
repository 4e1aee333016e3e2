#include "catalog/module_causes.h"

#include <fmt/format.h>

#include <algorithm>

namespace trainline {

void ModuleCauses::add(unsigned module, Reason reason, const std::string& detail) {
  const auto known = std::ranges::find(causes_, reason, &Cause::reason);
  Cause& cause = known != causes_.end() ? *known : causes_.emplace_back(Cause{reason});
  if (cause.detail.empty()) cause.detail = detail;
  cause.modules.insert(module);
}

std::string ModuleCauses::detail() const {
  std::vector<std::string> parts;
  for (const Cause& cause : causes_) {
    const std::string modules = fmt::format("module{} {}", cause.modules.size() == 1 ? "" : "s",
                                            fmt::join(cause.modules.members(), ", "));
    if (&cause != &causes_.front()) {
      parts.push_back(fmt::format("for {}, {}", modules, explain(cause.reason)));
    } else if (causes_.size() > 1) {
      parts.push_back("that is for " + modules);
    }
    if (!cause.detail.empty()) parts.push_back(cause.detail);
  }
  return fmt::to_string(fmt::join(parts, "; "));
}

}  // namespace trainline

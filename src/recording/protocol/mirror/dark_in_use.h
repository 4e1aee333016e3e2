#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <variant>

#include "catalog/dark_runs.h"

namespace trainline {

// Remembers which dark run is in use, since finding that out visits every run.
class DarkInUse {
 public:
  DarkInUse(const Catalog& catalog, const Shape& shape) : catalog_(catalog), shape_(shape) {}

  // A change that it is not told of makes it look again.
  void on_command(const Command& command) {
    const auto subject = [](const auto& it) {
      RunId id{};
      if constexpr (requires { it.run; }) id = it.run;
      if constexpr (requires { it.range.run; }) id = it.range.run;
      return id;
    };
    const Run* run = catalog_.find(std::visit(subject, command));
    if (run != nullptr && !run->settings.dark && as_of_ &&
        as_of_->second + 1 == catalog_.changes()) {
      ++as_of_->second;
    }
  }

  // 0 if none is.
  [[nodiscard]] RunId get() const {
    const Version now{catalog_.identity(), catalog_.changes()};
    if (std::exchange(as_of_, now) != now) {
      const Run* dark = dark_in_use(catalog_, shape_);
      known_ = dark == nullptr ? RunId{} : dark->id;
    }
    return known_;
  }

 private:
  using Version = std::pair<std::uint64_t, std::uint64_t>;

  const Catalog& catalog_;
  Shape shape_;
  mutable std::optional<Version> as_of_;
  mutable RunId known_{};
};

}  // namespace trainline

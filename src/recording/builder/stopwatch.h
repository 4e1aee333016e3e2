#pragma once

#include <optional>

#include "catalog/phases.h"
#include "protocol/node.h"

namespace trainline {

// Times the phases of one attempt. Its clock goes on while the builder is paused.
class Stopwatch {
 public:
  Stopwatch(Host& host, unsigned modules);

  void offered_by(unsigned module) { offered_by_ = offered_by_.value_or(module); }
  // After each event. `awaited`: the modules whose bytes are still to come.
  void follow(ModuleSet awaited, bool is_storing, bool is_stored);
  void acknowledged(unsigned storage_node);

  // So far. `least` is as in TrainTimes.
  [[nodiscard]] TrainTimes times(Duration least) const;

 private:
  Host& host_;
  unsigned modules_;
  WallTime began_;
  Instant started_;
  std::optional<unsigned> offered_by_;
  ModuleSet awaited_;  // The last that was not empty.
  std::optional<Instant> had_half_;
  std::optional<Instant> had_all_;
  std::optional<Instant> storing_since_;
  std::optional<Instant> stored_;
  Instant acknowledged_{};
  unsigned last_storage_ = 0;
};

}  // namespace trainline

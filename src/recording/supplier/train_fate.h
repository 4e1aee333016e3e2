#pragma once

#include <cstdint>
#include <string>

namespace trainline {

// What has become of a train that a source's program handed in.
struct TrainFate {
  enum class Kind : std::uint8_t {
    stored,
    not_due,  // A run has the train, but the source's step passes over it.
    no_run,   // No run records this source for this train.
    missing,
    unknown,  // The program gave up before the verdict. The ledger has it.
  };
  Kind kind{};
  std::string cause;  // For the last two.
};

}  // namespace trainline

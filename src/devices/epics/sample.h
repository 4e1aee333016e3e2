#pragma once

#include <memory>
#include <string>

#include "device_sdk/device.h"

namespace trainline::devices::epics {

// What is known of a PV at one moment.
struct Sample {
  bool reached = false;  // Its IOC answered.
  Value value;
  std::string fault;  // If not empty: why `value` cannot be trusted, to follow the PV's name.
  Alarm alarm = Alarm::alarm;
  std::shared_ptr<const LastHeard> source;  // Its IOC, if it is from one.
  std::uint64_t stamp = 0;                  // It changes when the record is processed.

  [[nodiscard]] Value trusted() const { return fault.empty() ? value : Value{}; }
};

inline Sample out_of_reach(std::string fault) { return {.fault = std::move(fault)}; }

// What came of a write, as far as Channel Access tells.
struct Receipt {
  // An IOC says `failed` both of a write that it turned down, and of one that caused an error.
  enum class Kind : std::uint8_t { processed, rejected, failed, lost };
  Kind kind = Kind::processed;
  std::string cause;  // To follow the PV's name.
  Value sent;         // As the PV's own type holds it.
};

}  // namespace trainline::devices::epics

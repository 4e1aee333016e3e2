#pragma once

#include <atomic>
#include <list>

#include "device_sdk/device_class.h"
#include "epics/pv.h"

namespace trainline::devices::epics {

// What the gateway's drivers share: their PVs, and the status and alarm that follow from them.
class PvDriver : public Driver {
 protected:
  explicit PvDriver(Context& device) : device_(device) {}

  // `{n}` in the name stands for the device's number.
  Pv& add(std::string name, Type type, std::string property = {}, bool tells_each_value = false);
  // Ends a constructor. A reachable IOC's values are there when the device leaves INIT.
  void connect();
  // Runs in turn with the driver's calls, after a change that Pv::Use describes.
  virtual void refresh() = 0;
  // Shows the worst alarm, and the first fault or else `note`. Returns how many PVs are reached.
  std::size_t show_health(const std::string& note = {});

  [[nodiscard]] Context& device() const { return device_; }

 private:
  Context& device_;
  std::atomic<bool> refresh_is_due_ = false;
  std::list<Pv> pvs_;
};

// Reads the PV back after a write. Throws Unconfirmed unless it is valid, and holds the value.
void confirm(Pv& pv, const Value& sent, double tolerance = 0);
// Throws std::invalid_argument.
void check_pv_name(const std::string& key, const std::string& name);

Blueprint plain_class(Options& options);
Blueprint motor_record_class(Options& options);

}  // namespace trainline::devices::epics

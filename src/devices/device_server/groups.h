#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "device_sdk/device_class.h"

namespace trainline::devices {

// The properties that every device has, after those of its class.
enum class Common : std::uint8_t { state, status, alarm, locked_by };
inline constexpr std::size_t kCommonProperties = 4;
// The command that every device has.
inline constexpr std::string_view kResetCommand = "reset";

// One [[devices]] table, with its class loaded and its options checked.
struct Group {
  Blueprint blueprint;  // Its schema has the common properties too.
  bool applied_log = false;
  bool starts_with_stored_values = true;  // Not if its hardware keeps them, as an IOC does.
  bool confirms_settings = true;          // No driver starts with a setting that is in doubt.
  bool is_simulated = false;
  std::string definition;
  std::string kind;  // Its class's name, marked if that is one of the simulated classes.

  // Nothing if there is no such property.
  [[nodiscard]] std::optional<std::uint32_t> find(std::string_view property) const;
  [[nodiscard]] std::uint32_t find(Common property) const;
  // Whether it is a reading of real hardware. Its initial value is then only for its driver.
  [[nodiscard]] bool is_measured(std::uint32_t property) const {
    return !is_simulated && property < find(Common::state) &&
           properties()[property].access == Access::read_only;
  }
  [[nodiscard]] const std::vector<Property>& properties() const {
    return blueprint.schema.properties;
  }
};

// What `load_group` gives every class. Options hold only what a device's value can, so a class in
// another language reads their keys from the table itself.
struct TableOptions : Options {
  std::string table_name;
};

// All of a table that its drivers depend on. If it changes, they must be made afresh.
std::string definition_of(const DeviceGroup& table);

// `extra` adds to the built-in classes and to those of the table's plugin.
// Throws std::invalid_argument, naming the table and the cause.
Group load_group(const Config& config, const DeviceGroup& table, const Classes& extra = {});

// These throw as above. The first checks what clients rely on too: names, `server` and `record`.
void check_devices(const Config& config);
// Loads the class of every table that device servers host.
void check_classes(const Config& config);

}  // namespace trainline::devices

#pragma once

#include <nlohmann/json_fwd.hpp>

#include <filesystem>
#include <memory>
#include <string>

#include "config/config.h"
#include "device_sdk/device_class.h"

namespace trainline::devices {

// Drives the devices that the configuration gives to `name`, on threads of its own, for as long as
// it exists. `name` is a device server's, or the `server` of some tables: so any program can host
// devices, with classes that refer to its own objects.
class Server {
 public:
  // Keeps settings and history in `folder`, which it locks. Throws std::invalid_argument for a bad
  // configuration, and std::runtime_error if it cannot start.
  Server(const Config& config, const std::string& name, const std::filesystem::path& folder,
         const Classes& classes = {});
  // Closes the drivers. One that stays blocked for 3 s is left behind, with the server's memory.
  ~Server();

  // Goes on to add the devices that `config` has for it and that it lacks. Those that it drives
  // already are left as they are. It does not block: describe() tells how that ends.
  void reload(const Config& config);

  // Sets "ready", adds to "warnings", and adds figures.
  void describe(nlohmann::json& status);
  // Not empty once another server has been found to hold one of these devices, or the folder
  // to be another's. This one must then be destroyed.
  [[nodiscard]] std::string conflict();

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace trainline::devices

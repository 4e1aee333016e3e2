#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "device_server/deed.h"
#include "device_server/folder_owner.h"
#include "device_server/registry.h"

namespace trainline::devices {

// Keeps two servers from driving one device. A server adds its deeds to the registry, and may drive
// once no earlier deed covers any of its devices. Deeds never expire, so a server that is cut off
// or paused keeps its devices. They go when their holder hands them back, is proved to have ended,
// or is disowned by an operator. It works on a thread of its own, and any thread may call it.
class Tenure {
 public:
  struct Standing {
    enum class Kind : std::uint8_t { waiting, held, denied };
    Kind kind = Kind::waiting;
    std::string cause;  // Unless it is held.
  };

  Tenure(const Config& config, const Directory& directory, const std::string& server,
         Incarnation incarnation, Holder holder, FolderOwner folder);

  // Once held, it stays so, whatever the network does, unless the server is disowned and replaced.
  [[nodiscard]] Standing standing();
  // Claims more devices, once it is held. Returns why they cannot be had for now, or "". Blocks.
  std::string extend(const Directory& directory, std::vector<Directory::Entry> devices);
  // Call when no driver is left, or ever will be. If the registry is out of reach, the deeds stay.
  void hand_back();

 private:
  // Devices that were claimed together.
  struct Claim {
    std::string prefix;  // Of its deeds' keys.
    std::vector<Directory::Entry> devices;
    std::vector<Deed> deeds;
    bool confirmed = false;  // The deeds in the registry are the ones that were found to be first.
  };

  [[nodiscard]] Claim make_claim(std::size_t number, const Directory& directory,
                                 std::vector<Directory::Entry> devices) const;
  void keep(const std::stop_token& stop);
  bool owns_folder();
  // These return what stands in the claim's way, or "". They throw if the registry is out of reach.
  std::string secure(Claim& claim);
  std::string secure_all();
  std::string find_obstacle(const Claim& claim);

  const bool one_machine_;
  const std::string server_;
  const std::string prefix_;  // Of this incarnation's keys.
  const Holder holder_;

  std::mutex registry_mutex_;
  std::vector<Claim> claims_;
  FolderOwner folder_;
  bool folder_checked_ = false;
  Registry registry_;

  std::mutex mutex_;
  std::condition_variable_any wake_;
  Standing standing_;
  std::jthread thread_;
};

// Removes the deeds of every server of this name, on an operator's word that none is running.
// False if it had none. Throws std::runtime_error if no control node confirms it.
bool disown(const Config& config, const std::string& server);

}  // namespace trainline::devices

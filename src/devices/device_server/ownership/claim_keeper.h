#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "device_server/ownership/claim.h"
#include "device_server/ownership/folder_owner.h"
#include "device_server/ownership/registry.h"

namespace trainline::devices {

// Keeps two servers from driving one device. A server adds its claims to the registry, and may
// drive once no earlier claim covers any of its devices. Claims never expire, so a server that is
// cut off or paused keeps its devices. They go when their holder hands them back, is proved to have
// ended, or is disowned by an operator. It works on a thread of its own, and any thread may call
// it.
class ClaimKeeper {
 public:
  struct Status {
    enum class Kind : std::uint8_t { waiting, held, denied };
    Kind kind = Kind::waiting;
    std::string cause;  // Unless it is held.
  };

  // `takes_over` if an operator has removed the folder's owner.
  ClaimKeeper(const Config& config, const Directory& directory, const std::string& server,
              Incarnation incarnation, ProcessIdentity holder, FolderOwner folder, bool takes_over);

  // Once held, it stays so, whatever the network does, unless the server is disowned and replaced.
  [[nodiscard]] Status status();
  // A folder that is taken over gets its owner only by this call, so that a start which fails
  // earlier leaves the takeover to the next. Call once it is held. Throws std::runtime_error.
  void finish_takeover();
  // Claims more devices, once it is held. Returns why they cannot be had for now, or "". Blocks.
  std::string extend(const Directory& directory, std::vector<Directory::Entry> devices);
  // Call when no driver is left, or ever will be. If the registry is out of reach, the claims stay.
  void hand_back();

 private:
  // Devices that were claimed together.
  struct ClaimSet {
    std::string prefix;  // Of its claims' keys.
    std::vector<Directory::Entry> devices;
    std::vector<Claim> claims;
    bool was_confirmed = false;
    bool confirmed = false;  // The claims in the registry are the ones that were found to be first.
  };

  [[nodiscard]] ClaimSet make_set(std::size_t number, const Directory& directory,
                                  std::vector<Directory::Entry> devices) const;
  void keep(const std::stop_token& stop);
  bool owns_folder();
  // These return what stands in the set's way, or "". They throw if the registry is out of reach.
  std::string secure(ClaimSet& set);
  std::string secure_all();
  void remove_own_stand_ins();
  void require_all_claims();
  std::string find_lost_claim(const ClaimSet& set);
  std::string find_obstacle(const ClaimSet& set);

  const bool one_machine_;
  const std::string server_;
  const std::string prefix_;  // Of this incarnation's keys.
  const ProcessIdentity holder_;
  const bool takes_over_;

  std::mutex registry_mutex_;
  std::vector<ClaimSet> sets_;
  FolderOwner folder_;
  std::string token_;  // The registry's, once the folder has been checked against it.
  std::optional<std::uint64_t> disowned_before_;  // Since it has waited for the catalog.
  Registry registry_;

  std::mutex mutex_;
  std::condition_variable_any wake_;
  Status status_;
  std::jthread thread_;
};

// Removes the claims of every server of this name, on an operator's word that none is running.
// False if it had none. Throws std::runtime_error if no control node confirms it.
bool disown(const Config& config, const std::string& server);

}  // namespace trainline::devices

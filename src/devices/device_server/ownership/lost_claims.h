#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "config/config.h"
#include "device_protocol/directory.h"
#include "device_server/ownership/registry.h"

namespace trainline::devices {

// A control node's part in keeping two servers from one device. If the catalog has to be brought
// back from a copy, etcd has lost claims too, of servers that may be cut off and driving on. So
// each configured server gets a stand-in claim, which only `disown` removes, or a server that
// has been driving those devices all along. A server drives on when its device leaves the
// configuration, and may itself have left it. So every other name is kept for `kFormerServers`,
// until that is disowned.
class LostClaims {
 public:
  // Of the keys of a server's stand-in claims.
  static std::string prefix_of(std::string_view server) { return std::string(server) + "/lost/"; }

  static constexpr std::string_view kFormerServers = "former-servers";
  // One of `devices` that is kept for those.
  static std::optional<std::string> kept_for_former_servers(
      const std::vector<Registry::Entry>& entries, const std::vector<Directory::Entry>& devices);

  // Also for an epoch that began long ago. It goes on trying, on a thread of its own.
  void on_epoch(const Config& config, std::uint64_t epoch, bool is_from_a_copy);
  [[nodiscard]] bool has_made_up_for_all() const { return made_up_for_ >= last_loss_; }

 private:
  std::uint64_t last_loss_ = 0;
  std::atomic<std::uint64_t> made_up_for_ = 0;
  std::jthread thread_;
};

}  // namespace trainline::devices

#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <string_view>
#include <thread>

#include "config/config.h"

namespace trainline::devices {

// A control node's part in keeping two servers from one device. If the catalog has to be brought
// back from a copy, etcd has lost claims too, of servers that may be cut off and driving on. So
// each configured server gets a stand-in claim, which only `disown` removes, or a server that
// has been driving those devices all along.
class LostClaims {
 public:
  // Of the keys of a server's stand-in claims.
  static std::string prefix_of(std::string_view server) { return std::string(server) + "/lost/"; }

  // Also for an epoch that began long ago. It goes on trying, on a thread of its own.
  void on_epoch(const Config& config, std::uint64_t epoch, bool is_from_a_copy);
  [[nodiscard]] bool has_made_up_for_all() const { return made_up_for_ >= last_loss_; }

 private:
  std::uint64_t last_loss_ = 0;
  std::atomic<std::uint64_t> made_up_for_ = 0;
  std::jthread thread_;
};

}  // namespace trainline::devices

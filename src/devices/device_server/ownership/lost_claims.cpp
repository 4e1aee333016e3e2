#include "device_server/ownership/lost_claims.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "config/addresses.h"
#include "device_server/ownership/claim.h"
#include "device_server/ownership/registry.h"

namespace trainline::devices {
namespace {

constexpr Duration kRetryEvery = 50ms;

std::map<std::string, std::string> stand_in_claims(const Config& config) {
  const Directory directory(config);
  std::map<std::string, std::vector<Directory::Entry>> by_server;
  directory.for_each([&](Directory::Entry it) { by_server[it.server].push_back(std::move(it)); });
  std::map<std::string, std::string> claims;
  for (const auto& [server, devices] : by_server) {
    for (std::size_t part = 0; const Claim& claim : claims_for(devices, directory, {})) {
      claims[fmt::format("{}{}/", LostClaims::prefix_of(server), part++)] = encode_claim(claim);
    }
  }
  return claims;
}

}  // namespace

void LostClaims::on_epoch(const Config& config, std::uint64_t epoch, bool is_from_a_copy) {
  if (!spans_hosts(config)) return;  // No server can be cut off.
  if (!is_from_a_copy) return;
  last_loss_ = std::max(last_loss_, epoch);
  if (thread_.joinable()) thread_.request_stop();
  // The new thread waits for the old, since the node's own must not.
  thread_ = std::jthread([this, config, loss = last_loss_,
                          before = std::move(thread_)](const std::stop_token& stop) mutable {
    before = {};
    Registry registry(config);
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kRetryEvery)) {
      try {
        registry.make_up_for(loss, stand_in_claims(config));
        made_up_for_ = loss;
        return;
      } catch (const std::runtime_error&) {
        // The next try asks another control node.
      }
    }
  });
}

}  // namespace trainline::devices

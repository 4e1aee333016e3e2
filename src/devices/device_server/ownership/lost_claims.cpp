#include "device_server/ownership/lost_claims.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "config/addresses.h"
#include "device_server/ownership/claim.h"

namespace trainline::devices {
namespace {

constexpr Duration kRetryEvery = 50ms;

// Under it are, by loss, the devices that were configured then, as claims of no server.
const std::string kConfigured = std::string(LostClaims::kFormerServers) + "/all-but/";

std::map<std::string, std::string> stand_in_claims(const Config& config, std::uint64_t loss) {
  const Directory directory(config);
  std::map<std::string, std::vector<Directory::Entry>> by_server;
  directory.for_each([&](Directory::Entry it) { by_server[it.server].push_back(std::move(it)); });
  const std::string configured = fmt::format("{}{:016x}/", kConfigured, loss);
  std::map<std::string, std::string> claims{{configured, encode_claim({})}};
  for (const auto& [server, devices] : by_server) {
    for (std::size_t part = 0; Claim & claim : claims_for(devices, directory, {})) {
      claims[fmt::format("{}{}/", LostClaims::prefix_of(server), part)] = encode_claim(claim);
      claim.server.clear();
      claims[fmt::format("{}{}.{}", configured, server, part++)] = encode_claim(claim);
    }
  }
  return claims;
}

}  // namespace

std::optional<std::string> LostClaims::kept_for_former_servers(
    const std::vector<Registry::Entry>& entries, const std::vector<Directory::Entry>& devices) {
  std::map<std::string, std::vector<Directory>> by_loss;
  for (const Registry::Entry& entry : entries) {
    if (!entry.key.starts_with(kConfigured)) continue;
    Claim claim = decode_claim(entry.claim).value_or(Claim{});
    by_loss[entry.key.substr(0, entry.key.rfind('/'))].emplace_back(std::move(claim.placements),
                                                                    claim.device_servers);
  }
  for (const auto& [loss, parts] : by_loss) {
    for (const Directory::Entry& device : devices) {
      const auto has_it = [&](const Directory& part) {
        return part.locate(device.name).has_value();
      };
      if (std::ranges::none_of(parts, has_it)) return device.name;
    }
  }
  return std::nullopt;
}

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
        registry.make_up_for(loss, stand_in_claims(config, loss));
        made_up_for_ = loss;
        return;
      } catch (const std::runtime_error&) {
        // The next try asks another control node.
      }
    }
  });
}

}  // namespace trainline::devices

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/terminal.h"
#include "client/nodes/status.h"
#include "device_bus/bus.h"
#include "device_server/ownership/claim_keeper.h"
#include "device_server/ownership/registry.h"
#include "security/credentials.h"

namespace trainline::cli {
namespace {

struct Order {
  std::string server;
  bool yes = false;
};

Exit disown(const Invocation& invocation, const Order& order) {
  const Config& config = invocation.config();
  if (!devices::is_endpoint_name(order.server)) {
    return complain(Exit::usage, "a server's name has only letters, digits, - and _");
  }
  if (!order.yes) {
    return complain(Exit::usage,
                    fmt::format("if {} is only cut off or paused, two servers will drive its "
                                "devices. Make sure that it is not running, and add --yes",
                                order.server));
  }
  if (security::own_rank(config) != security::Rank::node) {
    return complain(Exit::failed,
                    "this needs a node's credentials; run it on one of the hall's hosts");
  }
  require_own_hall(config);
  if (!devices::Registry(config).is_in_reach()) {
    return complain(Exit::failed,
                    "nothing was changed. This needs a majority of the control nodes, and only the "
                    "user who runs the hall may do it");
  }
  bool held = false;
  try {
    held = devices::disown(config, order.server);
  } catch (const std::runtime_error& error) {
    return complain(Exit::unknown, fmt::format("no control node confirmed it: {}", error.what()));
  }
  if (invocation.json) {
    print_json_line({{"server", order.server}, {"held_devices", held}});
  } else {
    print_now(order.server +
              (held ? "'s devices are free for another server.\n" : " holds no devices.\n"));
  }
  return Exit::done;
}

const Registration kDisown([](Commands& commands) {
  const auto order = std::make_shared<Order>();
  CLI::App& command =
      commands.add("disown", "Free the devices of a server whose machine is gone",
                   [order](const Invocation& invocation) { return disown(invocation, *order); });
  command.add_option("SERVER", order->server)->required();
  command.add_flag("-y,--yes", order->yes, "Vouch that it is not running");
});

}  // namespace
}  // namespace trainline::cli

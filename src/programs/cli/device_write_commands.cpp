#include <fmt/format.h>

#include "cli/device_frame.h"
#include "device_protocol/values.h"

namespace trainline::cli {
namespace {

using devices::Client;
using devices::Outcome;
using devices::Status;

struct Order {
  std::string device;
  std::string name;
  std::vector<std::string> arguments;
  bool wait = false;
  Duration life = 10min;
  devices::CommandOptions options{.typed_in = true};
};

Exit conclude(const Invocation& invocation, const Order& order, const Outcome& outcome) {
  const bool applied = outcome.status == Status::done;
  if (invocation.json) {
    print_json({{"device", order.device},
                {"outcome", status_name(outcome.status)},
                {"completion", applied ? nlohmann::json(end_name(outcome)) : nullptr},
                {"cause", outcome.cause}});
  } else if (outcome.underway()) {
    fmt::print("Applied, and underway.\n");
  }
  const Exit code = exit_of_end(outcome);
  if (code == Exit::done) {
    return outcome.cause.empty() ? code : complain(code, "applied, but " + outcome.cause);
  }
  return complain(code,
                  applied ? "applied, but not seen to finish: " + outcome.cause : outcome.cause);
}

Exit follow(const Invocation& invocation, const Order& order, const devices::Receipt& receipt) {
  return conclude(invocation, order, order.wait ? receipt.ended.get() : receipt.secured());
}

Exit set(const Invocation& invocation, Client& client, const Order& order) {
  return follow(invocation, order,
                client.set(order.device, order.name, order.arguments.front(), order.options));
}

Exit call(const Invocation& invocation, Client& client, const Order& order) {
  return follow(invocation, order,
                client.call(order.device, order.name,
                            {order.arguments.begin(), order.arguments.end()}, order.options));
}

Exit lock(const Invocation& invocation, Client& client, const Order& order) {
  return conclude(invocation, order, client.lock(order.device, order.life, order.options));
}

Exit unlock(const Invocation& invocation, Client& client, const Order& order) {
  return conclude(invocation, order, client.unlock(order.device, order.options));
}

const Registration kWriting([](Commands& commands) {
  const auto add = [&](const std::string& name, const std::string& help, auto handler) {
    auto added = add_device_command(commands, name, help, handler);
    added.first.add_option("DEVICE", added.second.device)->required();
    add_command_options(added.first, added.second.options);
    return added;
  };

  const auto setting = add("set", "Write a device's property", set);
  setting.first.add_option("PROPERTY", setting.second.name)->required();
  setting.first
      .add_option_function<std::string>(
          "VALUE", [&order = setting.second](const std::string& text) { order.arguments = {text}; })
      ->required();
  const auto calling = add("call", "Give a device a command", call);
  calling.first.add_option("COMMAND", calling.second.name)->required();
  calling.first.add_option("ARG", calling.second.arguments);
  for (const auto& [command, order] : {setting, calling}) {
    command.add_flag("--wait", order.wait, "Return when it has finished; exit 4 if it does not");
    command.add_option("--lock", order.options.lock, "The name of the lock that you hold");
  }

  const auto locking = add("lock", "Keep others from commanding a device, except to stop", lock);
  add_seconds_option(locking.first, "--for", locking.second.life, "When the lock expires");
  for (const auto& [command, order] : {locking, add("unlock", "Release a lock", unlock)}) {
    command.add_option("NAME", order.options.lock, "The lock's name")->required();
  }
});

}  // namespace
}  // namespace trainline::cli

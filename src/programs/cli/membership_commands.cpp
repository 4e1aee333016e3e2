#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/terminal.h"
#include "client/error.h"
#include "client/nodes/duty_control.h"
#include "client/nodes/membership.h"
#include "launch/node.h"

namespace trainline::cli {
namespace {

struct DrainArguments {
  std::string name;
  bool cancel = false;
};

Exit reload(const Invocation& invocation) {
  const ReloadReport report = reload_hall(invocation.config());
  warn_of_some(report.failures);
  if (invocation.json) {
    print_json_line({{"reloaded", node_names(report.reloaded)},
                     {"down", node_names(report.down)},
                     {"failures", report.failures}});
  } else {
    print_now(fmt::format("Reloaded {}; {} not running.\n",
                          count_text(report.reloaded.size(), "node"), report.down.size()));
  }
  if (!report.failures.empty()) return Exit::failed;
  // Fewer control nodes cannot have changed the roster.
  const auto controls = std::ranges::count(report.reloaded, Role::control, &NodeId::role);
  if (2 * controls <= invocation.config().hall.control) return Exit::done;
  try {
    await_copies(invocation.config());
  } catch (const ClientError& error) {  // It is no refusal, since the nodes have reloaded.
    throw ClientError(ClientError::Kind::unknown, error.what());
  }
  return Exit::done;
}

Exit drain(const Invocation& invocation, const DrainArguments& arguments) {
  const Config& config = invocation.config();
  const NodeId node = find_node(config, arguments.name);
  if (arguments.cancel) {
    cancel_drain(config, node);
  } else {
    ProgressBar bar;
    drain_node(config, node, bar.watcher());
  }
  if (invocation.json) {
    print_json_line({{"node", arguments.name}, {"drained", !arguments.cancel}});
  } else {
    print_now(arguments.name + (arguments.cancel ? " is back in service.\n"
                                                 : " is drained, and may be switched off.\n"));
  }
  return Exit::done;
}

const Registration kMembership([](Commands& commands) {
  add_client_command(commands, "reload",
                     "Make the running hall take the configuration's node counts and hosts",
                     reload);

  const auto arguments = std::make_shared<DrainArguments>();
  CLI::App& command = add_client_command(
      commands, "drain", "Move a node's work to the others, and wait until it may be switched off",
      [arguments](const Invocation& invocation) { return drain(invocation, *arguments); });
  command.add_option("NODE", arguments->name, "Such as storage-3")->required();
  command.add_flag("--cancel", arguments->cancel, "Put the node back in service");
});

}  // namespace
}  // namespace trainline::cli

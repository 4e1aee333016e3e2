#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/client_command.h"
#include "cli/terminal.h"
#include "client/client.h"
#include "client/error.h"
#include "client/nodes/rolling_restart.h"
#include "client/operator_rank.h"
#include "config/addresses.h"

namespace trainline::cli {
namespace {

constexpr Duration kAnswersRestartWithin = 3s;

std::vector<NodeId> nodes_to_restart(const Config& config, const std::vector<std::string>& names) {
  std::vector<NodeId> nodes = config.nodes();
  const auto stands_for = [&](const std::string& name, NodeId node) {
    return name == node_name(node) || name == address_of(config, node).host;
  };
  for (const std::string& name : names) {
    if (std::ranges::any_of(nodes, [&](NodeId node) { return stands_for(name, node); })) continue;
    throw ConfigError(fmt::format("{} has no host or node named {}", config.file.string(), name));
  }
  std::erase_if(nodes, [&](NodeId node) {
    return !names.empty() &&
           std::ranges::none_of(names, [&](const auto& name) { return stands_for(name, node); });
  });
  return nodes;
}

Exit restart(const Invocation& invocation, const std::vector<std::string>& names) {
  const Config& config = invocation.config();
  const std::vector<NodeId> nodes = nodes_to_restart(config, names);
  require_operator(config);
  require_own_hall(config);
  const RestartReport report =
      restart_in_turn(config, nodes,
                      {.ask =
                           [&](std::vector<NodeId> asked, std::optional<Message> order) {
                             return query_status(config, {.nodes = std::move(asked),
                                                          .patience = kAnswersRestartWithin,
                                                          .order = std::move(order)});
                           },
                       .wait = [](Duration time) { std::this_thread::sleep_for(time); },
                       .now = [] { return std::chrono::steady_clock::now(); },
                       .tell =
                           [&](const std::string& sentence) {
                             if (!invocation.json) print_now(sentence + "\n");
                           }});
  if (invocation.json) {
    print_json_line({{"restarted", node_names(report.restarted)},
                     {"down", node_names(report.down)},
                     {"left", node_names(report.left)}});
  } else {
    print_now(fmt::format("Restarted {} of {}.\n", report.restarted.size(),
                          count_text(nodes.size(), "node")));
  }
  if (report.left.empty()) {
    return report.restarted.empty() ? complain(Exit::failed, "none of the nodes answers")
                                    : Exit::done;
  }
  const std::string go_on =
      fmt::format("trainline restart --rolling {}", fmt::join(node_names(report.left), " "));
  if (report.stopped_because.empty()) {
    return complain(Exit::refused, fmt::format("between runs, finish with `{}`", go_on));
  }
  return complain(report.has_lost_a_node ? Exit::failed : Exit::refused,
                  fmt::format("{}. To go on, run `{}`", report.stopped_because, go_on));
}

const Registration kRestart([](Commands& commands) {
  const auto names = std::make_shared<std::vector<std::string>>();
  CLI::App& command = add_client_command(
      commands, "restart", "Restart the hall's nodes one at a time, also during a run",
      [names](const Invocation& invocation) { return restart(invocation, *names); });
  command.add_flag("--rolling")->description("Each when the hall can do without it")->required();
  command.add_option("HOST", *names, "Only the nodes of these hosts, or these nodes");
});

}  // namespace
}  // namespace trainline::cli

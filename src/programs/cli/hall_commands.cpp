#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/terminal.h"
#include "client/error.h"
#include "client/membership.h"
#include "config/addresses.h"
#include "launch/down.h"
#include "launch/lock.h"
#include "launch/machine.h"
#include "launch/node.h"
#include "launch/up.h"

namespace trainline::cli {
namespace {

static_assert(static_cast<int>(Exit::refused) == kExitAlreadyRunning);

struct UpArguments {
  std::vector<std::string> names;
  bool detach = false;
  bool no_restart = false;
};

std::vector<NodeId> choose_nodes(const Config& config, const std::vector<std::string>& names) {
  std::vector<NodeId> nodes = names.empty() ? local_nodes(config) : std::vector<NodeId>{};
  for (const std::string& name : names) {
    const std::string host = address_of(config, nodes.emplace_back(find_node(config, name))).host;
    if (whereabouts_of(host) != Whereabouts::here) {
      warn(fmt::format("the others look for {} at {}, which is not this machine", name, host));
    }
  }
  if (nodes.empty()) {
    throw ConfigError(config.file.string() + ": hosts: no node's host is this machine");
  }
  if (const auto problem = unreachable_nodes(config)) warn(*problem);
  return nodes;
}

void announce(const StartReport& report, const UpOptions& options, bool json) {
  warn_of_some(report.waiting);
  warn_of_some(report.failures);
  if (json) {
    print_json_line({{"started", node_names(report.started)},
                     {"ready", node_names(report.ready)},
                     {"waiting", report.waiting},
                     {"failures", report.failures}});
  } else if (!report.failures.empty()) {
    warn("nodes that did start keep running; `trainline down` stops them");
  } else {
    fmt::print("Started {}; {} of {} ready.{}\n", count_text(report.started.size(), "node"),
               report.ready.size(), report.ready.size() + report.waiting.size(),
               options.detach || report.started.empty() ? "" : " Ctrl-C stops them.");
  }
  std::fflush(stdout);
}

// Running nodes refuse a new one, and miss one that has moved, until they have read the file again.
void introduce(const Config& config) {
  try {
    if (needs_reload(config)) warn_of_some(reload_hall(config).failures);
  } catch (const ClientError& error) {
    warn(error.what());
  } catch (const ConfigError&) {
    return;  // There are no secrets here. Starting makes them, or says which a node needs.
  }
}

Exit up(const Invocation& invocation, const UpArguments& arguments) {
  const Config& config = invocation.config();
  const UpOptions options{choose_nodes(config, arguments.names), arguments.detach,
                          !arguments.no_restart};
  introduce(config);
  const bool started = bring_up(config, options, [&](const StartReport& report) {
    announce(report, options, invocation.json);
  });
  return started ? Exit::done : Exit::failed;
}

Exit down(const Invocation& invocation, const std::vector<std::string>& names) {
  const Config& config = invocation.config();
  std::vector<NodeId> nodes;
  for (const std::string& name : names) {
    // It may have been taken out of the configuration already.
    const auto node = parse_node_name(name);
    if (node && running_pid(config, *node)) {
      nodes.push_back(*node);
    } else if (const std::string host =
                   address_of(config, nodes.emplace_back(find_node(config, name))).host;
               whereabouts_of(host) != Whereabouts::here) {
      return complain(Exit::usage, fmt::format("{} runs on {}; stop it there", name, host));
    }
  }
  const std::size_t stopped = stop_hall(config, nodes);
  if (invocation.json) {
    print_json_line({{"stopped", stopped}});
  } else {
    fmt::print("Stopped {}.\n", count_text(stopped, "node"));
  }
  if (stopped == 0) {
    if (const auto problem = other_hall_on_ports(config)) warn(*problem);
  }
  return Exit::done;
}

Exit node(const Invocation& invocation, const std::string& name) {
  const Config& config = invocation.config();
  if (run_node(config, find_node(config, name))) return Exit::done;
  return complain(Exit::refused, name + " is already running");
}

const Registration kHall([](Commands& commands) {
  const auto arguments = std::make_shared<UpArguments>();
  CLI::App& up_command = commands.add(
      "up", "Start this machine's nodes, or the named ones",
      [arguments](const Invocation& invocation) { return up(invocation, *arguments); });
  up_command.add_option("NODE", arguments->names, "Such as builder-3");
  up_command.add_flag("--detach", arguments->detach, "Return once the nodes are ready");
  up_command.add_flag("--no-restart", arguments->no_restart, "Leave crashed nodes down");

  const auto names = std::make_shared<std::vector<std::string>>();
  commands
      .add("down", "Stop this machine's nodes, or the named ones",
           [names](const Invocation& invocation) { return down(invocation, *names); })
      .add_option("NODE", *names, "Such as builder-3");

  const auto name = std::make_shared<std::string>();
  commands
      .add("node", "Run one node in the foreground",
           [name](const Invocation& invocation) { return node(invocation, *name); })
      .add_option("NODE", *name, "Such as builder-3")
      ->required();
});

}  // namespace
}  // namespace trainline::cli

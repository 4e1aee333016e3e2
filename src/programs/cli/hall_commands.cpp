#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/process.h"
#include "cli/command.h"
#include "cli/other_hall.h"
#include "cli/terminal.h"
#include "client/error.h"
#include "client/nodes/membership.h"
#include "config/addresses.h"
#include "launch/boot.h"
#include "launch/down.h"
#include "launch/lock.h"
#include "launch/machine.h"
#include "launch/node.h"
#include "launch/preflight.h"
#include "launch/spare_machine.h"
#include "launch/up.h"

namespace trainline::cli {
namespace {

static_assert(static_cast<int>(Exit::refused) == kExitAlreadyRunning);

struct UpArguments {
  std::vector<std::string> names;
  bool detach = false;
  bool no_restart = false;
};

// With nobody to return to, `up` waits for its machine for ever.
constexpr Duration kDetachedPatience = 20s;

NodesFound own_nodes(const Config& config, bool detach) {
  NodesFound found = locate_nodes(config, config.nodes());
  if (!found.here.empty()) return found;
  const std::string problem = config.file.string() + ": hosts: no node's host is this machine";
  if (!found.unknown.empty()) {
    throw NotYet(fmt::format("{}, and the name {} does not resolve", problem,
                             address_of(config, found.unknown.front()).host));
  }
  // A service may start before its machine has an address.
  if (detach) throw ConfigError(problem);
  throw NotYet(problem);
}

std::vector<NodeId> named_nodes(const Config& config, const std::vector<std::string>& names) {
  std::vector<NodeId> nodes;
  for (const std::string& name : names) {
    const std::string host = address_of(config, nodes.emplace_back(find_node(config, name))).host;
    if (prompt_whereabouts_of(host) != Whereabouts::here) {
      warn(fmt::format("the others look for {} at {}, which is not this machine", name, host));
    }
  }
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
  UpOptions options{named_nodes(config, arguments.names), arguments.detach, !arguments.no_restart};
  const auto prepare = [&] {
    if (arguments.names.empty()) {
      NodesFound found = own_nodes(config, arguments.detach);
      options.nodes = std::move(found.here);
      options.unplaced = std::move(found.unknown);
    }
    prepare_to_start(config, options.nodes);
  };
  raise_open_file_limit();
  try {
    wait_for_machine(prepare, arguments.detach ? kDetachedPatience : Duration::max());
  } catch (const NotYet& cause) {
    return complain(Exit::refused, cause.what());
  }
  if (const auto problem = unreachable_nodes(config)) warn(*problem);
  introduce(config);
  const bool started = bring_up(config, options, [&](const StartReport& report) {
    announce(report, options, invocation.json);
  });
  return started ? Exit::done : Exit::failed;
}

std::size_t stop_configured(const Config& config, const std::vector<std::string>& names) {
  std::vector<NodeId> nodes;
  std::string doubt;
  for (const std::string& name : names) {
    // It may have been taken out of the configuration already.
    const auto node = parse_node_name(name);
    if (node && running_pid(config, *node)) {
      nodes.push_back(*node);
      continue;
    }
    const std::string host = address_of(config, nodes.emplace_back(find_node(config, name))).host;
    const Whereabouts where = prompt_whereabouts_of(host);
    if (where != Whereabouts::here) doubt = fmt::format("{} runs on {}; stop it there", name, host);
    if (where == Whereabouts::elsewhere) throw ConfigError(doubt);
  }
  // A name that does not resolve may be this machine's, and its node about to be restarted.
  const std::size_t stopped = stop_hall(config, nodes);
  if (!doubt.empty()) throw ConfigError(doubt);
  return stopped;
}

// For processes to which their file no longer leads. Nothing if there are none.
std::optional<std::size_t> stop_strays(const Config& hall, const std::vector<std::string>& names) {
  if (running_nodes(hall).empty() && running_supervisors(hall).empty()) return std::nullopt;
  std::vector<NodeId> nodes;
  for (const std::string& name : names) {
    const auto node = parse_node_name(name);
    if (!node) return std::nullopt;
    nodes.push_back(*node);
  }
  return stop_hall(hall, nodes);
}

std::size_t stop(const Invocation& invocation, const std::vector<std::string>& names) {
  try {
    invocation.config();
  } catch (const ConfigError& error) {
    const auto stopped = stop_strays(hall_started_from(invocation.config_file), names);
    if (!stopped) throw;
    warn(fmt::format("mend this before the next start: {}", error.what()));
    return *stopped;
  }
  const Config& config = invocation.config();
  const std::size_t stopped = stop_configured(config, names);
  if (!names.empty() && stopped >= names.size()) return stopped;
  // data_dir may have changed since some of them started.
  const auto others = stop_strays(hall_started_like(config), names);
  if (stopped != 0 || others) return stopped + others.value_or(0);
  // The path alone comes last, since another hall may have been started from it.
  if (const auto rest = stop_strays(hall_started_from(config.file), names)) return *rest;
  if (!spans_hosts(config)) warn_of_other_hall(config, query_status(config, {.patience = 300ms}));
  return 0;
}

Exit down(const Invocation& invocation, const std::vector<std::string>& names) {
  const std::size_t stopped = stop(invocation, names);
  if (invocation.json) {
    print_json_line({{"stopped", stopped}});
  } else {
    fmt::print("Stopped {}.\n", count_text(stopped, "node"));
  }
  return Exit::done;
}

Exit node(const Invocation& invocation, const std::string& name, const std::string& spare) {
  const Config& config = invocation.config();
  const NodeId self = find_node(config, name);
  if (run_node(spare.empty() ? config : standing_in(config, self, spare), self)) return Exit::done;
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
  const auto spare = std::make_shared<std::string>();
  CLI::App& node_command = commands.add(
      "node", "Run one node in the foreground",
      [name, spare](const Invocation& invocation) { return node(invocation, *name, *spare); });
  node_command.add_option("NODE", *name, "Such as builder-3")->required();
  node_command.add_option("--spare", *spare)->group("");  // Only `trainline spare` gives it.
});

}  // namespace
}  // namespace trainline::cli

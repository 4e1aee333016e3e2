#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "config/addresses.h"
#include "launch/down.h"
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

std::vector<std::string> names_of(const std::vector<NodeId>& nodes) {
  std::vector<std::string> names;
  std::ranges::transform(nodes, std::back_inserter(names), node_name);
  return names;
}

std::string count_nodes(std::size_t count) {
  return fmt::format("{} node{}", count, count == 1 ? "" : "s");
}

void warn(const std::string& message) { complain(Exit::done, message); }

// Many nodes usually share one cause.
void warn_of_some(const std::vector<std::string>& messages) {
  constexpr std::size_t kShown = 5;
  std::for_each_n(messages.begin(), std::min(kShown, messages.size()), warn);
  if (messages.size() > kShown) warn(fmt::format("and {} more", messages.size() - kShown));
}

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
    fmt::print("{}\n", nlohmann::json{{"started", names_of(report.started)},
                                      {"ready", names_of(report.ready)},
                                      {"waiting", report.waiting},
                                      {"failures", report.failures}}
                           .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  } else if (!report.failures.empty()) {
    warn("nodes that did start keep running; `trainline down` stops them");
  } else {
    fmt::print("Started {}; {} of {} ready.{}\n", count_nodes(report.started.size()),
               report.ready.size(), report.ready.size() + report.waiting.size(),
               options.detach || report.started.empty() ? "" : " Ctrl-C stops them.");
  }
  std::fflush(stdout);
}

Exit up(const Invocation& invocation, const UpArguments& arguments) {
  const Config& config = invocation.config();
  const UpOptions options{choose_nodes(config, arguments.names), arguments.detach,
                          !arguments.no_restart};
  const bool started = bring_up(config, options, [&](const StartReport& report) {
    announce(report, options, invocation.json);
  });
  return started ? Exit::done : Exit::failed;
}

Exit down(const Invocation& invocation) {
  const std::size_t stopped = stop_hall(invocation.config());
  if (invocation.json) {
    fmt::print("{}\n", nlohmann::json{{"stopped", stopped}}.dump());
  } else {
    fmt::print("Stopped {}.\n", count_nodes(stopped));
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

  commands.add("down", "Stop this machine's nodes", down);

  const auto name = std::make_shared<std::string>();
  commands
      .add("node", "Run one node in the foreground",
           [name](const Invocation& invocation) { return node(invocation, *name); })
      .add_option("NODE", *name, "Such as builder-3")
      ->required();
});

}  // namespace
}  // namespace trainline::cli

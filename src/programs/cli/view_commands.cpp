#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include <memory>

#include "bridge/bridge.h"
#include "cli/client_command.h"
#include "cli/run_text.h"
#include "cli/terminal.h"
#include "client/nodes/status.h"
#include "config/addresses.h"
#include "console/console.h"
#include "launch/machine.h"
#include "launch/node.h"
#include "security/tls.h"

namespace trainline::cli {
namespace {

Exit run_console(const Invocation& invocation, const std::string& serve) {
  const Config& config = invocation.config();
  if (!serve.empty()) {
    const NodeId node = find_node(config, serve);
    if (node.role != Role::control) return complain(Exit::usage, serve + " is not a control node");
    console::serve(config, node, {summary_json, summary_text});
  }
  const std::string ticket = console::new_ticket(config);
  for (unsigned index = 0; index < config.hall.control; ++index) {
    const std::string url = console::url_of(config, control_node(index));
    const std::string login_url = console::login_url_of(config, control_node(index), ticket);
    if (invocation.json) {
      print_json_line(
          {{"node", node_name(control_node(index))}, {"url", url}, {"login_url", login_url}});
    } else {
      print_now(login_url + '\n');
    }
  }
  if (!any_listening_node(config)) warn("no node answers, so these will not open; is the hall up?");
  return Exit::done;
}

// As Prometheus' file-based discovery reads them.
Exit list_targets(const Invocation& invocation) {
  const Config& config = invocation.config();
  nlohmann::ordered_json groups = nlohmann::ordered_json::array();
  for (const NodeId node : config.nodes()) {
    const Address address = address_of(config, node, Service::metrics);
    const std::string target = fmt::format("{}:{}", address.host, address.port);
    groups.push_back({{"targets", {target}}, {"labels", {{"instance", node_name(node)}}}});
    if (!invocation.json)
      print_now(
          fmt::format("{:<18}{}/metrics\n", node_name(node), security::url_of(config, address)));
  }
  if (invocation.json) print_json_line(groups);
  return Exit::done;
}

struct BridgeArguments {
  std::string endpoint;
  std::string pattern = "REP";
  std::string frames = "brightest";
  std::optional<std::uint32_t> most;
  bool is_public = false;
  std::vector<std::string> sources;
  std::optional<Duration> max_lag;
};

// "0,10-19"
std::vector<std::uint32_t> parse_positions(const std::string& list, const Shape& shape) {
  std::vector<std::uint32_t> positions;
  for (const std::string& item : CLI::detail::split(list, ',')) {
    const auto number = [&](const std::string& text) {
      return parse_number("--frames", CLI::detail::trim_copy(text), 0, shape.frames - 1);
    };
    const std::size_t dash = item.find('-');
    const std::uint64_t first = number(item.substr(0, dash));
    const std::uint64_t last = dash == std::string::npos ? first : number(item.substr(dash + 1));
    if (last < first) throw CLI::ValidationError("--frames", item + " runs backwards");
    for (std::uint64_t position = first; position <= last; ++position)
      positions.push_back(position);
  }
  std::ranges::sort(positions);
  positions.erase(std::ranges::unique(positions).begin(), positions.end());
  return positions;
}

FrameChoice choose_frames(const BridgeArguments& arguments, const Shape& shape) {
  constexpr std::uint32_t kUsualFrames = 4;
  using enum FrameChoice::Kind;
  FrameChoice choice{.kind = positions, .most = arguments.most.value_or(kUsualFrames)};
  if (arguments.frames == "brightest" || arguments.frames == "hits") {
    choice.kind = arguments.frames == "hits" ? hits : brightest;
  } else if (arguments.frames != "first") {
    choice.positions = parse_positions(arguments.frames, shape);
    choice.most = arguments.most.value_or(choice.positions.size());
  }
  const std::size_t fit = most_live_frames(shape);
  if (std::min(choice.most, shape.frames) > fit && (arguments.most || !choice.positions.empty())) {
    throw CLI::ValidationError(
        "--frames", fmt::format("a message holds at most {} frames of this detector", fit));
  }
  return choice;
}

Exit run_bridge(const Invocation& invocation, const BridgeArguments& arguments) {
  using Pattern = bridge::Options::Pattern;
  const Config& config = invocation.config();
  bridge::Options options{.endpoint = arguments.endpoint};
  if (options.endpoint.empty()) {
    options.endpoint =
        fmt::format("tcp://127.0.0.1:{}", config.hall.base_port + bridge::kPortOffset);
  }
  options.own_user_only = !arguments.is_public;
  if (options.own_user_only && !options.endpoint.starts_with("tcp://127.")) {
    return complain(Exit::usage,
                    "the bridge's clients on other machines cannot show who they are. Run a "
                    "bridge on each viewer's machine, at tcp://127.0.0.1:PORT; or add --public to "
                    "serve anyone who reaches " +
                        options.endpoint);
  }
  if (arguments.pattern != "REP")
    options.pattern = arguments.pattern == "PUB" ? Pattern::pub : Pattern::push;
  try {
    options.frames = choose_frames(arguments, config.detector.shape);
  } catch (const CLI::ValidationError& error) {
    return complain(Exit::usage, error.what());
  }
  if (!arguments.sources.empty()) {
    StreamOptions& further = options.further.emplace();
    further.sources = arguments.sources;
    if (arguments.sources == std::vector<std::string>{"all"}) further.sources.reset();
    further.max_lag = arguments.max_lag.value_or(further.max_lag);
  }
  require_own_hall(config);
  bridge::serve(config, options, [&](const std::string& endpoint) {
    if (invocation.json) {
      print_json_line({{"endpoint", endpoint}, {"socket", arguments.pattern}});
    } else {
      print_now(fmt::format("Serving {} at {}. Ctrl-C stops it.\n", arguments.pattern, endpoint));
    }
  });
  return Exit::done;
}

const Registration kViewing([](Commands& commands) {
  const auto serve = std::make_shared<std::string>();
  commands
      .add("console", "Show the web console's addresses",
           [serve](const Invocation& invocation) { return run_console(invocation, *serve); })
      .add_option("--serve", *serve, "Serve it, as this control node does by itself")
      ->type_name("NODE");
  commands.add("metrics", "Show where Prometheus finds each node", list_targets);

  const auto arguments = std::make_shared<BridgeArguments>();
  CLI::App& command = commands.add(
      "bridge", "Serve live frames to Karabo bridge clients",
      [arguments](const Invocation& invocation) { return run_bridge(invocation, *arguments); });
  command.add_option("--bind", arguments->endpoint, "Default: tcp://127.0.0.1:(base_port + 90)")
      ->type_name("ENDPOINT");
  command.add_flag("--public", arguments->is_public, "Serve anyone who reaches it");
  command.add_option("--socket", arguments->pattern, "For REQ, SUB or PULL clients (default: REP)")
      ->transform(CLI::IsMember({"REP", "PUB", "PUSH"}, CLI::ignore_case));
  command.add_option("--frames", arguments->frames,
                     "brightest (the default), hits, first, or positions such as 0,10-19");
  command
      .add_option_function<std::string>(
          "--max-frames",
          [arguments](const std::string& text) {
            arguments->most = parse_number("--max-frames", text, 1, 65535);
          },
          "The most in one message (default: 4, or all that are listed)")
      ->type_name("N");
  CLI::Option* const sources =
      command.add_option("--sources", arguments->sources, "Add these of the [[sources]], or all")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->type_name("LIST");
  command
      .add_option_function<std::string>(
          "--max-lag",
          [arguments](const std::string& text) {
            arguments->max_lag = std::chrono::seconds(parse_number("--max-lag", text, 1, 600));
          },
          "How many seconds a train waits for its sources (default: 3)")
      ->type_name("N")
      ->needs(sources);
});

}  // namespace
}  // namespace trainline::cli

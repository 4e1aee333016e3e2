#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include <algorithm>
#include <memory>

#include "catalog/trigger_time.h"
#include "cli/client_command.h"
#include "cli/run_text.h"
#include "cli/terminal.h"
#include "client/client.h"
#include "client/error.h"
#include "client/nodes/status.h"
#include "client/runs/run_facts.h"

namespace trainline::cli {
namespace {

// Front-ends that report the same thing within this time are shown on one line.
constexpr double kSameMomentS = 0.25;

struct Event {
  double at = 0;  // Unix seconds, by the first node's clock.
  std::string text;
  std::vector<std::string> nodes;
};

struct Trace {
  std::vector<Event> events;
  std::vector<std::string> silent;  // The nodes that could not be asked.
};

Trace ask_nodes(const Config& config, TrainKey train) {
  std::vector<NodeId> nodes = config.nodes();
  std::erase_if(
      nodes, [](NodeId node) { return node.role != Role::frontend && node.role != Role::builder; });
  Trace trace;
  for (const NodeStatus& status :
       query_status(config, {.nodes = std::move(nodes), .order = TraceRequest{train}})) {
    const std::string name = node_name(status.node);
    if (!status.answered()) trace.silent.push_back(name);
    for (const nlohmann::json& told : status.fields.value("trace", nlohmann::json::array())) {
      const Event event{told.at("at"), told.at("text"), {name}};
      const auto same = std::ranges::find_if(trace.events, [&](const Event& other) {
        return status.node.role == Role::frontend && other.text == event.text &&
               std::abs(other.at - event.at) < kSameMomentS && other.nodes.back() != name;
      });
      if (same == trace.events.end()) {
        trace.events.push_back(event);
      } else {
        same->nodes.push_back(name);
      }
    }
  }
  std::ranges::stable_sort(trace.events, {}, &Event::at);
  return trace;
}

std::string outcome_text(const LedgerRow& row) {
  const std::string_view outcome = outcome_name(row);
  if (row.outcome == Outcome::complete) return std::string(outcome);
  return fmt::format("{}: {}", outcome, reason_text(row));
}

void print_text(const Trace& trace, WallTime triggered, const std::optional<LedgerRow>& row) {
  std::vector<Event> lines = trace.events;
  if (row) lines.push_back({to_seconds(row->decided_at), outcome_text(*row), {"verdict"}});
  std::ranges::stable_sort(lines, {}, &Event::at);
  std::string text = fmt::format("Triggered at {}.{:03}\n", local_time_text(triggered),
                                 triggered.time_since_epoch() % 1s / 1ms);
  for (const Event& event : lines) {
    const std::size_t others = event.nodes.size() - 1;
    text += fmt::format("{:+8.3f} s  {:<18} {}\n", event.at - to_seconds(triggered),
                        event.nodes.front() + (others == 0 ? "" : fmt::format(" +{}", others)),
                        event.text);
  }
  if (!row) text += "It has no verdict yet.\n";
  if (trace.events.empty()) {
    text += "No node remembers it. Nodes forget old trains, and all trains when they restart.\n";
  }
  if (!trace.silent.empty())
    text += fmt::format("No answer from {}.\n", fmt::join(trace.silent, ", "));
  print_now(text);
}

void print_json(const Trace& trace, TrainKey train, WallTime triggered,
                const std::optional<LedgerRow>& row) {
  nlohmann::ordered_json object{{"run", raw(train.run)},
                                {"train_id", raw(train.train)},
                                {"triggered_at", to_seconds(triggered)},
                                {"outcome", nullptr},
                                {"reason", nullptr},
                                {"decided_at", nullptr},
                                {"events", nlohmann::ordered_json::array()},
                                {"silent_nodes", trace.silent}};
  if (row) {
    object["outcome"] = outcome_name(*row);
    if (row->outcome != Outcome::complete) object["reason"] = reason_text(*row);
    object["decided_at"] = to_seconds(row->decided_at);
  }
  for (const Event& event : trace.events) {
    object["events"].push_back({{"at", event.at}, {"nodes", event.nodes}, {"text", event.text}});
  }
  print_json_line(object);
}

Exit trace(const Invocation& invocation, TrainKey train) {
  const Client client(invocation.config());
  const Run run = client.summary(train.run).run;
  if (!run.contains(train.train)) {
    return complain(Exit::usage,
                    fmt::format("run {} has no train {}; its trains go from {} {}", raw(run.id),
                                raw(train.train), raw(run.first),
                                run.last ? fmt::format("to {}", raw(*run.last)) : "on"));
  }
  std::optional<LedgerRow> row;
  for (const LedgerRow& found : client.ledger_before(train.run, train.train + 1, 1)) {
    if (found.train == train.train) row = found;
  }
  const Trace trace = ask_nodes(invocation.config(), train);
  const WallTime triggered =
      row ? trigger_time(run.settings, *row) : run.settings.beat.trigger_of(train.train);
  invocation.json ? print_json(trace, train, triggered, row) : print_text(trace, triggered, row);
  return Exit::done;
}

const Registration kTrace([](Commands& commands) {
  const auto train = std::make_shared<std::string>();
  add_command_on_run(commands, "trace", "Show what happened to one train, and why",
                     [train](const Invocation& invocation, RunId run) {
                       const TrainId id{parse_number("TRAIN", *train, 0, INT64_MAX)};
                       return trace(invocation, {run, id});
                     })
      .add_option("TRAIN", *train, "The train's ID, as `ledger` shows it")
      ->required();
});

}  // namespace
}  // namespace trainline::cli

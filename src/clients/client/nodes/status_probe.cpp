#include "client/nodes/status_probe.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "config/addresses.h"
#include "config/common_keys.h"
#include "config/roster.h"
#include "net/another_release.h"
#include "net/socket_host.h"

namespace trainline {
namespace {

constexpr double kClockToleranceS = 0.5;
constexpr int kRoundTrips = 4;  // TCP, the greeting, the proof and the question.

}  // namespace

StatusProbe::StatusProbe(Host& host, const Config& config, StatusOptions options,
                         std::function<void()> on_finished)
    : host_(host),
      config_(config),
      options_(std::move(options)),
      on_finished_(std::move(on_finished)),
      latest_deadline_(host.now() + kRoundTrips * options_.patience) {
  if (options_.nodes.empty()) options_.nodes = config.nodes();
  for (const NodeId node : options_.nodes)
    exchanges_[node].deadline = host.now() + options_.patience;
}

void StatusProbe::on_message(NodeId from, const Message& message, const Bytes& /*payload*/) {
  if (const auto* trace = std::get_if<TraceReply>(&message); trace && exchanges_.contains(from)) {
    for (const TraceEvent& event : trace->events) {
      exchanges_[from].trace.push_back({{"at", to_seconds(event.at)}, {"text", event.text}});
    }
  }
  const auto* reply = std::get_if<StatusReply>(&message);
  if (reply == nullptr || !exchanges_.contains(from)) return;
  auto answer = nlohmann::json::parse(reply->json, nullptr, /*allow_exceptions=*/false);
  if (!answer.is_object()) return;
  exchanges_[from].answer = std::move(answer);
  exchanges_[from].answered = host_.wall();
  finish_if_none_is_awaited();
}

void StatusProbe::on_link(NodeId peer, bool up) {
  if (!up || !exchanges_.contains(peer)) return;
  exchanges_[peer] = {.asked = host_.wall()};
  on_progress(peer);
  if (options_.order) host_.send(peer, *options_.order);
  host_.send(peer, StatusRequest{});
}

Duration StatusProbe::on_tick() {
  finish_if_none_is_awaited();
  return 20ms;
}

void StatusProbe::on_dial_failed(NodeId peer, const std::string& cause) {
  // Silence is no refusal: the node may be cut off, or its link full.
  if (!exchanges_.contains(peer) || cause == SocketHost::kNoAnswer) return;
  exchanges_[peer].refusal = cause;
  finish_if_none_is_awaited();
}

void StatusProbe::on_progress(NodeId peer) {
  if (!exchanges_.contains(peer)) return;
  exchanges_[peer].deadline = std::min(host_.now() + options_.patience, latest_deadline_);
}

void StatusProbe::finish_if_none_is_awaited() {
  const auto is_over = [now = host_.now()](const auto& entry) {
    return entry.second.answer || entry.second.refusal || now >= entry.second.deadline;
  };
  if (std::ranges::all_of(exchanges_, is_over)) on_finished_();
}

std::vector<NodeStatus> StatusProbe::statuses() const {
  std::vector<NodeStatus> statuses;
  const std::string roster = std::to_string(roster_of(config_).fingerprint());
  const std::string detectors = detectors_fingerprint(config_);
  for (const NodeId node : options_.nodes) {
    nlohmann::json& fields = statuses.emplace_back(judge(node)).fields;
    if (config_.detector_number == 0 && fields.value("detector_order", detectors) != detectors) {
      fields["warnings"].push_back(
          "It runs with other detectors than this configuration has, or with them in another "
          "order, so trains will lack modules. Restart it with the file that the other nodes "
          "have.");
    }
    if (fields.value("roster", roster) == roster) continue;
    fields["warnings"].push_back(
        "It runs with other nodes or hosts than this configuration has. Give every machine the "
        "same "
        "file, and run `trainline reload`.");
  }
  warn_of_clocks(statuses);
  return statuses;
}

NodeStatus StatusProbe::judge(NodeId node) const {
  const Exchange& exchange = exchanges_.at(node);
  NodeStatus status{node, NodeState::down, exchange.answer.value_or(nlohmann::json::object())};
  nlohmann::json& fields = status.fields;
  if (exchange.answer) {
    const NodeState working = status.says("ready") ? NodeState::up : NodeState::starting;
    status.state = status.says("stalled") ? NodeState::stalled : working;
  } else {
    const std::optional<int> pid = options_.local_pid ? options_.local_pid(node) : std::nullopt;
    fields["pid"] = pid ? nlohmann::json(*pid) : nlohmann::json();
    if (exchange.refusal) {
      status.state = pid ? NodeState::starting : NodeState::down;
      if (exchange.refusal->starts_with(net::kAnotherRelease))
        status.state = NodeState::unresponsive;
      fields["cause"] = *exchange.refusal;
      if (status.is_stranger()) {
        fields["warnings"].push_back("It cannot be asked, because " + *exchange.refusal + ".");
      }
    } else {
      status.state = NodeState::unresponsive;
    }
  }
  if (!exchange.trace.is_null()) fields["trace"] = exchange.trace;
  if (!fields.contains("version")) fields["version"] = nullptr;
  fields["name"] = node_name(node);
  fields["role"] = role_name(node.role);
  fields["state"] = state_name(status.state);
  fields["data_dir"] = config_.node_dir(node).string();
  fields["ports"] = ports_of(config_, node);
  if (!fields["warnings"].is_array()) fields["warnings"] = nlohmann::json::array();
  if (node.role == Role::control) fields["leader"] = status.says("leader");
  return status;
}

std::map<NodeId, StatusProbe::Skew> StatusProbe::skews() const {
  std::map<NodeId, Skew> skews;
  for (const auto& [node, exchange] : exchanges_) {
    if (!exchange.answer) continue;
    const auto time = exchange.answer->find("time");
    if (time == exchange.answer->end() || !time->is_number()) continue;
    skews[node] = {time->get<double>() - to_seconds(exchange.answered),
                   time->get<double>() - to_seconds(exchange.asked)};
  }
  return skews;
}

// Against the median, because this machine's own clock may be the wrong one.
void StatusProbe::warn_of_clocks(std::vector<NodeStatus>& statuses) const {
  const std::map<NodeId, Skew> by_node = skews();
  if (by_node.empty()) return;
  std::vector<double> middles;
  for (const auto& [node, skew] : by_node) middles.push_back((skew.least + skew.most) / 2);
  std::ranges::sort(middles);
  const double median = middles[middles.size() / 2];

  for (NodeStatus& status : statuses) {
    const auto found = by_node.find(status.node);
    if (found == by_node.end()) continue;
    const double off = std::clamp(median, std::min(found->second.least, found->second.most),
                                  std::max(found->second.least, found->second.most)) -
                       median;
    if (std::abs(off) <= kClockToleranceS) continue;
    status.fields["clock_offset_s"] = off;
    status.fields["warnings"].push_back(fmt::format("The clock of {} is {:.1f} s {} the others.",
                                                    node_name(status.node), std::abs(off),
                                                    off > 0 ? "ahead of" : "behind"));
  }
}

std::string_view state_name(NodeState state) {
  constexpr std::array kNames{"up", "starting", "stalled", "unresponsive", "down"};
  return kNames.at(raw(state));
}

}  // namespace trainline

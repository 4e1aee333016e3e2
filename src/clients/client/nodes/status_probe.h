#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/nodes/status.h"
#include "protocol/node.h"

namespace trainline {

// Asks each node for its status once, and judges the answers.
class StatusProbe final : public Node {
 public:
  StatusProbe(Host& host, const Config& config, StatusOptions options,
              std::function<void()> on_finished);

  void on_message(NodeId from, const Message& message, const Bytes& payload) override;
  void on_link(NodeId peer, bool up) override;
  Duration on_tick() override;
  void on_dial_failed(NodeId peer, const std::string& cause);
  // A call takes up to four round trips. Each gets the whole patience, so a far node is heard.
  void on_progress(NodeId peer);

  [[nodiscard]] std::vector<NodeStatus> statuses() const;

  // How far a node's clock can be ahead of ours, in seconds, given how long its answer took.
  struct Skew {
    double least = 0;
    double most = 0;
  };
  [[nodiscard]] std::map<NodeId, Skew> skews() const;

 private:
  struct Exchange {
    Instant deadline{};
    WallTime asked{};
    WallTime answered{};
    std::optional<nlohmann::json> answer;
    std::optional<std::string> refusal;
    nlohmann::json trace;  // If the order was a TraceRequest.
  };

  void finish_if_none_is_awaited();
  [[nodiscard]] NodeStatus judge(NodeId node) const;
  void warn_of_clocks(std::vector<NodeStatus>& statuses) const;

  Host& host_;
  const Config& config_;
  StatusOptions options_;
  std::function<void()> on_finished_;
  Instant latest_deadline_;
  std::map<NodeId, Exchange> exchanges_;
};

}  // namespace trainline

#pragma once

#include <vector>

#include "protocol/node.h"

namespace trainline {

// Its time passes only when a test says so, and it sends nothing.
class StillHost final : public Host {
 public:
  Instant time{1h};
  Path path;
  std::vector<double> windows = std::vector(16, 1e12);

  [[nodiscard]] NodeId self() const override { return builder_node(0); }
  Instant now() override { return time; }
  WallTime wall() override { return {}; }
  std::uint64_t random() override { return 0; }
  void send(NodeId, const Message&, Bytes) override {}
  void tick_within(Duration /*wait*/) override {}
  [[nodiscard]] bool linked(NodeId) const override { return true; }
  [[nodiscard]] Path path_from(NodeId) const override { return path; }
  void limit_window(NodeId peer, std::size_t bytes) override {
    windows[peer.index] = static_cast<double>(bytes);
  }
  void offload(Pool, std::function<void()>, Done) override {}
};

}  // namespace trainline

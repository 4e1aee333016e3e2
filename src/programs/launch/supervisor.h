#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "launch/backoff.h"

namespace trainline {

// The parent of the nodes that one `trainline up` started. It takes over SIGTERM, SIGINT, SIGHUP
// and SIGCHLD, so make it before any thread. Destroying it stops its nodes.
class Supervisor {
 public:
  struct Crash {
    NodeId node;
    bool killed = false;  // By SIGKILL, which says nothing about the node itself.
    std::string story;    // How it ended, and what it printed.
  };

  Supervisor(const Config& config, bool restart);
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  ~Supervisor();

  void start(NodeId node);
  // Gives up on a node that has crashed.
  void forget(NodeId node);
  // Waits for at most `patience`, restarts the nodes that are due, and returns new crashes.
  std::vector<Crash> tend(Duration patience);

  // Whether the node is its child, or will be again after a back-off.
  [[nodiscard]] bool keeps(NodeId node) const { return children_.contains(node); }
  [[nodiscard]] bool idle() const { return children_.empty(); }
  [[nodiscard]] bool told_to_stop() const { return told_to_stop_; }

 private:
  struct Child {
    std::optional<pid_t> pid;
    Instant start;  // In the future while it has no pid.
    std::uintmax_t output_from = 0;
    Backoff backoff;
    bool is_dismissed = false;  // By `down`.
  };

  void await_signals(Duration patience);
  void dismiss(int code);
  std::vector<Crash> reap();
  [[nodiscard]] std::filesystem::path output_of(NodeId node) const;

  const Config& config_;
  bool restart_;
  bool told_to_stop_ = false;
  std::map<NodeId, Child> children_;
};

}  // namespace trainline

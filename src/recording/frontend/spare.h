#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "config/config.h"
#include "protocol/node.h"

namespace trainline {

// The client that runs on a spare machine. It offers the machine to the control nodes, and follows
// the roster: while that names it for a front-end, it runs the front-end. Whenever it gains or
// loses a module, it has the module's packets sent to where the roster now says.
class Spare final : public Node {
 public:
  struct Hooks {
    std::function<void(std::optional<NodeId>)> run;  // This front-end from now on, or none.
    // Called on another thread, one at a time. It throws if it fails, and is then called again.
    std::function<void(NodeId frontend, const std::string& host)> redirect;
  };

  Spare(Host& host, const Config& config, std::string own_host, Hooks hooks)
      : host_(host), config_(config), own_host_(std::move(own_host)), hooks_(std::move(hooks)) {}

  void on_message(NodeId from, const Message& message, const Bytes& payload) override;
  void on_link(NodeId /*peer*/, bool /*up*/) override {}
  Duration on_tick() override;

 private:
  void follow(const Roster& roster);
  void redirect_next();

  Host& host_;
  const Config& config_;
  std::string own_host_;
  Hooks hooks_;
  std::pair<std::uint64_t, std::uint64_t> version_;  // The catalog's identity, and the revision.
  std::optional<NodeId> frontend_;
  std::map<NodeId, std::string> to_redirect_;
  bool is_redirecting_ = false;
  Instant redirect_at_{};
  std::string trouble_;
};

}  // namespace trainline

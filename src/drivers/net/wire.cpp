#include "net/wire.h"

#include <fmt/core.h>

#include "config/addresses.h"
#include "net/another_release.h"
#include "protocol/messages.h"

namespace trainline::net {
namespace {

std::string objection_to_dialect(const Hello& hello, bool secured) {
  if (!hello.is_trainline()) return "it is not a Trainline node";
  if (hello.version != kProtocolVersion) {
    return fmt::format("{}: it speaks protocol version {}, and this program speaks {}",
                       kAnotherRelease, hello.version, kProtocolVersion);
  }
  if (hello.secured() != secured) {
    return secured ? "it has no credentials: its configuration is of a hall on one machine"
                   : "it wants credentials: its configuration is of a hall of several hosts";
  }
  return {};
}

}  // namespace

Hello Hello::between(NodeId sender, NodeId receiver) {
  return {kMagic,       kProtocolVersion,   raw(sender.role), Lane::messages,
          sender.index, raw(receiver.role), receiver.index};
}

std::string objection_to_caller(const Hello& hello, const Config& config, NodeId self) {
  std::string objection = objection_to_dialect(hello, spans_hosts(config));
  if (!objection.empty()) return objection;
  const NodeId caller = hello.sender();
  if (hello.receiver() != self) {
    return fmt::format("{} wants {}, but this is {}", node_name(caller),
                       node_name(hello.receiver()), node_name(self));
  }
  // Nodes index their tables by a peer's number.
  if (caller == self || (caller.role != Role::client && !config.has(caller))) {
    return fmt::format("{} is not a peer in this node's configuration", node_name(caller));
  }
  return {};
}

std::string objection_to_answer(const Hello& hello, const Hello& call) {
  std::string objection = objection_to_dialect(hello, call.secured());
  if (!objection.empty()) return objection;
  const NodeId self = call.sender();
  const NodeId peer = call.receiver();
  if (hello.sender() != peer) return fmt::format("{} answers there", node_name(hello.sender()));
  if (hello.receiver() != self) {
    return fmt::format("its configuration has no {}", node_name(self));
  }
  return {};
}

}  // namespace trainline::net

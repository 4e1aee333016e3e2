#include "client/nodes/duty_control.h"

#include <functional>

#include "client/deadline.h"
#include "client/runs/copy_wait.h"
#include "net/socket_host.h"
#include "protocol/mirror/proposer.h"

namespace trainline {
namespace {

constexpr Duration kPatience = 15s;  // Outlasts the election after a leader's drain.

Catalog perform(const Config& config, const std::function<Session::Step(Session&)>& step) {
  Session* listener = nullptr;
  SocketHost host(config, SocketHost::new_client(),
                  {.dial = [](NodeId peer) { return peer.role == Role::control; },
                   .on_dial_failed =
                       [&listener](NodeId peer, const std::string& cause) {
                         listener->on_dial_failed(peer, cause);
                       }});
  Session session(host, host.config(), {});
  listener = &session;
  session.perform({session.sync(kPatience), step(session)}, [&host] { host.stop(); });
  host.run(session);
  return session.catalog();
}

}  // namespace

Catalog read_catalog(const Config& config) {
  return perform(config, [](Session& /*session*/) { return [] { return true; }; });
}

void propose_duty(const Config& config, const SetDuty& command) {
  perform(config, [command](Session& session) {
    return [&session, command, proposer = Proposer(session.host(), session.mirror()),
            deadline = Deadline(session, "the order may or may not hold", "status")]() mutable {
      if (session.catalog().roster().revision >= command.revision) return true;
      deadline.enforce();
      proposer.pursue({command});
      return false;
    };
  });
}

void await_copies(const Config& config) {
  perform(config, [](Session& session) { return copied_step(session); });
}

}  // namespace trainline

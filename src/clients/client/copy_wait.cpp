#include "client/copy_wait.h"

#include "client/deadline.h"

namespace trainline {
namespace {

constexpr Duration kRepeat = 300ms;

}  // namespace

// Any control node can answer, with or without a quorum. The feed is asked first, and then all.
Session::Step copied_step(Session& session) {
  Host& host = session.host();
  return
      [&session, &host, request = std::optional<CopyRequest>(), asked = Instant{},
       deadline = Deadline(session, "it is done, but only the control nodes may know")]() mutable {
        if (request && session.take_reply(request->request)) return true;
        deadline.enforce();
        if (request && host.now() - asked < kRepeat) return false;
        const std::optional<NodeId> only = request ? std::nullopt : session.mirror().feed();
        if (!request) request = {host.random(), session.catalog().last_change()};
        asked = host.now();
        for (unsigned index = 0; index < session.config().hall.control; ++index) {
          if (!only || only->index == index) host.send(control_node(index), *request);
        }
        return false;
      };
}

}  // namespace trainline

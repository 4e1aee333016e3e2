#include "client/timing.h"

#include "client/error.h"
#include "client/session.h"
#include "net/socket_host.h"

namespace trainline {

Beat current_beat(const Config& config) {
  constexpr Duration kPatience = 10s;
  if (!config.detector.gives_train_ids()) return config.detector.beat;
  SocketHost host(config, SocketHost::new_client(),
                  {.dial = [](NodeId peer) { return peer.role == Role::control; }});
  const Watcher nobody;
  Session session(host, config, nobody);
  session.perform({session.sync(kPatience)}, [&host] { host.stop(); });
  host.run(session);
  const Beat& beat = session.catalog().beat_of(config.detector);
  if (beat.anchors.empty()) {
    throw ClientError(ClientError::Kind::failed, "no train IDs have come from the detector yet");
  }
  return beat;
}

}  // namespace trainline

#pragma once

#include <cstdint>
#include <optional>

#include "client/session.h"

namespace trainline {

// The steps that change a run. Each needs a synced session.

// Sends a request that is safe to repeat, to one control node after another until one answers.
class Petition {
 public:
  Petition(Session& session, std::uint64_t id, Message request)
      : session_(session), id_(id), request_(std::move(request)) {}

  // The next reply, if one has come. The request is then sent again `pause` later.
  std::optional<Reply> poll(Duration pause);

 private:
  [[nodiscard]] std::optional<NodeId> next_control();

  Session& session_;
  std::uint64_t id_;
  Message request_;
  std::optional<NodeId> silent_;  // Was asked last, and has not answered.
  Instant send_at_{};
};

// Sets `started` to a run that is in the session's catalog.
Session::Step start_step(Session& session, StartRequest request, RunId& started);
// Sets `stopped` to the run that had triggers to come, if there was one.
Session::Step stop_step(Session& session, RunId& stopped);
Session::Step delete_step(Session& session, RunId run);

// Throws unless the run can be deleted now.
void require_deletable(const Run& run);

}  // namespace trainline

#pragma once

#include <optional>

#include "protocol/mirror/proposer.h"

namespace trainline {

// Sends a request that is safe to repeat, to one control node after another until one answers.
class Retrier {
 public:
  Retrier(Host& host, CatalogMirror& mirror, Message request)
      : host_(host), mirror_(mirror), request_(std::move(request)) {}

  // Call after every event. Once answered, the request is sent again `pause` later.
  void pursue(bool answered, Duration pause);
  [[nodiscard]] unsigned copies_sent() const { return copies_sent_; }

 private:
  [[nodiscard]] std::optional<NodeId> next_control();

  Host& host_;
  CatalogMirror& mirror_;
  Message request_;
  std::optional<NodeId> silent_;  // Was asked last, and has not answered.
  Instant send_at_{};
  unsigned copies_sent_ = 0;
};

// The run that a stop means if it is given now: the last to begin of those that are open. Or 0.
RunId run_to_stop(const Catalog& catalog);

// Asks for a run. A control node's refusal covers only the copy of the request that it had, so if
// there were more, the refusal stands only once the catalog has withdrawn the request.
class StartRetrier {
 public:
  StartRetrier(Host& host, CatalogMirror& mirror, const StartRequest& request)
      : mirror_(mirror),
        id_(request.request),
        retrier_(host, mirror, request),
        withdrawal_(host, mirror) {}

  // Call after every event, with the reply if one has just come. Gives the outcome once it is
  // certain: a run that is in the mirror's catalog, or why there will never be one.
  std::optional<Reply> pursue(const std::optional<Reply>& heard);

 private:
  CatalogMirror& mirror_;
  std::uint64_t id_;
  Retrier retrier_;
  std::optional<Reply> refusal_;
  Proposer withdrawal_;
};

}  // namespace trainline

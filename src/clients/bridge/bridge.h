#pragma once

#include <functional>
#include <optional>
#include <string>

#include "config/config.h"
#include "live/live_feed.h"
#include "stream/streamed_train.h"

namespace trainline::bridge {

inline constexpr unsigned kPortOffset = 90;  // From the hall's base port, past the control nodes'.

struct Options {
  // Named as the stock server names them. REP serves REQ clients, PUB serves SUB, PUSH serves PULL.
  enum class Pattern : std::uint8_t { rep, pub, push };

  std::string endpoint;  // Such as "tcp://127.0.0.1:4545".
  Pattern pattern = Pattern::rep;
  FrameChoice frames;
  bool own_user_only = true;  // On this machine. The endpoint must then be TCP.
  // If set, each train waits for its `sources`, for up to its `max_lag`.
  std::optional<StreamOptions> further;
};

// Serves live frames by the Karabo bridge protocol until SIGINT or SIGTERM. `on_bound` is told the
// endpoint with its real port. Throws std::runtime_error if it cannot bind, and ClientError if the
// configuration lacks a source.
void serve(const Config& config, const Options& options,
           const std::function<void(const std::string& endpoint)>& on_bound);

}  // namespace trainline::bridge

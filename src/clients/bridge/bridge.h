#pragma once

#include <functional>
#include <string>

#include "config/config.h"
#include "live/live_feed.h"

namespace trainline::bridge {

inline constexpr unsigned kPortOffset = 90;  // From the hall's base port, past the control nodes'.

struct Options {
  // Named as the stock server names them. REP serves REQ clients, PUB serves SUB, PUSH serves PULL.
  enum class Pattern : std::uint8_t { rep, pub, push };

  std::string endpoint;  // Such as "tcp://127.0.0.1:4545".
  Pattern pattern = Pattern::rep;
  FrameChoice frames;
  bool own_user_only = true;  // On this machine. The endpoint must then be TCP.
};

// Serves live frames by the Karabo bridge protocol until SIGINT or SIGTERM. `on_bound` is told the
// endpoint with its real port. Throws std::runtime_error if it cannot bind.
void serve(const Config& config, const Options& options,
           const std::function<void(const std::string& endpoint)>& on_bound);

}  // namespace trainline::bridge

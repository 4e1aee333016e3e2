#pragma once

#include <boost/asio/awaitable.hpp>
#include <optional>

#include "config/config.h"

namespace trainline::net {

// Whether the node's hello has this program's protocol version. Nothing if it gives none.
boost::asio::awaitable<std::optional<bool>> runs_this_release(const Config& config, NodeId node);

}  // namespace trainline::net

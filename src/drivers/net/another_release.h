#pragma once

namespace trainline::net {

// Begins the objection to a peer with another protocol version.
inline constexpr const char* kAnotherRelease = "it runs another release";

}  // namespace trainline::net

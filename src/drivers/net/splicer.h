#pragma once

#include <sys/types.h>

#include <array>
#include <cstddef>
#include <span>

#include "base/descriptor.h"

namespace trainline::net {

// Sends memory without copying it, by passing its pages through a pipe. The kernel reads them when
// the bytes leave the machine or, within one machine, when the receiver reads them. Until then,
// whatever is written to them changes what arrives.
class Splicer {
 public:
  // Below this, a copy costs less than the two extra system calls.
  static constexpr std::size_t kWorthFrom = 32 << 10;

  // The calling thread's. A pipe for each link would use up a user's allowance of pipe memory.
  static Splicer& of_this_thread();

  // As send() on a non-blocking socket. With `more`, the last packet waits to be filled.
  ssize_t send(int socket, std::span<std::byte> bytes, bool more);

 private:
  explicit Splicer(std::array<int, 2> pipe);

  Descriptor pipe_out_;
  Descriptor pipe_in_;
  Descriptor discard_;
};

}  // namespace trainline::net

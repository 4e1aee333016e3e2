#pragma once

#include <array>
#include <exception>
#include <functional>
#include <list>
#include <memory>

#include "net/sockets.h"
#include "protocol/node.h"

namespace trainline::net {

// The threads behind Host::offload. A pool starts with its first job. What a job has captured is
// destroyed on the loop's thread.
class Workers {
 public:
  explicit Workers(asio::io_context& loop);
  ~Workers();

  void offload(Host::Pool pool, std::function<void()> work, Host::Done done);
  // Waits for the jobs that are running, and drops all. The loop must not run again.
  void stop();

 private:
  class Pool;
  struct Job {
    std::function<void()> work;
    Host::Done done;
    std::exception_ptr thrown;
  };

  asio::io_context& loop_;
  std::list<Job> jobs_;
  std::array<std::unique_ptr<Pool>, 5> pools_;
};

}  // namespace trainline::net

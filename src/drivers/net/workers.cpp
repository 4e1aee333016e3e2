#include "net/workers.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <thread>
#include <vector>

namespace trainline::net {
namespace {

struct PoolKind {
  const char* name;
  int threads;
};

int usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

PoolKind kind_of(Host::Pool pool) {
  // In the order of Host::Pool.
  const std::array<PoolKind, 5> kinds{{{"source", 1},
                                       {"write", 8},
                                       {"read", 4},
                                       {"compute", 1},
                                       {"encode", std::min(usable_cores(), Host::kMostEncoders)}}};
  return kinds.at(raw(pool));
}

}  // namespace

class Workers::Pool {
 public:
  explicit Pool(PoolKind kind) : queue_(kind.threads) {
    for (int i = 0; i < kind.threads; ++i) {
      threads_.emplace_back([this, kind](const std::stop_token& stop) {
        // Not in a destructor, which would not run if the system refused a later thread.
        const std::stop_callback on_stop(stop, [this] { queue_.stop(); });
        pthread_setname_np(pthread_self(), kind.name);
        const auto keep_running = asio::make_work_guard(queue_);
        queue_.run();
      });
    }
  }

  asio::io_context& queue() { return queue_; }

 private:
  asio::io_context queue_;
  std::vector<std::jthread> threads_;
};

Workers::Workers(asio::io_context& loop) : loop_(loop) {}

Workers::~Workers() { stop(); }

void Workers::offload(Host::Pool pool, std::function<void()> work, Host::Done done) {
  auto& threads = pools_.at(raw(pool));
  if (!threads) threads = std::make_unique<Pool>(kind_of(pool));
  const auto job = jobs_.insert(jobs_.end(), {std::move(work), std::move(done)});
  asio::post(threads->queue(), [this, job] {
    try {
      job->work();
    } catch (...) {
      job->thrown = std::current_exception();
    }
    asio::post(loop_, [this, job] {
      job->work = nullptr;
      if (job->done) job->done(job->thrown);
      jobs_.erase(job);
    });
  });
}

void Workers::stop() {
  for (auto& pool : pools_) pool.reset();
  jobs_.clear();
}

}  // namespace trainline::net

#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/resource.h>

#include <fstream>

#include "net/workers.h"

namespace trainline::net {
namespace {

// Leaves address space for three more threads at most.
class FewThreads : public testing::Test {
 protected:
  FewThreads() {
    pthread_getattr_default_np(&attributes_);
    pthread_attr_getstacksize(&attributes_, &usual_stack_bytes_);
    getrlimit(RLIMIT_AS, &usual_limit_);
    set_stack_bytes(kStackBytes);
    rlim_t pages = 0;
    std::ifstream("/proc/self/statm") >> pages;
    const rlimit tight{pages * getpagesize() + kStackBytes * 7 / 2, usual_limit_.rlim_max};
    setrlimit(RLIMIT_AS, &tight);
  }
  ~FewThreads() override {
    setrlimit(RLIMIT_AS, &usual_limit_);
    set_stack_bytes(usual_stack_bytes_);
    pthread_attr_destroy(&attributes_);
  }

 private:
  static constexpr std::size_t kStackBytes = 256 << 20;

  void set_stack_bytes(std::size_t bytes) {
    pthread_attr_setstacksize(&attributes_, bytes);
    pthread_setattr_default_np(&attributes_);
  }

  pthread_attr_t attributes_{};
  std::size_t usual_stack_bytes_ = 0;
  rlimit usual_limit_{};
};

TEST_F(FewThreads, APoolThatGetsOnlySomeOfItsThreadsThrowsAndDoesNotHang) {
  asio::io_context loop;
  Workers workers(loop);
  EXPECT_THROW(workers.offload(Host::Pool::write, [] {}, {}), std::system_error);
}

}  // namespace
}  // namespace trainline::net

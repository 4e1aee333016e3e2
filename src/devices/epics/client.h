#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "epics/channel.h"

namespace trainline::devices::epics {

// The process's one libca context, and the thread that makes all calls to it. libca runs callbacks
// only while that thread waits for them, so channels need no lock.
class Client {
 public:
  // Never destroyed, because libca's shutdown waits for every IOC.
  static Client& instance();

  // From any thread. Jobs run in order.
  void post(std::function<void()> job);

  // Only from a job.
  std::list<Channel>& channels() { return channels_; }

 private:
  struct Ioc {
    Duration unheard_for{};  // In ticks, so that a pause of this process does not count.
    bool probing = false;
    std::optional<Channel> scout;  // While it is silent.
    Duration scouted_for{};
    bool scout_heard = false;
  };

  Client();
  [[noreturn]] void run();
  void tick();
  void scout(Ioc& ioc, const Channel& silent);

  std::mutex mutex_;
  std::condition_variable posted_;
  std::vector<std::function<void()>> jobs_;

  std::list<Channel> channels_;
  std::map<std::string, std::shared_ptr<Ioc>> iocs_;
};

}  // namespace trainline::devices::epics

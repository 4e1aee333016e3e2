#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "config/config.h"
#include "device_bus/bus.h"

namespace trainline::devices {

// A server's side of the control nodes' depots (depot.h). Any thread may call it.
class DepotLink {
 public:
  using Done = std::function<void(bool kept)>;

  DepotLink(Config config, std::function<void(Outbox)> send, std::function<unsigned()> brokers_up)
      : send_(std::move(send)), brokers_up_(std::move(brokers_up)), config_(std::move(config)) {}

  // Calls `done` once each entry is on the disk of some depot, or none has answered for 15 s.
  void deposit(std::int64_t life, std::vector<DepotEntry> entries, Done done);
  struct Collection {
    std::vector<DepotEntry> entries;
    std::set<unsigned> silent;  // The control nodes whose depots have not given all.
  };
  // All that the depots have of that life, but for those that stay silent for `patience`. Blocks.
  // While more brokers are up than depots have answered, some depot is only slow, and gets 5 s.
  // `only` names the control nodes to ask, if not all. For one thread at a time.
  Collection collect(std::int64_t life, Duration patience, const std::set<unsigned>& only = {},
                     const std::stop_token& stop = {});

  std::set<unsigned> all();  // The control nodes.

  void on_answer(DepotAnswer answer);
  void on_tick();

 private:
  struct Waiter {
    Done done;
    std::size_t parts = 0;  // Unanswered.
  };
  struct Part {
    Deposit deposit;
    std::shared_ptr<Waiter> waiter;
    Instant began;
    Instant sent;
  };

  // These two with the lock held.
  std::vector<Peer> depots();
  void send_to_all(const Deposit& deposit);

  const std::function<void(Outbox)> send_;
  const std::function<unsigned()> brokers_up_;
  std::mutex mutex_;
  std::condition_variable answered_;
  Config config_;
  std::uint64_t last_id_ = random_id() / 2;  // An earlier life's answers may still arrive.
  std::map<std::uint64_t, Part> parts_;
  std::map<std::uint64_t, std::optional<std::vector<DepotEntry>>> inquiries_;
};

}  // namespace trainline::devices

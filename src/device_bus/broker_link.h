#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "config/addresses.h"

namespace trainline::devices {

// A connection to one NATS server, made again whenever it breaks. nats.c blocks its caller when
// the server stops reading, so a thread of the link's own does the publishing.
class BrokerLink {
 public:
  // Runs on a thread of nats.c, never after the link's destructor has returned.
  using Handler = std::function<void(std::string_view subject, std::string_view bytes)>;
  enum class Health : std::uint8_t { first_attempt, up, down };

  BrokerLink(const Address& broker, std::vector<std::string> subjects, Handler handler);
  // Tries to send what is queued first.
  ~BrokerLink();

  // Never blocks. Dropped while the link is down, or when too much is queued.
  void publish(std::string subject, std::shared_ptr<const std::string> bytes);
  [[nodiscard]] Health health() const { return health_; }

 private:
  struct Inbox;
  class Connection;
  struct Letter {
    std::string subject;
    std::shared_ptr<const std::string> bytes;
  };

  void run();
  void pump(Connection& connection);

  std::string url_;
  std::vector<std::string> subjects_;
  std::shared_ptr<Inbox> inbox_;
  std::atomic<Health> health_ = Health::first_attempt;

  std::mutex mutex_;
  std::condition_variable wake_;
  std::vector<Letter> queue_;
  std::size_t queued_bytes_ = 0;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace trainline::devices

#pragma once

#include <deque>
#include <future>
#include <vector>

#include "device_client/client.h"

namespace trainline::devices {

// Asks the servers what properties were before a recorder first heard of them, a few at a time.
// For one thread. No call blocks.
class Recaller {
 public:
  struct Past {
    std::string device;
    std::string property;
    std::string unit;
    std::vector<Reading> readings;  // With none left out, up to the one that was asked about.
  };

  // For the time from `since` to this current value.
  void ask_before(const Event& current, WallTime since);
  // Sends what is due, and returns what has been answered in full. It drops what is not answered.
  std::vector<Past> advance(Client& client);
  [[nodiscard]] bool is_idle() const { return errands_.empty(); }

 private:
  struct Errand {
    Recall query;
    std::string unit;
    std::vector<Reading> readings;
    std::future<Body> answer;  // Valid once it has been asked.
  };

  std::deque<Errand> errands_;
};

}  // namespace trainline::devices

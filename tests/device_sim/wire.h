#pragma once

#include <map>
#include <random>
#include <vector>

#include "device_protocol/outbox.h"

namespace trainline::devices {

// One direction of two brokers, each of which may lose a message or hold it for long.
class Wire {
 public:
  explicit Wire(std::mt19937_64& random) : random_(random) {}

  double loss = 0;
  double straggling = 0;  // The share of copies that take up to half a minute.

  void send(const Outbox& out, Instant now) {
    for (const auto& [peer, messages] : out) {
      for (const Message& message : messages) {
        for (int broker = 0; broker < 2; ++broker) {
          if (chance(loss)) continue;
          const Duration longest = chance(straggling) ? Duration(30s) : 8ms;
          flying_.emplace(now + Duration(random_() % longest.count()), message);
        }
      }
    }
  }

  std::vector<Message> receive(Instant now) {
    std::vector<Message> arrived;
    while (!flying_.empty() && flying_.begin()->first <= now) {
      arrived.push_back(std::move(flying_.extract(flying_.begin()).mapped()));
    }
    return arrived;
  }

  bool chance(double share) { return std::bernoulli_distribution(share)(random_); }

 private:
  std::mt19937_64& random_;
  std::multimap<Instant, Message> flying_;
};

}  // namespace trainline::devices

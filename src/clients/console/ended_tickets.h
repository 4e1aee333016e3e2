#pragma once

#include <filesystem>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "security/tls.h"

namespace trainline::console {

inline constexpr const char* kEndedTicketsPath = "/api/ended-tickets";

// The tickets that have logged out and not yet expired. A console keeps them in its node's folder,
// and copies those of the other consoles. So a log-out needs no majority, and outlasts any disk.
class EndedTickets {
 public:
  // Returns once the other consoles have answered, or had their time.
  EndedTickets(const Config& config, NodeId self);

  void end(const std::string& ticket);
  [[nodiscard]] bool has(const std::string& ticket) const;
  // A line for each, which is the answer at kEndedTicketsPath.
  [[nodiscard]] std::string text() const;

 private:
  void merge(const std::string& text);
  void copy_from(NodeId other);
  void store();

  const Config& config_;
  std::filesystem::path file_;
  security::Tls tls_;
  mutable std::mutex mutex_;
  std::set<std::string> claims_;
  std::string stored_;  // The storing thread's.
  std::vector<std::jthread> threads_;
};

}  // namespace trainline::console

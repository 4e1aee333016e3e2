#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "http/server.h"

namespace trainline::console {

// Gives a command that comes again the answer of its first coming. A browser sends a POST again, by
// itself, if the connection closes before the answer. Any thread may call it.
class FirstAnswers {
 public:
  // How to answer the command, or nothing if it is a repeat. That is then answered here.
  http::Respond admit(const std::string& id, const http::Request& request, http::Respond respond);

 private:
  using Key = std::pair<std::string, std::size_t>;
  struct Entry {
    std::optional<http::Response> response;
    std::vector<http::Respond> waiting;
  };

  std::mutex mutex_;
  std::map<Key, std::shared_ptr<Entry>> entries_;
  std::deque<Key> oldest_first_;
};

}  // namespace trainline::console

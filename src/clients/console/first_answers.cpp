#include "console/first_answers.h"

#include <utility>

namespace trainline::console {

constexpr std::size_t kMostAnswers = 4096;

http::Respond FirstAnswers::admit(const std::string& id, const http::Request& request,
                                  http::Respond respond) {
  const Key key{id, std::hash<std::string>{}(request.path + request.body)};
  std::unique_lock lock(mutex_);
  if (const auto found = entries_.find(key); found != entries_.end()) {
    if (const std::optional<http::Response> response = found->second->response) {
      lock.unlock();
      respond(*response);
    } else {
      found->second->waiting.push_back(std::move(respond));
    }
    return {};
  }
  const auto entry = entries_[key] = std::make_shared<Entry>();
  entry->waiting.push_back(std::move(respond));
  oldest_first_.push_back(key);
  if (oldest_first_.size() > kMostAnswers) {
    entries_.erase(oldest_first_.front());
    oldest_first_.pop_front();
  }
  return [this, entry](const http::Response& response) {
    std::unique_lock answering(mutex_);
    entry->response = response;
    const std::vector<http::Respond> waiting = std::exchange(entry->waiting, {});
    answering.unlock();
    for (const http::Respond& each : waiting) each(response);
  };
}

}  // namespace trainline::console

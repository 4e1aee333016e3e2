#pragma once

#include <array>
#include <mutex>
#include <span>
#include <vector>

#include "console/json.h"
#include "http/server.h"

namespace trainline::console {

enum class Topic : std::uint8_t { nodes, trains, alarms, image };

// The newest message of each topic, which all viewers share. A viewer that asks gets one that it
// has not had, so a slow one skips messages and a frozen one holds at most one. Any thread may call
// it.
class Bulletin {
 public:
  // The message is `fields` with the topic and the time, as one line of JSON, and then `payload`.
  void publish(Topic topic, Json fields, std::span<const std::byte> payload = {});
  // Its source has stopped, so the topic's message must not greet the next viewer.
  void withdraw(Topic topic);

  http::Dialogue new_viewer();

 private:
  static constexpr std::size_t kTopics = 4;

  struct Edition {
    std::uint64_t number = 0;
    http::Message message;
  };
  struct Viewer {
    std::array<std::uint64_t, kTopics> had{};
    http::Answer answer;
  };

  bool serve(Viewer& viewer);

  std::mutex mutex_;
  std::uint64_t published_ = 0;
  std::array<Edition, kTopics> editions_;
  std::vector<std::shared_ptr<Viewer>> waiting_;
};

}  // namespace trainline::console

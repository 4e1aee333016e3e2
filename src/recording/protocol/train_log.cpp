#include "protocol/train_log.h"

#include <spdlog/spdlog.h>

namespace trainline {
namespace {

constexpr std::size_t kMostEvents = 20'000;  // Of each kind.
constexpr unsigned kMostLinesPerSecond = 10;

}  // namespace

void TrainLog::note_step(TrainKey train, std::string text) { add(steps_, train, std::move(text)); }

void TrainLog::note_incident(TrainKey train, std::string text) {
  if (host_.now() - second_began_ >= 1s) {
    second_began_ = host_.now();
    lines_ = 0;
  }
  // A client's output is its user's.
  if (++lines_ <= kMostLinesPerSecond && host_.self().role != Role::client) {
    spdlog::info("run {} train {}: {}", raw(train.run), raw(train.train), text);
  }
  add(incidents_, train, std::move(text));
}

bool TrainLog::on_message(NodeId from, const Message& message) {
  const auto* request = std::get_if<TraceRequest>(&message);
  if (request == nullptr) return false;
  TraceReply reply;
  for (const Events* events : {&steps_, &incidents_}) {
    for (const auto& [train, event] : *events) {
      if (train == request->train) reply.events.push_back(event);
    }
  }
  host_.send(from, std::move(reply));
  return true;
}

void TrainLog::add(Events& events, TrainKey train, std::string text) {
  if (events.size() == kMostEvents) events.pop_front();
  events.emplace_back(train, TraceEvent{host_.wall(), std::move(text)});
}

}  // namespace trainline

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
    if (train.count > 1) {
      spdlog::info("run {} trains {} to {}: {}", run_number(train.run), raw(train.train),
                   raw(last_of(train)), text);
    } else {
      spdlog::info("run {} train {}: {}", run_number(train.run), raw(train.train), text);
    }
  }
  add(incidents_, train, std::move(text));
}

bool TrainLog::on_message(NodeId from, const Message& message) {
  const auto* request = std::get_if<TraceRequest>(&message);
  if (request == nullptr) return false;
  const TrainKey asked = request->train;
  TraceReply reply;
  for (const Events* events : {&steps_, &incidents_}) {
    for (const auto& [train, event] : *events) {
      if (train.run == asked.run && train.train <= asked.train && asked.train <= last_of(train)) {
        reply.events.push_back(event);
      }
    }
  }
  host_.send(from, std::move(reply));
  return true;
}

TrainId TrainLog::last_of(TrainKey block) const {
  return block.count == 0 ? block.train : block.train + (block.count - 1) * step_;
}

void TrainLog::add(Events& events, TrainKey train, std::string text) {
  if (events.size() == kMostEvents) events.pop_front();
  events.emplace_back(train, TraceEvent{host_.wall(), std::move(text)});
}

}  // namespace trainline

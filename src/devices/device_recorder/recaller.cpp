#include "device_recorder/recaller.h"

#include <algorithm>

namespace trainline::devices {
namespace {

constexpr std::size_t kMostAtOnce = 16;

}  // namespace

void Recaller::ask_before(const Event& current, WallTime since) {
  if (current.reading.time <= since) return;
  errands_.push_back(
      {{std::string(current.device), std::string(current.property), since, current.reading.time},
       std::string(current.unit)});
}

std::vector<Recaller::Past> Recaller::advance(Client& client) {
  std::vector<Past> answered;
  for (std::size_t at = 0; at < std::min(errands_.size(), kMostAtOnce);) {
    auto& [query, unit, readings, answer] = errands_[at];
    if (!answer.valid()) {
      const auto promise = std::make_shared<std::promise<Body>>();
      answer = promise->get_future();
      client.submit(query, kDefaultTimeout,
                    [promise](const Outcome&, Body body) { promise->set_value(std::move(body)); });
    }
    if (answer.wait_for(0s) != std::future_status::ready) {
      ++at;
      continue;
    }
    Body body = answer.get();
    if (auto* part = std::get_if<History>(&body); part != nullptr && !part->readings.empty()) {
      // The server may have forgotten what lay between two parts.
      if (part->readings.front().time != query.from) readings.clear();
      query.from = part->readings.back().time;
      std::ranges::move(part->readings, std::back_inserter(readings));
      if (part->truncated) continue;
      answered.push_back({query.device, query.property, unit, std::move(readings)});
    }
    errands_.erase(errands_.begin() + static_cast<std::ptrdiff_t>(at));
  }
  return answered;
}

}  // namespace trainline::devices

#include "stages/stage_lane.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

namespace trainline::stages {
namespace {

using State = StageResult::State;

constexpr Duration kLongestStart = 30s;
constexpr Duration kAfterFailedStart = 5s;
constexpr Duration kShortestLife = 100ms;  // Bounds what a stage that always crashes costs.
constexpr Duration kWarnFor = 60s;
constexpr Duration kLogEvery = 1s;

}  // namespace

void StageLane::advance(Instant now) {
  if (process_) listen(now);
  if (!process_ && now >= start_at_) start(now);
  // Trains do not wait for a stage that has failed to start.
  const bool is_out = !process_ && start_at_ - now > kShortestLife;
  while (phase_ != Phase::working && !turns_.empty() &&
         (is_out || now >= turns_.front().deadline)) {
    finish(State::skipped);
  }
  if (phase_ == Phase::ready && !turns_.empty()) {
    process_->send(turns_.front().job);
    phase_ = Phase::working;
  }
}

std::string StageLane::warning(Instant now) const {
  return now - trouble_at_ < kWarnFor ? trouble_ : "";
}

void StageLane::start(Instant now) {
  started_ = now;
  try {
    process_.emplace(briefing_, frames_);
  } catch (const std::system_error& error) {
    fail(now, State::crashed, error.what());
  }
}

void StageLane::listen(Instant now) {
  const std::optional<std::string> end = process_->end();  // First, so that no last word is missed.
  if (std::optional<Answer> answer = process_->poll()) {
    if (!answer->error.empty()) {
      fail(now, State::threw, answer->error);
    } else {
      if (phase_ == Phase::working) finish(State::done, std::move(answer->values));
      phase_ = Phase::ready;
    }
  }
  if (!process_) return;
  if (end) {
    fail(now, State::crashed, "it " + *end);
  } else if (phase_ == Phase::working && now >= turns_.front().deadline) {
    fail(now, State::timed_out, "it missed its deadline");
  } else if (phase_ == Phase::starting && now - started_ > kLongestStart) {
    fail(now, State::timed_out, "its constructor does not return");
  }
}

void StageLane::fail(Instant now, State state, const std::string& cause) {
  const Phase phase = std::exchange(phase_, Phase::ready);
  trouble_at_ = now;
  if (phase == Phase::working) {
    trouble_ = fmt::format("stage {} failed on train {}: {}", name_,
                           raw(turns_.front().job.train.train), cause);
    finish(state);
  } else {
    trouble_ = fmt::format("stage {} is not running: {}", name_, cause);
  }
  if (now - logged_at_ >= kLogEvery) {
    logged_at_ = now;
    spdlog::warn("{}", trouble_);
  }
  if (phase == Phase::working && state == State::threw) return;
  process_.reset();
  phase_ = Phase::starting;
  start_at_ = phase == Phase::starting ? now + kAfterFailedStart : started_ + kShortestLife;
}

void StageLane::finish(State state, std::vector<float> values) {
  const Turn turn = std::move(turns_.front());
  turns_.pop_front();
  turn.done({name_, state, std::move(values)});
}

}  // namespace trainline::stages

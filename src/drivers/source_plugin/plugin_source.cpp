#include "source_plugin/plugin_source.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/clock_pair.h"
#include "base/pixel_type.h"
#include "base/plugin.h"
#include "base/pulses.h"
#include "source_sdk/source.h"

namespace trainline {
namespace {

using Factory = sources::Source* (*)(const sources::Setup&);

constexpr Duration kRestAfterFailure = 1s;
constexpr Duration kWarnFor = 60s;
constexpr std::size_t kTrainsRemembered = 4;  // As many as may be mixed.

Factory load(const DetectorConfig& detector) {
  try {
    return plugin_function<sources::Source*(const sources::Setup&)>(detector.plugin,
                                                                    "trainline_source_plugin_3");
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("detector.plugin: {}", error.what()));
  }
}

sources::Setup setup_of(const DetectorConfig& detector, unsigned module) {
  const Shape& shape = detector.shape;
  sources::Setup setup{module, shape.frames, shape.rows, shape.cols,
                       1 / to_seconds(detector.beat.period)};
  setup.pixel = name_of(shape.pixel);
  read_plugin_options(detector.plugin_options_json, setup.numbers, setup.texts);
  return setup;
}

class PluginSource final : public Source, private sources::Sink {
 public:
  PluginSource(const DetectorConfig& detector, unsigned module)
      : factory_(load(detector)),
        setup_(setup_of(detector, module)),
        frame_bytes_(detector.shape.frame_bytes()),
        longest_train_(detector.buffer + detector.beat.period) {}

  void start(Intake& intake, const Demand& /*demand*/) override {
    intake_ = &intake;
    thread_ = std::jthread([this](const std::stop_token& stop) { keep_running(stop); });
  }

  SourceFigures figures() override {
    const std::scoped_lock lock(mutex_);
    if (failure_.empty() || std::chrono::steady_clock::now() - failed_at_ > kWarnFor) return {};
    return {.warnings = {failure_}};
  }

 private:
  struct Begun {
    TrainId train{};
    Instant at;
  };

  void keep_running(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::string failure = "its source plugin has stopped";
      try {
        std::unique_ptr<sources::Source>(factory_(setup_))->run(*this, stop);
      } catch (const std::exception& error) {
        failure = fmt::format("its source plugin failed: {}", error.what());
      } catch (...) {
        failure = "its source plugin failed: it threw something that is no std::exception";
      }
      while (!begun_.empty()) forget_oldest();
      if (stop.stop_requested()) return;
      std::unique_lock lock(mutex_);
      if (std::exchange(failure_, failure) != failure) spdlog::error("{}", failure);
      failed_at_ = std::chrono::steady_clock::now();
      std::condition_variable_any().wait_for(lock, stop, kRestAfterFailure, [] { return false; });
    }
  }

  std::span<std::uint16_t> room() override { return room_for<std::uint16_t>(); }

  std::span<std::byte> bytes_for(std::string_view pixel) override {
    if (pixel != setup_.pixel) {
      throw std::invalid_argument(
          fmt::format("it writes {} pixels, and detector.pixel is \"{}\"", pixel, setup_.pixel));
    }
    if (!slot_) slot_ = intake_->take_slot();
    if (!slot_) throw std::logic_error("a source that holds no slot gets one");
    return slot_->bytes.first(frame_bytes_);
  }

  void commit(std::uint64_t train, unsigned position, std::optional<std::uint64_t> cell) override {
    if (!slot_) throw std::logic_error("it committed a frame without asking for room");
    if (cell >= kMostNamedCells) {
      return fail(train,
                  fmt::format("named cell {}, and the last is {}", *cell, kMostNamedCells - 1), 0);
    }
    Slot slot = *slot_;
    slot_.reset();
    slot.cell = cell;
    note_arrival(TrainId{train});
    intake_->commit(slot, TrainId{train}, position, 1);
  }

  void fail(std::uint64_t train, std::string_view cause, std::uint32_t lost_packets) override {
    note_arrival(TrainId{train});
    const Reason reason = lost_packets == 0 ? Reason::bad_readout : Reason::packets_missing;
    intake_->fail_train(TrainId{train}, ReadoutFault{reason, std::string(cause), lost_packets});
  }

  void expect(std::uint64_t train, unsigned frames) override {
    note_arrival(TrainId{train});
    intake_->expect_frames(TrainId{train}, frames);
  }

  void describe(std::uint64_t train, std::uint64_t frame_number,
                std::optional<std::chrono::nanoseconds> timestamp) override {
    if (timestamp && abs(*timestamp / 2) > Duration::max() / 4) {
      throw std::out_of_range("it gave a timestamp of over 146 years");
    }
    note_arrival(TrainId{train});
    const Instant arrived = std::ranges::find(begun_, TrainId{train}, &Begun::train)->at;
    intake_->describe_train(TrainId{train},
                            {arrived, wall_time_of(arrived), {frame_number, timestamp}});
  }

  void forget_oldest() {
    intake_->forget_train(begun_.front().train);
    begun_.pop_front();
  }

  // Frames of a train that was left unfinished must not wait for a later acquisition's.
  void note_arrival(TrainId train) {
    const Instant now = std::chrono::steady_clock::now();
    while (!begun_.empty() && now - begun_.front().at > longest_train_) forget_oldest();
    if (std::ranges::count(begun_, train, &Begun::train) != 0) return;
    begun_.push_back({train, now});
    if (begun_.size() > kTrainsRemembered) forget_oldest();
    intake_->describe_train(train, {now, wall_time_of(now)});
  }

  const Factory factory_;
  const sources::Setup setup_;
  const std::size_t frame_bytes_;
  const Duration longest_train_;
  Intake* intake_ = nullptr;
  std::optional<Slot> slot_;
  std::deque<Begun> begun_;

  std::mutex mutex_;  // Guards these two.
  std::string failure_;
  Instant failed_at_{};

  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Source> open_plugin_source(const DetectorConfig& detector, unsigned module) {
  return std::make_unique<PluginSource>(detector, module);
}

void check_plugin_source(const DetectorConfig& detector) { load(detector); }

}  // namespace trainline

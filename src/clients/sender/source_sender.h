#pragma once

#include <future>
#include <memory>
#include <span>
#include <string_view>

#include "config/config.h"
#include "supplier/train_fate.h"

namespace trainline {

// Hands one source's arrays to the hall, from a thread of its own (docs/guide/sources.md). Several
// threads may use it. Calls throw ClientError.
class SourceSender {
 public:
  static constexpr std::uint64_t kUsualMemory = 1'000'000'000;
  // Trains that were accepted, and then turned out missing or unknown.
  struct Failures {
    std::uint64_t trains = 0;
    std::string first;
  };

  SourceSender(const Config& config, std::string_view name,
               std::uint64_t memory_bytes = kUsualMemory);
  // Gives up the trains that have no verdict yet, so call await_fates first.
  ~SourceSender();

  [[nodiscard]] const SourceSpec& source() const;
  // Throws unless it has been in touch with the hall by then. Until it has, trains are refused.
  void await_hall(Duration timeout);
  // Copies one train's arrays, which are in the order of source().arrays. It does not wait for the
  // hall, and throws if the train is refused.
  std::shared_future<TrainFate> send(TrainId train,
                                     std::span<const std::span<const std::byte>> arrays);
  // Call it before waiting for a fate. The train may otherwise wait 0.3 s for later ones to join
  // it.
  void hurry(TrainId train);
  // How many trains have been accepted so far.
  [[nodiscard]] std::uint64_t accepted() const;
  // Whether the first `count` of those have met their fates by then.
  bool await_fates(std::uint64_t count, Duration timeout);
  // Since the last call.
  Failures take_failures();
  void close();

 private:
  class Engine;
  [[nodiscard]] Engine& engine() const;

  std::unique_ptr<Engine> engine_;
};

}  // namespace trainline

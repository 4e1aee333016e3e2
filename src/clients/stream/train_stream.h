#pragma once

#include <memory>
#include <optional>

#include "config/config.h"
#include "stream/streamed_train.h"

namespace trainline {

// A hall's saved trains, calibrated, as they come. The streams of one group share the trains, so
// that each goes to one of them or counts as skipped. It keeps in touch on threads of its own.
// Its calls throw ClientError.
class TrainStream {
 public:
  struct Counts {
    std::uint64_t taken = 0;
    std::uint64_t skipped = 0;
    std::uint64_t unconfirmed = 0;  // Of those taken. Their worker fell silent while it had them.
  };

  // Does not block.
  TrainStream(const Config& config, StreamOptions options);
  TrainStream(const TrainStream&) = delete;
  TrainStream& operator=(const TrainStream&) = delete;
  ~TrainStream();

  // True once it has joined its group, from when on no train goes uncounted.
  bool await_joining(Duration timeout);
  // Nothing after `timeout`, or once it is closed. The train that it has asked for is then kept for
  // the next call. One thread at a time.
  std::optional<StreamedTrain> next(Duration timeout);
  // Of the whole group.
  [[nodiscard]] Counts counts() const;
  // Leaves the group. Any thread may call it.
  void close();

 private:
  class Engine;
  [[nodiscard]] Engine& engine() const;

  std::unique_ptr<Engine> engine_;
};

}  // namespace trainline

#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "processing/module/module_encoder.h"
#include "protocol/node.h"

namespace trainline {

// Encodes trains, on as many cores as that takes. A job is some consecutive frames,
// which may be of several trains. Jobs end in any order, and trains leave in the order in which
// they came.
class EncodingQueue {
 public:
  struct Encoded {
    EncodedTrain train;
    std::shared_ptr<const ModuleEncoder> encoder;
  };
  struct Hooks {
    // Is asked as the train's first job begins, with how long the train has waited for that. Null
    // if the train is no longer wanted.
    std::function<std::shared_ptr<const ModuleEncoder>(TrainKey, Duration waited)> encoder_for;
    std::function<void(TrainKey, Encoded, const Evidence&)> encoded;
    // In place of that, if a lent frame was overwritten first.
    std::function<void(TrainKey)> spoiled;
  };

  EncodingQueue(Host& host, Hooks hooks) : host_(host), hooks_(std::move(hooks)) {}

  // It waits for `run`, so that the trains that come together share their jobs.
  void add(TrainKey train, std::vector<ReadFrame> frames, const Evidence& evidence);
  void run();
  // Drops the oldest train that no job has begun on, if more than `most` wait for that.
  std::optional<TrainKey> shed_beyond(std::size_t most);

  [[nodiscard]] const std::set<TrainKey>& trains() const { return keys_; }

 private:
  struct Train {
    Train(TrainKey train, std::vector<ReadFrame> read, const Evidence& shown, Instant now)
        : key(train), frames(std::move(read)), evidence(shown), since(now) {}

    TrainKey key;
    std::vector<ReadFrame> frames;
    Evidence evidence;
    Instant since;
    std::shared_ptr<const ModuleEncoder> encoder;
    OftenOne<EncodedFrames> parts;  // One for each job that has begun.
    std::size_t frames_begun = 0;
    std::size_t frames_done = 0;
  };
  struct Job {
    std::vector<ReadFrames> stretches;
    std::vector<std::pair<std::shared_ptr<Train>, std::size_t>> places;  // Of each in its `parts`.
    std::vector<EncodedFrames> results;
    std::size_t bytes = 0;
  };

  [[nodiscard]] bool needs_another_core() const;
  [[nodiscard]] std::shared_ptr<Train> next_train(Instant now);
  [[nodiscard]] std::shared_ptr<Job> next_job();
  void finish(Job& job);

  Host& host_;
  Hooks hooks_;
  std::deque<std::shared_ptr<Train>> waiting_;
  std::deque<std::shared_ptr<Train>> begun_;  // Only the last can have frames that are in no job.
  std::set<TrainKey> keys_;                   // Of both.
  int jobs_ = 0;
  std::size_t bytes_in_jobs_ = 0;
};

}  // namespace trainline

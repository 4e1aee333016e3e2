#include "frontend/recounter.h"

#include <algorithm>
#include <memory>
#include <vector>

namespace trainline {

struct Recounter::Job {
  struct Train {
    std::uint32_t offset = 0;
    std::weak_ptr<const KeptTrain> counted;
    TrainId id{};
    std::vector<ReadFrame> frames;
    std::optional<EncodedTrain> lossless;  // None if a lent frame has been overwritten.
  };

  void run(const ModuleEncoder& encoder) {
    std::vector<ReadFrames> stretches;
    stretches.reserve(trains.size());
    for (const Train& train : trains) stretches.push_back({train.id, 0, train.frames});
    std::vector<EncodedFrames> parts = encoder.encode(stretches);
    for (std::size_t at = 0; at < trains.size(); ++at) {
      if (!parts[at].is_spoiled)
        trains[at].lossless = encoder.gather(trains[at].id, {&parts[at], 1});
    }
  }

  std::vector<Train> trains;
};

void Recounter::begin(TrainKey block) {
  const Fragment* fragment = buffer_.find(block);
  if (fragment == nullptr || under_way_.contains(block)) return;
  const auto job = std::make_shared<Job>();
  for (std::uint32_t offset = 0; offset < Extent::size_of(block); ++offset) {
    const SharedTrain train = fragment->contents.train_at(offset);
    if (!train || !train->can_be_recounted()) continue;
    job->trains.push_back({offset, train, train->encoded.summary.train, *train->encoded.read});
  }
  const std::shared_ptr<const ModuleEncoder> encoder =
      recipes_.encoder_for({block.run, block.train}, /*is_behind=*/true);
  if (job->trains.empty() || !encoder) return;
  under_way_.insert(block);
  host_.offload(
      Host::Pool::encode, [job, encoder] { job->run(*encoder); },
      [this, block, job](const std::exception_ptr& error) {
        if (error) std::rethrow_exception(error);  // It has run out of memory.
        under_way_.erase(block);
        finish(block, *job);
      });
}

void Recounter::finish(TrainKey block, Job& job) {
  Fragment* fragment = buffer_.find(block);
  if (fragment == nullptr || fragment->state != Fragment::State::present) return;
  for (Job::Train& train : job.trains) {
    const SharedTrain counted = train.counted.lock();
    if (!train.lossless || !counted || counted != fragment->contents.train_at(train.offset))
      continue;
    fragment->contents.replace(train.offset,
                               buffer_.keep(std::move(*train.lossless), counted->evidence));
  }
  buffer_.note_change(block, *fragment);
  done_(block, *fragment);
}

}  // namespace trainline

#include "frontend/readout/encoding_queue.h"

#include <algorithm>

namespace trainline {
namespace {

// A job pays for a wake-up and for new Huffman codes, and takes a few milliseconds.
constexpr std::size_t kMostBytesInJob = 8 << 20;
constexpr std::size_t kMostFramesInJob = 512;
// Large jobs that run at once slow each other down, since they wait for memory, and all front-ends
// of a machine have theirs at the same moment. So frames wait this long for a core that is at work.
constexpr Duration kWaitForSameCore = 25ms;

}  // namespace

void EncodingQueue::add(TrainKey train, std::vector<ReadFrame> frames, const Evidence& evidence) {
  check(!frames.empty() && !keys_.contains(train), "a train has frames, and is encoded once");
  keys_.insert(keys_.end(), train);
  waiting_.push_back(std::make_shared<Train>(train, std::move(frames), evidence, host_.now()));
}

std::optional<TrainKey> EncodingQueue::shed_beyond(std::size_t most) {
  if (waiting_.size() <= most) return std::nullopt;
  const TrainKey oldest = waiting_.front()->key;
  waiting_.pop_front();
  keys_.erase(oldest);
  return oldest;
}

void EncodingQueue::run() {
  while (jobs_ < Host::kMostEncoders && needs_another_core()) {
    const std::shared_ptr<Job> job = next_job();
    if (!job) return;
    ++jobs_;
    bytes_in_jobs_ += job->bytes;
    host_.offload(
        Host::Pool::encode,
        [job, encoder = job->places.front().first->encoder] {
          job->results = encoder->encode(job->stretches);
        },
        [this, job](const std::exception_ptr& error) {
          if (error) std::rethrow_exception(error);  // It has run out of memory.
          --jobs_;
          bytes_in_jobs_ -= job->bytes;
          finish(*job);
          run();
        });
  }
}

bool EncodingQueue::needs_another_core() const {
  if (bytes_in_jobs_ < kMostBytesInJob / 2) return true;
  const bool is_half_begun = begun_.back()->frames_begun < begun_.back()->frames.size();
  if (!is_half_begun && waiting_.empty()) return false;
  const Train& next = is_half_begun ? *begun_.back() : *waiting_.front();
  return host_.now() - next.since >= kWaitForSameCore;
}

// The oldest with frames that are in no job.
std::shared_ptr<EncodingQueue::Train> EncodingQueue::next_train(Instant now) {
  while (begun_.empty() || begun_.back()->frames_begun == begun_.back()->frames.size()) {
    if (waiting_.empty()) return nullptr;
    std::shared_ptr<Train> train = std::move(waiting_.front());
    waiting_.pop_front();
    train->encoder = hooks_.encoder_for(train->key, now - train->since);
    if (train->encoder) {
      begun_.push_back(std::move(train));
    } else {
      keys_.erase(train->key);
    }
  }
  return begun_.back();
}

std::shared_ptr<EncodingQueue::Job> EncodingQueue::next_job() {
  const Instant now = host_.now();
  const std::shared_ptr<Train> first = next_train(now);
  if (!first) return nullptr;
  auto job = std::make_shared<Job>();
  const ReadFrame& frame = first->frames.front();
  std::size_t room = std::clamp<std::size_t>(
      kMostBytesInJob / (frame.view().size() + frame.chunk.size()), 1, kMostFramesInJob);
  job->stretches.reserve(std::min(room, waiting_.size() + 1));
  job->places.reserve(job->stretches.capacity());
  for (auto train = first; train && train->encoder == first->encoder; train = next_train(now)) {
    const std::size_t frames = std::min(room, train->frames.size() - train->frames_begun);
    job->stretches.push_back({train->key.train, static_cast<unsigned>(train->frames_begun),
                              std::span(train->frames).subspan(train->frames_begun, frames)});
    job->places.emplace_back(train, train->parts.size());
    train->parts.emplace_back();
    train->frames_begun += frames;
    job->bytes += frames * train->encoder->recipe().shape.frame_bytes();
    room -= frames;
    if (room == 0) break;
  }
  return job;
}

void EncodingQueue::finish(Job& job) {
  for (std::size_t i = 0; i < job.places.size(); ++i) {
    const auto& [train, part] = job.places[i];
    train->parts[part] = std::move(job.results[i]);
    train->frames_done += job.stretches[i].frames.size();
  }
  while (!begun_.empty() && begun_.front()->frames_done == begun_.front()->frames.size()) {
    const std::shared_ptr<Train> train = std::move(begun_.front());
    begun_.pop_front();
    keys_.erase(train->key);
    if (std::ranges::any_of(train->parts, &EncodedFrames::is_spoiled)) {
      hooks_.spoiled(train->key);
      continue;
    }
    EncodedTrain encoded =
        train->encoder->gather(train->key.train, {train->parts.data(), train->parts.size()});
    if (encoded.summary.form == Processing::photons) {
      encoded.read = std::make_shared<std::vector<ReadFrame>>(std::move(train->frames));
    }
    hooks_.encoded(train->key, {std::move(encoded), train->encoder}, train->evidence);
  }
}

}  // namespace trainline

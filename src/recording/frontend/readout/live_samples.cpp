#include "frontend/readout/live_samples.h"

#include "processing/packing/packing.h"

namespace trainline {
namespace {

constexpr std::size_t kMostRequests = 2;  // A new one then takes the place of the oldest.

}  // namespace

void LiveSamples::add(NodeId builder, const Peek& peek) {
  if (peek.frames == 0 || peek.frames > shape_.frames) return refuse(builder, peek);
  if (requests_.size() == kMostRequests) {
    refuse(requests_.front().builder, requests_.front().peek);
    requests_.pop_front();
  }
  requests_.push_back({builder, peek});
}

void LiveSamples::answer(TrainId train, const PackedStream& stream, const FramePattern& pattern) {
  std::erase_if(requests_, [&](const Request& request) {
    if (request.peek.train != train) return false;
    host_.send(request.builder, PeekData{train, pattern},
               first_frames_of(stream, request.peek.frames));
    return true;
  });
}

std::vector<Demand::Sample> LiveSamples::wanted() const {
  std::vector<Demand::Sample> samples;
  samples.reserve(requests_.size());
  for (const Request& request : requests_)
    samples.push_back({request.peek.train, request.peek.frames});
  return samples;
}

}  // namespace trainline

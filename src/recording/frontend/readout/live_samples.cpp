#include "frontend/readout/live_samples.h"

#include <algorithm>

#include "base/crc.h"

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

void LiveSamples::answer(TrainId train, std::span<const ReadFrame> frames,
                         const FramePattern& pattern) {
  std::erase_if(requests_, [&](const Request& request) {
    if (request.peek.train != train) return false;
    const std::span wanted =
        frames.first(request.peek.frames <= frames.size() ? request.peek.frames : 0);
    PeekData data{train, pattern};
    const Bytes payload = Bytes::allocate(wanted.size() * shape_.frame_bytes());
    std::byte* next = payload.data();
    for (const ReadFrame& frame : wanted) {
      const Bytes words = frame.loan ? frame.loan->gather() : frame.words;
      if (words.empty()) {
        refuse(request.builder, request.peek);
        return true;
      }
      next = std::ranges::copy(words.span(), next).out;
      data.cells.push_back(frame.cell);
      data.modes.push_back(frame.mode);
    }
    data.crc = crc32c(payload.span());
    host_.send(request.builder, data, payload);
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

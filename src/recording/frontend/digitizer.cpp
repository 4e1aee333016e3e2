#include "frontend/digitizer.h"

#include <fmt/core.h>

#include "processing/packing.h"

namespace trainline {
namespace {

// A slice is read out and packed in cache, and crosses the memory bus only on its way out.
constexpr std::size_t kSliceBytes = 128 << 10;
constexpr Duration kWarnFor = 60s;

}  // namespace

struct Digitizer::Job {
  TrainKey train;
  bool shutter_closed = false;
  unsigned module = 0;
  PackingReference reference;
  PackedStream stream;
  std::string fault;

  void run(Source& source, const Shape& shape) {
    const std::size_t frame_bytes = shape.frame_bytes();
    const auto step = static_cast<unsigned>(std::max<std::size_t>(1, kSliceBytes / frame_bytes));
    const Bytes staging = Bytes::allocate(2 * step * frame_bytes);
    FragmentPacker packer({train, module, shape}, reference);
    for (unsigned first = 0; first < shape.frames; first += step) {
      const unsigned count = std::min(step, shape.frames - first);
      const auto slice =
          staging.span().subspan(first % (2 * step) * frame_bytes, count * frame_bytes);
      const Readout readout = source.read(train.train, shutter_closed, first, slice);
      if (readout.train != train.train) {
        fault = fmt::format("reported train ID {}", raw(readout.train));
        return;
      }
      if (readout.frames != count) {
        fault = fmt::format("delivered {} of {} frames", first + readout.frames, shape.frames);
        return;
      }
      for (unsigned frame = 0; frame < count; ++frame) {
        packer.add(slice.subspan(frame * frame_bytes, frame_bytes));
      }
    }
    stream = packer.finish();
  }
};

Digitizer::Digitizer(Host& host, const DetectorConfig& detector, Source& source,
                     const Catalog& catalog, const ReferenceLoader& references,
                     FragmentBuffer& buffer, Finished finished)
    : host_(host),
      detector_(detector),
      source_(source),
      catalog_(catalog),
      references_(references),
      buffer_(buffer),
      finished_(std::move(finished)),
      born_(detector.beat.train_at(host.wall())) {}

Duration Digitizer::advance() {
  const WallTime now = host_.wall();
  const TrainId newest = detector_.beat.train_at(now);
  born_ = std::min(born_, newest);  // The clock may step back.
  while (!reading_) {
    const std::optional<TrainKey> train = next_due(newest);
    read_through_ = train ? train->train - 1 : newest;
    lag_ = train ? newest - train->train : 0;
    if (!train) break;
    if (behind()) behind_at_ = host_.now();
    if (!shedding() || train->train >= shed_before_) {
      start(*train);
    } else {
      buffer_.drop(*train, Reason::overload);
      finished_(*train);
    }
  }
  if (catalog_.open_runs().empty()) return Duration::max();
  return detector_.beat.trigger_of(newest + 1) - now;
}

bool Digitizer::has_passed(TrainKey train) const {
  const auto next = next_.find(train.run);
  return next != next_.end() && train.train < next->second && reading_ != train;
}

bool Digitizer::shedding() const { return host_.now() - shed_at_ < detector_.buffer * 5 / 4; }

std::vector<std::string> Digitizer::warnings() {
  std::vector<std::string> found;
  if (host_.now() - last_fault_at_ < kWarnFor) found.push_back(last_fault_);
  if (stalled()) found.emplace_back("the detector does not finish its readout");
  return found;
}

bool Digitizer::stalled() { return reading_ && host_.now() - reading_since_ > detector_.buffer; }

std::optional<TrainKey> Digitizer::next_due(TrainId newest) {
  std::erase_if(next_, [&](const auto& it) { return !catalog_.open_runs().contains(it.first); });
  const TrainId oldest =
      std::max(born_, newest - std::min<std::uint64_t>(raw(newest), buffer_.slots())) + 1;
  for (const RunId id : catalog_.open_runs()) {
    const Run& run = *catalog_.find(id);
    TrainId& next = next_[id];
    // If most front-ends must skip trains, each would miss others, and none would be whole. So all
    // go on from the same train, once in each buffer's time.
    const TrainId common = newest - raw(newest) % buffer_.slots();
    if (run.contains(next) && next < (shedding() ? common : oldest) &&
        host_.now() - overloaded_at_ < detector_.buffer) {
      shed_at_ = host_.now();
      shed_before_ = common;
    }
    next = std::max({std::min(next, newest + 1), run.first, oldest});
    const bool is_ours =
        run.settings.shape == detector_.shape && run.settings.beat == detector_.beat;
    if (!is_ours) next = TrainId{UINT64_MAX};
    while (next <= newest && run.contains(next)) {
      const TrainKey train{id, next};
      ++next;
      const Fragment* known = buffer_.find(train);
      if (!run.has_verdict(train.train) &&
          (known == nullptr || known->state == Fragment::State::expected)) {
        return train;
      }
    }
  }
  return std::nullopt;
}

void Digitizer::start(TrainKey train) {
  reading_ = train;
  reading_since_ = host_.now();
  const Run& run = *catalog_.find(train.run);
  const auto job = std::make_shared<Job>(
      Job{train, run.settings.dark, host_.self().index, references_.for_run(run)});
  host_.offload(
      Host::Pool::source,
      [job, source = &source_, shape = detector_.shape] { job->run(*source, shape); },
      [this, job](const std::exception_ptr& error) {
        if (error) job->fault = "failed to read out";
        finish(*job);
      });
}

void Digitizer::finish(Job& job) {
  reading_.reset();
  if (job.fault.empty()) {
    ++trains_read_;
    packed_bytes_ += job.stream.size();
    const bool catching_up = host_.now() - behind_at_ < detector_.buffer / 2;
    buffer_.admit(job.train, std::move(job.stream), catching_up);
  } else {
    ++bad_readouts_;
    last_fault_ = fmt::format("the detector {} for train {}", job.fault, raw(job.train.train));
    last_fault_at_ = host_.now();
    buffer_.drop(job.train, Reason::bad_readout);
  }
  finished_(job.train);
  advance();
}

}  // namespace trainline

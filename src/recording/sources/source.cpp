#include "sources/source.h"

#include <algorithm>
#include <atomic>
#include <ctime>
#include <iterator>
#include <utility>

#include "base/check.h"
#include "sources/glitches.h"
#include "sources/replay.h"
#include "sources/replay_file.h"
#include "sources/synthetic.h"

namespace trainline {
namespace {

class MeteredSource final : public Source {
 public:
  explicit MeteredSource(std::unique_ptr<Source> source) : source_(std::move(source)) {}

  Readout read(TrainId train, bool shutter_closed, unsigned first_frame,
               std::span<std::byte> frames) override {
    const Duration before = thread_cpu_time();
    const Readout readout = source_->read(train, shutter_closed, first_frame, frames);
    spent_ = spent_.load() + (thread_cpu_time() - before);
    return readout;
  }

  [[nodiscard]] double cpu_seconds() const override { return to_seconds(spent_.load()); }

 private:
  static Duration thread_cpu_time() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }

  std::unique_ptr<Source> source_;
  std::atomic<Duration> spent_{};
};

}  // namespace

unsigned frames_to_read(const Shape& shape, unsigned first_frame,
                        std::span<const std::byte> frames) {
  const std::size_t count = frames.size() / shape.frame_bytes();
  check(frames.size() % shape.frame_bytes() == 0 && first_frame + count <= shape.frames,
        "a read is of whole frames of one train");
  return count;
}

std::unique_ptr<Source> open_source(const DetectorConfig& detector, unsigned module,
                                    Overlap overlap) {
  std::unique_ptr<Source> source;
  if (detector.source == DetectorConfig::Source::replay) {
    source = std::make_unique<ReplaySource>(detector, module);
  } else {
    auto synthetic = std::make_unique<SyntheticSource>(detector.shape, detector.seed, module);
    synthetic->show(detector.scene);
    synthetic->follow(std::move(overlap));
    source = std::move(synthetic);
  }
  std::vector<Glitch> glitches;
  std::ranges::copy_if(detector.glitches, std::back_inserter(glitches),
                       [module](const Glitch& glitch) { return glitch.module == module; });
  return std::make_unique<MeteredSource>(
      std::make_unique<GlitchingSource>(std::move(source), detector.shape, std::move(glitches)));
}

void check_source(const DetectorConfig& detector, unsigned module) {
  if (detector.source == DetectorConfig::Source::replay)
    ReplayFiles(detector, module).check_values();
}

}  // namespace trainline

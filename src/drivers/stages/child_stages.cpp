#include "stages/child_stages.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

namespace trainline::stages {
namespace {

constexpr Duration kBusyPoll = 2ms;
constexpr Duration kIdlePoll = 100ms;

// Enough for the trains that reach one builder within the front-ends' buffer, if a quarter of its
// memory allows.
std::size_t slots_for(const Config& config) {
  const std::size_t wanted = config.detector.slots() / config.hall.builders + 2;
  const std::size_t fit =
      config.hall.builder_memory_bytes / 4 / config.detector.shape.train_bytes();
  return std::max<std::size_t>(1, std::min(wanted, fit));
}

}  // namespace

SharedFrames::SharedFrames(const Config& config)
    : file_(::memfd_create("trainline-frames", MFD_CLOEXEC | MFD_ALLOW_SEALING),
            "cannot make shared memory"),
      slot_bytes_(config.detector.shape.train_bytes()),
      leases_(slots_for(config)) {
  const std::size_t size = slot_bytes_ * leases_.size();
  void* mapped = ::ftruncate(file_.get(), static_cast<off_t>(size)) != 0
                     ? MAP_FAILED
                     : ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE,
                              file_.get(), 0);
  // A stage that could shrink the file would crash the builder.
  if (mapped == MAP_FAILED || ::fcntl(file_.get(), F_ADD_SEALS, F_SEAL_SHRINK) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot map memory for the stages");
  }
  all_ = {{static_cast<std::byte*>(mapped), [size](std::byte* at) { ::munmap(at, size); }}, size};
}

Bytes SharedFrames::lease() {
  const auto free = std::ranges::find_if(leases_, [](const auto& it) { return it.expired(); });
  if (free == leases_.end()) return {};
  const auto lease = std::make_shared<Bytes>(all_);
  *free = lease;
  return {{lease, all_.data() + (free - leases_.begin()) * slot_bytes_}, slot_bytes_};
}

ChildStages::ChildStages(SocketHost& host, const Config& config, SharedFrames& frames)
    : host_(host),
      frames_(frames),
      deadline_(config.processing.stage_deadline),
      timer_(host.context()) {
  for (const StageConfig& stage : config.processing.stages) {
    lanes_.emplace_back(
        stage,
        Briefing{stage.plugin, stage.options_json, config.detector.shape, frames.all().size()},
        frames.descriptor());
  }
  poll_after(0ms);
}

void ChildStages::run(const LiveTrain& train, Bytes leased, Done done) {
  struct Collection {
    Bytes leased;
    Done done;
    std::vector<StageResult> results;
    std::size_t missing;
  };
  const Job job{{train.run, train.train},
                train.frames,
                train.adu_per_photon,
                train.modules,
                train.hits,
                static_cast<std::uint64_t>(leased.data() - frames_.all().data())};
  const auto all = std::make_shared<Collection>(Collection{
      std::move(leased), std::move(done), std::vector<StageResult>(lanes_.size()), lanes_.size()});
  std::size_t index = 0;
  for (StageLane& lane : lanes_) {
    lane.add({job, host_.now() + deadline_, [all, index](StageResult result) {
                all->results[index] = std::move(result);
                if (--all->missing == 0) all->done(std::move(all->results));
              }});
    ++index;
  }
  poll_after(0ms);
}

std::vector<std::string> ChildStages::warnings() {
  std::vector<std::string> found;
  for (const StageLane& lane : lanes_) found.push_back(lane.warning(host_.now()));
  std::erase(found, "");
  return found;
}

void ChildStages::poll_after(Duration delay) {
  timer_.expires_after(delay);
  timer_.async_wait([this](const boost::system::error_code& cancelled) {
    if (cancelled) return;
    for (StageLane& lane : lanes_) lane.advance(host_.now());
    poll_after(std::ranges::all_of(lanes_, &StageLane::idle) ? kIdlePoll : kBusyPoll);
  });
}

}  // namespace trainline::stages

#include "launch/working_memory.h"

#include <algorithm>
#include <future>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "catalog/layout.h"
#include "config/addresses.h"
#include "config/roster.h"
#include "frontend/readout/frame_intake.h"
#include "processing/module/module_encoder.h"
#include "processing/piece.h"

namespace trainline {
namespace {

constexpr Duration kLongestWait = 5s;
constexpr std::size_t kPiecesOnSharedHost = 32;
constexpr std::size_t kTrainsOnOwnHost = 3;  // One that enters, one that leaves, and a takeover.

// The arguments of keep_buffers_ready.
struct Buffers {
  std::size_t count = 0;
  std::size_t size = 0;
  std::size_t used = 0;
  Bytes::Use use = Bytes::Use::memory;
};

bool has_host_nearly_to_itself(const Config& config, NodeId self) {
  const auto is_neighbour = [&](NodeId node) {
    return node.role == self.role && same_host(config, node, self);
  };
  return std::ranges::count_if(config.nodes(), is_neighbour) <= 2;
}

// The most urgent come first.
std::vector<Buffers> buffers_of(const Config& config, NodeId self) {
  const Shape& shape = config.detector.shape;
  const std::size_t block = config.hall.block_trains;
  const std::size_t largest = max_piece_bytes(shape, block);
  const std::size_t usual = block * shape.fragment_bytes() * 15 / 32;  // Corrected, with a margin.
  // Bright frames fill a piece, but nodes that share a host cannot all afford to be ready for them.
  const bool is_alone = has_host_nearly_to_itself(config, self);
  const std::size_t ready = is_alone ? largest : usual;
  const bool has_own_host = is_alone && spans_hosts(config);

  std::vector<Buffers> all;
  // The images of a series stay in the memory that they came in.
  if (self.role == Role::frontend && !config.detector.sends_series()) {
    // The trains that are being read out and encoded. Those of a detector with its own IDs are also
    // kept until their verdicts, or between runs for the buffer's time.
    const std::size_t slots = std::min(config.detector.slots(), config.detector.room());
    const std::size_t read = config.detector.gives_train_ids()
                                 ? slots + 1
                                 : std::min(slots + 1, 2 * ReadoutGroup(config.detector).trains());
    const std::size_t slot = FrameIntake::slot_bytes(shape);
    if (config.detector.source == DetectorConfig::Source::udp) {
      // Packets stay in the intake's memory. But after a pause they must leave it faster than
      // further ones come, which fresh pages do not allow.
      all.push_back({read * shape.frames, shape.frame_bytes(), shape.frame_bytes()});
    } else {
      all.push_back({read * shape.fragment_bytes() / slot, slot, slot});
    }
    // Encoded frames get the rest of the buffer's size, or at least what a flowing hall needs.
    const std::size_t encoded = std::max(slots + 1 - read, slots / 4);
    const std::size_t segment = ModuleEncoder::segment_bytes(shape);
    all.push_back({encoded * shape.fragment_bytes() / segment, segment, segment});
  } else if (self.role == Role::builder) {
    const RunSettings run{.shape = shape,
                          .storage = config.hall.storage,
                          .redundancy = config.hall.redundancy,
                          .protection = roster_of(config).protection};
    const std::size_t rows = parity_rows(run, StorageSet::first(run.storage));
    const std::size_t affordable =
        config.hall.builder_memory_bytes / ((shape.modules + rows) * largest);
    const std::size_t trains = std::min(affordable, has_own_host ? kTrainsOnOwnHost : 1);
    for (std::size_t train = 0; train < trains; ++train) {
      all.push_back({shape.modules, largest, ready});
      all.push_back({rows, largest, ready});
    }
  } else if (self.role == Role::storage) {
    const std::size_t affordable = config.hall.storage_memory_bytes / largest;
    // A buffer's time of the beam is the most that front-ends could send at once.
    const std::size_t needed =
        has_own_host
            ? std::max(kPiecesOnSharedHost, config.detector.slots() / block * shape.modules)
            : kPiecesOnSharedHost;
    all.push_back({std::min(needed, affordable), largest, ready, Bytes::Use::direct_io});
  }
  return all;
}

}  // namespace

// The thread uses nothing that the end of the program destroys.
void ready_working_memory(const Config& config, NodeId self) {
  std::packaged_task<void()> work([all = buffers_of(config, self)] {
    for (const auto& [count, size, used, use] : all) keep_buffers_ready(count, size, used, use);
  });
  const std::future<void> done = work.get_future();
  std::thread(std::move(work)).detach();
  done.wait_for(kLongestWait);
}

}  // namespace trainline

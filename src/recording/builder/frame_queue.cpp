#include "builder/frame_queue.h"

namespace trainline {
namespace {

constexpr std::size_t kWorthAWakeUp = 512 << 10;
constexpr std::size_t kMostWaiting = 8 << 20;

}  // namespace

void FrameQueue::Batch::assemble() {
  for (Entry& entry : entries) {
    entry.progress = entry.unpacker->add(entry.offset, entry.bytes, entry.stream_size,
                                         entry.assembly->sink(entry.module));
    entry.next_offset = entry.unpacker->offset();
  }
}

Duration FrameQueue::lag() const {
  constexpr Duration kTellsFor = 10s;
  if (!running_ && host_.now() - (began_ + took_) > kTellsFor) return {};
  return std::min(took_, std::max(took_before_, busy_for()));
}

void FrameQueue::push(Entry entry) {
  waiting_.bytes += entry.bytes.size();
  waiting_.urgent = waiting_.urgent || entry.offset + entry.bytes.size() == entry.stream_size;
  waiting_.entries.push_back(std::move(entry));
}

void FrameQueue::run() {
  if (running_ || (waiting_.bytes < kWorthAWakeUp && !waiting_.urgent)) return;
  running_ = true;
  began_ = host_.now();
  const auto batch = std::make_shared<Batch>(std::exchange(waiting_, {}));
  host_.offload(
      Host::Pool::compute, [batch] { batch->assemble(); },
      [this, batch](const std::exception_ptr& error) {
        if (error) std::rethrow_exception(error);  // It has run out of memory.
        for (const Entry& entry : batch->entries) hooks_.assembled(entry);
        took_before_ = std::exchange(took_, busy_for());
        running_ = false;
        const bool was_full = full();
        run();
        if (was_full) hooks_.has_room();
      });
}

bool FrameQueue::full() const { return waiting_.bytes > kMostWaiting; }

}  // namespace trainline

#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <vector>

#include "builder/assembly.h"
#include "processing/packing/packing.h"
#include "protocol/node.h"

namespace trainline {

// Stretches of packed fragments, on their way to be checked, unpacked and added to their trains'
// assemblies. While it holds some for an assembly, that may be read only from within `assembled`.
class FrameQueue {
 public:
  struct Entry {
    std::shared_ptr<Assembly> assembly;
    std::shared_ptr<FragmentUnpacker> unpacker;
    unsigned module = 0;
    std::uint32_t stream_size = 0;
    std::uint32_t offset = 0;
    Bytes bytes;

    // What came of them, by the time of `assembled`.
    FragmentUnpacker::Progress progress{};
    std::uint32_t next_offset = 0;  // After damage, the stream must be pulled again from here.
  };
  struct Hooks {
    std::function<void(const Entry&)> assembled;
    std::function<void()> has_room;
  };

  FrameQueue(Host& host, Hooks hooks) : host_(host), hooks_(std::move(hooks)) {}

  void push(Entry entry);
  // The frames that wait should not wait for more.
  void flush() { waiting_.urgent = !waiting_.entries.empty(); }
  // Hands what waits to the compute thread, if that is free and it is worth waking.
  void run();

  // No more should be asked for.
  [[nodiscard]] bool full() const;
  // How long the compute thread has needed for each of two batches in a row. A single one may have
  // queued behind the parity of all the trains that were waiting for storage. 0 if they are long
  // past.
  [[nodiscard]] Duration lag() const;
  [[nodiscard]] Duration busy_for() const { return running_ ? host_.now() - began_ : 0ns; }

 private:
  struct Batch {
    std::vector<Entry> entries;
    std::size_t bytes = 0;
    bool urgent = false;
    void assemble();
  };

  Host& host_;
  Hooks hooks_;
  Batch waiting_;
  bool running_ = false;
  Instant began_{};
  Duration took_{};
  Duration took_before_{};
};

}  // namespace trainline

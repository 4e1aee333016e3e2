#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "builder/assembly.h"
#include "protocol/node.h"

namespace trainline {

// Frames that have passed their checksums, on their way into their trains' assemblies. While it
// holds frames for an assembly, that may be read only from within `assembled`.
class FrameQueue {
 public:
  struct Entry {
    std::shared_ptr<Assembly> assembly;
    unsigned module = 0;
    std::vector<Bytes> frames;
    bool last = false;  // They end their fragment.
  };
  struct Hooks {
    std::function<void(const Entry&)> assembled;
    std::function<void()> has_room;
  };

  FrameQueue(Host& host, Hooks hooks) : host_(host), hooks_(std::move(hooks)) {}

  void push(Entry entry);
  // The frames that wait should not wait for more.
  void flush() { waiting_.urgent = !waiting_.entries.empty(); }
  // Both begin on what waits. Bytes from this machine are assembled at once, while they are in
  // cache. Those from a switch port go to the compute thread, because the port's small window
  // stands idle whenever the node's own thread is busy.
  void run_here();
  void run_aside();

  // No more should be asked for.
  [[nodiscard]] bool full() const;

 private:
  struct Batch {
    std::vector<Entry> entries;
    std::size_t bytes = 0;
    bool urgent = false;
    void assemble() const;
  };
  void finish(const Batch& batch);

  Host& host_;
  Hooks hooks_;
  Batch waiting_;
  bool running_ = false;
};

}  // namespace trainline

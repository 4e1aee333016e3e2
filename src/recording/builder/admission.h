#pragma once

#include <cstdint>
#include <optional>

#include "builder/intake_brake.h"
#include "builder/open_attempts.h"
#include "protocol/mirror/catalog_mirror.h"

namespace trainline {

// Decides which trains a builder takes, and when. It promises one if it has the memory for it, and
// can take it in before the front-ends' buffers overflow without holding up those that it has.
class Admission {
 public:
  Admission(Host& host, const Config& config, CatalogMirror& mirror, const StorageView& storage,
            const IntakeMeter& meter, OpenAttempts& attempts);

  void set_draining(bool draining) { draining_ = draining; }
  [[nodiscard]] bool is_draining() const { return draining_; }
  // This block is on offer. Quotes are for blocks like it from now on.
  void note_offer(const Run& run, TrainKey block);
  void note_stored() { brake_.note_stored(); }
  // `wait` is the time until the next tick.
  void on_tick(Duration wait);
  void on_rest() { brake_.on_rest(); }

  [[nodiscard]] Quote quote();
  [[nodiscard]] bool can_promise(const Offer& offer, const Quote& quote) const;
  // Trains wait for its own loop, and not for storage.
  [[nodiscard]] bool is_loop_behind() const { return brake_.is_holding(); }
  // Its own loop has been what limits the hall.
  [[nodiscard]] bool is_overworked() const { return brake_.is_in_use(); }

  // What an attempt reserves.
  [[nodiscard]] std::uint64_t memory_for(const Run& run, TrainKey block) const;
  [[nodiscard]] bool lacks_memory() { return lacks_memory(attempts_.load()); }
  // True once after it has quoted that it has no memory, as soon as it has some again.
  [[nodiscard]] bool has_regained_memory();
  // A copy that must give way before this block fits. The newest go first.
  [[nodiscard]] std::optional<TrainKey> copy_in_the_way(const Run& run, TrainKey block);
  // A module that alone is awaited by trains which hold half of the memory, or that has held up the
  // last trains. Healthy front-ends then queue for room, though the builders have time to spare.
  [[nodiscard]] std::optional<unsigned> straggler();

 private:
  [[nodiscard]] bool lacks_memory(const OpenAttempts::Load& load) const;

  const Config& config_;
  ScheduleTimes times_;
  CatalogMirror& mirror_;
  const StorageView& storage_;
  const IntakeMeter& meter_;
  OpenAttempts& attempts_;
  IntakeBrake brake_;
  bool draining_ = false;
  bool has_quoted_no_memory_ = false;
  std::uint64_t train_memory_ = 0;        // What the last block that was offered needs.
  std::optional<Protection> protection_;  // Likewise.
};

}  // namespace trainline

#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "catalog/run_settings.h"
#include "protocol/messages/live_messages.h"

namespace trainline {

// Which of a block's frames an attempt pulls from every module, and which it gives up first.
class Shortlist {
 public:
  // Of one module, numbered through the trains that it has.
  struct Frames {
    std::vector<std::uint32_t> all;  // In the order of their worth.
    std::size_t sure = 0;            // So many are never shed to make room.
  };

  Shortlist(std::uint32_t trains, unsigned frames);

  // It forgets the reasons, but not what has been given up.
  void clear();
  // `is_measured`: the train has a result. Otherwise any of its frames may be a hit.
  void list(std::uint32_t offset, const RunSettings& settings, TrainId train,
            std::span<const FrameReason> reasons, bool is_measured);
  void list_for_viewers(std::uint32_t offset, std::span<const std::uint32_t> positions);

  [[nodiscard]] bool can_shed() const { return least_ > Worth::sure; }
  // Gives up all frames of the least worth, for good.
  void shed();
  // Gives up, for good, those that a module with these trains does not have.
  void limit_to(std::span<const std::uint32_t> offsets,
                const std::function<bool(std::uint32_t frame)>& has);

  [[nodiscard]] Frames frames_of(std::span<const std::uint32_t> offsets) const;
  // Rising.
  [[nodiscard]] std::vector<std::uint32_t> positions(std::uint32_t offset) const;

 private:
  // The most comes first.
  enum class Worth : std::uint8_t {
    sure,      // A hit, or audited.
    unjudged,  // Something in the frame itself kept it from being judged.
    doubted,   // It looks blank, but a module or the tuning may say otherwise.
    viewed,    // A blank that somebody wants to see.
    none,
  };

  static Worth worth_of(FrameReason reason);
  void set(std::size_t frame, Worth worth);

  unsigned frames_;
  std::vector<Worth> worths_;  // By offset, and then by position. So is the next.
  std::vector<bool> is_out_of_reach_;
  Worth shed_from_ = Worth::none;
  Worth least_ = Worth::sure;  // Nothing that is listed has less.
};

}  // namespace trainline

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "control/hall_view.h"

namespace trainline {

// For a detector that gives its own train IDs: compares what the front-ends have seen with the
// catalog's map from IDs to time, and says how that must change. It goes by most of the modules.
class Timekeeper {
 public:
  Timekeeper(const Config& config, const HallView& view, const Catalog& catalog);

  // Nothing if the catalog is right.
  [[nodiscard]] std::optional<FollowTiming> correction() const;
  // The oldest anchor that the front-ends remember and the catalog lacks.
  [[nodiscard]] std::optional<Anchor> missed_resumption() const;
  // The first train after a pause, a change of rate or a step of the clocks that the catalog has
  // yet to learn of, as after an outage. A verdict would fix the wrong time for it, or for a later
  // one.
  [[nodiscard]] std::optional<TrainId> mistimed_from() const;
  // When the newest train came, if the catalog's map may have run on without the detector since.
  [[nodiscard]] WallTime heard_until() const;
  // The catalog's map is known to hold up to this time.
  [[nodiscard]] WallTime sure_until() const;
  // Why no run can start now. Empty if one can.
  [[nodiscard]] std::string hindrance() const;
  // The last train that is known to have been triggered by `now`. Nothing until those have come
  // that were due by `asked`, or none has come for longer than packets may be held up. With no IDs
  // to go by, `beat` is believed.
  [[nodiscard]] std::optional<TrainId> last_train_at(const Beat& beat, WallTime asked,
                                                     WallTime now) const;
  void add_warnings(std::vector<std::string>& warnings) const;

 private:
  struct Voice {
    NodeId frontend;
    Timing timing;
    Beat beat;               // Of its anchor alone, on the hall's clock.
    IdStretch ids;           // Its newest train shows a new time before the anchor does.
    bool is_reread = false;  // That train came a while ago, before its front-end started.
  };

  [[nodiscard]] std::string doubt(const Voice& voice) const;
  [[nodiscard]] bool is_silent(const Voice& voice) const;
  [[nodiscard]] Duration longest_rest() const;
  [[nodiscard]] bool has_resumed(const Voice& voice) const;
  [[nodiscard]] bool is_at_rest(const Voice& voice) const;
  [[nodiscard]] Duration lag(const Voice& voice, const Beat& behind) const;
  [[nodiscard]] bool is_in_step(const Voice& voice, const Beat& beat) const;
  [[nodiscard]] bool agree(const Voice& one, const Voice& other) const;
  [[nodiscard]] bool is_next_of_a_run(TrainId train) const;
  [[nodiscard]] std::optional<FollowTiming> on_trains(const Voice& voice) const;
  [[nodiscard]] std::optional<FollowTiming> on_silence(const Timing& seen) const;
  [[nodiscard]] std::optional<FollowTiming> on_no_voice() const;
  [[nodiscard]] FollowTiming change(FollowTiming::Event event, Anchor anchor,
                                    TrainId last = {}) const;

  const Config& config_;
  const Catalog& catalog_;
  Duration period_;
  std::uint32_t step_;
  WallTime now_;
  WallTime hall_up_since_;
  std::vector<Voice> voices_;  // Of the modules that send, or of all if none does.
  std::optional<Voice> majority_;
  Duration vain_listening_{};            // The longest that a front-end has been up with no ID.
  std::vector<std::string> complaints_;  // Of the front-ends.
  std::vector<std::string> refuted_;     // A warning for each module that is left out.
  std::size_t frontends_ = 0;            // That are up.
};

}  // namespace trainline

#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/hall_view.h"
#include "control/log/catalog_keeper.h"

namespace trainline {

// The coordinator's decision that a spare stands in for a front-end. It is a change of the roster,
// so a module has one front-end at each revision, and a spare at most one module.
//
// A front-end is taken for dead when a run is open, it has been silent for `buffer_s`, and no train
// has lately been saved with its module. By then a pause would have cost trains too. A mistake
// costs the module's trains until the spare has proved its step, and never a wrong frame. A spare
// that keeps failing to have the module's packets sent to it loses the module again.
class SpareDesk {
 public:
  SpareDesk(Host& host, const Config& config, const HallView& view, CatalogKeeper& keeper)
      : host_(host), config_(config), view_(view), keeper_(keeper) {}

  void on_offer(const SpareOffer& offer);
  void on_command(const Command& command);
  // Call only on the coordinator, while the roster is current.
  void on_tick();
  void add_warnings(std::vector<std::string>& warnings) const;

 private:
  struct Spare {
    Instant heard;
    std::string trouble;
  };

  // Nothing if the module stays where it is. Empty for its own machine.
  [[nodiscard]] std::optional<std::string> next_stand_in(unsigned module) const;
  [[nodiscard]] bool cannot_be_redirected(unsigned module) const;
  [[nodiscard]] bool is_dead(unsigned module) const;
  [[nodiscard]] Duration since(const std::map<unsigned, Instant>& times, unsigned module) const;
  [[nodiscard]] std::optional<std::string> free_spare(bool may_be_in_trouble) const;
  [[nodiscard]] Duration silence_of(const std::string& spare) const;

  Host& host_;
  const Config& config_;
  const HallView& view_;
  CatalogKeeper& keeper_;
  const Instant born_ = host_.now();
  std::map<std::string, Spare> spares_;   // By host.
  std::map<unsigned, Instant> saved_at_;  // By module. These two are kept only if there are spares.
  std::map<unsigned, Instant> moved_at_;
  Instant proposed_at_{};
};

}  // namespace trainline

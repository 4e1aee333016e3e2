#pragma once

#include <optional>
#include <span>
#include <string>

#include "catalog/catalog.h"
#include "control/hall_view.h"

namespace trainline {

struct Objection {
  enum class Kind : std::uint8_t {
    final,     // Asking again will not help.
    for_now,   // Refused at once.
    passing,   // Worth a short wait, and then refused.
    advisory,  // Worth a short wait, and then ignored.
  };
  Kind kind{};
  std::string cause;
};

// Of an objection to what the detector sends. That is known from the front-ends' last reports, so a
// change that was made just before the request may not show yet.
inline Objection::Kind kind_of_misfit(const DetectorConfig& detector) {
  return detector.gives_train_ids() ? Objection::Kind::passing : Objection::Kind::for_now;
}

// The settings that a run would get now. Its dark run is none if it needs one that does not exist.
RunSettings settings_for(const Config& config, const Catalog& catalog, const StartRequest& request);

// Why the hall should not start this run now.
std::optional<Objection> object_to(const Config& config, const Catalog& catalog,
                                   const HallView& view, const RunSettings& settings,
                                   const StartRequest& request,
                                   std::span<const RunSettings> further = {});
// The same for a further detector, with its view of the hall and what is asked of it. One that is
// not required may be down, silent or overloaded.
std::optional<Objection> object_to_further(const Config& config, const Catalog& catalog,
                                           const HallView& view, const RunSettings& settings,
                                           const StartRequest& request);

// Some front-ends or builders that are up do not yet have this dark run as the one in use, with the
// constants that they need. It is advisory if most of each kind do.
std::optional<Objection> wait_for_loading(const HallView& view, RunId dark_run);

}  // namespace trainline

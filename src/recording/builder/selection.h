#pragma once

#include <span>
#include <string>
#include <vector>

#include "catalog/run_settings.h"
#include "processing/module/fragment.h"
#include "protocol/messages/live_messages.h"

// Which of a train's frames are kept, and the evidence that is stored with them.
namespace trainline {

// By position. The train must have a result. `pieces` are by module. If the tuning `is_in_doubt`,
// no frame is blank.
std::vector<FrameReason> choose_frames(const RunSettings& settings, const LiveTrain& live,
                                       std::span<const ModulePiece> pieces, bool is_in_doubt);

// For the piece of one module, whose `spots` and `summary` these are. Empty if the run stores none.
std::string annex_for(const RunSettings& settings, const Tuning& tuning,
                      const FrameResults& decided, std::vector<Spot> spots,
                      const TrainSummary& summary, std::vector<float> curves);

}  // namespace trainline

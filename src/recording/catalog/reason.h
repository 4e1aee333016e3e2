#pragma once

#include <cstdint>

namespace trainline {

// Why a train was lost, or why a partial one lacks modules. Stored: add only at the end.
enum class Reason : std::uint8_t {
  none,
  not_read_out,     // The front-end was down or paused when the train was triggered.
  bad_readout,      // It delivered too few frames, or a wrong train ID.
  frontend_silent,  // It did not answer.
  overload,
  no_builder,
  no_storage,
  hall_down,
  storage_full,
  builder_died,
  no_constants,  // The run stores photons, and its dark run lacks the module.
  packets_missing,
  nothing_came,          // The front-end was listening.
  id_skipped,            // The detector's own counter shows that it had no train with this ID.
  wrong_sender,          // Another module or port is at the other end of the cable.
  wrong_readout,         // The detector is set up otherwise than the hall's configuration says.
  builders_unreachable,  // The front-end was cut off from them, or they were all down.
  given_up,              // By an operator, while storage nodes that may have it were away.
  run_unknown,           // The front-end was up, but word of the run had not reached it.
  out_of_step,           // Its frames are stored, but may be of another trigger.
  missed_trigger,        // Other modules have the train, and this one took no frames for it.
  other_ids,             // The module sends trains, but had not got to this ID in time.
  no_trigger,            // A stop of the detector skipped this frame number in every module.
  not_sent,              // A source's program did not hand the train in, or did so too late.
  sender_silent,   // No such program was in reach, or it fell silent before the train was saved.
  sender_full,     // It had no memory left for the train.
  doubtful_id,     // What it handed in may be of another trigger with the same ID.
  source_missing,  // A required source lacks the train. Clients find that, and no verdict has it.
};

}  // namespace trainline

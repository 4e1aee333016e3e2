#pragma once

#include "client/session.h"

namespace trainline {

// What a step makes of a run that has all its verdicts, but that full disks keep from being sealed.
// For drain_step, it will do.
enum class Unsealed : std::uint8_t { refused, will_do };

// True if the control nodes are what the caller is waiting for. Throws if that has taken too long.
bool ride_out_outage(Session& session, RunId run);

// The steps that wait for a run. Each needs a synced session, and rides out a control outage.

// Ends when every train has its verdict and the files are sealed.
Session::Step finish_step(Session& session, RunId run, Unsealed unsealed = Unsealed::refused);

// For a finished run. Ends when its scattered modules have their HDF5 files on storage too.
Session::Step gathered_step(Session& session, RunId run);

// As `finish_step`, but refuses a run that still has triggers to come.
Session::Step drain_step(Session& session, RunId run);

// Ends when the nodes use the constants of a finished dark run, and at once for other runs.
Session::Step constants_in_use_step(Session& session, RunId run);

}  // namespace trainline

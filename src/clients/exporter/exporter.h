#pragma once

#include "config/config.h"

namespace trainline::exporter {

// Each has an exporter of its own, so that an operator's folder cannot hold up the archive.
enum class Duty : std::uint8_t { archive, orders };

// Does the export jobs that the coordinator gives to this storage node, until it is killed. It is a
// client in a process of its own: its reads yield to the beam like those of a fetch, and a folder
// that hangs holds up nothing else.
void serve(const Config& config, unsigned node, Duty duty);

}  // namespace trainline::exporter

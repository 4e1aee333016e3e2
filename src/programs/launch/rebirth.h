#pragma once

#include <functional>
#include <string>

#include "config/config.h"

// How a node's process is followed by the next.
namespace trainline {

// The result says why the node could not start again, with this program and its file as they are by
// then. It is empty if nothing is known. Call this before any reload.
std::function<std::string()> rebirth_check(const Config& config, NodeId self);

// Makes this process run the node afresh. It keeps its pid, so whoever supervises it, and whatever
// it has left running, notice nothing.
[[noreturn]] void be_reborn(const Config& config, NodeId self);

// A front-end's note to its next process, that its source has gone on meanwhile.
void note_that_source_goes_on(const Config& config, NodeId self);
[[nodiscard]] bool take_note_that_source_went_on(const Config& config, NodeId self);

}  // namespace trainline

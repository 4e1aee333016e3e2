#pragma once

#include <string>

#include "catalog/commands.h"
#include "protocol/messages.h"

namespace trainline::sim {

// For traces and failures. Train IDs are cut to their last four digits, and random IDs likewise.
std::string show(const Message& message);
std::string show(const Command& command);
std::string show(const PieceKey& key);
std::string show(const FileKey& key);
std::string show(const TrainKey& key);

}  // namespace trainline::sim

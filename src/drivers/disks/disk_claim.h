#pragma once

#include <filesystem>
#include <optional>

#include "base/ids.h"
#include "catalog/identity.h"

// A node claims a disk with a numbered file in its own folder there, and the highest number among
// the host's nodes owns the disk. So no two write one file, and a node that has left owns nothing.
// Calls block, and throw if the disk fails.
namespace trainline {

// `disk` is the folder that has the nodes' folders.
std::optional<unsigned> owner_of_disk(const std::filesystem::path& disk, HallId hall,
                                      StorageSet nodes);
// Does nothing if the disk is full.
void claim_disk(const std::filesystem::path& disk, HallId hall, unsigned node);

}  // namespace trainline

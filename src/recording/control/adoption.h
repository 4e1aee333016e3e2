#pragma once

#include <map>
#include <optional>

#include "protocol/surveyor.h"

namespace trainline {

// What can be made of a train that nobody holds any more, from the pieces on storage.
struct Adoption {
  // The best attempt that is stored as safely as the run demands.
  std::optional<Verdict> safe;
  // A better one, all of whose modules are stored, but not enough of its parity.
  std::optional<Verdict> readable;
};
Adoption adopt(const Run& run, const Survey& survey, TrainId train);

// What each of these storage nodes must add, for a readable attempt to be laid out over them.
std::map<unsigned, SalvageRequest> plan_salvage(const Run& run, const Survey& survey,
                                                const Verdict& verdict, StorageSet nodes);

}  // namespace trainline

#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/survey/surveyor.h"

namespace trainline {

// The pieces of all attempts whose blocks have the train, in the order of their keys.
std::vector<const Holding*> pieces_with(const Run& run, const Survey& survey, TrainId train);
// The last train of its cell up to which those are the same.
TrainId last_with_same_pieces(const Run& run, const Survey& survey, TrainId train);

// What can be made of a train that nobody holds any more, from the pieces on storage. The verdicts
// are of whole attempts, and so may have other trains too.
struct Adoption {
  // The best attempt that is stored as safely as the working nodes allow, and never below the
  // floor.
  std::optional<Verdict> safe;
  // A better one, of which there are enough pieces to read it, but too few to be that safe.
  std::optional<Verdict> readable;

  // Of the better one.
  [[nodiscard]] unsigned modules() const;
};
// Only parity shows that a partial attempt was finished. One that shows none counts, with the
// modules that it has, if it `may_have_been_saved` and the survey would then have enough to read
// it. With redundancy, it is adopted as a copy, under another ID.
Adoption adopt(const Run& run, const RunSettings& rule, const Survey& survey, TrainId train,
               StorageSet working, bool may_have_been_saved);
// The attempt that this one was copied from, if it is such a copy.
AttemptId original_of(const Verdict& copy);
// Whether it is one, so that its builder may have had more modules.
bool is_unfinished(const Survey& survey, const Verdict& verdict);

// What each of these storage nodes must add, for a readable attempt to be laid out over them.
std::map<unsigned, SalvageRequest> plan_salvage(const RunSettings& rule, const Survey& survey,
                                                const Verdict& verdict, StorageSet nodes);

}  // namespace trainline

#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "v4/ids.h"
#include "v4/keys.h"
#include "v4/places.h"
#include "v4/readings.h"
#include "v4/tuning.h"

namespace trainline::v4 {

enum class Outcome : std::uint8_t { complete, partial, lost };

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
};

std::string_view outcome_name(Outcome outcome);
std::string_view explain(Reason reason);

// The one decision on a train. It never changes, unless the train was only given up.
struct Verdict {
  TrainId train{};
  Outcome outcome = Outcome::lost;
  Reason reason = Reason::none;
  AttemptId attempt{};
  std::uint32_t frames = 0;
  std::vector<Digest> pieces;  // By module, with size 0 if it is missing. Empty if lost.
  WallTime decided_at{};
  std::optional<TrainResult> result;  // None if there were no constants, or its builder died.
  std::map<std::uint32_t, std::uint32_t>
      lost_packets;    // By module, where that is why it is missing.
  std::string detail;  // What a front-end saw, where that is the reason.
  Layout layout;       // Where its builder put the pieces. Empty if that is not known.

  [[nodiscard]] bool saved() const { return outcome != Outcome::lost; }
  [[nodiscard]] ModuleSet present() const;
  [[nodiscard]] bool has_more_than(const Verdict& other) const {
    return present().size() > other.present().size();
  }
  // Whether the train is saved, and each of these is one of its modules or a row of parity.
  [[nodiscard]] bool has(const std::vector<Part>& parts) const;
  [[nodiscard]] PieceKey key(RangeKey range, Part part) const {
    return {range, train, attempt, part};
  }
  bool operator==(const Verdict&) const = default;
};

// Its reason, with the detail.
std::string explain(const Verdict& verdict);

// The compressed size of a train's frames.
std::uint64_t stored_bytes(const Verdict& verdict);

// A range's verdicts in train order, as storage keeps them once the catalog lets go.
using LedgerBlock = std::vector<Verdict>;
Bytes encode_ledger(const LedgerBlock& block, const std::vector<Readings>& readings = {});
std::optional<LedgerBlock> decode_ledger(const Bytes& bytes);
std::optional<std::vector<Readings>> decode_readings(const Bytes& ledger);

}  // namespace trainline::v4

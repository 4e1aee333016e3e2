#pragma once

#include <optional>
#include <span>

#include "config/config.h"
#include "protocol/id_stretch.h"

namespace trainline {

// Reports that are merely late make a clock look this far behind.
inline constexpr Duration kMostReportDelay = 250ms;

// What a front-end has last said of its module's train IDs.
struct IdWitness {
  std::optional<IdStretch> ids;
  Duration clock_ahead{};
  Duration clock_at_best{};  // The same by the least late of its recent reports.
};

// How far two modules' times for one trigger may differ.
inline Duration same_trigger_within(Duration period) {
  return std::max(period * 3 / 4, 2 * anchor_tolerance(period));
}

// Whether the packets themselves show that two modules give each trigger the same ID.
bool headers_agree(const Beat& beat, const IdStretch& one, const IdStretch& other);

// The ID that the module's counter gives its trains, less their own, modulo 2^64. Nothing with no
// timing feed.
std::optional<std::uint64_t> counter_lead(const Beat& beat, const IdStretch& ids);

// Whether `witnesses[own]` gives each trigger the ID that most modules give it. Nothing if too few
// can be compared with it yet.
//
// Packets are held up and clocks differ, so arrival times alone refute a module only if they are
// off by more than the buffer. Below that, the modules' own counters or clocks, or a leap of its
// IDs, must show the same difference as the arrivals do. But a run begins only while the arrivals
// agree, so `in_run` a front-end that has restarted must pass that test again.
std::optional<IdRuling> rule_on_ids(const DetectorConfig& detector,
                                    std::span<const IdWitness> witnesses, std::size_t own,
                                    bool in_run);

}  // namespace trainline

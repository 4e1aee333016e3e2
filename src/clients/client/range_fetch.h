#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>

#include "client/file_lane.h"
#include "client/reports.h"
#include "client/session.h"

namespace trainline {

// Gathers one range's saved trains into one file for each module. A module that lacks a piece for
// good gets no file, because a file without that piece would contradict the ledger.
class RangeFetch {
 public:
  // `saved` is not empty. What is achieved, and what is not, is added to `report`.
  RangeFetch(Session& session, RangeKey range, LedgerBlock saved,
             const std::filesystem::path& folder, FetchReport& report);

  // Asks for trains while `room`, in bytes, is left, and takes their size from it. True when done.
  bool advance(std::int64_t& room);
  // Asked for, and not yet written.
  [[nodiscard]] std::uint64_t held_bytes() const;

 private:
  struct Gathering {
    Pending<std::optional<RangeReader::Pieces>> pieces;
    std::uint64_t bytes = 0;
  };

  bool have_survey();
  void ask(std::int64_t& room);
  void collect();
  void accept(const Verdict& verdict, const RangeReader::Pieces& pieces);
  void start_over();
  void give_up_on(const Verdict& verdict);
  [[nodiscard]] ModuleSet wanted_of(const Verdict& verdict) const;
  [[nodiscard]] ModuleSet without_copy(const Verdict& verdict) const;

  Session& session_;
  RangeKey range_;
  LedgerBlock saved_;
  FetchReport& report_;
  std::map<unsigned, FileLane> lanes_;  // By module.

  Pending<std::shared_ptr<Survey>> survey_;
  Instant survey_at_{};
  std::size_t collected_ = 0;        // Trains of `saved_`.
  std::deque<Gathering> gathering_;  // The trains after those.
  std::uint64_t gathering_bytes_ = 0;
  unsigned failures_ = 0;  // Of the next train to collect.
};

}  // namespace trainline

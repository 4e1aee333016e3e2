// How a catalog that has forgotten something gets it back from another node's copy.

#include <algorithm>
#include <ranges>

#include "catalog/catalog.h"

namespace trainline {
namespace {

void add_missing(std::vector<std::uint64_t>& requests, const std::vector<std::uint64_t>& others) {
  for (const std::uint64_t request : others) {
    if (std::ranges::count(requests, request) == 0) requests.push_back(request);
  }
}

}  // namespace

bool Catalog::covers(const Catalog& other) const {
  return (other.hall() == HallId{} || other.hall() == hall()) && continues(other.last_change());
}

std::size_t Catalog::restored_bytes(Digest whole) const {
  const auto found = state_.restoring.find(whole);
  return found == state_.restoring.end() ? 0 : found->second.size();
}

bool Catalog::execute(const Restore& command) {
  if (command.offset != restored_bytes(command.whole)) return false;
  std::string& snapshot = state_.restoring[command.whole];
  snapshot += command.part;
  if (snapshot.size() < command.whole.size) return false;

  const bool is_intact = digest_of(Bytes::copy_of(snapshot)) == command.whole;
  std::optional<Catalog> other = is_intact ? from_snapshot(snapshot) : std::nullopt;
  state_.restoring.erase(command.whole);
  if (!other || covers(*other)) return false;
  if (other->hall() != hall() && newest_run() != RunId{}) return false;

  // Usually the copy has all that this catalog has, and takes its place. Otherwise both have
  // changed since they parted, and the one that has been served last takes in the other.
  const State own_log = state_;
  const bool have_parted = other->hall() == hall() && !other->covers(*this);
  if (!have_parted || testimony_of(*other).outranks(testimony_of(*this))) std::swap(*this, *other);
  if (have_parted) take_in(*other);
  for (const auto& [writer, index] : other->state_.last_index_by_writer) {
    std::uint64_t& known = state_.last_index_by_writer[writer];
    known = std::max(known, index);
  }
  state_.identity = own_log.identity;
  state_.index = own_log.index;
  state_.history = state_.last_restore = own_log.history;
  state_.writer = own_log.writer;
  state_.restoring.clear();
  state_.era = std::max(state_.era, other->era());
  if (have_parted) note_change();
  return true;
}

// A run that has changed on both sides stays as it is here.
void Catalog::take_in(const Catalog& other) {
  const State& theirs = other.state_;
  const auto is_deleted_in = [](const State& state, const Run& run) {
    const auto tombstone = state.deleted_runs.find(run.id);
    return (tombstone != state.deleted_runs.end() && tombstone->second == run.uid) ||
           std::ranges::count(state.deleted_requests, run.request) != 0;
  };
  for (const auto& [id, run] : theirs.runs) {
    const Run* own = find(id);
    const bool is_news = own == nullptr
                             ? !is_deleted_in(state_, run) && !state_.deleted_runs.contains(id)
                             : own->uid == run.uid && !continues(run.last_change) &&
                                   other.continues(own->last_change);
    if (is_news) state_.runs[id] = run;
  }
  std::vector<RunId> deleted;
  open_runs_.clear();
  for (const auto& [id, run] : state_.runs) {
    if (!run.all_decided()) open_runs_.insert(id);
    if (is_deleted_in(theirs, run)) deleted.push_back(id);
  }
  for (const RunId id : deleted) execute(DeleteRun{id});
  for (const auto& tombstone : theirs.deleted_runs) {
    const Run* run = find(tombstone.first);
    if (run == nullptr || run->deleted) state_.deleted_runs.insert(tombstone);
  }
  if (other.newest_tuning().revision > newest_tuning().revision) state_.tunings = theirs.tunings;
  add_missing(state_.deleted_requests, theirs.deleted_requests);
  add_missing(state_.withdrawn_requests, theirs.withdrawn_requests);
  state_.newest_run = std::max(state_.newest_run, theirs.newest_run);
  state_.changes = std::max(state_.changes, theirs.changes);
}

bool Catalog::execute(const Confirm& command) {
  if (command.identity != state_.identity) return false;
  state_.identity = state_.history | 1U;
  // Counting confirmations would not tell which of two parted catalogs was served last. The era
  // still rises when a clock has stepped back.
  const std::int64_t at_ms = command.at.time_since_epoch() / 1ms;
  state_.era = std::max<std::uint64_t>(state_.era + 1, std::max<std::int64_t>(at_ms, 0));
  state_.restoring.clear();
  if (state_.hall == HallId{}) state_.hall = HallId{state_.identity};
  for (const Stamp& stamp : command.given_up) {
    std::uint64_t& known = state_.last_index_by_writer[stamp.writer];
    known = std::max(known, stamp.index);
  }
  return true;
}

bool Catalog::execute(const SkipRunNumbers& command) {
  if (command.through <= state_.newest_run) return false;
  state_.newest_run = command.through;
  return true;
}

}  // namespace trainline

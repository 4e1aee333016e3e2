#include "builder/open_attempts.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <ranges>

namespace trainline {
namespace {

using Listing = OpenAttempts::Listing;
using Line = Listing::Line;

constexpr double kTrain = 1e6;
// A line is only roughly in the order in which it moves, so its head is several attempts long.
constexpr std::size_t kHead = 8;

Listing listing_of(const OpenAttempts::Open& open) {
  const Attempt& attempt = open.attempt;
  const bool is_overdue = attempt.is_overdue();
  const bool is_stored = attempt.phase() >= Attempt::Phase::stored;
  const Line later_line = is_overdue ? Line::overdue : Line::storing;
  return {.line = attempt.phase() <= Attempt::Phase::pulling ? Line::assembling : later_line,
          .backlog = static_cast<std::int64_t>(std::ceil(attempt.backlog() * kTrain)),
          .unstored = static_cast<std::int64_t>(std::ceil(attempt.unstored() * kTrain)),
          .reserved = is_stored ? 0
                                : static_cast<std::uint64_t>(static_cast<double>(open.memory) *
                                                             attempt.memory_share()),
          .is_spare = !is_stored && attempt.is_spare(),
          .blocks = is_overdue && !attempt.is_standby(),
          .awaited = attempt.unsettled(),
          .last_awaited = attempt.last_awaited()};
}

void set_member(auto& set, const auto& key, bool was_in, bool is_in) {
  if (is_in && !was_in) set.insert(key);
  if (was_in && !is_in) set.erase(key);
}

}  // namespace

OpenAttempts::OpenAttempts(const Config& config)
    : keep_(config.detector.buffer), step_(config.detector.beat.step) {}

Attempt& OpenAttempts::add(TrainKey train, Attempt attempt, std::uint64_t memory) {
  all_.try_emplace(train, Open{std::move(attempt), memory});
  trains_ += std::max(train.count, 1U);
  make_due(train);
  return *change(train);
}

void OpenAttempts::erase(TrainKey train) {
  list(train, all_.at(train), {});
  timeouts_.cancel(train);
  claims_.cancel(train);
  trains_ -= std::max(train.count, 1U);
  all_.erase(train);
}

TrainKey OpenAttempts::key_of(const PieceKey& piece) const {
  const TrainKey single{piece.range.run, piece.train};
  for (auto it = all_.lower_bound(single);
       it != all_.end() && it->first.run == single.run && it->first.train == single.train; ++it) {
    if (it->second.attempt.id() == piece.attempt) return it->first;
  }
  return single;
}

Attempt* OpenAttempts::change(TrainKey train) {
  const auto found = all_.find(train);
  if (found == all_.end()) return nullptr;
  if (!std::exchange(found->second.has_changed, true)) changed_.push_back(train);
  return &found->second.attempt;
}

OpenAttempts::Load OpenAttempts::load() {
  catch_up();
  return {.backlog = static_cast<double>(backlog_) / kTrain,
          .unstored = static_cast<double>(unstored_) / kTrain,
          .reserved = reserved_,
          .spare = spare_,
          .is_blocked = blocking_ > 0,
          .assembling = trains_in(Line::assembling).size(),
          .storing = trains_in(Line::storing).size() + trains_in(Line::overdue).size()};
}

std::size_t OpenAttempts::assembling_trains() const {
  std::size_t trains = 0;
  for (const auto& [key, open] : all_) {
    if (open.attempt.phase() <= Attempt::Phase::pulling) trains += std::max(key.count, 1U);
  }
  return trains;
}

// Attempts pull oldest first, and copies last. Beyond the head, each counts as an average one.
double OpenAttempts::backlog_through(TrainKey train) {
  const double total = load().backlog;
  const Open& open = all_.at(train);
  if (open.listing.backlog == 0) return 0;
  if (open.attempt.is_copy()) return total;
  const auto end = pulling_.upper_bound(PullKey{false, train});
  if (const std::size_t trains = pulling_.rank(end); trains > kHead) {
    return total * static_cast<double>(trains) / static_cast<double>(pulling_.size());
  }
  std::int64_t sum = 0;
  for (auto it = pulling_.begin(); it != end; ++it) sum += all_.at(it->train).listing.backlog;
  return static_cast<double>(sum) / kTrain;
}

std::vector<TrainKey> OpenAttempts::awaiting(unsigned module) {
  catch_up();
  std::vector<TrainKey> trains;
  for (auto it = awaiting_.lower_bound({module, {}}); it != awaiting_.end() && it->first == module;
       ++it) {
    trains.push_back(it->second);
  }
  return trains;
}

ModuleSet OpenAttempts::awaited() {
  catch_up();
  ModuleSet modules;
  for (auto it = awaiting_.begin(); it != awaiting_.end();
       it = awaiting_.lower_bound({it->first + 1, {}})) {
    modules.insert(it->first);
  }
  return modules;
}

const std::map<unsigned, std::uint64_t>& OpenAttempts::held_up() {
  catch_up();
  return held_up_;
}

std::optional<TrainKey> OpenAttempts::newest_spare() {
  catch_up();
  return spares_.empty() ? std::nullopt : std::optional(*spares_.rbegin());
}

std::set<TrainKey> OpenAttempts::heads() {
  catch_up();
  std::set<TrainKey> trains;
  for (const auto& line : lines_ | std::views::values) trains.insert(line.begin(), line.nth(kHead));
  for (auto it = pulling_.begin(), end = pulling_.nth(kHead); it != end; ++it)
    trains.insert(it->train);
  return trains;
}

bool OpenAttempts::is_queued(TrainKey train) {
  catch_up();
  const Open& open = all_.at(train);
  return trains_in(open.listing.line).find_rank(train) >= kHead &&
         (open.listing.backlog == 0 ||
          pulling_.find_rank(PullKey{open.attempt.is_copy(), train}) >= kHead);
}

void OpenAttempts::report(std::vector<TrainSpan>& spans) const {
  const std::size_t others = spans.size();
  for (const TrainKey block : all_ | std::views::keys) {
    const TrainId last = block.train + (std::max(block.count, 1U) - 1) * step_;
    if (spans.size() == others || block.train < spans.back().first ||
        spans.back().last + step_ < block.train) {
      spans.push_back({block.train, last});
    }
    spans.back().last = std::max(spans.back().last, last);
  }
}

void OpenAttempts::tend_due(Instant now, const Tend& tend) {
  std::set<TrainKey> due = heads();
  for (const TrainKey train : timeouts_.take_due(now)) due.insert(train);
  const auto count_waiting = [this] {
    catch_up();
    return std::pair(trains_in(Line::storing).size(), trains_in(Line::overdue).size());
  };
  const auto before = count_waiting();
  for (const TrainKey train : due) tend(train);
  // When storage stops, the oldest become overdue first, and are given up first. When it goes on,
  // the newest are surest to be in a queue that moves.
  if (count_waiting() != before) {
    tend_while_they_leave(Line::storing, true, tend);
    tend_while_they_leave(Line::overdue, true, tend);
  }
  tend_while_they_leave(Line::overdue, false, tend);
}

void OpenAttempts::tend_while_they_leave(Line line, bool from_head, const Tend& tend) {
  const RankedSet<TrainKey>& trains = trains_in(line);
  for (std::size_t stayed = 0; stayed < std::min(kHead, trains.size());) {
    const std::size_t size = trains.size();
    const TrainKey train = *trains.nth(from_head ? stayed : size - 1 - stayed);
    tend(train);
    catch_up();
    if (trains.size() == size) ++stayed;
  }
}

void OpenAttempts::make_all_due() {
  for (const TrainKey train : all_ | std::views::keys) make_due(train);
}

// One that has come to the head of its line may have promised a long rest while it was queued.
std::vector<TrainKey> OpenAttempts::take_claims_due(Instant now) {
  for (const TrainKey train : heads()) {
    if (all_.at(train).listing.line == Line::assembling) claims_.plan_at_once(train);
  }
  return claims_.take_due(now);
}

// Each is promised for when it and all before it are in.
std::vector<Claim> OpenAttempts::renew_claims(TrainKey train, double train_s) {
  const Duration finish = from_seconds(backlog_through(train) * train_s);
  Attempt& attempt = all_.at(train).attempt;
  std::vector<Claim> claims = attempt.renew_claims(finish, is_queued(train));
  claims_.cancel(train);
  claims_.plan(train, attempt.claims_due());
  return claims;
}

void OpenAttempts::catch_up() {
  for (const TrainKey train : changed_) {
    const auto found = all_.find(train);
    if (found == all_.end()) continue;
    Open& open = found->second;
    open.has_changed = false;
    list(train, open, listing_of(open));
    timeouts_.plan(train, open.attempt.next_timeout());
    claims_.plan(train, open.attempt.claims_due());
  }
  changed_.clear();
}

void OpenAttempts::list(TrainKey train, Open& open, const Listing& listing) {
  const Listing old = std::exchange(open.listing, listing);
  count(old, -1);
  count(listing, 1);
  if (old.line != listing.line) {
    trains_in(old.line).erase(train);
    if (listing.line != Line::none) trains_in(listing.line).insert(train);
  }
  set_member(pulling_, PullKey{open.attempt.is_copy(), train}, old.backlog > 0,
             listing.backlog > 0);
  set_member(spares_, train, old.is_spare, listing.is_spare);
  if (old.awaited == listing.awaited) return;
  for (const unsigned module : (old.awaited | listing.awaited).members()) {
    set_member(awaiting_, std::pair(module, train), old.awaited.contains(module),
               listing.awaited.contains(module));
  }
}

void OpenAttempts::count(const Listing& listing, int sign) {
  const std::uint64_t bytes = sign * static_cast<std::int64_t>(listing.reserved);
  backlog_ += sign * listing.backlog;
  unstored_ += sign * listing.unstored;
  reserved_ += bytes;
  if (listing.is_spare) spare_ += bytes;
  if (listing.blocks) blocking_ += sign;
  if (!listing.last_awaited) return;
  std::uint64_t& held = held_up_[*listing.last_awaited];
  held += bytes;
  if (held == 0) held_up_.erase(*listing.last_awaited);
}

}  // namespace trainline

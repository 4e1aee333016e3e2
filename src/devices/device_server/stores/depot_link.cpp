#include "device_server/stores/depot_link.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "config/roster.h"
#include "device_server/stores/depot.h"

namespace trainline::devices {
namespace {

constexpr Duration kPatience = 15s;
constexpr Duration kPatienceForASlowOne = 5s;
constexpr Duration kDepositAgainAfter = 1s;
constexpr Duration kAskAgainAfter = 100ms;
constexpr std::size_t kPartBytes = 256 << 10;  // One value of 64 KiB may come on top.

}  // namespace

std::vector<Peer> DepotLink::depots() {
  adopt_roster(config_);
  std::vector<Peer> peers;
  for (unsigned index = 0; index < config_.hall.control; ++index) {
    peers.push_back({Depot::name_of(control_node(index)), Routes{1} << index});
  }
  return peers;
}

std::set<unsigned> DepotLink::all() {
  const std::lock_guard lock(mutex_);
  const auto indices = std::views::iota(0U, static_cast<unsigned>(depots().size()));
  return {indices.begin(), indices.end()};
}

void DepotLink::send_to_all(const Deposit& deposit) {
  Outbox out;
  for (const Peer& depot : depots()) out[depot].emplace_back(deposit);
  send_(std::move(out));
}

void DepotLink::deposit(std::int64_t life, std::vector<DepotEntry> entries, Done done) {
  if (entries.empty()) return done(true);
  const auto waiter = std::make_shared<Waiter>(Waiter{std::move(done)});
  const Instant now = std::chrono::steady_clock::now();
  const std::lock_guard lock(mutex_);
  for (auto next = entries.begin(); next != entries.end(); ++waiter->parts) {
    Deposit part{++last_id_, life};
    for (std::size_t bytes = 0; next != entries.end() && bytes < kPartBytes; ++next) {
      bytes += weight(part.entries.emplace_back(std::move(*next)));
    }
    send_to_all(part);
    parts_.emplace(last_id_, Part{std::move(part), waiter, now, now});
  }
}

DepotLink::Collection DepotLink::collect(std::int64_t life, Duration patience,
                                         const std::set<unsigned>& only,
                                         const std::stop_token& stop) {
  std::vector<DepotEntry> entries;
  std::unique_lock lock(mutex_);
  const std::vector<Peer> all = depots();
  std::map<unsigned, Inquiry> open;
  for (unsigned index = 0; index < all.size(); ++index) {
    if (only.empty() || only.contains(index)) open[index] = {++last_id_, life};
  }
  Instant last_heard = std::chrono::steady_clock::now();
  const auto waits = [&] {
    const Duration silence = std::chrono::steady_clock::now() - last_heard;
    const bool one_is_slow = all.size() - open.size() < brokers_up_();
    return silence < patience || (one_is_slow && silence < kPatienceForASlowOne);
  };
  while (!open.empty() && waits() && !stop.stop_requested()) {
    Outbox out;
    for (const auto& [depot, inquiry] : open) {
      inquiries_.try_emplace(inquiry.id);
      out[all[depot]].emplace_back(inquiry);
    }
    send_(std::move(out));
    answered_.wait_for(lock, kAskAgainAfter);
    for (auto each = open.begin(); each != open.end();) {
      Inquiry& inquiry = each->second;
      const auto& answer = inquiries_[inquiry.id];
      if (answer && !answer->empty()) {
        entries.insert(entries.end(), answer->begin(), answer->end());
        inquiry = {++last_id_, life, entries.back().name};
        last_heard = std::chrono::steady_clock::now();
      }
      each = answer && answer->empty() ? open.erase(each) : std::next(each);
    }
  }
  inquiries_.clear();
  const auto silent = std::views::keys(open);
  return {std::move(entries), {silent.begin(), silent.end()}};
}

void DepotLink::on_answer(DepotAnswer answer) {
  std::unique_lock lock(mutex_);
  if (const auto inquiry = inquiries_.find(answer.id); inquiry != inquiries_.end()) {
    inquiry->second = std::move(answer.entries);
    return answered_.notify_all();
  }
  const auto part = parts_.extract(answer.id);
  if (!part || --part.mapped().waiter->parts != 0) return;
  lock.unlock();
  part.mapped().waiter->done(true);
}

void DepotLink::on_tick() {
  const Instant now = std::chrono::steady_clock::now();
  std::vector<Done> given_up;
  std::unique_lock lock(mutex_);
  std::erase_if(parts_, [&](const auto& entry) {
    const Part& part = entry.second;
    if (now - part.began < kPatience) return false;
    if (--part.waiter->parts == 0) given_up.push_back(part.waiter->done);
    return true;
  });
  for (Part& part : std::views::values(parts_)) {
    if (now - part.sent < kDepositAgainAfter) continue;
    part.sent = now;
    send_to_all(part.deposit);
  }
  lock.unlock();
  for (const Done& done : given_up) done(false);
}

}  // namespace trainline::devices

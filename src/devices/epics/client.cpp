#include "epics/client.h"

#include <algorithm>
#include <thread>
#include <utility>

namespace trainline::devices::epics {
namespace {

constexpr double kPendSeconds = 0.001;  // The longest that a job waits.
constexpr Duration kTick = 100ms;       // Each IOC is probed that often.
// By itself, libca notices a frozen IOC or a cut cable after 35 s.
constexpr Duration kSilentAfter = 1500ms;
constexpr Duration kScoutLife = 1500ms;

}  // namespace

Client& Client::instance() {
  static auto* const kClient = new Client;
  return *kClient;
}

Client::Client() {
  std::thread([this] { run(); }).detach();
}

void Client::post(std::function<void()> job) {
  const std::lock_guard lock(mutex_);
  jobs_.push_back(std::move(job));
  posted_.notify_one();
}

void Client::run() {
  ca::ca_context_create(ca::kCallbacksOnlyWhilePending);
  ca::ca_add_exception_event(Channel::on_exception, nullptr);
  for (Instant ticked{};;) {
    ca::ca_pend_event(kPendSeconds);
    if (const Instant now = std::chrono::steady_clock::now(); now - ticked >= kTick) {
      ticked = now;
      tick();
    }
    std::unique_lock lock(mutex_);
    posted_.wait(lock, [this] { return !jobs_.empty() || !channels_.empty(); });
    const auto jobs = std::exchange(jobs_, {});
    lock.unlock();
    for (const auto& job : jobs) job();
  }
}

// After a cut or a reset of the IOC's machine, TCP may take minutes to try the old connection
// again.
void Client::scout(Ioc& ioc, const Channel& silent) {
  ioc.scouted_for += kTick;
  if (ioc.scout) ioc.scout->on_tick(kTick, false);
  if (ioc.scout && ioc.scouted_for < kScoutLife) return;
  const auto is_writing = [&](const Channel& it) {
    return it.has_write_on_its_way() && it.ioc() == silent.ioc();
  };
  if (ioc.scout && ioc.scout_heard && ioc.scout->ioc() == silent.ioc()) {
    if (std::ranges::none_of(channels_, is_writing)) ioc.scout->lead();
    return;
  }
  ioc.scouted_for = {};
  ioc.scout_heard = false;
  ioc.scout.emplace(silent, [&ioc](const Sample& sample) { ioc.scout_heard = sample.reached; });
}

void Client::tick() {
  // The probe may wait behind thousands of these. PVs that are back must not be called silent.
  for (Channel& channel : channels_) {
    if (!channel.take_answer()) continue;
    if (const auto ioc = iocs_.find(channel.ioc()); ioc != iocs_.end())
      ioc->second->unheard_for = {};
  }
  auto before = std::exchange(iocs_, {});
  for (Channel& channel : channels_) {
    if (!(channel.can_probe() || channel.is_unresponsive()) || iocs_.contains(channel.ioc()))
      continue;
    std::shared_ptr<Ioc>& ioc = iocs_[channel.ioc()] = before[channel.ioc()];
    if (!ioc) ioc = std::make_shared<Ioc>();
    ioc->unheard_for += kTick;
    ioc->unheard_for > kSilentAfter ? scout(*ioc, channel) : ioc->scout.reset();
    if (!channel.can_probe() || std::exchange(ioc->probing, true)) continue;
    channel.probe([ioc](bool answered) {
      ioc->probing = false;
      if (answered) ioc->unheard_for = {};
    });
  }
  // Not in a callback, where a probe would drop the last reference.
  for (const auto& [address, ioc] : before) {
    if (ioc && !iocs_.contains(address)) ioc->scout.reset();
  }
  for (Channel& channel : channels_) {
    const auto ioc = iocs_.find(channel.ioc());
    channel.on_tick(kTick, ioc != iocs_.end() && ioc->second->unheard_for >= kSilentAfter);
  }
}

}  // namespace trainline::devices::epics

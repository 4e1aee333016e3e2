#include "epics/pv.h"

#include <fmt/format.h>

#include <algorithm>

#include "device_protocol/values.h"
#include "epics/client.h"

namespace trainline::devices::epics {
namespace {

// A monitor runs a little behind the answers to reads, and with a deadband it may never catch up.
constexpr Duration kMonitorLag = 100ms;

bool arrives(const auto& answer, Duration patience) {
  return answer.wait_for(patience) == std::future_status::ready;
}

}  // namespace

std::string record_of(const std::string& pv) { return pv.substr(0, pv.find('.')); }

std::string field_of(const std::string& pv) {
  const std::string rest = pv.substr(std::min(record_of(pv).size() + 1, pv.size()));
  const std::string field = rest.substr(0, rest.find_first_of("$[{"));
  return field.empty() ? "VAL" : field;
}

template <class Answer, class Ask>
std::future<Answer> Pv::ask(Ask ask) {
  const auto answer = std::make_shared<std::promise<Answer>>();
  Client::instance().post([this, ask, answer] {
    ask(*channel_, [answer](const Answer& it) { answer->set_value(it); });
  });
  return answer->get_future();
}

Pv::Pv(Context& device, std::string name, Type type, Use use)
    : device_(device), name_(std::move(name)), use_(std::move(use)) {
  Client::instance().post([this, type] {
    auto& channels = Client::instance().channels();
    const Channel* sibling = use_.sibling != nullptr ? &*use_.sibling->channel_ : nullptr;
    const auto on_sample = [this](const Sample& sample) {
      const std::lock_guard lock(mutex_);
      take(sample);
    };
    channel_ = channels.emplace(channels.end(), name_, type, on_sample, sibling);
    if (field_of(name_) == "VAL") return;
    // A record tells the monitors of most other fields nothing of its alarm.
    const auto on_alarm = [this](const Sample& sample) {
      if (sample.reached) channel_->follow();
    };
    alarm_channel_ = channels.emplace(channels.end(), record_of(name_) + ".STAT", Type::number,
                                      on_alarm, sibling);
  });
}

Pv::~Pv() {
  const auto closed = std::make_shared<std::promise<void>>();
  Client::instance().post([this, closed] {
    if (alarm_channel_) Client::instance().channels().erase(*alarm_channel_);
    Client::instance().channels().erase(channel_);
    closed->set_value();
  });
  closed->get_future().wait();
}

void Pv::take(const Sample& sample) {
  const Sample before = std::exchange(latest_, sample);
  const bool moved = sample.trusted() != before.trusted();
  if (sample.reached && !before.reached) reached_at_ = std::chrono::steady_clock::now();
  was_ever_reached_ |= sample.reached;
  if (sample.source && sample.source != before.source && !use_.property.empty()) {
    device_.rely_on(use_.property, sample.source);
  }
  if (moved && !use_.property.empty()) device_.publish(use_.property, sample.trusted());
  if (sample.fault != before.fault || sample.alarm != before.alarm ||
      (moved && (use_.property.empty() || use_.tells_each_value))) {
    use_.on_change();
  }
  ++changes_;
  changed_.notify_all();
}

Sample Pv::latest() {
  const std::lock_guard lock(mutex_);
  return latest_;
}

Instant Pv::reached_at() {
  const std::lock_guard lock(mutex_);
  return reached_at_;
}

bool Pv::was_ever_reached() {
  const std::lock_guard lock(mutex_);
  return was_ever_reached_;
}

void Pv::await_connection(Instant deadline) {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, deadline, [this] { return latest_.reached; });
}

Sample Pv::read() {
  auto answer = ask<Sample>([](Channel& channel, auto done) { channel.get(done); });
  if (!arrives(answer, kPatience)) return out_of_reach("is on an IOC that does not answer");
  Sample sample = answer.get();
  if (!sample.reached || use_.property.empty()) return sample;
  std::unique_lock lock(mutex_);
  const auto shown = [&] { return latest_.trusted() == sample.trusted(); };
  if (changed_.wait_for(lock, kMonitorLag, shown)) return sample;
  lock.unlock();
  renew_monitor();
  return sample;
}

void Pv::renew_monitor() {
  auto before = ask<std::uint64_t>([this](Channel& channel, auto done) {
    {
      const std::lock_guard lock(mutex_);
      done(changes_);
    }
    channel.follow();
  });
  if (!arrives(before, kPatience)) return;
  const std::uint64_t changes = before.get();
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, kPatience, [&] { return changes_ != changes; });
}

Limits Pv::check(const Value& value) {
  auto answer =
      ask<std::optional<Limits>>([](Channel& channel, auto done) { channel.get_limits(done); });
  const std::optional<Limits> limits = arrives(answer, kPatience) ? answer.get() : std::nullopt;
  if (!limits) throw Refusal(name_ + " is disconnected, or its IOC does not answer");
  try {
    check_limits(value, *limits);
  } catch (const std::invalid_argument& error) {
    throw Refusal(name_ + ' ' + error.what());
  }
  return *limits;
}

std::future<Receipt> Pv::put(const Value& value) {
  return ask<Receipt>([value](Channel& channel, auto done) { channel.put(value, done); });
}

std::future<Receipt> Pv::put_and_await(const Value& value) {
  return ask<Receipt>([value](Channel& channel, auto done) { channel.put_and_await(value, done); });
}

Value Pv::require(const std::shared_future<Receipt>& receipt, Duration patience) const {
  if (!arrives(receipt, patience)) {
    throw Unconfirmed(
        fmt::format("{} did not confirm the write within {} s", name_, to_seconds(patience)));
  }
  const Receipt& it = receipt.get();
  if (it.kind == Receipt::Kind::rejected) throw Refusal(name_ + ' ' + it.cause);
  if (it.kind == Receipt::Kind::failed) throw PutFailed(name_ + ' ' + it.cause);
  if (it.kind == Receipt::Kind::lost) throw Unconfirmed(name_ + ' ' + it.cause);
  return it.sent;
}

}  // namespace trainline::devices::epics

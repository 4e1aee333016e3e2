#include "device_server/commands/device_lock.h"

#include <algorithm>
#include <utility>

#include "device_protocol/values.h"
#include "device_server/commands/command_checks.h"

namespace trainline::devices {
namespace {

// Stored beside the settings, under names that no property can have.
constexpr const char* kHolder = "lock name";
constexpr const char* kEnd = "lock end";
constexpr const char* kEndForClient = "lock end for client";

}  // namespace

DeviceLock::DeviceLock(const Values& stored, Now now) {
  const auto time = [&](const char* name) {
    return stored.contains(name) ? as_number(stored.at(name)).value_or(0) : 0;
  };
  const auto* holder =
      stored.contains(kHolder) ? std::get_if<std::string>(&stored.at(kHolder)) : nullptr;
  if (holder == nullptr || holder->empty()) return;
  if (const double left = time(kEnd) - to_seconds(now.wall); left > 0) {
    holder_ = *holder;
    until_ = now.uptime + from_seconds(left);
  } else {
    doubtful_ = Stored{*holder, time(kEnd), time(kEndForClient)};
  }
}

// Once a command has passed it, it must never come back.
DeviceLock::Values DeviceLock::before(const Command& command, Now now) {
  if (!doubtful_ || command.is_stop()) return {};
  const Stored stored = *std::exchange(doubtful_, std::nullopt);
  const double left = std::max(stored.end - to_seconds(now.wall),
                               stored.end_for_client - to_seconds(command.senders_time));
  if (left <= 0) return {{kHolder, std::string()}};
  holder_ = stored.holder;
  until_ = now.uptime + from_seconds(std::min<double>(left, kLongestLockSeconds));
  return {};
}

DeviceLock::Values DeviceLock::obey(const Command& lock_or_unlock, Now now) {
  const bool locks = lock_or_unlock.verb == Command::Verb::lock;
  const double life = locks ? std::get<double>(lock_or_unlock.arguments[0]) : 0;
  holder_ = locks ? lock_or_unlock.lock : "";
  until_ = now.uptime + from_seconds(life);
  return {{kHolder, holder_},
          {kEnd, to_seconds(now.wall) + life},
          {kEndForClient, to_seconds(lock_or_unlock.senders_time) + life}};
}

DeviceLock::Values DeviceLock::end_if_due(Duration uptime) {
  if (holder_.empty() || uptime < until_) return {};
  holder_.clear();
  return {{kHolder, holder_}};
}

}  // namespace trainline::devices

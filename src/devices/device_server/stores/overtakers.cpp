#include "device_server/stores/overtakers.h"

#include <algorithm>
#include <future>
#include <utility>

#include "base/archive.h"
#include "device_server/settings/kept_values.h"

namespace trainline::devices {
namespace {

constexpr std::string_view kPrefix = "unwritten ";  // No device's name has a space.
constexpr Duration kPatience = 200ms;

struct Overtaker {
  std::string device;
  std::string name;
  Value value;
};

std::int64_t written_through(const std::map<std::string, Overtakers::Values>& stored,
                             const std::string& device) {
  const auto values = stored.find(device);
  if (values == stored.end()) return 0;
  const auto found = values->second.find(KeptValues::kWrittenThrough);
  const auto* number =
      found == values->second.end() ? nullptr : std::get_if<std::int64_t>(&found->second);
  return number != nullptr ? *number : 0;
}

}  // namespace

void Overtakers::deposit(const std::string& device,
                         const std::function<Values(std::int64_t)>& numbered) {
  std::unique_lock lock(mutex_);
  const std::int64_t number = ++number_;
  const Values values = numbered(number);
  lock.unlock();
  std::vector<DepotEntry> entries;
  for (const auto& [name, value] : values) {
    entries.push_back({std::string(kPrefix).append(device).append("/").append(name), number,
                       to_archive(Overtaker{device, name, value})});
  }
  const auto answered = std::make_shared<std::promise<void>>();
  const std::future<void> answer = answered->get_future();
  depots_.deposit(life_id_, std::move(entries),
                  [answered, are_late = depots_are_late_,
                   began = std::chrono::steady_clock::now()](bool /*kept*/) {
                    *are_late = std::chrono::steady_clock::now() - began > kPatience;
                    answered->set_value();
                  });
  if (!*depots_are_late_ && answer.wait_for(kPatience) == std::future_status::timeout) {
    *depots_are_late_ = true;
  }
}

std::vector<DepotEntry> Overtakers::extract(std::vector<DepotEntry>& entries) {
  const auto own = std::ranges::partition(
      entries, [](const DepotEntry& it) { return !it.name.starts_with(kPrefix); });
  std::vector<DepotEntry> taken(own.begin(), own.end());
  entries.erase(own.begin(), own.end());
  return taken;
}

std::map<std::string, Overtakers::Values> Overtakers::missed_by(
    const std::map<std::string, Values>& stored, std::vector<DepotEntry> entries) {
  std::ranges::sort(entries, {}, &DepotEntry::round);
  std::map<std::string, Values> missed;
  for (const DepotEntry& entry : entries) {
    const auto it = from_archive<Overtaker>(entry.bytes);
    if (!it || entry.round <= written_through(stored, it->device)) continue;
    missed[it->device][it->name] = it->value;
    missed[it->device][KeptValues::kWrittenThrough] = entry.round;
  }
  return missed;
}

}  // namespace trainline::devices

#include "device_server/tenure.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "config/addresses.h"
#include "device_bus/bus.h"

namespace trainline::devices {
namespace {

using Kind = Tenure::Standing::Kind;

constexpr Duration kRetryEvery = 50ms;
constexpr Duration kConfirmEvery = 2s;
// Servers that restart together with a new configuration each have their old deeds to remove.
constexpr Duration kPatience = 3s;
constexpr const char* kNoQuorum =
    "it waits for a majority of the control nodes to grant its devices";

}  // namespace

Tenure::Tenure(const Config& config, const Directory& directory, const std::string& server,
               Incarnation incarnation, Holder holder, FolderOwner folder)
    : one_machine_(!spans_hosts(config)),
      server_(server),
      prefix_(fmt::format("{}/{:016x}/", server, raw(incarnation))),
      holder_(std::move(holder)),
      devices_(directory.hosted_by(server)),
      deeds_(deeds_for(devices_, directory, holder_)),
      folder_(std::move(folder)),
      registry_(config),
      standing_{Kind::waiting, kNoQuorum},
      thread_([this](const std::stop_token& stop) { keep(stop); }) {}

Tenure::Standing Tenure::standing() {
  const std::lock_guard lock(mutex_);
  return standing_;
}

void Tenure::hand_back() {
  thread_ = {};
  try {
    if (!deeds_.empty()) registry_.remove(prefix_);
  } catch (const std::runtime_error&) {
    // As when the whole hall stops at once. The next server on this folder or machine removes them.
  }
}

void Tenure::keep(const std::stop_token& stop) {
  Standing standing = this->standing();
  bool confirmed = false;  // The deeds in the registry are the ones that were found to be first.
  std::optional<Instant> give_up_at;
  while (standing.kind != Kind::denied && !stop.stop_requested()) {
    try {
      if (!owns_folder()) {
        const std::lock_guard lock(mutex_);
        standing_ = {Kind::denied, folder_.foreign_cause()};
        return;
      }
      const bool complete = registry_.count(prefix_) == deeds_.size();
      confirmed = confirmed && complete;
      for (std::size_t part = 0; !complete && part < deeds_.size(); ++part) {
        registry_.add(fmt::format("{}{}/", prefix_, part), encode_deed(deeds_[part]));
      }
      std::string obstacle = confirmed ? "" : find_obstacle();
      confirmed = obstacle.empty();
      const Instant now = std::chrono::steady_clock::now();
      if (!give_up_at) give_up_at = now + kPatience;
      const bool hopeless = standing.kind == Kind::held || now >= *give_up_at;
      standing = {confirmed  ? Kind::held
                  : hopeless ? Kind::denied
                             : Kind::waiting,
                  std::move(obstacle)};
    } catch (const std::runtime_error& error) {
      if (standing.kind == Kind::waiting) {
        standing.cause = fmt::format("{} ({})", kNoQuorum, error.what());
      }
    }
    std::unique_lock lock(mutex_);
    standing_ = standing;
    const Duration pause = standing.kind == Kind::held ? kConfirmEvery : kRetryEvery;
    wake_.wait_for(lock, stop, pause, [] { return false; });
  }
}

bool Tenure::owns_folder() {
  if (folder_checked_) return true;
  const bool unowned = folder_.token().empty();
  const std::string token = registry_.folder_token(
      server_, unowned ? fmt::format("{:016x}", random_id()) : folder_.token());
  if (unowned) folder_.adopt(token);
  folder_checked_ = token == folder_.token();
  return folder_checked_;
}

// Of two servers that share a device, the one whose last deed is later sees all of the other's.
std::string Tenure::find_obstacle() {
  const std::vector<Registry::Entry> entries = registry_.list();
  const auto is_own = [&](const Registry::Entry& entry) { return entry.key.starts_with(prefix_); };
  if (std::ranges::count_if(entries, is_own) != std::ssize(deeds_)) {
    throw std::runtime_error("its deeds have just been removed");
  }
  std::uint64_t own_order = 0;
  for (const auto& entry : entries | std::views::filter(is_own)) {
    own_order = std::max(own_order, entry.order);
  }

  std::string obstacle;
  for (const auto& entry : entries | std::views::filter(std::not_fn(is_own))) {
    const std::string server = entry.key.substr(0, entry.key.find('/'));
    const std::optional<Deed> deed = decode_deed(entry.deed);
    if (deed && holder_.has_outlived(deed->holder, one_machine_)) {
      registry_.remove(entry.key);
      continue;
    }
    if (entry.order > own_order || !obstacle.empty()) continue;
    if (!deed) {
      obstacle = fmt::format("{} holds devices by a deed in another release's format", server);
    } else if (const auto device = deed->any_of(devices_)) {
      obstacle = fmt::format("{} already drives {}, as process {} on {}", server, *device,
                             deed->holder.pid, deed->holder.host);
    } else {
      continue;
    }
    obstacle += fmt::format(
        ". Stop it; or, if it is certainly not running, run `trainline disown {}`", server);
  }
  return obstacle;
}

bool disown(const Config& config, const std::string& server) {
  return Registry(config).remove(server + '/') != 0;
}

}  // namespace trainline::devices

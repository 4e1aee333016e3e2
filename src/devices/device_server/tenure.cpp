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
      claims_{make_claim(0, directory, directory.hosted_by(server))},
      folder_(std::move(folder)),
      registry_(config),
      standing_{Kind::waiting, kNoQuorum},
      thread_([this](const std::stop_token& stop) { keep(stop); }) {}

std::string Tenure::extend(const Directory& directory, std::vector<Directory::Entry> devices) {
  const std::lock_guard lock(registry_mutex_);
  Claim claim = make_claim(claims_.size(), directory, std::move(devices));
  try {
    registry_.remove(claim.prefix);  // What a try that was cut short may have left.
    std::string obstacle = secure(claim);
    if (obstacle.empty()) {
      claims_.push_back(std::move(claim));
    } else {
      registry_.remove(claim.prefix);
    }
    return obstacle;
  } catch (const std::runtime_error& error) {
    return fmt::format("{} ({})", kNoQuorum, error.what());
  }
}

Tenure::Claim Tenure::make_claim(std::size_t number, const Directory& directory,
                                 std::vector<Directory::Entry> devices) const {
  std::vector<Deed> deeds = deeds_for(devices, directory, holder_);
  return {fmt::format("{}{}/", prefix_, number), std::move(devices), std::move(deeds)};
}

Tenure::Standing Tenure::standing() {
  const std::lock_guard lock(mutex_);
  return standing_;
}

void Tenure::hand_back() {
  thread_ = {};
  try {
    if (claims_.size() > 1 || !claims_[0].deeds.empty()) registry_.remove(prefix_);
  } catch (const std::runtime_error&) {
    // As when the whole hall stops at once. The next server on this folder or machine removes them.
  }
}

void Tenure::keep(const std::stop_token& stop) {
  Standing standing = this->standing();
  std::optional<Instant> give_up_at;
  while (standing.kind != Kind::denied && !stop.stop_requested()) {
    try {
      if (!owns_folder()) {
        const std::lock_guard lock(mutex_);
        standing_ = {Kind::denied, folder_.foreign_cause()};
        return;
      }
      std::string obstacle = secure_all();
      const bool confirmed = obstacle.empty();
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

std::string Tenure::secure(Claim& claim) {
  const bool complete = registry_.count(claim.prefix) == claim.deeds.size();
  claim.confirmed = claim.confirmed && complete;
  for (std::size_t part = 0; !complete && part < claim.deeds.size(); ++part) {
    registry_.add(fmt::format("{}{}/", claim.prefix, part), encode_deed(claim.deeds[part]));
  }
  std::string obstacle = claim.confirmed ? "" : find_obstacle(claim);
  claim.confirmed = obstacle.empty();
  return obstacle;
}

std::string Tenure::secure_all() {
  const std::lock_guard lock(registry_mutex_);
  for (Claim& claim : claims_) {
    if (std::string obstacle = secure(claim); !obstacle.empty()) return obstacle;
  }
  return "";
}

bool Tenure::owns_folder() {
  const std::lock_guard lock(registry_mutex_);
  if (folder_checked_) return true;
  const bool unowned = folder_.token().empty();
  const std::string token = registry_.folder_token(
      server_, unowned ? fmt::format("{:016x}", random_id()) : folder_.token());
  if (unowned) folder_.adopt(token);
  folder_checked_ = token == folder_.token();
  return folder_checked_;
}

// Of two servers that share a device, the one whose last deed is later sees all of the other's.
std::string Tenure::find_obstacle(const Claim& claim) {
  const std::vector<Registry::Entry> entries = registry_.list();
  const auto is_own = [&](const Registry::Entry& entry) { return entry.key.starts_with(prefix_); };
  const auto is_claims = [&](const Registry::Entry& entry) {
    return entry.key.starts_with(claim.prefix);
  };
  if (std::ranges::count_if(entries, is_claims) != std::ssize(claim.deeds)) {
    throw std::runtime_error("its deeds have just been removed");
  }
  std::uint64_t own_order = 0;
  for (const auto& entry : entries | std::views::filter(is_claims)) {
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
    } else if (const auto device = deed->any_of(claim.devices)) {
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

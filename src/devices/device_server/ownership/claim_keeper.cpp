#include "device_server/ownership/claim_keeper.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "config/addresses.h"
#include "device_bus/bus.h"
#include "device_server/ownership/lost_claims.h"

namespace trainline::devices {
namespace {

using Kind = ClaimKeeper::Status::Kind;

constexpr Duration kRetryEvery = 50ms;
constexpr Duration kConfirmEvery = 2s;
// Servers that restart together with a new configuration each have their old claims to remove.
constexpr Duration kPatience = 3s;
constexpr const char* kNoQuorum =
    "it waits for a majority of the control nodes to grant its devices";

bool stands_in(const Registry::Entry& entry) {
  return entry.key.starts_with(LostClaims::prefix_of(entry.key.substr(0, entry.key.find('/'))));
}

std::string remedy(const std::string& server) {
  return fmt::format(". Stop it; or, if it is certainly not running, run `trainline disown {}`",
                     server);
}

class Unfounded : public std::runtime_error {
 public:
  explicit Unfounded(const std::string& server)
      : std::runtime_error(fmt::format(
            "it waits for the control nodes to serve the catalog, which tells whether they have "
            "lost another server's claims. If no other server can be driving its devices, "
            "`trainline disown {}` ends the wait",
            server)) {}
};

std::string waiting_cause(const std::runtime_error& error) {
  return dynamic_cast<const Unfounded*>(&error) != nullptr
             ? error.what()
             : fmt::format("{} ({})", kNoQuorum, error.what());
}

}  // namespace

ClaimKeeper::ClaimKeeper(const Config& config, const Directory& directory,
                         const std::string& server, Incarnation incarnation, ProcessIdentity holder,
                         FolderOwner folder, bool takes_over)
    : one_machine_(!spans_hosts(config)),
      server_(server),
      prefix_(fmt::format("{}/{:016x}/", server, raw(incarnation))),
      holder_(std::move(holder)),
      takes_over_(takes_over),
      sets_{make_set(0, directory, directory.hosted_by(server))},
      folder_(std::move(folder)),
      registry_(config),
      status_{Kind::waiting, kNoQuorum},
      thread_([this](const std::stop_token& stop) { keep(stop); }) {}

std::string ClaimKeeper::extend(const Directory& directory, std::vector<Directory::Entry> devices) {
  const std::lock_guard lock(registry_mutex_);
  ClaimSet set = make_set(sets_.size(), directory, std::move(devices));
  try {
    registry_.remove(set.prefix);  // What a try that was cut short may have left.
    std::string obstacle = secure(set);
    if (obstacle.empty()) {
      sets_.push_back(std::move(set));
    } else {
      registry_.remove(set.prefix);
    }
    return obstacle;
  } catch (const std::runtime_error& error) {
    return waiting_cause(error);
  }
}

ClaimKeeper::ClaimSet ClaimKeeper::make_set(std::size_t number, const Directory& directory,
                                            std::vector<Directory::Entry> devices) const {
  std::vector<Claim> claims = claims_for(devices, directory, holder_);
  return {fmt::format("{}{}/", prefix_, number), std::move(devices), std::move(claims)};
}

ClaimKeeper::Status ClaimKeeper::status() {
  const std::lock_guard lock(mutex_);
  return status_;
}

void ClaimKeeper::hand_back() {
  thread_ = {};
  try {
    if (sets_.size() > 1 || !sets_[0].claims.empty()) registry_.remove(prefix_);
  } catch (const std::runtime_error&) {
    // As when the whole hall stops at once. The next server on this folder or machine removes them.
  }
}

void ClaimKeeper::keep(const std::stop_token& stop) {
  Status status = this->status();
  const bool has_owner = !folder_.token().empty();
  std::optional<Instant> give_up_at;
  while (status.kind != Kind::denied && !stop.stop_requested()) {
    try {
      if (has_owner && !owns_folder()) {
        const std::lock_guard lock(mutex_);
        status_ = {Kind::denied, folder_.foreign_cause()};
        return;
      }
      std::string obstacle = secure_all();
      const bool confirmed = obstacle.empty();
      // Only now, so that a server which is refused leaves the token to the true one.
      if (confirmed && !has_owner) owns_folder();
      const Instant now = std::chrono::steady_clock::now();
      if (!give_up_at) give_up_at = now + kPatience;
      const bool hopeless = status.kind == Kind::held || now >= *give_up_at;
      status = {confirmed  ? Kind::held
                : hopeless ? Kind::denied
                           : Kind::waiting,
                std::move(obstacle)};
    } catch (const std::runtime_error& error) {
      if (status.kind == Kind::waiting) status.cause = waiting_cause(error);
    }
    std::unique_lock lock(mutex_);
    status_ = status;
    const Duration pause = status.kind == Kind::held ? kConfirmEvery : kRetryEvery;
    wake_.wait_for(lock, stop, pause, [] { return false; });
  }
}

std::string ClaimKeeper::secure(ClaimSet& set) {
  // Before it adds claims, which would be earlier than those of a server that comes back.
  if (std::string obstacle = find_lost_claim(set); !obstacle.empty()) return obstacle;
  const bool complete = registry_.count(set.prefix) == set.claims.size();
  set.confirmed = set.confirmed && complete;
  for (std::size_t part = 0; !complete && part < set.claims.size(); ++part) {
    registry_.add(fmt::format("{}{}/", set.prefix, part), encode_claim(set.claims[part]));
  }
  std::string obstacle = set.confirmed ? "" : find_obstacle(set);
  set.confirmed = obstacle.empty();
  if (set.confirmed && !std::exchange(set.was_confirmed, true)) disowned_before_.reset();
  return obstacle;
}

std::string ClaimKeeper::secure_all() {
  const std::lock_guard lock(registry_mutex_);
  for (ClaimSet& set : sets_) {
    if (std::string obstacle = secure(set); !obstacle.empty()) return obstacle;
  }
  if (!one_machine_) remove_own_stand_ins();
  return "";
}

// Only a server that has held a device all along knows that no other drives it. Its folder does not
// tell that, since it may have been replaced. Nor does the configuration, which may have changed.
void ClaimKeeper::remove_own_stand_ins() {
  const std::string prefix = LostClaims::prefix_of(server_);
  if (registry_.count(prefix) == 0) return;
  std::set<std::string_view> held;
  for (const ClaimSet& set : sets_) {
    for (const Directory::Entry& device : set.devices) held.insert(device.name);
  }
  for (const Registry::Entry& entry : registry_.list()) {
    const auto claim = entry.key.starts_with(prefix) ? decode_claim(entry.claim) : std::nullopt;
    if (!claim) continue;
    const auto devices = Directory(claim->placements, claim->device_servers).hosted_by(server_);
    if (std::ranges::all_of(devices, [&](const auto& it) { return held.contains(it.name); })) {
      registry_.remove(entry.key);
    }
  }
}

void ClaimKeeper::require_all_claims() {
  const Registry::Standing standing = registry_.standing_of(server_);
  if (standing.has_all_claims) return;
  if (!disowned_before_) disowned_before_ = standing.times_disowned;
  if (standing.times_disowned <= *disowned_before_) throw Unfounded(server_);
}

std::string ClaimKeeper::find_lost_claim(const ClaimSet& set) {
  if (one_machine_ || set.was_confirmed || set.claims.empty()) return "";
  require_all_claims();
  const std::vector<Registry::Entry> entries = registry_.list();
  for (const Registry::Entry& entry : entries) {
    const std::optional<Claim> claim = stands_in(entry) ? decode_claim(entry.claim) : std::nullopt;
    if (!claim) continue;
    if (const auto device = claim->any_of(set.devices)) {
      return fmt::format(
          "the control nodes have lost their records, and {0} may still drive {1}, as may any "
          "server that had it earlier. Stop them; or, if certainly none of them is running, run "
          "`trainline disown {0}`",
          claim->server, *device);
    }
  }
  if (const auto device = LostClaims::kept_for_former_servers(entries, set.devices)) {
    return fmt::format(
        "the control nodes lost their records while {} was not configured, so a server that had it "
        "earlier may still drive it. If certainly no server drives a device that was out of the "
        "configuration then, run `trainline disown {}`",
        *device, LostClaims::kFormerServers);
  }
  return "";
}

bool ClaimKeeper::owns_folder() {
  const std::lock_guard lock(registry_mutex_);
  if (!token_.empty()) return true;
  const bool unowned = folder_.token().empty();
  const std::string token = registry_.folder_token(
      server_, unowned ? fmt::format("{:016x}", random_id()) : folder_.token());
  if (!unowned && token != folder_.token()) return false;
  if (unowned && !takes_over_) folder_.adopt(token);
  token_ = token;
  return true;
}

void ClaimKeeper::finish_takeover() {
  const std::lock_guard lock(registry_mutex_);
  folder_.adopt(token_);
}

// Of two servers that share a device, the one whose last claim is later sees all of the other's.
std::string ClaimKeeper::find_obstacle(const ClaimSet& set) {
  const std::vector<Registry::Entry> entries = registry_.list();
  const auto is_own = [&](const Registry::Entry& entry) { return entry.key.starts_with(prefix_); };
  const auto is_in_set = [&](const Registry::Entry& entry) {
    return entry.key.starts_with(set.prefix);
  };
  if (std::ranges::count_if(entries, is_in_set) != std::ssize(set.claims)) {
    throw std::runtime_error("its claims have just been removed");
  }
  std::uint64_t own_order = 0;
  for (const auto& entry : entries | std::views::filter(is_in_set)) {
    own_order = std::max(own_order, entry.order);
  }

  std::string obstacle;
  for (const auto& entry : entries | std::views::filter(std::not_fn(is_own))) {
    if (stands_in(entry)) continue;
    const std::string server = entry.key.substr(0, entry.key.find('/'));
    const std::optional<Claim> claim = decode_claim(entry.claim);
    if (claim && holder_.has_outlived(claim->holder, one_machine_)) {
      registry_.remove(entry.key);
      continue;
    }
    if (entry.order > own_order || !obstacle.empty()) continue;
    if (!claim) {
      obstacle = fmt::format("{} holds devices by a claim in another release's format", server);
    } else if (const auto device = claim->any_of(set.devices)) {
      obstacle = fmt::format("{} already drives {}, as process {} on {}", server, *device,
                             claim->holder.pid, claim->holder.host);
    } else {
      continue;
    }
    obstacle += remedy(server);
  }
  return obstacle;
}

bool disown(const Config& config, const std::string& server) {
  Registry registry(config);
  const bool held = registry.remove(server + '/') != 0;
  registry.note_disowned(server);
  return held;
}

}  // namespace trainline::devices

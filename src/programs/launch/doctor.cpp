#include "launch/doctor.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/timex.h>
#include <unistd.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <fstream>
#include <map>
#include <set>

#include "base/process.h"
#include "client/nodes/status.h"
#include "client/nodes/survival.h"
#include "config/addresses.h"
#include "config/roster.h"
#include "config/survival.h"
#include "disks/disk_folder.h"
#include "launch/apart.h"
#include "launch/disk_checks.h"
#include "launch/disk_probe.h"
#include "launch/lock.h"
#include "launch/machine.h"
#include "launch/protection_checks.h"
#include "launch/roles.h"
#include "launch/secrets.h"
#include "launch/sizing.h"
#include "net/another_release.h"
#include "net/tcp_info.h"
#include "security/credentials.h"
#include "udp/udp_checks.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using enum Finding::Level;

constexpr double kGiga = 1e9;
constexpr double kShortestRecordingS = 600;
constexpr Duration kSlowSync = 50ms;  // The control nodes' heartbeat.
constexpr rlim_t kOpenFiles = 4096;

class Doctor {
 public:
  explicit Doctor(const Config& config) : config_(config), local_(local_nodes(config)) {}

  std::vector<Finding> examine() {
    for (const auto& [name, check] : {std::pair{"hosts", &Doctor::hosts},
                                      {"secrets", &Doctor::secrets},
                                      {"programs", &Doctor::programs},
                                      {"inputs", &Doctor::inputs},
                                      {"ports", &Doctor::ports},
                                      {"running nodes", &Doctor::running_nodes},
                                      {"sockets", &Doctor::sockets},
                                      {"packets", &Doctor::packets},
                                      {"link", &Doctor::link},
                                      {"clock", &Doctor::clock},
                                      {"redundancy", &Doctor::redundancy},
                                      {"disks", &Doctor::disks},
                                      {"disk room", &Doctor::disk_room},
                                      {"disk speed", &Doctor::disk_speed},
                                      {"memory", &Doctor::memory},
                                      {"open files", &Doctor::open_files}}) {
      check_ = name;
      perform_apart(check);
    }
    return findings_;
  }

 private:
  using Check = std::string (Doctor::*)();

  // Returns its findings, as JSON.
  std::string perform(Check check) {
    findings_.clear();
    try {
      std::string summary = (this->*check)();
      if (findings_.empty()) note(ok, std::move(summary));
    } catch (const std::exception& error) {
      note(problem, error.what());
    }
    auto found = nlohmann::json::array();
    for (const Finding& it : findings_) found.push_back({it.level, it.found, it.fix});
    return found.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  }

  // Any check may touch a disk that hangs.
  void perform_apart(Check check) try {
    const auto disks = std::ssize(config_.hall.disks);
    Duration patience = 30s;
    if (check == &Doctor::disks) patience += 8s * static_cast<int>(count(Role::storage));
    if (check == &Doctor::disk_speed) patience = 15s + 3s * disks;
    const auto found = run_apart([&] { return perform(check); }, patience);
    if (!found) {
      return note(problem,
                  fmt::format("this check has not ended after {:.0f} s", to_seconds(patience)),
                  fmt::format("Look for a disk or mount that hangs, first in {}.", store_key()));
    }
    for (const auto& it : nlohmann::json::parse(*found)) {
      note(it[0].get<Finding::Level>(), it[1].get<std::string>(), it[2].get<std::string>());
    }
  } catch (const std::runtime_error& error) {
    note(problem, error.what());
  }

  // Each check notes what is wrong, and returns what to say if nothing is.

  std::string hosts() {
    std::set<std::string> names;
    for (const auto& [node, host] : config_.hosts) names.insert(host);
    for (const std::string& host : names) {
      if (whereabouts_of(host) != Whereabouts::unknown) continue;
      note(problem, host + " has no IPv4 address",
           "Correct [hosts], or add the name to DNS or /etc/hosts.");
    }
    if (const auto text = unreachable_nodes(config_)) note(problem, *text);
    if (local_.empty()) {
      note(warning, "no node's host is this machine", "Run this on each host in [hosts].");
    }
    if (spans_machines() && config_.hall.redundancy &&
        count(Role::control) * 2 >= config_.hall.control) {
      note(warning, "losing this machine would take half the control nodes",
           "Give each control node a different machine.");
    }
    return fmt::format("{} of {} nodes run on this machine", local_.size(), config_.nodes().size());
  }

  std::string secrets() {
    if (!spans_hosts(config_)) return "none are needed on loopback";
    if (!fs::exists(config_.hall.secrets_dir)) {
      note(warning, config_.hall.secrets_dir.string() + " does not exist",
           "If the hall has no secrets yet, run `trainline init --secrets` on one machine. " +
               security::how_to_copy(config_, security::Rank::node));
      return {};
    }
    const auto own = security::credentials_of(
        config_, local_.empty() ? security::Rank::observer : security::Rank::node);
    if ((fs::status(own->folder).permissions() & fs::perms::others_all) != fs::perms::none) {
      note(warning, "every user can look into " + own->folder.string(), "Run `chmod 700` on it.");
    }
    return fmt::format("{} credentials of {:08x}, which must be the same on every machine",
                       security::rank_name(own->rank), own->hall);
  }

  std::string programs() {
    if (count(Role::control) == 0) return "no control node runs here";
    bundled_program("nats-server");
    return "etcd and nats-server are in " + bundled_program("etcd").parent_path().string();
  }

  std::string inputs() {
    check_inputs(config_, local_);
    return "sources and devices are usable";
  }

  std::string ports() {
    for (const NodeId node : local_) {
      if (running_pid(config_, node)) continue;
      if (const auto text = busy_port(config_, node)) note(problem, *text);
    }
    const unsigned first = config_.hall.base_port;
    const unsigned last = first + kHallPorts - 1;
    unsigned low = 0;
    unsigned high = 0;
    std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> low >> high;
    if (first <= high && last >= low) {
      note(warning,
           fmt::format("the kernel lends ports {}-{} to outgoing connections, and one of those "
                       "can keep a node from starting",
                       low, high),
           "Choose a hall.base_port at least 2000 below that range.");
    }
    return fmt::format("those needed in {}-{} are free, or used by this hall", first, last);
  }

  std::string running_nodes() {
    std::map<std::string, std::vector<NodeId>> strangers;
    for (const NodeStatus& status : statuses()) {
      if (status.is_stranger()) strangers[status.fields.at("cause")].push_back(status.node);
    }
    for (const auto& [cause, nodes] : strangers) {
      const std::string others =
          nodes.size() > 1 ? fmt::format(" and {} more", nodes.size() - 1) : "";
      note(problem, fmt::format("{}{}: {}", node_name(nodes.front()), others, cause),
           cause.starts_with(net::kAnotherRelease)
               ? "Run `trainline down` with that release, on every machine."
               : "");
    }
    return "none is of another release or hall";
  }

  std::string sockets() {
    if (const auto flaw = net::find_window_flaw()) {
      note(warning, *flaw + ", so transfers may be slow or overflow a switch's queue",
           "Use Linux 5.14 or newer, and leave the last number of net.ipv4.tcp_rmem at 6291456 "
           "or more.");
    }
    return "the kernel has the TCP options that keep a switch's queue from overflowing";
  }

  std::string packets() {
    const auto receives = [this](NodeId node) {
      return node.role == Role::frontend &&
             config_.detector_numbered(detector_of(node)).source == DetectorConfig::Source::udp;
    };
    if (std::ranges::none_of(local_, receives)) return "no node here receives UDP";
    std::set<std::string> said;
    for (const NodeId node : local_) {
      if (!receives(node)) continue;
      const Config view = config_.view_of(detector_of(node));
      for (const UdpFlaw& flaw : check_udp(view, within_detector(node).index)) {
        if (said.insert(flaw.found).second) note(problem, flaw.found, flaw.fix);
      }
    }
    return "the socket buffers and the MTU suit the detector's bursts";
  }

  std::string link() {
    std::string text = "no train crosses a link of this machine whose speed is known";
    for (const auto& [host, needs] : needs_of_machines(config_, kMeasuredShrink)) {
      const auto speed = is_local(host) && spans_machines() ? link_speed_of(host) : std::nullopt;
      if (!speed) continue;
      // Packets for no address of their own are taken to come over the same link.
      const double packets = config_.detector.udp.host.empty() ? needs.from_detector : 0;
      const auto load = [&](const Traffic& it) {
        return std::max(it.in + packets, it.out) / *speed;
      };
      text = fmt::format("measured frames would take {:.0f}% of its {:g} Gbit/s",
                         100 * load(needs.healthy), *speed * 8 / kGiga);
      if (needs.after_loss)
        text += fmt::format(", and {:.0f}% {}", 100 * load(*needs.after_loss), after_the_loss());
      if (std::max(load(needs.healthy), load(needs.after_loss.value_or(Traffic{}))) > 1) {
        note(warning, text,
             "Add machines, or use faster links. `trainline size` works out the load.");
      }
    }
    return text;
  }

  std::string clock() {
    if (!spans_machines()) return "all nodes share this machine's clock";
    constexpr const char* kFix = "Run chrony or systemd-timesyncd on every host, from one source.";
    timex state{};
    if (::ntp_adjtime(&state) == TIME_ERROR) note(warning, "it is not synchronised", kFix);
    for (const NodeStatus& status : statuses()) {
      if (!status.fields.contains("clock_offset_s")) continue;
      note(problem,
           fmt::format("{} is {:+.1f} s off the others", node_name(status.node),
                       status.fields.at("clock_offset_s").get<double>()),
           kFix);
    }
    return "it is synchronised, and no running node disagrees";
  }

  std::string redundancy() {
    const Tolerance aim = roster_of(config_).protection.aim;
    const HallSurvival survival = survival_in(config_, statuses());
    if (!config_.hall.redundancy) return survival.text;
    std::string text = survival.margin ? survival.text
                                       : fmt::format(
                                             "New runs will survive the loss of {}. Saved ones are "
                                             "checked once the hall is up.",
                                             aim.text());
    text += " " + protection_text(config_);
    if (aim.of == Domain::node && spans_machines()) {
      note(warning,
           fmt::format("Runs survive the loss of {}, but not of {}.", aim.text(),
                       fullest_machine_text(config_)),
           config_.hall.survive ? R"(Set hall.survive to of = "machine".)"
                                : "Give no machine more than half of the storage nodes.");
    } else if (aim.of == Domain::node && !config_.hall.disks.empty() &&
               !has_disk_for_each_node(config_)) {
      note(warning, "Runs do not survive the loss of a disk that several nodes share.",
           "List as many disks as a machine has storage nodes.");
    }
    // The loss of one machine is among the checks of hosts.
    const bool is_higher = Tolerance{1, Domain::machine}.is_below(aim) || aim.any > 1;
    const auto of_control = is_higher ? shortfall_of_control(config_) : std::nullopt;
    const auto of_storage = shortfall_of_storage(config_);
    if (of_control || of_storage) note(ok, text);
    if (of_storage) {
      note(warning, *of_storage,
           fmt::format("Give each {} equally many storage nodes.", domain_name(aim.of)));
    }
    if (of_control) {
      note(warning, *of_control,
           fmt::format("Run {} control nodes, no two on one {}.", 2 * aim.any + 1,
                       domain_name(std::max(aim.of, Domain::machine))));
    }
    return text;
  }

  [[nodiscard]] std::vector<NodeStatus> statuses() const {
    return query_status(config_, {.none_listens = is_yet_to_start(config_)});
  }

  std::string disks() {
    if (config_.hall.disks.empty()) return "all that is stored goes to hall.data_dir";
    if (count(Role::storage) == 0) return "no storage node runs here";
    std::set<std::string> said;
    for (const NodeId node : local_) {
      if (node.role != Role::storage) continue;
      for (const DiskFlaw& flaw : check_disks(config_, node)) {
        if (!said.insert(flaw.found).second) continue;
        note(flaw.is_unusable ? problem : warning, flaw.found, flaw.fix);
      }
    }
    return fmt::format("each of the {} is a file system of its own", config_.hall.disks.size());
  }

  std::string disk_room() {
    double free = 0;
    std::vector<std::string> parts;
    for (const fs::path& disk : stores()) {
      if (is_in_memory(disk)) {
        note(warning, disk.string() + " is in memory, so nothing survives a power cut",
             fmt::format("Put {} on a disk.", store_key()));
      }
      const auto own = static_cast<double>(fs::space(disk).available);
      free += own;
      parts.push_back(fmt::format("{:.1f} GB free in {}", own / kGiga, disk.string()));
    }
    std::string text = fmt::to_string(fmt::join(parts, ", "));
    if (count(Role::storage) == 0) return text;
    const double seconds = free / stored_bytes_per_s();
    text += fmt::format(", or {:.1f} minutes of beam that does not compress", seconds / 60);
    if (seconds < kShortestRecordingS) {
      note(warning, text, fmt::format("Delete runs, or put {} on a larger disk.", store_key()));
    }
    return text;
  }

  std::string disk_speed() {
    if (count(Role::storage) + count(Role::control) == 0) return "no node here needs a fast disk";
    if (std::ranges::any_of(local_,
                            [&](NodeId node) { return running_pid(config_, node).has_value(); })) {
      return "not measured, since that would disturb the running nodes";
    }
    const std::vector<fs::path> disks = stores();
    DiskSpeed all;
    std::string text;
    for (const fs::path& disk : disks) {
      try {
        const DiskSpeed speed = probe_disk(disk);
        all = {all.bytes_per_s + speed.bytes_per_s, std::max(all.sync, speed.sync)};
        text += fmt::format("{}one writer saves {:.0f} MB/s, and a sync takes {:.1f} ms; ",
                            disks.size() == 1 ? "" : fmt::format("in {} ", disk.string()),
                            speed.bytes_per_s / 1e6, to_seconds(speed.sync) * 1e3);
      } catch (const std::system_error& error) {
        if (error.code().value() == ENOSPC || error.code().value() == EDQUOT) {
          note(warning, disk.string() + " is too full to be measured", "Make room there.");
          continue;
        }
        note(problem, fmt::format("{}: {}", disk.string(), error.what()),
             fmt::format("Let this user write to {}.", store_key()));
      }
    }
    if (text.empty()) return {};
    text +=
        fmt::format("beam that does not compress needs {:.0f} MB/s", stored_bytes_per_s() / 1e6);
    const double most = stored_bytes_per_s(/*after_loss=*/true);
    if (most > stored_bytes_per_s())
      text += fmt::format(", and {:.0f} {}", most / 1e6, after_the_loss());
    if (all.bytes_per_s < std::max(stored_bytes_per_s(), most) || all.sync > kSlowSync) {
      note(warning, text,
           fmt::format("Put {} on an SSD, or add storage nodes on other machines.", store_key()));
    }
    return text;
  }

  std::string memory() {
    const auto has = static_cast<double>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
    const MachineNeeds needs = memory_of(config_, local_);
    const double buffers = needs.buffer_bytes;
    const double most = needs.most_bytes;
    std::string text = fmt::format(
        "{:.1f} GB installed; front-ends hold {:.1f} GB, and in a stall the nodes may "
        "take {:.1f} GB in all",
        has / kGiga, buffers / kGiga, most / kGiga);
    if (buffers > has) {
      note(problem, text,
           fmt::format("Spread the front-ends over more machines, or lower detector.{}.",
                       config_.detector.buffer_bytes ? "buffer_gb" : "buffer_s"));
    } else if (most > has) {
      note(warning, text, "Lower hall.builder_memory_gb and hall.storage_memory_gb.");
    }
    return text;
  }

  std::string open_files() {
    rlimit limit{};
    ::getrlimit(RLIMIT_NOFILE, &limit);
    std::string text = fmt::format("a node may open {}", limit.rlim_max);
    if (limit.rlim_max < kOpenFiles) {
      note(warning, text,
           fmt::format("Raise the hard nofile limit to {} in /etc/security/limits.conf.",
                       kOpenFiles));
    }
    return text;
  }

  void note(Finding::Level level, std::string found, std::string fix = "") {
    findings_.push_back({check_, level, std::move(found), std::move(fix)});
  }

  [[nodiscard]] std::size_t count(Role role) const {
    return std::ranges::count(local_, role, &NodeId::role);
  }

  [[nodiscard]] bool spans_machines() const { return local_.size() < config_.nodes().size(); }

  // Where this machine's data goes, or the nearest folders above that exist so far. There is one
  // for each file system that answers.
  [[nodiscard]] std::vector<fs::path> stores() const {
    const auto storage = std::ranges::find(local_, Role::storage, &NodeId::role);
    if (storage == local_.end()) return {nearest_existing(config_.hall.data_dir)};
    return distinct_disks(config_, *storage);
  }

  [[nodiscard]] std::string_view store_key() const {
    return config_.hall.disks.empty() || count(Role::storage) == 0 ? "hall.data_dir" : "hall.disks";
  }

  // By this machine's storage nodes, of beam that does not compress.
  [[nodiscard]] double stored_bytes_per_s(bool after_loss = false) const {
    double sum = 0;
    for (const auto& [host, needs] : needs_of_machines(config_, 1)) {
      if (is_local(host))
        sum += (after_loss ? needs.after_loss.value_or(needs.healthy) : needs.healthy).disk;
    }
    return sum;
  }

  [[nodiscard]] bool is_local(const std::string& host) const {
    return std::ranges::any_of(local_,
                               [&](NodeId it) { return address_of(config_, it).host == host; });
  }

  [[nodiscard]] std::string after_the_loss() const {
    return "after the loss of " + roster_of(config_).protection.aim.text();
  }

  const Config& config_;
  std::vector<NodeId> local_;
  std::string check_;
  std::vector<Finding> findings_;
};

}  // namespace

std::vector<Finding> examine_machine(const Config& config) { return Doctor(config).examine(); }

}  // namespace trainline

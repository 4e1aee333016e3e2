#include "etcd/etcd_member.h"

#include <fmt/ranges.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <mutex>
#include <set>
#include <thread>

#include "config/roster.h"
#include "etcd/deadlock.h"
#include "etcd/etcd_process.h"
#include "etcd/join_policy.h"
#include "etcd/relay.h"
#include "etcd/rivals.h"
#include "etcd/store_care.h"

namespace trainline {

using namespace etcd;

namespace {

constexpr Duration kTimeout = 1s;
// When the whole node is being stopped, etcd may end first. That must not start a rejoin.
constexpr Duration kRestartAfter = 500ms;
// How many times in a row the others may be seen to have a quorum while this member has no leader.
// It doubles with each restart that does not help, in case catching up is merely slow.
constexpr unsigned kLeftOutChecks = 10;
constexpr Duration kLeftOutCheckEvery = 1s;
constexpr Duration kLookForRivalsEvery = 200ms;
constexpr Duration kCareEvery = 500ms;

Json address_request(std::uint64_t id, const std::string& url) {
  return {{"ID", std::to_string(id)}, {"peerURLs", Json::array({url})}};
}

Json marker_request() { return {{"key", to_base64("promoted")}}; }

std::vector<std::string> arguments_for(const Entry& entry) {
  if (entry.way == Entry::Way::sole_survivor) return {"--force-new-cluster"};
  if (entry.way == Entry::Way::from_disk) return {"--initial-cluster-state=existing"};
  std::set<std::string> seats;
  for (const Member& member : entry.members) seats.insert(member.name + "=" + member.peer_url);
  const std::string cluster = fmt::format("{}", fmt::join(seats, ","));
  // The cluster's ID comes from the token, and so from its founders' tickets.
  return {"--initial-cluster=" + cluster, "--initial-cluster-token=" + cluster,
          entry.way == Entry::Way::founder ? "--initial-cluster-state=new"
                                           : "--initial-cluster-state=existing"};
}

std::vector<std::string> tls_arguments(const Config& config, NodeId self) {
  const auto files = security::write_server_files(config, self, security::Admit::nodes, "etcd");
  if (!files) return {};
  // A host with several addresses may call from one that its certificate does not name.
  std::vector<std::string> arguments{"--experimental-peer-skip-client-san-verification"};
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.insert(arguments.end(), {prefix + "client-cert-auth",
                                       prefix + "cert-file=" + files->certificate.string(),
                                       prefix + "key-file=" + files->key.string(),
                                       prefix + "trusted-ca-file=" + files->trusted.string()});
  }
  return arguments;
}

std::string_view describe(Entry::Way way) {
  constexpr std::array<std::string_view, 4> kWays{"as a founder of a new cluster", "as a learner",
                                                  "from its disk", "as the sole survivor"};
  return kWays.at(raw(way));
}

}  // namespace

class EtcdMember::Keeper {
 public:
  Keeper(Config config, NodeId self, std::filesystem::path program, bool leaving)
      : config_(std::move(config)),
        self_(self),
        program_(std::move(program)),
        log_(config_.node_dir(self) / "etcd.log"),
        disk_(config_.node_dir(self) / "etcd"),
        policy_(context_, config_, self, disk_),
        local_(context_, address_of(config_, self, Service::etcd_client),
               security::client_tls(config_)),
        leaving_(leaving) {
    if (spans_hosts(config_)) relay_.emplace(context_, local_, config_, self);
    thread_ = std::jthread([this] {
      pthread_setname_np(pthread_self(), "etcd-keeper");
      spawn(context_, keep());
      spawn(context_, follow_roster());
      spawn(context_, care_for_store());
      spawn(context_, look_for_rivals());
      context_.run();
      process_.reset();
    });
  }
  ~Keeper() {
    if (relay_) relay_->stop();
    context_.stop();
  }

  void set_checked(bool checked) {
    if (relay_) relay_->set_checked(checked);
  }

  [[nodiscard]] Status status() const {
    const std::scoped_lock lock(mutex_);
    return status_;
  }
  void set_leaving(bool leaving) { leaving_ = leaving; }
  void note_damage() { is_damaged_ = true; }

 private:
  Task<> keep() {
    const JoinPolicy::OnWaiting on_waiting = std::bind_front(&Keeper::wait_for, this);
    while (true) {
      try {
        if (leaving_) co_await stay_away();
        Entry entry{Entry::Way::sole_survivor};
        if (!std::exchange(carries_on_alone_, false)) {
          entry = co_await policy_.find_entry(on_waiting);
        }
        start(entry);
        co_await supervise(entry.way);
      } catch (const std::exception& error) {
        wait_for(fmt::format("etcd cannot run: {}", error.what()));
      }
      process_.reset();
      voting_status_ = Json();
      co_await sleep(kRestartAfter);
    }
  }

  // Returns when it is told to stay, or at once if the others cannot do without its vote.
  Task<> stay_away() {
    if (disk_.has_log() || disk_.is_blank()) {
      const bool left = co_await policy_.leave();
      if (!left) co_return;
    }
    spdlog::info("etcd has left the cluster");
    const Notice has_no_data(context_, config_, self_, policy_.name(), disk_, false);
    publish({.left = true});
    while (leaving_) co_await sleep(100ms);
    wait_for("etcd is starting");
  }

  // The members of control nodes that the file has dropped would count against every quorum.
  Task<> follow_roster() {
    for (bool settled = false;;) {
      co_await sleep(100ms);
      const unsigned before = config_.hall.control;
      adopt_roster(config_);
      if (config_.hall.control < before) settled = false;
      if (!settled && status().voting) settled = co_await policy_.dismiss_unlisted();
    }
  }

  Task<> look_for_rivals() {
    while (true) {
      co_await sleep(kLookForRivalsEvery);
      if (!status().voting) continue;
      try {
        const bool must_give_way = co_await has_stronger_rival(context_, config_, self_, local_);
        if (must_give_way) {
          restart_because_ = "the others have an etcd cluster of their own, which this node joins";
        }
      } catch (const Error& error) {
        spdlog::debug("etcd: cannot look for other clusters for now: {}", error.what());
      }
    }
  }

  Task<> care_for_store() {
    std::uint64_t compared_in_term = 0;
    while (true) {
      co_await sleep(kCareEvery);
      const Json status = voting_status_;
      if (status.is_null()) continue;
      try {
        co_await note_voters();
        if (is_out_of_space(status)) co_await clear_space_alarms(local_);
        std::function<bool()> is_same_process = [this, starts = starts_] {
          return starts == starts_ && process_;
        };
        co_await remove_old_wal_files(local_, disk_.folder(), std::move(is_same_process));
        if (number(status, "raftTerm") == compared_in_term) continue;
        const bool differs =
            co_await differs_from_leader(context_, config_, local_, number(status, "leader"));
        if (differs) {
          restart_because_ = "etcd's data differs from its leader's, and is being copied afresh";
        } else {
          compared_in_term = number(status, "raftTerm");
        }
      } catch (const Error& error) {
        spdlog::debug("etcd: its store cannot be looked after for now: {}", error.what());
      }
    }
  }

  void start(const Entry& entry) {
    disk_.require_same_folder();
    ++starts_;
    restart_because_.clear();
    is_damaged_ = false;
    spdlog::info("etcd: starting {}", describe(entry.way));
    if (entry.way == Entry::Way::sole_survivor) disk_.prepare_to_be_copied();
    auto gate = spans_hosts(config_) ? nullptr : std::make_unique<Gate>(config_, self_);
    const auto listen = [&](Service service) {
      return gate ? Gate::inner_url(service)
                  : security::url_of(config_, listen_address(config_, self_, service));
    };
    std::vector<std::string> arguments{
        "--name=" + policy_.name(),
        // No quota. Snapshots keep the store small, and etcd reuses the room that they free. Only
        // defragmenting gets a store back under a quota, and etcd before 3.4.38 may crash or
        // corrupt the store when it does that (journal/etcd.md).
        "--quota-backend-bytes=-1",
        "--listen-peer-urls=" + listen(Service::etcd_peer),
        "--listen-client-urls=" + listen(Service::etcd_client),
        "--initial-advertise-peer-urls=" + url_of(config_, self_, Service::etcd_peer),
        "--advertise-client-urls=" + url_of(config_, self_, Service::etcd_client),
        "--pre-vote",
        "--heartbeat-interval=30",
        "--election-timeout=300",
        // The check would hold each rejoin up for 5 s. A member is removed only while it is
        // stopped, and added only as a learner, and neither can cost the quorum.
        "--strict-reconfig-check=false",
        "--max-request-bytes=16777216",
        // A file of etcd's own log takes 64 MB, and goes only after a snapshot in the next one. An
        // entry with devices' settings can have over 100 kB.
        "--snapshot-count=200",
        "--max-snapshots=2",
        "--max-wals=1",
        "--logger=zap",
        "--log-outputs=stderr",
        "--log-level=error",
    };
    std::ranges::copy(arguments_for(entry), std::back_inserter(arguments));
    std::ranges::copy(tls_arguments(config_, self_), std::back_inserter(arguments));
    process_.emplace(program_, std::move(arguments), disk_.folder(), log_, std::move(gate));
    std::ofstream(config_.node_dir(self_) / "etcd.pid") << process_->pid() << '\n';
  }

  // Returns when etcd has ended, or has to be started afresh.
  Task<> supervise(Entry::Way way) {
    unsigned left_out = 0;
    Instant checked = std::chrono::steady_clock::now();
    Deadlock deadlock;
    bool has_had_leader = false;
    bool has_noted_address = false;
    while (process_->is_running()) {
      if (is_damaged_) {
        give_up_log("etcd's data here is damaged, and will be replaced");
        co_return;
      }
      if (process_->is_walled_in()) restart_because_ = "etcd's sockets have been removed";
      if (!restart_because_.empty()) {
        wait_for(restart_because_);
        co_return;
      }
      const Json status = co_await local_status();
      voting_status_ = Json();
      if (number(status, "leader") != 0) policy_.note_quorum();
      const std::uint64_t id = number(field(status, "header"), "member_id");
      if (number(status, "leader") != 0 && field(status, "isLearner") != true) {
        if (way == Entry::Way::sole_survivor) co_await take_over(id);
        if (way == Entry::Way::learner) co_await make_promotion_last();
        way = Entry::Way::from_disk;
        disk_.note_cluster(number(field(status, "header"), "cluster_id"));
        disk_.note_progress(number(status, "raftIndex"));
        disk_.note_start(false);
        if (!has_noted_address) has_noted_address = co_await note_address(id);
        voting_status_ = status;
        publish({.voting = true,
                 .leader = number(status, "leader") == id,
                 .waiting_for = is_out_of_space(status)
                                    ? "etcd has the alarm NOSPACE, which is being cleared"
                                    : ""});
        deadlock = {};
        has_had_leader = true;
        left_out = 0;
        left_out_limit_ = kLeftOutChecks;
        checked = std::chrono::steady_clock::now();
        if (leaving_) {
          const bool can_be_spared = co_await policy_.others_could_elect();
          if (can_be_spared) {
            wait_for("etcd is leaving the cluster");
            co_return;
          }
        }
        co_await sleep(100ms);
        continue;
      }

      // etcd serves clients only once it has applied all that was committed before it started.
      if (number(status, "leader") != 0) co_await policy_.ask_for_promotion(id);
      const Json members = co_await ask_peer_port(context_, config_, self_);
      wait_for(why_not_voting(members.is_array() ? parse_members(members) : Members()));
      if (std::chrono::steady_clock::now() - checked >= kLeftOutCheckEvery) {
        checked = std::chrono::steady_clock::now();
        const auto sponsor = co_await policy_.find_sponsor();
        left_out = sponsor ? left_out + 1 : 0;
        RollCall roll = co_await call_roll(context_, config_, self_);
        if (roll.supersedes(disk_.generation())) {
          wait_for("etcd's data here is from before a survival, and will be replaced");
          co_return;
        }
        if (members.is_array()) roll.running[self_] = parse_members(members);
        if (deadlock.falls_to(self_, config_, roll, std::chrono::steady_clock::now())) {
          carries_on_alone_ = true;
          wait_for("most control nodes have lost their etcd data, and will copy this one's");
          co_return;
        }
        if (!has_had_leader && !sponsor &&
            deadlock.should_give_up(self_, config_, roll, std::chrono::steady_clock::now())) {
          give_up_log("etcd's data here does not agree with the others', and will be replaced");
          co_return;
        }
      }
      if (left_out >= left_out_limit_) {
        left_out_limit_ = std::min(2 * left_out_limit_, 16 * kLeftOutChecks);
        wait_for("etcd has been left out of the cluster, and is being started afresh");
        co_return;
      }
      co_await sleep(30ms);
    }
    disk_.note_start(true);
    wait_for(fmt::format("etcd has ended; its log is {}", log_.string()));
  }

  void give_up_log(const std::string& why) {
    wait_for(why);
    process_.reset();
    disk_.give_up_log();
  }

  // False if it must be tried again. A member on a full disk goes on voting meanwhile.
  Task<bool> note_address(std::uint64_t id) {
    try {
      const Json list = co_await local_.post("/v3/cluster/member/list", Json::object(), kTimeout);
      for (const Member& member : parse_members(field(list, "members"))) {
        if (member.id != id) continue;
        disk_.note_address(member.peer_url);
        if (member.peer_url != url_of(config_, self_, Service::etcd_peer)) {
          restart_because_ = policy_.advice_on_move(member.peer_url);
        }
      }
      co_return true;
    } catch (const std::runtime_error& error) {
      spdlog::debug("etcd: cannot note its address yet: {}", error.what());
      co_return false;
    }
  }

  Task<> note_voters() {
    try {
      const Json list = co_await local_.post("/v3/cluster/member/list", Json::object(), kTimeout);
      const Members members = parse_members(field(list, "members"));
      if (!voting_status_.is_null()) {
        disk_.note_voters(std::ranges::count(members, false, &Member::learner));
      }
    } catch (const std::runtime_error& error) {
      spdlog::debug("etcd: cannot note its voters yet: {}", error.what());
    }
  }

  Task<Json> local_status() {
    try {
      co_return co_await local_.post("/v3/maintenance/status", Json::object(), kTimeout);
    } catch (const Error&) {
      co_return Json();
    }
  }

  // A disk records that an entry is committed only with the next one. Until then, a power cut would
  // leave this member a learner, without the vote that the others may need.
  Task<> make_promotion_last() {
    try {
      co_await local_.post("/v3/kv/put", marker_request(), kTimeout);
    } catch (const Error& error) {
      spdlog::debug("etcd: the next write will record the promotion: {}", error.what());
    }
  }

  // Once the others have joined, forcing a new cluster again would drop what only they have
  // committed. They join at once unless the survivor has moved, so only then may anything come
  // first.
  Task<> take_over(std::uint64_t id) {
    const std::string url = url_of(config_, self_, Service::etcd_peer);
    const Json list = co_await local_.post("/v3/cluster/member/list", Json::object(), 5 * kTimeout);
    const Members members = parse_members(field(list, "members"));
    if (std::ranges::count(members, url, &Member::peer_url) == 0) {
      const Json request = address_request(id, url);
      co_await local_.post("/v3/cluster/member/update", request, 5 * kTimeout);
    }
    disk_.note_address(url);
    disk_.remove_sole_survivor_mark();
  }

  [[nodiscard]] std::string why_not_voting(const Members& members) const {
    const auto own = std::ranges::find(members, std::optional(self_), node_of);
    if (own != members.end() && own->peer_url != url_of(config_, self_, Service::etcd_peer)) {
      return policy_.advice_on_move(own->peer_url);
    }
    if (own == members.end() || own->learner) return "etcd is catching up";
    return "etcd has no leader: it needs a majority of the control nodes";
  }

  void wait_for(const std::string& sentence) { publish({.waiting_for = sentence}); }

  void publish(Status next) {
    const Status last = status();
    if (next.waiting_for != last.waiting_for && !next.left) {
      spdlog::info("{}", next.waiting_for.empty() ? "etcd is voting" : next.waiting_for);
    }
    const std::scoped_lock lock(mutex_);
    status_ = std::move(next);
  }

  Config config_;
  const NodeId self_;
  const std::filesystem::path program_;
  const std::filesystem::path log_;
  std::optional<Relay> relay_;
  asio::io_context context_{1};
  MemberDisk disk_;
  JoinPolicy policy_;
  Gateway local_;
  std::optional<EtcdProcess> process_;
  std::uint64_t starts_ = 0;
  Json voting_status_;  // etcd's last one. Null unless it is voting.
  std::string restart_because_;
  bool carries_on_alone_ = false;
  unsigned left_out_limit_ = kLeftOutChecks;

  std::atomic<bool> leaving_;
  std::atomic<bool> is_damaged_ = false;
  mutable std::mutex mutex_;
  Status status_{.waiting_for = "etcd is starting"};
  std::jthread thread_;
};

EtcdMember::EtcdMember(const Config& config, NodeId self, std::filesystem::path etcd_program,
                       bool leaving)
    : keeper_(std::make_unique<Keeper>(config, self, std::move(etcd_program), leaving)) {}
EtcdMember::~EtcdMember() = default;

EtcdMember::Status EtcdMember::status() const { return keeper_->status(); }
void EtcdMember::give_up_damaged_data() { keeper_->note_damage(); }
void EtcdMember::set_checked(bool checked) { keeper_->set_checked(checked); }

void EtcdMember::set_leaving(bool leaving) { keeper_->set_leaving(leaving); }

}  // namespace trainline

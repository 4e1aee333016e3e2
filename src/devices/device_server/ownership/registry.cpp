#include "device_server/ownership/registry.h"

#include <fmt/format.h>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_future.hpp>

#include <mutex>

#include "config/roster.h"
#include "etcd/gateway.h"
#include "etcd/relay.h"

namespace trainline::devices {
namespace {

using etcd::Json;

// Running halls have their claims under this name.
const std::string kRoot = "deeds/";
const std::string kCopiesRoot = "device-settings/";
const std::string kDisownedRoot = "deeds-disowned/";
constexpr const char* kLastLoss = "deeds-lost";
constexpr Duration kTimeout = 1s;
constexpr unsigned kMostTries = 4;
constexpr std::size_t kNamesPerCall = 1000;

std::string copies_root(const std::string& server) { return kCopiesRoot + server + '/'; }

Json keys_under(const std::string& prefix) {
  return {{"key", etcd::to_base64(kRoot + prefix)},
          {"range_end", etcd::to_base64(kRoot + prefix + '\x7f')}};
}

}  // namespace

class Registry::Members {
 public:
  explicit Members(Config config) : config_(std::move(config)) {}

  Json post(const std::string& call, Json request) {
    const std::lock_guard lock(mutex_);
    if (!gateway_) {
      adopt_roster(config_);
      gateway_.emplace(context_, etcd_address(config_, control_node(turn_++ % count())),
                       security::client_tls(config_));
    }
    auto answer = boost::asio::co_spawn(
        context_, gateway_->post("/v3/kv/" + call, std::move(request), kTimeout),
        boost::asio::use_future);
    context_.restart();
    context_.run();
    try {
      Json reply = answer.get();
      revision_ = etcd::number(etcd::field(reply, "header"), "revision");
      return reply;
    } catch (const std::runtime_error&) {
      gateway_.reset();
      throw;
    }
  }

  // A request that timed out may lie in a paused node for any time. So each holds only while none
  // of `guards`, which are keys or ranges, has been written since the last answer before it was
  // sent.
  void change(Json guards, const Json& changes) {
    const std::lock_guard lock(mutex_);
    for (unsigned tried = 0; tried < kMostTries; ++tried) {
      for (Json& guard : guards) {
        guard["target"] = "MOD";
        guard["result"] = "LESS";
        guard["mod_revision"] = std::to_string(revision_ + 1);
      }
      const Json reply = post("txn", {{"compare", guards}, {"success", changes}});
      if (etcd::field(reply, "succeeded") == true) return;
    }
    throw std::runtime_error("another process keeps changing the copy of its settings");
  }

  [[nodiscard]] unsigned count() {
    const std::lock_guard lock(mutex_);
    return config_.hall.control;
  }

 private:
  std::recursive_mutex mutex_;
  Config config_;
  boost::asio::io_context context_;
  std::optional<etcd::Gateway> gateway_;
  unsigned turn_ = 0;
  std::uint64_t revision_ = 0;
};

Registry::Registry(const Config& config) : members_(std::make_unique<Members>(config)) {}
Registry::~Registry() = default;

std::vector<Registry::Entry> Registry::list() {
  const Json found = members_->post("range", keys_under(""));
  std::vector<Entry> entries;
  for (const Json& pair : etcd::field(found, "kvs")) {
    entries.push_back({etcd::bytes(pair, "key").substr(kRoot.size()),
                       etcd::number(pair, "create_revision"), etcd::bytes(pair, "value")});
  }
  return entries;
}

std::size_t Registry::count(const std::string& prefix) {
  Json request = keys_under(prefix);
  request["count_only"] = true;
  return etcd::number(members_->post("range", std::move(request)), "count");
}

void Registry::add(const std::string& key, const std::string& claim) {
  members_->post("put", {{"key", etcd::to_base64(kRoot + key)}, {"value", etcd::to_base64(claim)}});
}

void Registry::make_up_for(std::uint64_t loss, const std::map<std::string, std::string>& claims) {
  const std::string key = etcd::to_base64(kLastLoss);
  const std::string mark = fmt::format("{:016x}", loss);
  const Json found = members_->post("range", {{"key", key}});
  std::uint64_t version = 0;
  for (const Json& pair : etcd::field(found, "kvs")) {
    if (etcd::bytes(pair, "value") >= mark) return;
    version = etcd::number(pair, "version");
  }
  // Once another control node has ended this, a claim that is absent has been removed.
  const Json unchanged{{"key", key}, {"target", "VERSION"}, {"version", std::to_string(version)}};
  const auto put = [&](const std::string& name, const std::string& value) {
    const Json request{
        {"request_put", {{"key", etcd::to_base64(name)}, {"value", etcd::to_base64(value)}}}};
    const Json reply = members_->post(
        "txn", {{"compare", Json::array({unchanged})}, {"success", Json::array({request})}});
    if (etcd::field(reply, "succeeded") != true) throw std::runtime_error("another was quicker");
  };
  for (const auto& [name, claim] : claims) put(kRoot + name, claim);
  put(kLastLoss, mark);
}

Registry::Standing Registry::standing_of(const std::string& server) {
  const Json found = members_->post("range", {{"key", etcd::to_base64(kDisownedRoot + server)}});
  Standing standing{etcd::field(found, etcd::Relay::kChecked) == true};
  for (const Json& pair : etcd::field(found, "kvs")) {
    standing.times_disowned = etcd::number(pair, "version");
  }
  return standing;
}

void Registry::note_disowned(const std::string& server) {
  members_->post("put", {{"key", etcd::to_base64(kDisownedRoot + server)}});
}

std::string Registry::folder_token(const std::string& server, const std::string& offered) {
  const std::string key = etcd::to_base64("device-folders/" + server);
  const Json is_absent{{"key", key}, {"target", "VERSION"}, {"version", "0"}};
  const Json put{{"request_put", {{"key", key}, {"value", etcd::to_base64(offered)}}}};
  const Json read{{"request_range", {{"key", key}}}};
  const Json reply = members_->post("txn", {{"compare", Json::array({is_absent})},
                                            {"success", Json::array({put})},
                                            {"failure", Json::array({read})}});
  if (etcd::field(reply, "succeeded") == true) return offered;
  return etcd::bytes(reply.at("responses").at(0).at("response_range").at("kvs").at(0), "value");
}

void Registry::put_copies(const std::string& server, const Copies& copies) {
  Json puts = Json::array();
  Json guards = Json::array();
  guards.push_back({{"key", etcd::to_base64(copies_root(server) + kLife)}});
  for (const auto& [name, bytes] : copies) {
    const Json put{{"key", etcd::to_base64(copies_root(server) + name)},
                   {"value", etcd::to_base64(bytes)}};
    puts.push_back({{"request_put", put}});
    guards.push_back({{"key", put.at("key")}});
  }
  members_->change(std::move(guards), puts);
}

void Registry::remove_copies(const std::string& server) {
  const std::string root = copies_root(server);
  const Json all{{"key", etcd::to_base64(root)}, {"range_end", etcd::to_base64(root + '\xff')}};
  const Json removal{{"request_delete_range", all}};
  members_->change(Json::array({all}), Json::array({removal}));
}

Registry::Copies Registry::copies_after(const std::string& server, const std::string& name,
                                        std::size_t most) {
  const std::string root = copies_root(server);
  const Json found = members_->post("range", {{"key", etcd::to_base64(root + name + '\0')},
                                              {"range_end", etcd::to_base64(root + '\xff')},
                                              {"limit", std::to_string(most)}});
  Copies copies;
  for (const Json& pair : etcd::field(found, "kvs")) {
    copies.emplace(etcd::bytes(pair, "key").substr(root.size()), etcd::bytes(pair, "value"));
  }
  return copies;
}

void Registry::for_each_copy(const CopyVisitor& visit) {
  for (std::string last = kCopiesRoot;;) {
    const Json found =
        members_->post("range", {{"key", etcd::to_base64(last + '\0')},
                                 {"range_end", etcd::to_base64(kCopiesRoot + '\xff')},
                                 {"keys_only", true},
                                 {"limit", std::to_string(kNamesPerCall)}});
    for (const Json& pair : etcd::field(found, "kvs")) {
      last = etcd::bytes(pair, "key");
      const std::size_t slash = last.find('/', kCopiesRoot.size());
      visit(last.substr(kCopiesRoot.size(), slash - kCopiesRoot.size()), last.substr(slash + 1),
            etcd::number(pair, "mod_revision"));
    }
    if (etcd::field(found, "more") != true) return;
  }
}

bool Registry::is_in_reach() {
  for (unsigned tried = 0; tried < members_->count(); ++tried) {
    try {
      count("");
      return true;
    } catch (const std::runtime_error&) {
      // The next try asks another control node.
    }
  }
  return false;
}

std::size_t Registry::remove(const std::string& prefix) {
  for (unsigned tried = 1;; ++tried) {
    try {
      return etcd::number(members_->post("deleterange", keys_under(prefix)), "deleted");
    } catch (const std::runtime_error&) {
      if (tried >= members_->count()) throw;
    }
  }
}

}  // namespace trainline::devices

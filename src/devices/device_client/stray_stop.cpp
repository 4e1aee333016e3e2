#include "device_client/stray_stop.h"

#include <algorithm>
#include <functional>
#include <set>

namespace trainline::devices {
namespace {

constexpr Duration kPatienceForItsServer = 1s;

std::set<std::string> servers_in(const Directory& directory) {
  std::set<std::string> servers;
  for (std::uint32_t index = 0; index < directory.device_servers(); ++index) {
    servers.insert(node_name({Role::device_server, index}));
  }
  for (const TablePlacement& table : directory.placements()) {
    if (!table.server.empty() && table.server != kAnyServer) servers.insert(table.server);
  }
  return servers;
}

bool lacks_device(const Outcome& outcome) {
  return outcome.status == Status::invalid && outcome.cause.starts_with("its server has no device");
}

// Callbacks run one at a time.
struct Search : std::enable_shared_from_this<Search> {
  Session* session = nullptr;
  Command stop;
  Instant deadline;
  Requester::Done done;
  std::set<std::string> unasked;
  std::set<std::string> unanswered;
  Outcome otherwise{Status::refused};
  std::string host;

  // A stop to a server that is down would hold up the device's later commands, and a query does
  // not.
  void ask_the_others() {
    if (!host.empty() || unanswered.empty()) return;
    unanswered.insert(unasked.begin(), unasked.end());
    for (const std::string& other : std::exchange(unasked, {})) {
      ask(other, Describe{stop.device}, &Search::on_description);
    }
  }

  void ask(const std::string& server, Query query,
           void (Search::*then)(const std::string&, const Outcome&)) {
    session->submit(server, std::move(query), deadline - boot_clock(),
                    [self = shared_from_this(), server, then](const Outcome& outcome, const Body&) {
                      std::invoke(then, self, server, outcome);
                    });
  }

  void on_description(const std::string& server, const Outcome& outcome) {
    if (!host.empty()) return;
    if (outcome.status == Status::done) return ask(server, stop, &Search::on_outcome);
    rule_out(server);
  }

  void on_outcome(const std::string& server, const Outcome& outcome) {
    if (host.empty() && (outcome.status == Status::done || outcome.status == Status::failed)) {
      host = server;
    }
    if (server == host) return done(outcome, {});
    if (outcome.status == Status::unknown) otherwise = outcome;
    rule_out(server);
  }

  void rule_out(const std::string& server) {
    unanswered.erase(server);
    if (unanswered.empty() && host.empty()) done(otherwise, {});
  }
};

}  // namespace

Requester::Done or_from_other_servers(Session& session, const Directory& directory,
                                      const std::string& server, const Command& stop,
                                      Duration timeout, Requester::Done done) {
  std::set<std::string> others = servers_in(directory);
  others.erase(server);
  if (others.empty()) return done;
  const auto search = std::make_shared<Search>();
  search->session = &session;
  search->stop = stop;
  search->deadline = boot_clock() + timeout;
  search->done = std::move(done);
  search->unasked = std::move(others);
  search->unanswered = {server};
  // A server cannot start while another has one of its devices.
  session.submit(server, Hello{}, std::min(timeout / 2, kPatienceForItsServer),
                 [search](const Outcome& outcome, const Body&) {
                   if (outcome.cause.ends_with("did not answer in time")) search->ask_the_others();
                 });
  return [search, server](const Outcome& outcome, const Body&) {
    if (search->otherwise.status != Status::unknown) search->otherwise = outcome;
    if (lacks_device(outcome)) search->ask_the_others();
    search->on_outcome(server, outcome);
  };
}

}  // namespace trainline::devices

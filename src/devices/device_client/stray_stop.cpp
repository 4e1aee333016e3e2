#include "device_client/stray_stop.h"

#include <set>

namespace trainline::devices {
namespace {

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
struct Search {
  Requester::Done done;
  std::set<std::string> servers;  // That have not answered.
  Outcome otherwise;
  std::string host;

  void on_outcome(const std::string& server, const Outcome& outcome) {
    if (host.empty() && (outcome.status == Status::done || outcome.status == Status::failed)) {
      host = server;
    }
    if (server == host) return done(outcome, {});
    if (outcome.status == Status::unknown) otherwise = outcome;
    servers.erase(server);
    if (servers.empty() && host.empty()) done(otherwise, {});
  }
};

}  // namespace

Requester::Done or_from_other_servers(Session& session, const Directory& directory,
                                      const std::string& server, const Command& stop,
                                      Duration timeout, Requester::Done done) {
  const auto search = std::make_shared<Search>(Search{std::move(done), servers_in(directory)});
  search->servers.erase(server);
  return [&session, search, stop, deadline = boot_clock() + timeout](const Outcome& first,
                                                                     const Body&) {
    if (!lacks_device(first) || search->servers.empty()) return search->done(first, {});
    search->otherwise = first;
    for (const std::string& other : std::set(search->servers)) {
      session.submit(other, stop, deadline - boot_clock(),
                     [search, other](const Outcome& outcome, const Body&) {
                       search->on_outcome(other, outcome);
                     });
    }
  };
}

}  // namespace trainline::devices

#include "launch/spare_machine.h"

#include <fmt/core.h>
#include <sys/wait.h>

#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <thread>

#include "base/process.h"
#include "config/load.h"
#include "config/roster.h"
#include "frontend/spare.h"
#include "launch/boot.h"
#include "launch/companion.h"
#include "launch/lock.h"
#include "launch/logs.h"
#include "launch/machine.h"
#include "launch/readiness.h"
#include "launch/secrets.h"
#include "net/socket_host.h"

namespace trainline {
namespace {

constexpr Duration kRedirectWithin = 30s;

std::string own_spare_host(const Config& config) {
  if (config.spares.hosts.empty()) {
    throw ConfigError(config.file.string() + ": spares.hosts names no machine");
  }
  for (const std::string& host : config.spares.hosts) {
    if (whereabouts_of(host) == Whereabouts::here) return host;
  }
  throw NotYet(config.file.string() + ": spares.hosts: none of them is this machine");
}

void run_redirect(const std::filesystem::path& program, NodeId frontend, const std::string& host,
                  const std::filesystem::path& log, const std::stop_token& stop) {
  const pid_t pid =
      start_process({program, std::to_string(frontend.index), host}, log, Bond::own_session);
  const Instant deadline = std::chrono::steady_clock::now() + kRedirectWithin;
  int status = 0;
  while (::waitpid(pid, &status, WNOHANG) == 0) {
    if (stop.stop_requested() || std::chrono::steady_clock::now() > deadline) ::kill(-pid, SIGKILL);
    std::this_thread::sleep_for(5ms);
  }
  if (status == 0) return;
  throw std::runtime_error(
      fmt::format("{} {}; see {}", program.string(), describe_end(status), log.string()));
}

}  // namespace

void run_spare(const Config& config) {
  std::string own_host;
  wait_for_machine([&] {
    own_host = own_spare_host(config);
    require_mounted(config.hall.data_dir);
  });
  const std::filesystem::path& redirect = config.spares.redirect;
  if (!redirect.empty() && ::access(redirect.c_str(), X_OK) != 0) {
    throw ConfigError(fmt::format("{}: spares.redirect: {} cannot be run", config.file.string(),
                                  redirect.string()));
  }
  prepare_secrets(config);
  const std::filesystem::path folder = config.hall.data_dir / ("spare@" + own_host);
  std::filesystem::create_directories(folder);
  std::signal(SIGPIPE, SIG_IGN);
  register_supervisor(config);  // So that `down` finds it.
  const LogFile log(folder / "spare.log");

  SocketHost host(config, SocketHost::new_client(),
                  {.dial = [](NodeId peer) { return peer.role == Role::control; }});
  std::unique_ptr<Companion> frontend;
  const std::stop_source stop;
  Spare spare(host, host.config(), own_host,
              {.run =
                   [&](std::optional<NodeId> node) {
                     frontend.reset();
                     if (node) frontend = Companion::stand_in(config, *node, own_host, folder);
                   },
               .redirect =
                   [&](NodeId node, const std::string& to) {
                     if (redirect.empty()) return;
                     run_redirect(redirect, node, to, folder / "redirect.log", stop.get_token());
                   }});
  boost::asio::signal_set signals(host.context(), SIGTERM, SIGINT);
  signals.async_wait([&](const boost::system::error_code& error, int /*number*/) {
    if (error) return;
    stop.request_stop();
    host.stop();
  });
  Readiness().announce();
  ::unsetenv(Readiness::kVariable);  // This process speaks for its front-end.
  host.run(spare);
}

Config standing_in(Config config, NodeId frontend, const std::string& host) {
  Roster roster = roster_of(config);
  if (frontend.role != Role::frontend || !roster.members.contains(frontend)) {
    throw ConfigError("a spare stands in only for a front-end that has a host");
  }
  roster.members[frontend].spare = host;
  post_roster(config, roster);
  adopt_roster(config);
  return config;
}

}  // namespace trainline

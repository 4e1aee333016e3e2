#include "launch/companion.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <condition_variable>
#include <csignal>
#include <fstream>
#include <iomanip>
#include <sstream>

#include "base/descriptor.h"
#include "base/process.h"
#include "config/fingerprint.h"
#include "config/roster.h"
#include "device_bus/subjects.h"
#include "launch/backoff.h"
#include "launch/machine.h"
#include "security/credentials.h"
#include "security/tls.h"

namespace trainline {
namespace {

// Snapshots of thousands of devices are large, and a frozen subscriber must not hold up the rest.
// NATS counts callers before they have logged in, so a limit on them would let strangers shut out
// all others. It drops those after seconds, and those for which it has no descriptor wait in turn.
constexpr const char* kSettings = R"(max_payload: 64MB
max_pending: 256MB
write_deadline: "2s"
max_connections: -1
logfile_size_limit: 10MB
)";

// With credentials, a user is whoever shows that rank's certificate.
std::string access_settings(const Config& config, NodeId self, const std::string& password) {
  const auto files = security::write_server_files(config, self, security::Admit::any_rank, "nats");
  if (!files) return fmt::format("authorization {{token: \"{}\", timeout: 3}}\n", password);
  std::ostringstream out;
  out << "tls {\n  cert_file: " << std::quoted(files->certificate.string())
      << "\n  key_file: " << std::quoted(files->key.string())
      << "\n  ca_file: " << std::quoted(files->trusted.string())
      << "\n  verify_and_map: true\n  timeout: 2\n}\nauthorization {\n  timeout: 3\n  users: [\n";
  for (const security::Rank rank : security::kRanks) {
    const auto [publish, subscribe] = devices::subjects_allowed_to(rank);
    out << fmt::format(R"(    {{user: "{}", permissions: {{publish: "{}", subscribe: "{}"}}}})",
                       security::user_name(rank), publish, subscribe)
        << '\n';
  }
  return out.str() + "  ]\n}\n";
}

std::filesystem::path write_settings(const Config& config, NodeId self,
                                     const std::string& password) {
  std::filesystem::path file = config.node_dir(self) / "nats.conf";
  std::filesystem::remove(file);  // So that a full disk has room for the new one.
  security::write_private(file, kSettings + access_settings(config, self, password));
  return file;
}

// False if told to stop.
bool rest(const std::stop_token& stop, Duration span) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, span, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace

Companion Companion::broker(const Config& config, NodeId self, const std::string& password) {
  const Address address = listen_address(config, self, Service::nats);
  const std::filesystem::path log = config.node_dir(self) / "nats.log";
  return {"nats-server",
          address,
          log,
          {bundled_program("nats-server"), "--config", write_settings(config, self, password),
           "--name", fmt::format("{}@{}", node_name(self), HallFingerprint::of(config).text()),
           "--addr", address.host, "--port", std::to_string(address.port), "--log", log}};
}

Companion Companion::console(const Config& config, NodeId self) {
  return {"the console",
          listen_address(config, self, Service::console),
          config.node_dir(self) / "console.log",
          {this_program(), "console", "--config", config.file, "--serve", node_name(self)},
          true,
          config};
}

Companion Companion::exporter(const Config& config, NodeId self, bool for_orders) {
  std::vector<std::string> command{this_program(), "archive",   "serve",
                                   "--config",     config.file, node_name(self)};
  if (for_orders) command.emplace_back("--orders");
  return {"the exporter",     std::nullopt, config.node_dir(self) / "exporter.log",
          std::move(command), false,        config};
}

std::unique_ptr<Companion> Companion::stand_in(const Config& config, NodeId frontend,
                                               const std::string& host,
                                               const std::filesystem::path& folder) {
  const std::string name = node_name(frontend);
  return std::unique_ptr<Companion>(
      new Companion(name, std::nullopt, folder / "stderr.log",
                    {this_program(), "node", name, "--config", config.file, "--spare", host}));
}

Companion::Companion(std::string name, std::optional<Address> address, std::filesystem::path log,
                     std::vector<std::string> command, bool wanted, std::optional<Config> config)
    : name_(std::move(name)),
      address_(std::move(address)),
      log_(std::move(log)),
      command_(std::move(command)),
      config_(std::move(config)),
      wanted_(wanted),
      keeper_([this](const std::stop_token& stop) { keep(stop); }) {}

void Companion::keep(const std::stop_token& stop) {
  Backoff backoff;
  Instant started;
  do {
    while (!wanted_) {
      if (!rest(stop, 100ms)) return;
    }
    started = std::chrono::steady_clock::now();
    try {
      serve(stop);
    } catch (const std::exception& error) {
      spdlog::error("cannot start {}: {}", name_, error.what());
    }
  } while (rest(stop, backoff.after_life_of(std::chrono::steady_clock::now() - started)));
}

void Companion::serve(const std::stop_token& stop) {
  outdated_ = false;
  std::vector<std::string> command = command_;
  // The file itself may be half edited. This copy is in memory, since the disk may be full.
  const Descriptor text(::memfd_create("configuration", MFD_CLOEXEC), "memfd_create");
  if (config_) {
    const std::filesystem::path path =
        std::filesystem::canonical("/proc/self/fd") / std::to_string(text.get());
    std::ofstream(path) << text_of_file(*config_);
    command.insert(command.end(), {"--config-text", path.string()});
  }
  const pid_t pid = start_process(command, log_, Bond::dependent);
  int status = 0;
  while (::waitpid(pid, &status, WNOHANG) == 0) {
    if (!serving_) serving_ = !address_ || accepts_connections(address_->host, address_->port);
    // It stores nothing, so it needs no orderly end.
    if (!rest(stop, serving_ ? 100ms : 20ms) || outdated_ || !wanted_) {
      serving_ = false;
      ::kill(pid, SIGKILL);
      // One that hangs in a file system must not keep this process from ending.
      for (const Instant killed = std::chrono::steady_clock::now();
           ::waitpid(pid, &status, WNOHANG) == 0 &&
           std::chrono::steady_clock::now() - killed < 1s;) {
        std::this_thread::sleep_for(2ms);
      }
      return;
    }
  }
  serving_ = false;
  spdlog::warn("{} {}; see {}", name_, describe_end(status), log_.string());
}

}  // namespace trainline

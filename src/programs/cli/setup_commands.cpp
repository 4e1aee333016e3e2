#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/replace_file.h"
#include "cli/terminal.h"
#include "config/addresses.h"
#include "config/starter.h"
#include "launch/doctor.h"
#include "security/credentials.h"

namespace trainline::cli {
namespace {

struct InitArguments {
  std::string data_dir = "data";
  std::vector<std::string> hosts;
  NodesPerHost each;
  bool force = false;
  bool secrets = false;
};

// Secrets that exist are kept: new ones would cut this machine off from the others.
void add_secrets(const Invocation& invocation) {
  const Config& config = invocation.config();
  const bool made = security::make_secrets(config);
  if (invocation.json) return;
  fmt::print(
      "{0} the hall's secrets in {1}. With the configuration, copy\n"
      "  {1}/node to every host,\n"
      "  {1}/operator to those who may start runs and move devices,\n"
      "  {1}/observer to those who may only look.\n",
      made ? "Made" : "Kept", config.hall.secrets_dir.string());
}

Exit init_secrets(const Invocation& invocation) {
  add_secrets(invocation);
  if (invocation.json)
    print_json_line({{"secrets", invocation.config().hall.secrets_dir.string()}});
  return Exit::done;
}

Exit init(const Invocation& invocation, const InitArguments& arguments) {
  if (arguments.secrets) return init_secrets(invocation);
  const std::filesystem::path& file = invocation.config_file;
  if (!arguments.force && std::filesystem::exists(file)) {
    return complain(Exit::usage, file.string() + " exists; --force replaces it");
  }
  if (arguments.data_dir.empty()) return complain(Exit::usage, "--data-dir must not be empty");
  for (const std::string& host : arguments.hosts) {
    if (is_host_name(host)) continue;
    return complain(Exit::usage,
                    fmt::format(R"(--hosts: "{}" is not a host name or an IPv4 address)", host));
  }
  const std::size_t builders = arguments.each.builders * arguments.hosts.size();
  const std::size_t storage = arguments.each.storage * arguments.hosts.size();
  if (builders > kMaxBuilders) {
    return complain(Exit::usage,
                    fmt::format("--builders-per-host makes {} builders, and a hall may have {}",
                                builders, kMaxBuilders));
  }
  if (storage == 1 || storage > kMaxStorage) {
    return complain(
        Exit::usage,
        fmt::format("--storage-per-host makes {} in all, and a hall needs 2 to {} storage nodes",
                    storage, kMaxStorage));
  }
  std::filesystem::create_directories(std::filesystem::absolute(file).parent_path());
  replace_file(file, starter_config(arguments.data_dir, arguments.hosts, arguments.each));

  const Config& config = invocation.config();
  if (spans_hosts(config)) add_secrets(invocation);
  if (invocation.json) {
    print_json_line({{"config", config.file.string()}, {"nodes", config.nodes().size()}});
  } else {
    fmt::print("Wrote {}, with {} nodes.\n{} `trainline doctor`, then `trainline up --detach`{}.\n",
               file.string(), config.nodes().size(),
               arguments.hosts.empty() ? "Run" : "On each host, run",
               file == default_config_file() ? "" : ", each with --config");
  }
  return Exit::done;
}

Exit doctor(const Invocation& invocation) {
  constexpr std::array kLevels{"ok", "warning", "problem"};
  bool healthy = true;
  auto checks = nlohmann::ordered_json::array();
  for (const Finding& finding : examine_machine(invocation.config())) {
    const char* level = kLevels.at(raw(finding.level));
    healthy = healthy && finding.level != Finding::Level::problem;
    checks.push_back({{"check", finding.check},
                      {"level", level},
                      {"found", finding.found},
                      {"fix", finding.fix}});
    if (invocation.json) continue;
    fmt::print("{:8} {:11} {}\n", level, finding.check, finding.found);
    if (!finding.fix.empty()) fmt::print("{:20} {}\n", "", finding.fix);
  }
  if (invocation.json) print_json_line({{"healthy", healthy}, {"checks", checks}});
  return healthy ? Exit::done : Exit::failed;
}

const Registration kSetup([](Commands& commands) {
  const auto arguments = std::make_shared<InitArguments>();
  CLI::App& command = commands.add(
      "init", "Write a commented configuration, and the hall's secrets",
      [arguments](const Invocation& invocation) { return init(invocation, *arguments); });
  command.add_option("--hosts", arguments->hosts, "Spread the full hall over these machines")
      ->delimiter(',')
      ->type_name("HOST");
  command.add_option("--builders-per-host", arguments->each.builders, "For large servers")
      ->check(CLI::Range(1U, kMaxBuilders))
      ->needs("--hosts");
  command.add_option("--storage-per-host", arguments->each.storage, "The same for storage nodes")
      ->check(CLI::Range(1U, kMaxStorage))
      ->needs("--hosts");
  command.add_option("--data-dir", arguments->data_dir, "Where nodes store")->type_name("DIR");
  command.add_flag("--force", arguments->force, "Replace an existing file");
  command.add_flag("--secrets", arguments->secrets, "Only make secrets, for an existing file")
      ->excludes("--hosts", "--data-dir", "--force");

  commands.add("doctor", "Check that this machine can run its nodes", doctor);
});

}  // namespace
}  // namespace trainline::cli

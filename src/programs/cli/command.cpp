#include "cli/command.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>

#include "config/spelling.h"

namespace trainline::cli {
namespace {

// The innermost command or group that the command line named.
const CLI::App* chosen(const CLI::App* app) {
  while (!app->get_subcommands().empty()) app = app->get_subcommands().front();
  return app;
}

std::string full_name(const CLI::App* app) {
  if (app->get_parent() == nullptr) return app->get_name();
  return full_name(app->get_parent()) + " " + app->get_name();
}

bool changes_the_hall(const CLI::App* command) {
  constexpr std::array kChanging{"run start",
                                 "run stop",
                                 "run edit",
                                 "run delete",
                                 "constants import",
                                 "constants use",
                                 "tune",
                                 "set",
                                 "call",
                                 "lock",
                                 "unlock",
                                 "settings restore",
                                 "disown",
                                 "export",
                                 "archive init",
                                 "up",
                                 "down",
                                 "reload",
                                 "drain",
                                 "restart",
                                 "spare",
                                 "recover"};
  return std::ranges::any_of(kChanging, [name = full_name(command)](const char* it) {
    return name == std::string("trainline ") + it;
  });
}

std::vector<std::string> commands_of(const CLI::App* group) {
  std::vector<std::string> names;
  for (const CLI::App* command : group->get_subcommands({})) names.push_back(command->get_name());
  return names;
}

std::string no_such_command(const CLI::App* group, const std::string& typed) {
  std::string hint = did_you_mean(typed, commands_of(group));
  for (const CLI::App* inner : group->get_subcommands({})) {
    if (std::ranges::count(commands_of(inner), typed) == 0) continue;
    hint = fmt::format("; did you mean {} {}?", inner->get_name(), typed);
  }
  return fmt::format("no command is named {}{}", typed, hint);
}

std::string no_such_option(const CLI::App* command, const std::string& typed) {
  std::vector<std::string> names;
  for (const CLI::Option* option : command->get_options()) {
    for (const std::string& name : option->get_lnames()) names.push_back("--" + name);
  }
  return fmt::format("no option is named {}{}", typed, did_you_mean(typed, names));
}

// Names the first word that is wrong, since the parser's own complaint may only follow from it.
std::string explain(const CLI::App* app, const CLI::ParseError& error) {
  const std::vector<std::string> extras = unexpected_words(*app);
  const std::vector<std::string> names = commands_of(app);
  if (names.empty()) {
    const bool is_option = !extras.empty() && extras[0].starts_with("--") && extras[0] != "--";
    if (is_option) return no_such_option(app, extras[0].substr(0, extras[0].find('=')));
    if (dynamic_cast<const CLI::ExtrasError*>(&error) == nullptr) return error.what();
    return CLI::ExtrasError(extras).what();
  }
  if (!extras.empty()) {
    return extras[0].starts_with('-') ? "options go after the command's name"
                                      : no_such_command(app, extras[0]);
  }
  if (!app->get_subcommands().empty()) return explain(app->get_subcommands().front(), error);
  if (app->get_parent() == nullptr) return "name a command";
  return fmt::format("name a command: {}", fmt::join(names, ", "));
}

}  // namespace

std::string default_config_file() {
  const char* named = std::getenv("TRAINLINE_CONFIG");
  return named == nullptr || *named == '\0' ? "trainline.toml" : named;
}

const Config& Invocation::config() const {
  if (config_) return *config_;
  Config whole = load_config_text(config_file, text_file.empty() ? config_file : text_file);
  const std::optional<unsigned> number = detector.empty() ? 0 : whole.number_of(detector);
  if (!number) {
    std::vector<std::string> names{whole.detector.name};
    for (const FurtherDetector& it : whole.further) names.push_back(it.detector.name);
    throw ConfigError(fmt::format(R"({} has no detector "{}"{})", whole.file.string(), detector,
                                  did_you_mean(detector, names)));
  }
  return config_.emplace(number == 0U ? std::move(whole) : whole.view_of(*number));
}

std::vector<Registration::Adder>& Registration::all() {
  static std::vector<Adder> adders;
  return adders;
}

void warn(const std::string& message) { complain(Exit::done, message); }

void warn_of_some(const std::vector<std::string>& messages) {
  constexpr std::size_t kShown = 5;
  std::for_each_n(messages.begin(), std::min(kShown, messages.size()), warn);
  if (messages.size() > kShown) warn(fmt::format("and {} more", messages.size() - kShown));
}

Exit complain(Exit code, const std::string& message) {
  fmt::print(stderr, "trainline: {}\n", message);
  return code;
}

Commands::Commands() : root_("Records detector trains and steers devices.", "trainline") {
  root_.require_subcommand(1);
  root_.set_version_flag("--version", "trainline " TRAINLINE_VERSION);
  for (const Registration::Adder adder : Registration::all()) adder(*this);
  root_.footer(
      "Exit codes: 0 done; 1 failed; 2 bad usage or configuration; 3 refused for now; "
      "4 outcome unknown.");
}

CLI::App& Commands::add(const std::string& name, const std::string& help, Handler handler) {
  const std::size_t space = name.find(' ');
  CLI::App* parent = &root_;
  if (space != std::string::npos) parent = root_.get_subcommand(name.substr(0, space));
  CLI::App* command = parent->add_subcommand(name.substr(space + 1), help);
  command
      ->add_option_function<std::string>(
          "--config", [this](const std::string& file) { invocation_.config_file = file; },
          "The hall's configuration")
      ->type_name("FILE")
      ->default_str(default_config_file());
  if (name == "console" || name == "archive serve") {
    command
        ->add_option_function<std::string>(
            "--config-text", [this](const std::string& file) { invocation_.text_file = file; })
        ->group("");
  }
  command->add_flag("--json", invocation_.json, "Print JSON, for scripts");
  handlers_[command] = std::move(handler);
  return *command;
}

CLI::App& Commands::for_any_detector(CLI::App& command) {
  command.add_option("--detector", invocation_.detector, "For this one (default: the main one)")
      ->type_name("NAME");
  return command;
}

void Commands::add_group(const std::string& name, const std::string& help) {
  root_.add_subcommand(name, help)->require_subcommand(1);
}

Exit Commands::run(int argc, char** argv) {
  const Exit code = obey(argc, argv);
  if ((std::fflush(stdout) == 0 && std::ferror(stdout) == 0) || code > Exit::failed) return code;
  if (changes_the_hall(chosen(&root_))) {
    return complain(Exit::unknown, "cannot write the output; the command may have taken effect");
  }
  return code == Exit::done ? complain(Exit::failed, "cannot write the output") : code;
}

Exit Commands::obey(int argc, char** argv) {
  try {
    parse_as_typed(root_, std::span(argv, argc).subspan(1));
    return handlers_.at(chosen(&root_))(invocation_);
  } catch (const CLI::ParseError& error) {
    // CLI11 reports --help and --version as errors with code 0.
    if (error.get_exit_code() == 0) return static_cast<Exit>(root_.exit(error));
    return complain(Exit::usage, fmt::format("{}\nTry `{} --help`.", explain(&root_, error),
                                             full_name(chosen(&root_))));
  } catch (const ConfigError& error) {
    return complain(Exit::usage, error.what());
  } catch (const std::exception& error) {
    return complain(Exit::failed, error.what());
  }
}

}  // namespace trainline::cli

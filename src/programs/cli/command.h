#pragma once

#include <CLI/CLI.hpp>

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/words.h"
#include "config/load.h"

namespace trainline::cli {

enum class Exit { done = 0, failed = 1, usage = 2, refused = 3, unknown = 4 };

// $TRAINLINE_CONFIG, or else trainline.toml.
std::string default_config_file();

// The options that every command takes.
class Invocation {
 public:
  std::filesystem::path config_file = default_config_file();
  std::filesystem::path text_file;  // See load_config_text.
  bool json = false;
  std::string detector;  // If a command was told one, config() is that detector's view.

  const Config& config() const;  // Loaded at first use.

 private:
  mutable std::optional<Config> config_;
};

// An exception that leaves a handler is printed. ConfigError then exits with 2, any other with 1.
using Handler = std::function<Exit(const Invocation&)>;

class Commands {
 public:
  Commands();

  // `name` is one word, or two for a command in a group ("run start"). Add the command's own
  // options to the result; what they are bound to must live as long as `handler`.
  CLI::App& add(const std::string& name, const std::string& help, Handler handler);
  // Gives the command the option --detector.
  CLI::App& for_any_detector(CLI::App& command);
  void add_group(const std::string& name, const std::string& help);

  [[nodiscard]] const CLI::App& root() const { return root_; }
  Exit run(int argc, char** argv);

 private:
  Exit obey(int argc, char** argv);

  CLI::App root_;
  Invocation invocation_;
  std::map<const CLI::App*, Handler> handlers_;
};

// A file of commands defines one of these at namespace scope:
//   const Registration kLedger([](Commands& commands) { commands.add("ledger", ...); });
struct Registration {
  using Adder = void (*)(Commands&);
  explicit Registration(Adder adder) { all().push_back(adder); }
  static std::vector<Adder>& all();
};

// Prints "trainline: MESSAGE" to stderr and returns `code`.
Exit complain(Exit code, const std::string& message);
void warn(const std::string& message);
// Only the first few, since many nodes usually share one cause.
void warn_of_some(const std::vector<std::string>& messages);

}  // namespace trainline::cli

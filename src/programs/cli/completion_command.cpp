#include <fmt/format.h>

#include <span>
#include <utility>

#include "cli/command.h"

namespace trainline::cli {
namespace {

// The shell asks the program, so the script never falls behind its commands.
constexpr const char* kScript = R"sh(_trainline() {
  local IFS=$'\n'
  COMPREPLY=($("$1" completion --after -- "${COMP_WORDS[@]:1:COMP_CWORD}" 2>/dev/null))
}
complete -o default -F _trainline trainline
)sh";

struct Arguments {
  bool after = false;
  std::vector<std::string> words;
};

// What may stand in place of the last word. Where there is nothing, the shell offers file names.
std::vector<std::string> candidates(const CLI::App* app, const std::vector<std::string>& words) {
  Invocation typed;
  std::string previous;
  for (const std::string& word : std::span(words).first(words.size() - 1)) {
    for (const CLI::App* command : app->get_subcommands({})) {
      if (command->get_name() == word) app = command;
    }
    if (std::exchange(previous, word) == "--config") typed.config_file = word;
  }

  std::vector<std::string> found;
  if (previous == "--config") return found;
  if (words.back().starts_with('-')) {
    for (const CLI::Option* option : app->get_options()) {
      if (option->get_group().empty()) continue;
      for (const std::string& name : option->get_lnames()) found.push_back("--" + name);
    }
  } else if (app->get_option_no_throw("NODE") != nullptr) {
    for (const NodeId node : typed.config().nodes()) found.push_back(node_name(node));
  } else {
    for (const CLI::App* command : app->get_subcommands({})) found.push_back(command->get_name());
  }
  return found;
}

Exit complete(const CLI::App& root, const Arguments& arguments) {
  const std::vector<std::string>& words = arguments.words;
  if (arguments.after && !words.empty()) {
    for (const std::string& candidate : candidates(&root, words)) {
      if (candidate.starts_with(words.back())) fmt::print("{}\n", candidate);
    }
    return Exit::done;
  }
  if (!words.empty() && words != std::vector<std::string>{"bash"}) {
    return complain(Exit::usage, "completion is for bash only");
  }
  fmt::print("{}", kScript);
  return Exit::done;
}

const Registration kCompletion([](Commands& commands) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = commands.add(
      "completion", "Print the script for bash: source <(trainline completion)",
      [arguments, &commands](const Invocation&) { return complete(commands.root(), *arguments); });
  command.add_option("SHELL", arguments->words, "bash");
  command.add_flag("--after", arguments->after)->group("");
});

}  // namespace
}  // namespace trainline::cli

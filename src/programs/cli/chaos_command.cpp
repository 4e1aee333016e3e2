// `trainline chaos` hands over to the independent checker, which shares no code with this program.
#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <memory>

#include "base/process.h"
#include "cli/command.h"

namespace trainline::cli {
namespace {

namespace fs = std::filesystem;

// Isolated (-I), so that nothing in the current folder is imported.
constexpr const char* kBootstrap =
    "import sys; sys.path.insert(0, sys.argv.pop(1));"
    "from trainline_check.chaos import main; sys.exit(main())";

struct Options {
  bool yes = false;
  bool keep = false;
};

Exit run_drill(const Invocation& invocation, const Options& options) {
  const fs::path config = fs::absolute(invocation.config().file);
  const fs::path program = this_program();
  const fs::path prefix = program.parent_path().parent_path();
  const fs::path packages = prefix / "lib/python";
  const fs::path own_python = prefix / "venv/bin/python";

  if (!fs::exists(packages / "trainline_check")) {
    return complain(Exit::failed, fmt::format("the drill needs the Python package {}",
                                              (packages / "trainline_check").string()));
  }
  std::vector<std::string> words{fs::exists(own_python) ? own_python.string() : "python3",
                                 "-I",
                                 "-c",
                                 kBootstrap,
                                 packages,
                                 program,
                                 config};
  if (invocation.json) words.emplace_back("--json");
  if (options.yes) words.emplace_back("--yes");
  if (options.keep) words.emplace_back("--keep");

  std::vector<char*> argv;
  argv.reserve(words.size() + 1);
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  execvp(argv[0], argv.data());
  return complain(Exit::failed,
                  fmt::format("the drill needs Python with h5py and NumPy; cannot run {}: {}",
                              words[0], std::strerror(errno)));
}

const Registration kChaos([](Commands& commands) {
  auto options = std::make_shared<Options>();
  auto& command = commands.add(
      "chaos", "Kill and pause this machine's nodes during test runs, and judge each promise",
      [options](const Invocation& invocation) { return run_drill(invocation, *options); });
  command.add_flag("-y,--yes", options->yes, "Do not ask before the first fault");
  command.add_flag("--keep", options->keep, "Do not delete the drill's runs");
});

}  // namespace
}  // namespace trainline::cli

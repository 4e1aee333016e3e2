#include "cli/command.h"
#include "stages/wire.h"
#include "stages/worker.h"

int main(int argc, char** argv) {
  if (argc == 2 && std::string_view(argv[1]) == trainline::stages::kWorkerCommand) {
    return trainline::stages::run_worker();
  }
  return static_cast<int>(trainline::cli::Commands().run(argc, argv));
}

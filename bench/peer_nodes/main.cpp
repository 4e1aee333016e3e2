#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>
#include <map>

#include "config/load.h"
#include "peer.h"

int main(int argc, char** argv) try {
  using namespace trainline::peer;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const std::map<std::string, void (*)(const Setup&)> roles{{"dark", take_dark},
                                                            {"frontend", run_frontend},
                                                            {"builder", run_builder},
                                                            {"storage", run_writer},
                                                            {"check", check_file}};
  Setup setup;
  std::string role;
  std::filesystem::path config;
  CLI::App app("One node of the pipeline that bench/peer measures.");
  app.option_defaults()->required();
  app.add_option("role", role)->check(CLI::IsMember(roles));
  app.add_option("index", setup.index);
  app.add_option("--config", config, "A Trainline configuration");
  app.add_option("--trains", setup.trains);
  app.add_option("--bitshuffle", setup.bitshuffle_library, "The HDF5 plugin that holds it");
  app.add_option("--block-pixels", setup.block_pixels, "Of bitshuffle; a multiple of 8");
  app.add_option("--message-bytes", setup.message_bytes, "Rounded down to whole frames");
  CLI11_PARSE(app, argc, argv);
  setup.config = trainline::load_config(config);
  roles.at(role)(setup);
} catch (const std::exception& error) {
  std::cerr << "peer_node: " << error.what() << '\n';
  return 1;
}

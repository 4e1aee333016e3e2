#include "launch/rebirth.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <system_error>

#include "base/process.h"
#include "config/addresses.h"
#include "config/common_keys.h"
#include "config/load.h"
#include "config/roster.h"
#include "launch/roles.h"

namespace trainline {
namespace {

constexpr const char* kSourceNote = "source-goes-on";

using Keys = std::map<std::string, std::string>;

// The keys in which nodes must not differ, even for the time that a rolling restart takes.
Keys keys_of_whole_hall(const Config& config) {
  Keys keys = common_keys(config);
  std::erase_if(keys, [](const auto& it) {
    return !it.first.starts_with("detector") && it.first != "hall.base_port" &&
           it.first != "hall.redundancy" && it.first != "hall.device_servers";
  });
  return keys;
}

std::string objection_to_rebirth(const Config& config, NodeId self, const Keys& keys) {
  std::error_code absent;
  if (!std::filesystem::equivalent("/proc/self/exe", this_program(), absent)) {
    return fmt::format("{} has been replaced, and a hall changes its release only while it is down",
                       this_program().string());
  }
  try {
    const Config next = load_config(config.file);
    if (!next.has(self)) return "its file no longer has it";
    const auto nodes_of = [](const FurtherDetector& it) {
      return std::tuple(it.detector.shape, it.detector.beat.period, it.detector.source,
                        it.builders);
    };
    if (keys_of_whole_hall(next) != keys ||
        !std::ranges::equal(next.further, config.further, {}, nodes_of, nodes_of) ||
        next.hall.data_dir != config.hall.data_dir || spans_hosts(next) != spans_hosts(config)) {
      return "its file has changes that take effect only while the hall is down";
    }
    // The others' inputs take too long to read beside their trains.
    if (self.role != Role::frontend && self.role != Role::storage) check_inputs(next, {&self, 1});
  } catch (const std::exception& error) {
    return error.what();
  }
  return {};
}

}  // namespace

std::function<std::string()> rebirth_check(const Config& config, NodeId self) {
  return [&config, self, keys = keys_of_whole_hall(config)] {
    return objection_to_rebirth(config, self, keys);
  };
}

void be_reborn(const Config& config, NodeId self) {
  std::fflush(nullptr);
  ::closefrom(STDERR_FILENO + 1);
  sigset_t none;
  ::sigemptyset(&none);
  ::pthread_sigmask(SIG_SETMASK, &none, nullptr);
  const std::filesystem::path program = this_program();
  const std::string name = node_name(self);
  std::vector<const char*> words{program.c_str(), "node", name.c_str(), "--config",
                                 config.file.c_str()};
  if (config.stand_ins.contains(self))
    words.insert(words.end(), {"--spare", config.stand_ins.at(self).c_str()});
  words.push_back(nullptr);
  ::execv(program.c_str(), const_cast<char* const*>(words.data()));
  throw std::system_error(errno, std::generic_category(), "cannot run " + program.string());
}

void note_that_source_goes_on(const Config& config, NodeId self) {
  const std::ofstream note(config.node_dir(self) / kSourceNote);
}

bool take_note_that_source_went_on(const Config& config, NodeId self) {
  std::error_code absent;
  return std::filesystem::remove(config.node_dir(self) / kSourceNote, absent);
}

}  // namespace trainline

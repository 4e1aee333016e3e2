#include "config/load.h"
#include "harness.h"

namespace trainline::fuzz {

std::vector<std::string> seeds() {
  return {
      R"([hall]
data_dir = "data"
base_port = 7400
builders = 4
storage = 3
control = 3
device_servers = 2
redundancy = true
builder_memory_gb = 16
trains_per_file = 256

[detector]
modules = 2
frames_per_train = 352
rows = 512
cols = 128
train_rate_hz = 10
buffer_s = 2.0
source = "synthetic"

[[detector.glitches]]
kind = "id_zero"
module = 1
every = 10

[[devices]]
name = "HLS_EXP/LOAD/{n}"
class = "counter"
count = 12
zipf = 1.1
)",
      "\xef\xbb\xbf[hosts]\r\nfrontend-0 = \"localhost\"\r\n[network]\r\nport_queue_kib = 256\r\n"
      "[recovery]\r\ntakeover_s = 0.3\r\n"};
}

void run(std::string_view input) {
  const std::filesystem::path file = fresh_folder() / "hall.toml";
  write_file(file, input);
  try {
    load_config(file);
  } catch (const ConfigError& error) {
    check(std::string_view(error.what()).find("hall.toml") != std::string_view::npos,
          "a refusal names the file");
  }
}

}  // namespace trainline::fuzz

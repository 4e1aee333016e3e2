#include "config/load.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include <fstream>
#include <map>
#include <set>

#include "config/addresses.h"
#include "config/buffer_memory.h"
#include "config/port_share.h"
#include "config/starter.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;

class Load : public testing::Test {
 protected:
  void SetUp() override { fs::create_directories(folder_); }
  void TearDown() override { fs::remove_all(folder_); }

  Config load(const std::string& text) {
    std::ofstream(folder_ / "hall.toml") << text;
    return load_config(folder_ / "hall.toml");
  }

  std::string refusal(const std::string& text) {
    try {
      load(text);
    } catch (const ConfigError& error) {
      return error.what();
    }
    return "accepted";
  }

  fs::path folder_ = fs::canonical(testing::TempDir()) / ("é hall " + std::to_string(::getpid()));
};

TEST_F(Load, AnEmptyFileIsTheWholeHall) {
  const Config config = load("");
  EXPECT_EQ(config.nodes().size(), 16 + 40 + 8 + 3);
  EXPECT_EQ(config.hall.data_dir, folder_ / "data");
  EXPECT_EQ(config.detector.slots(), 20);
  EXPECT_EQ(listen_host(config, control_node(0)), "127.0.0.1");
}

TEST_F(Load, EachHostGetsTheBuildersAndStorageNodesThatInitIsAskedFor) {
  const Config config =
      load(starter_config("data", {"a", "b", "c"}, {.builders = 5, .storage = 2}));
  std::map<std::pair<Role, std::string>, unsigned> counts;
  for (const NodeId node : config.nodes()) ++counts[{node.role, config.hosts.at(node)}];
  for (const char* host : {"a", "b", "c"}) {
    EXPECT_EQ((counts[{Role::builder, host}]), 5);
    EXPECT_EQ((counts[{Role::storage, host}]), 2);
  }
}

TEST_F(Load, NodesOfAHostShareItsPortAsFarAsTheirSendersAreElsewhere) {
  const auto kib = [&](const std::string& text, NodeId node) {
    return with_port_share_for(load(text), node).network.port_queue_bytes >> 10U;
  };
  EXPECT_EQ(kib("", builder_node(0)), 256);
  const std::string hosts =
      "hall = {builders = 4, storage = 4}\n[hosts]\nfrontend-0-15 = 'a'\nbuilder-0-1 = 'b'\n"
      "builder-2 = 'c'\nbuilder-3 = 'a'\nstorage-0-3 = 'b'\n";
  EXPECT_EQ(kib(hosts, builder_node(0)), 64);  // Two builders, and half of four storage nodes.
  EXPECT_EQ(kib(hosts, storage_node(3)), 64);
  EXPECT_EQ(kib(hosts, builder_node(2)), 256);
  EXPECT_EQ(kib(hosts, builder_node(3)), 256);
  EXPECT_EQ(kib(hosts + "[network]\nport_queue_kib = 0", builder_node(0)), 0);
  EXPECT_EQ(kib(hosts + "[network]\nport_queue_kib = 32", builder_node(0)), 16);
}

std::size_t room_with(Config config, double memory_gb) {
  config.detector.affordable_bytes =
      affordable_buffer(config, frontend_node(0), static_cast<std::uint64_t>(memory_gb * 1e9));
  return config.detector.room();
}

TEST_F(Load, TheDefaultBufferHoldsThreeTrainsOrItsSecondsWhicheverIsMore) {
  EXPECT_EQ(room_with(load("detector.modules = 1"), 10'000), 20);
  EXPECT_EQ(room_with(load("detector.modules = 56"), 10'000 * 56), 3 * 56);
  EXPECT_EQ(room_with(load("detector = {modules = 56, buffer_s = 20}"), 10'000 * 56), 200);
}

TEST_F(Load, TheDefaultBufferGrowsOnlyWithinItsShareOfTheMachine) {
  const double fragment_gb = 352 * 512 * 128 * 2 / 1e9;
  EXPECT_EQ(room_with(load(""), 16), 20);
  EXPECT_EQ(room_with(load(""), 30.5 * fragment_gb * 16 * 4), 30);
  const std::string apart = "hosts.frontend-0 = 'fe'\ndetector.modules = 56\n";
  EXPECT_EQ(room_with(load(apart), 16), 3 * 56);
  EXPECT_EQ(room_with(load(apart), 100.5 * fragment_gb * 2), 100);
  EXPECT_EQ(room_with(load(apart + "hosts.frontend-1 = 'fe'"), 100.5 * fragment_gb * 2), 50);
}

TEST_F(Load, ABufferOfAGivenSizeHasThatToTheNearestFragment) {
  EXPECT_EQ(room_with(load("detector.buffer_gb = 0.92"), 10'000), 20);
  EXPECT_EQ(room_with(load("detector.buffer_gb = 0.46"), 10'000), 10);
  EXPECT_EQ(room_with(load("detector.buffer_gb = 46.137"), 16), 1000);
  EXPECT_THAT(refusal("detector.buffer_gb = 0.01"),
              AllOf(HasSubstr("detector.buffer_gb:"), HasSubstr("from 1 to")));
}

TEST_F(Load, FilesAreSizedByBytesAndTimeUnlessTheirLengthIsSet) {
  const auto trains = [&](const std::string& detector, const std::string& hall = "") {
    return load("hall = {" + hall + "}\ndetector = {" + detector + "}").hall.trains_per_file;
  };
  EXPECT_EQ(trains(""), 256);
  EXPECT_EQ(trains("train_rate_hz = 100"), 256);
  EXPECT_EQ(trains("frames_per_train = 1, train_rate_hz = 1"), 256);
  EXPECT_EQ(trains("frames_per_train = 1, train_rate_hz = 100"), 2048);
  EXPECT_EQ(trains("frames_per_train = 1, train_rate_hz = 1000"), 16384);

  const std::string small = "frames_per_train = 1, rows = 32, cols = 64, train_rate_hz = 2000";
  EXPECT_EQ(trains(small, "trains_per_file = 100"), 128);
  EXPECT_EQ(trains(small), 16384);
}

TEST_F(Load, BlocksFollowTheRateAndFitTheMemory) {
  const auto trains = [&](const std::string& detector, const std::string& hall = "") {
    return load("hall = {" + hall + "}\ndetector = {" + detector + "}").hall.block_trains;
  };
  const std::string small = "frames_per_train = 1, rows = 32, cols = 64, train_rate_hz = ";
  EXPECT_EQ(trains(small + "40"), 1);
  EXPECT_EQ(trains(small + "41"), 2);
  EXPECT_EQ(trains(small + "2000"), 64);
  EXPECT_EQ(trains(small + "10000"), 256);
  EXPECT_EQ(trains("train_rate_hz = 100"), 1);
  EXPECT_EQ(trains("frames_per_train = 1, rows = 512, cols = 1024, train_rate_hz = 2000"), 32);
  EXPECT_EQ(trains(small + "2000", "storage_memory_gb = 0.0003"), 8);
  EXPECT_EQ(trains(small + "2000", "builder_memory_gb = 0.005"), 4);
  EXPECT_EQ(trains("frames_per_train = 1, rows = 2, cols = 8, train_rate_hz = 2000",
                   "builder_memory_gb = 0.0001"),
            1);
  EXPECT_EQ(trains(small + "2000, buffer_s = 0.1"), 16);
}

TEST_F(Load, ReadsAFileAsWindowsSavesIt) {
  const Config config = load(
      "\xEF\xBB\xBF[hall]\r\ndata_dir = \"mes données\"\r\nbuilders = 5.0\r\n"
      "[detector]\r\nbuffer_s = 3\r\ntrain_rate_hz = 3\r\nreplay_file = '../m{module}.h5'\r\n");
  EXPECT_EQ(config.hall.data_dir, folder_ / "mes données");
  EXPECT_EQ(config.hall.builders, 5);
  EXPECT_EQ(config.detector.slots(), 9);
  EXPECT_EQ(config.detector.replay_file, folder_.parent_path() / "m{module}.h5");
}

TEST_F(Load, ConvertsUnits) {
  const Config config = load(
      "hall.builder_memory_gb = 1.5\nnetwork.port_queue_kib = 64\n"
      "recovery = {takeover_s = 0.5, scrub_mb_per_s = 7}\n"
      "[[detector.glitches]]\nkind = 'id_jump'\nmodule = 3");
  EXPECT_EQ(config.hall.builder_memory_bytes, 1'500'000'000);
  EXPECT_EQ(config.network.port_queue_bytes, 65536);
  EXPECT_EQ(config.recovery.takeover, 500ms);
  EXPECT_EQ(config.recovery.scrub_bytes_per_s, 7'000'000);
  EXPECT_EQ(config.detector.glitches.at(0).kind, Glitch::Kind::id_jump);
}

TEST_F(Load, PassesADeviceGroupsOtherKeysOn) {
  const Config config = load("[[devices]]\nname = 'A/{n}'\ncount = 3\nzipf = 1.5\nlimits = [0, 2]");
  EXPECT_EQ(nlohmann::json::parse(config.devices.at(0).options_json),
            nlohmann::json::parse(R"({"zipf": 1.5, "limits": [0, 2]})"));
  EXPECT_EQ(config.count(Role::device_server), 12);
}

TEST_F(Load, NamesFileLineKeyAndCause) {
  const std::vector<std::array<std::string, 3>> cases{
      {"[hall]\nbuilder = 4", ":2: hall.builder:", "did you mean builders?"},
      {"[detector]\nbuffer = 4", ":2: detector.buffer:", "did you mean buffer_s?"},
      {"[detektor]", ":1: detektor:", "did you mean detector?"},
      {"[hall]\nrows = 4", "hall.rows:", "the keys here are data_dir,"},
      {"hall.builders = '4'", "hall.builders:", "must be a number"},
      {"hall.builders = 4.5", "hall.builders:", "whole number"},
      {"hall.builders = -1", "hall.builders:", "from 1 to 400"},
      {"hall.base_port = 65000", "hall.base_port:", "63536"},
      {"hall.storage = 1", "hall.storage:", "redundancy = false"},
      {"hall.survive = {any = 2}", "hall.survive:", "both keys"},
      {"hall.survive = {any = 1, of = 'room'}", "hall.survive.of:", "machine"},
      {"hall.survive = {any = 1, of = 'machine'}", "hall.survive:", "has only 1"},
      {"hall.survive = {any = 1, of = 'rack'}", "hall.survive:", "none of the [racks]"},
      {"hall.survive = {any = 7, of = 'node'}\ndetector.modules = 32", "hall.survive:", "parity"},
      {"[hall]\nsurvive = {any = 1, of = 'node'}\nat_least = {any = 2, of = 'node'}",
       "hall.at_least:", "more than"},
      {"hall = {redundancy = false, at_least = {any = 1, of = 'node'}}",
       "hall.at_least:", "redundancy"},
      {"racks.a = ['storage-9']", "racks.a:", "no node"},
      {"racks = {a = ['storage-0'], b = ['storage-0']}", "racks.b:", "in rack a too"},
      {"hall.control = 2", "hall.control:", "redundancy = false"},
      {"hall.builder_memory_gb = 0.8", "hall.builder_memory_gb:", "one train with its parity"},
      {R"(hall.data_dir = "C:\temp")", "hall.data_dir:", "backslash"},
      {"detector.modules = 129", "detector.modules:", "from 1 to 128"},
      {"detector.rows = 60000", "detector.frames_per_train:", "the limit is 1 GB"},
      {"detector.train_rate_hz = nan", "detector.train_rate_hz:", "is nan"},
      {"detector.buffer_s = 0.05", "detector.buffer_s:", "from 1 to"},
      {"detector.source = 'file'", "detector.source:", R"("synthetic", "replay")"},
      {"hosts.bulder-0 = 'a'", "hosts.bulder-0:", "did you mean builder-0?"},
      {"hosts.storage-8 = 'a'", "hosts.storage-8:", "no such node"},
      {"hosts.storage-4-8 = 'a'", "hosts.storage-4-8:", "no such node"},
      {"hosts.storage-4-2 = 'a'", "hosts.storage-4-2:", "lower number must come first"},
      {"hosts.storage-4-x = 'a'", "hosts.storage-4-x:", "not a node's name"},
      {"hosts = {storage-0-3 = 'a', storage-3 = 'b'}", "hosts.storage-",
       "storage-3 is given a host twice"},
      {"hosts.storage-0 = 'a:80'", "hosts.storage-0:", "not a host name"},
      {"[devices]\nname = 'a'", "devices:", "[[devices]]"},
      {"[[devices]]\nname = 'a'\ncount = 2", "devices.name:", "{n}"},
      {"\n[hall", ":2:", "not valid TOML"},
      {"[hall]\ndata_dir = data", ":2:", "straight quotes"},
      {"[hall]\ndata_dir = “data”", ":2:", "straight quotes"},
  };
  for (const auto& [text, key, cause] : cases) {
    EXPECT_THAT(refusal(text), AllOf(HasSubstr("hall.toml"), HasSubstr(key), HasSubstr(cause)));
  }
}

TEST_F(Load, FastModulesWithOnlyACounterMustStateHowSharpTheirArrivalsAre) {
  const std::string trusted =
      "[detector]\nsource = 'udp'\nudp_train_id = 'frame_number'\ntrust_frame_counter = true\n"
      "frames_per_train = 1\nrows = 64\ncols = 64\n";
  EXPECT_THAT(refusal(trusted + "train_rate_hz = 176"),
              AllOf(HasSubstr("detector.trust_frame_counter"), HasSubstr("arrival_tolerance_s"),
                    HasSubstr("remove this key")));
  for (const char* keys : {"train_rate_hz = 175", "train_rate_hz = 1000\nmodules = 1",
                           "train_rate_hz = 1000\narrival_tolerance_s = 0.0005"}) {
    EXPECT_EQ(refusal(trusted + keys), "accepted");
  }
}

TEST_F(Load, AFurtherDetectorHasNodesAndAViewOfItsOwn) {
  const Config config = load(R"(
      hall.builders = 394
      hosts = {frontend-1000-1001 = "127.0.0.2", frontend-0 = "127.0.0.3"}
      sources = [{name = "A", source = "synthetic", modules = 2, train_rate_hz = 2.5},
                 {name = "B", source = "synthetic", modules = 1, builders = 1}])");
  std::set<unsigned> ports;
  for (const NodeId node : config.nodes()) {
    for (const unsigned port : ports_of(config, node)) EXPECT_TRUE(ports.insert(port).second);
  }
  EXPECT_LT(*ports.rbegin(), 9400);
  EXPECT_TRUE(config.has(builder_node(2000)));
  EXPECT_FALSE(config.has(builder_node(2001)));

  const Config view = config.view_of(1);
  EXPECT_EQ(view.detector.beat, (Beat{400ms, {}, 4}));
  EXPECT_EQ(view.nodes().size(), 2 + 2 + 8 + 3);
  EXPECT_EQ(address_of(view, frontend_node(0)).host, "127.0.0.2");
  EXPECT_EQ(view.node_dir(builder_node(1)), folder_ / "data/builder-1001");
  EXPECT_EQ(config.view_of(2).detector.beat, config.detector.beat);
}

TEST_F(Load, FurtherDetectorsMustNotClash) {
  const std::string first = "[[sources]]\nname = 'A'\nsource = 'udp'\n";
  for (const auto& [text, cause] : std::map<std::string, std::string>{
           {"[[sources]]\nsource = 'replay'", "must be given"},
           {first + first, "told apart"},
           {first + "train_rate_hz = 3", "such as 3.33333"},
           {first + "train_rate_hz = 20", "such as 10"},
           {first + "processing.gain_file = 'a.h5'", "constants import"},
           {"detector.source = 'udp'\n" + first, "both listen on UDP port 50004"},
           {"hall.builders = 383\n" + first, "ports for 400"},
           {"hosts.builder-1002 = 'a'\n" + first, "counted from 1000"}}) {
    EXPECT_THAT(refusal(text), HasSubstr(cause));
  }
}

TEST_F(Load, ASmallHallMayGoWithoutRedundancy) {
  EXPECT_EQ(load("hall = {storage = 1, control = 1, redundancy = false}").hall.storage, 1);
}

TEST_F(Load, TheLargestHallHasDistinctPortsInsideItsBlock) {
  const Config config = load(
      "hall = {builders = 400, storage = 128, control = 7, device_servers = 100}\n"
      "detector.modules = 128\n[[devices]]");
  std::set<unsigned> ports;
  for (const NodeId node : config.nodes()) {
    for (const unsigned port : ports_of(config, node)) EXPECT_TRUE(ports.insert(port).second);
  }
  EXPECT_EQ(*ports.begin(), 7400);
  EXPECT_LT(*ports.rbegin(), 9400);
}

}  // namespace
}  // namespace trainline

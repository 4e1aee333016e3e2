// A spare machine stands in for a front-end. It takes the dead one's place in the simulated
// network, so that the old machine is turned away is left to tests/system.

#include <climits>

#include "catalog/ledger_row.h"
#include "frontend/spare.h"
#include "sim/jungfrau.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class Spares : public Script {
 protected:
  static constexpr NodeId kVictim = frontend_node(1);

  const trainline::Run& record(unsigned spares = 1) {
    Plan plan = small_hall();
    DetectorConfig& detector = plan.config.detector;
    detector.source = DetectorConfig::Source::udp;
    if (world.random.percent(50)) detector.udp.train_id = UdpConfig::TrainIdType::frame_number;
    if (world.random.percent(50)) {
      plan.config.hall.block_trains = 8;
      plan.config.hall.trains_per_file = 64;
      detector.beat.period = 20ms;
    }
    for (unsigned module = 0; module < detector.shape.modules; ++module) {
      plan.config.hosts[frontend_node(module)] = fmt::format("own-{}", module);
    }
    for (unsigned index = 0; index < spares; ++index) {
      plan.config.spares.hosts.push_back(fmt::format("spare-{}", index));
    }
    jungfrau.emplace(world, detector, Jungfrau::Options{});
    plan.source_for = [this](Process& frontend) { return jungfrau->source_for(frontend); };
    plan.spare_for = [this](Process& process, const Config& config, const std::string& host) {
      return std::make_unique<Spare>(process, config, host, hooks_of(host));
    };
    hall = &open(plan);
    hall->wait(1s);
    const auto& run = start(StartRequest{});
    hall->wait(world.random.between(1s, 3s));
    return run;
  }

  // Its packets go nowhere until they are redirected.
  void kill_machine_of(NodeId frontend) {
    hall->power_off(frontend);
    jungfrau->modules[frontend.index].to_lose = UINT_MAX;
    died_at = world.wall();
  }

  std::vector<LedgerRow> finish(const trainline::Run& run) {
    EXPECT_TRUE(hall->await(hall->client().stop(), kLimit));
    until([&] { return run.finished(); });
    jungfrau->is_on = false;
    std::vector<LedgerRow> rows;
    for (const auto& [key, train] : hall->checker.trains()) {
      std::ranges::move(rows_of(train.verdict, run.step()), std::back_inserter(rows));
    }
    return rows;
  }

  void expect_whole_again_within(const trainline::Run& run, Duration time) {
    unsigned later = 0;
    for (const LedgerRow& row : finish(run)) {
      ASSERT_TRUE(row.saved());
      if (row.triggered_at < died_at + time) continue;
      ++later;
      ASSERT_EQ(row.outcome, Outcome::complete) << to_seconds(row.triggered_at - died_at);
    }
    EXPECT_GT(later, 10U);
  }

  std::map<NodeId, std::string> stand_ins() { return hall->catalog().roster().stand_ins(); }

  Hall* hall = nullptr;
  std::optional<Jungfrau> jungfrau;
  WallTime died_at;
  unsigned redirects_to_fail = 0;
  std::string spare_without_route;

 private:
  Spare::Hooks hooks_of(const std::string& host) {
    const auto run = [this](std::optional<NodeId> node) {
      if (!node) return;
      world.after(world.random.between(50ms, 400ms), [this, node = *node] {
        hall->power_off(node);
        jungfrau->modules[node.index].sent.clear();
        hall->start(node);
      });
    };
    const auto redirect = [this, host](NodeId node, const std::string& to) {
      if (host == spare_without_route || (redirects_to_fail != 0 && redirects_to_fail-- != 0)) {
        throw std::runtime_error("no route");
      }
      jungfrau->modules[node.index].to_lose = to == host ? 0 : UINT_MAX;
    };
    return {run, redirect};
  }
};

TEST_P(Spares, TrainsAreWholeAgainWithinTheBufferAndTwoSeconds) {
  const auto& run = record(2);
  kill_machine_of(kVictim);
  hall->wait(10s);
  EXPECT_EQ(stand_ins(), (std::map<NodeId, std::string>{{kVictim, "spare-0"}}));
  EXPECT_THAT(warnings(Role::control), HasSubstr("spare-0 stands in for frontend-1"));
  expect_whole_again_within(run, 4s);
}

TEST_P(Spares, OneStandsInBesideAnotherFault) {
  const auto& run = record();
  kill_machine_of(kVictim);
  hall->wait(world.random.between(0s, 3s));
  const NodeId other = world.random.pick(
      {control_node(0), builder_node(0), storage_node(0), spare_node(hall->config, 0)});
  suffer(world.random.pick({crash, power_off, pause})(*hall, other), world.random.between(0s, 4s));
  hall->wait(15s);
  EXPECT_EQ(stand_ins().size(), 1U);
  expect_whole_again_within(run, 14s);
}

TEST_P(Spares, TheNextStandsInForOneThatDies) {
  const auto& run = record(2);
  kill_machine_of(kVictim);
  hall->wait(6s);
  hall->power_off(spare_node(hall->config, 0));
  kill_machine_of(kVictim);
  hall->wait(8s);
  EXPECT_EQ(stand_ins().at(kVictim), "spare-1");
  expect_whole_again_within(run, 4s);
}

TEST_P(Spares, OneSpareTakesOneModule) {
  record();
  kill_machine_of(frontend_node(0));
  kill_machine_of(kVictim);
  hall->wait(10s);
  EXPECT_EQ(stand_ins().size(), 1U);
}

TEST_P(Spares, AFailingRedirectIsNamedAndRepeated) {
  const auto& run = record();
  redirects_to_fail = 3;
  kill_machine_of(kVictim);
  until([&] { return warnings(Role::control).find("no route") != std::string::npos; });
  hall->wait(10s);
  expect_whole_again_within(run, 8s);
}

TEST_P(Spares, TheNextStandsInForOneWhoseRedirectKeepsFailing) {
  const auto& run = record(2);
  spare_without_route = "spare-0";
  kill_machine_of(kVictim);
  hall->wait(20s);
  EXPECT_EQ(stand_ins().at(kVictim), "spare-1");
  expect_whole_again_within(run, 16s);
}

// Its own machine may only have paused, and then still gets the packets.
TEST_P(Spares, TheLastGivesTheModuleBackIfItsRedirectKeepsFailing) {
  record();
  spare_without_route = "spare-0";
  kill_machine_of(kVictim);
  until([&] { return !stand_ins().empty(); });
  EXPECT_TRUE(hall->await([&] { return stand_ins().empty(); }, 12s));
}

TEST_P(Spares, AModuleThatSlipsMeanwhileIsKeptApart) {
  const auto& run = record();
  kill_machine_of(kVictim);
  Jungfrau::Module& module = jungfrau->modules[kVictim.index];
  module.to_miss = 1;
  module.id_offset = -1;
  hall->wait(10s);
  ASSERT_TRUE(stand_ins().contains(kVictim));
  for (const LedgerRow& row : finish(run)) {
    ASSERT_TRUE(row.triggered_at < died_at + 10ms || !row.good().contains(kVictim.index));
  }
}

TEST_P(Spares, NoneStandsInForAFrontEndThatStillGivesTrains) {
  const auto& run = record();
  suffer(pause(*hall, kVictim), 1500ms);
  hall->wait(3s);
  suffer(cut(*hall, kVictim, {control_node(0)}, Way::both), 8s);
  EXPECT_THAT(stand_ins(), IsEmpty());
  expect_whole_again_within(run, 0s);
}

TEST_P(Spares, NoneStandsInBetweenRuns) {
  finish(record());
  kill_machine_of(kVictim);
  hall->wait(10s);
  EXPECT_THAT(stand_ins(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Sim, Spares, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim

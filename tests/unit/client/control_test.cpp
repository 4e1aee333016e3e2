#include <gmock/gmock.h>

#include "client/nodes/status_probe.h"
#include "client/runs/copy_wait.h"
#include "client/runs/run_control.h"
#include "client/runs/run_wait.h"
#include "config/common_keys.h"
#include "fake_hall.h"

namespace trainline {
namespace {

using Kind = ClientError::Kind;

Kind outcome_of(FakeHall& hall, const std::function<Session::Step(Session&)>& step) {
  Session session(hall, hall.config, {});
  try {
    EXPECT_TRUE(hall.perform(session, {step(session)}));
  } catch (const ClientError& error) {
    return error.kind();
  }
  return Kind::done;
}

TEST(RunControl, AStartIsRefusedIfItWasNeverSentAndUnknownIfItWas) {
  RunId started{};
  const auto start = [&](Session& session) { return start_step(session, {}, started); };
  FakeHall ignores_requests(1);
  EXPECT_EQ(outcome_of(ignores_requests, start), Kind::unknown);
  FakeHall silent(1);
  silent.control_silent = true;
  EXPECT_EQ(outcome_of(silent, start), Kind::refused);
}

TEST(RunControl, DeletesOnlyARunThatHasAllItsVerdicts) {
  FakeHall hall(2);
  const auto remove = [](Session& session) { return delete_step(session, FakeHall::kRun); };
  hall.save(0);
  EXPECT_EQ(outcome_of(hall, remove), Kind::refused);
  hall.save(1);  // Its files are not sealed, as on a full disk.
  EXPECT_EQ(outcome_of(hall, remove), Kind::done);
  EXPECT_EQ(hall.catalog.find(FakeHall::kRun), nullptr);
  EXPECT_EQ(outcome_of(hall, remove), Kind::failed);
}

TEST(RunControl, WaitRidesOutAnOutageAndSaysWhatItWaitsFor) {
  FakeHall hall(1);
  hall.at(5s, [&] { hall.control_silent = true; });
  hall.at(25s, [&] {
    hall.control_silent = false;
    hall.save(0);
  });
  hall.at(30s, [&] { hall.archive(0); });
  std::vector<std::string> said;
  Session session(hall, hall.config,
                  {.on_waiting = [&](const std::string& what) { said.push_back(what); }});
  EXPECT_TRUE(hall.perform(session, {finish_step(session, FakeHall::kRun)}));
  EXPECT_GE(hall.elapsed, 30s);
  EXPECT_THAT(said, testing::ElementsAre("the verdict on train 1000", "the control nodes",
                                         "enough storage nodes to seal the files"));
}

TEST(RunControl, WaitOutlastsSlowPromisesButNotALongOutage) {
  for (const bool is_outage : {false, true}) {
    FakeHall hall(1);
    hall.limit = 3min;
    hall.at(5s, [&] { hall.hindrance = "the storage nodes have yet to write their copies"; });
    hall.at(10s, [&] { hall.control_silent = is_outage; });
    hall.at(2min, [&] {
      hall.hindrance.clear();
      hall.control_silent = false;
      hall.record_all();
    });
    EXPECT_EQ(outcome_of(hall, [](Session& it) { return finish_step(it, FakeHall::kRun); }),
              is_outage ? Kind::unknown : Kind::done);
  }
}

class CopyWaits : public testing::Test {
 protected:
  CopyWaits() { hall.record_all(); }

  void answer(const CopyRequest& request, Kind result, Duration delay = 0s) {
    hall.at(hall.elapsed + delay, [this, id = request.request, result] {
      hall.reply(control_node(0), Reply{id, result, {}, {}});
    });
  }
  void confirm_from(Duration time, Kind until_then) {
    hall.on_copy_request = [=, this](const CopyRequest& request) {
      answer(request, hall.elapsed < time ? until_then : Kind::done);
    };
  }
  Kind of_a_change() {
    return outcome_of(hall, [](Session& session) { return copied_step(session); });
  }
  Kind of_the_end() {
    return outcome_of(hall, [](Session& it) { return end_copied_step(it, FakeHall::kRun); });
  }

  FakeHall hall{1};
};

TEST_F(CopyWaits, OneControlNodesQuickRefusalDoesNotHideAnothersConfirmation) {
  hall.on_copy_request = [this](const CopyRequest& request) {
    answer(request, Kind::refused);
    answer(request, Kind::done, 20ms);
  };
  EXPECT_EQ(of_a_change(), Kind::done);
}

TEST_F(CopyWaits, AnEndWaitsForSlowDisks) {
  confirm_from(40s, Kind::unknown);
  EXPECT_EQ(of_the_end(), Kind::done);
}

TEST_F(CopyWaits, AnEndDoesNotWaitLongForNodesThatAreDown) {
  confirm_from(5s, Kind::refused);
  EXPECT_EQ(of_the_end(), Kind::unknown);
}

TEST_F(CopyWaits, AnEndRidesOutAnOutageAndThenLetsTheStorageNodesReport) {
  confirm_from(32s, Kind::refused);
  hall.at(1s, [this] { hall.control_silent = true; });
  hall.at(30s, [this] { hall.control_silent = false; });
  EXPECT_EQ(of_the_end(), Kind::done);
}

class Status : public testing::Test {
 protected:
  void answer(unsigned builder, nlohmann::json fields, double skew_s = 0, Duration delay = 1ms) {
    probe.on_link(builder_node(builder), true);
    fields["time"] = to_seconds(hall.wall()) + skew_s;
    hall.elapsed += delay;
    probe.on_message(builder_node(builder), StatusReply{fields.dump()}, {});
  }
  nlohmann::json of(unsigned builder) { return probe.statuses().at(builder).fields; }

  FakeHall hall{1};
  StatusProbe probe{
      hall,
      hall.config,
      {.nodes = {builder_node(0), builder_node(1), builder_node(2), builder_node(3),
                 builder_node(4)},
       .local_pid = [](NodeId node) { return node.index == 4 ? std::optional(77) : std::nullopt; }},
      [] {}};
};

TEST_F(Status, OnlyANodeThatServesIsUp) {
  answer(0, {{"ready", true}});
  answer(1, {{"ready", false}});
  answer(2, {{"ready", true}, {"stalled", true}});
  probe.on_dial_failed(builder_node(3), "Connection refused");
  std::vector<std::string> states;
  for (unsigned builder = 0; builder < 5; ++builder) states.push_back(of(builder)["state"]);
  EXPECT_THAT(states, testing::ElementsAre("up", "starting", "stalled", "down", "unresponsive"));
  EXPECT_TRUE(of(3)["pid"].is_null());
  EXPECT_EQ(of(4)["pid"], 77);
}

TEST_F(Status, NamesANodeWhoseFurtherDetectorsAreInAnotherOrder) {
  hall.config.further.resize(2);
  hall.config.further[0].detector.name = "FIRST";
  hall.config.further[1].detector.name = "SECOND";
  Config other = hall.config;
  std::swap(other.further[0], other.further[1]);
  answer(0, {{"detector_order", detectors_fingerprint(hall.config)}});
  answer(1, {{"detector_order", detectors_fingerprint(other)}});
  EXPECT_THAT(of(0)["warnings"], testing::IsEmpty());
  EXPECT_THAT(of(1)["warnings"].dump(), testing::HasSubstr("in another order"));
}

TEST_F(Status, NamesAWrongClockButNotASlowAnswerOrItsOwnError) {
  for (const unsigned builder : {0, 1, 2}) answer(builder, {}, 60);
  answer(3, {}, 57);
  answer(4, {}, 60, 2s);
  EXPECT_THAT(of(3)["warnings"].dump(), testing::HasSubstr("builder-3 is 3.0 s behind"));
  for (const unsigned builder : {0, 1, 2, 4}) EXPECT_TRUE(of(builder)["warnings"].empty());
}

}  // namespace
}  // namespace trainline

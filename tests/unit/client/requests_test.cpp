#include <gtest/gtest.h>

#include "client/runs/run_control.h"
#include "fake_hall.h"

namespace trainline {
namespace {

using Kind = ClientError::Kind;

// Refuses every copy of a stop after the first few, which get no answer.
class RefusingHall : public FakeHall {
 public:
  explicit RefusingHall(unsigned unanswered) : FakeHall(1), unanswered_(unanswered) {}

  void send(NodeId to, const Message& message, Bytes payload) override {
    const auto* stop = std::get_if<StopRequest>(&message);
    if (stop == nullptr) return FakeHall::send(to, message, std::move(payload));
    EXPECT_EQ(stop->run, kRun);
    if (copies_++ < unanswered_) return;
    at(elapsed + 1ms, [this, to, id = stop->request] {
      session.on_message(to, Reply{id, Kind::refused, {}, "no quorum"}, {});
    });
  }

  Kind outcome_of(const Session::Step& step) try {
    EXPECT_TRUE(perform(session, {step}));
    return Kind::done;
  } catch (const ClientError& error) {
    return error.kind();
  }

  Session session{*this, config, {}};

 private:
  unsigned unanswered_;
  unsigned copies_ = 0;
};

TEST(Requests, AStopIsRefusedOnlyIfNoOtherCopyCanTakeEffect) {
  RunId stopped{};
  RefusingHall at_once(0);
  EXPECT_EQ(at_once.outcome_of(stop_step(at_once.session, {}, stopped)), Kind::refused);
  RefusingHall later(1);
  EXPECT_EQ(later.outcome_of(stop_step(later.session, {}, stopped)), Kind::unknown);
}

TEST(Requests, OneThatIsUnansweredAtItsDeadlineIsRefusedOnlyIfItWasNeverSent) {
  for (const bool starts : {false, true}) {
    for (const Duration deadline : {0ms, 500ms}) {
      RefusingHall hall(1);
      Session session(hall, hall.config, {.is_too_late = [&] { return hall.elapsed >= deadline; }});
      RunId run{};
      try {
        hall.perform(session,
                     {starts ? start_step(session, {}, run) : stop_step(session, {}, run)});
        ADD_FAILURE();
      } catch (const ClientError& error) {
        EXPECT_EQ(error.kind(), deadline == 0ms ? Kind::refused : Kind::unknown);
      }
    }
  }
}

TEST(Requests, ADeletionSparesAnotherRunOfTheSameNumber) {
  RefusingHall hall(0);
  hall.save(0);
  const RunUid other{raw(hall.catalog.find(FakeHall::kRun)->uid) + 1};
  EXPECT_EQ(hall.outcome_of(delete_step(hall.session, FakeHall::kRun, other)), Kind::refused);
  hall.catalog.apply(encode_entry({1, {DeleteRun{FakeHall::kRun, other}}}));
  EXPECT_NE(hall.catalog.find(FakeHall::kRun), nullptr);
}

}  // namespace
}  // namespace trainline

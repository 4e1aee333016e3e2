// A change is made, but its client hears nothing until somebody else has made another. Then every
// copy of the request comes again. Stops are in tests/sim/requests_test.cpp.

#include <gtest/gtest.h>

#include "client/runs/label_control.h"
#include "client/runs/retune.h"
#include "client/runs/run_control.h"
#include "config/fingerprint.h"
#include "fake_hall.h"

namespace trainline {
namespace {

using Kind = ClientError::Kind;

class LostAnswer : public FakeHall, public testing::Test {
 public:
  void send(NodeId to, const Message& message, Bytes payload) override {
    const auto* proposal = std::get_if<Propose>(&message);
    if (proposal != nullptr && !std::holds_alternative<Barrier>(proposal->commands.at(0))) {
      const bool is_first = copies_.empty();
      copies_.insert(copies_.end(), proposal->commands.begin(), proposal->commands.end());
      if (is_first) lose_the_answer();
    }
    FakeHall::send(to, message, std::move(payload));
  }

 protected:
  LostAnswer() : FakeHall(1) {}

  Kind outcome_of(const Session::Step& step, std::function<void()> meanwhile) {
    meanwhile_ = std::move(meanwhile);
    Kind outcome = Kind::done;
    try {
      EXPECT_TRUE(perform(session, {step}));
    } catch (const ClientError& error) {
      outcome = error.kind();
    }
    EXPECT_FALSE(copies_.empty());
    for (const Command& copy : copies_) append(copy);
    return outcome;
  }
  [[nodiscard]] const RunLabels& labels() const { return catalog.find(kRun)->settings.labels; }
  void edit(const SomeLabels& change) {
    RunLabels next = change.applied_to(labels());
    ++next.edits;
    append(EditLabels{kRun, next});
  }
  void start_another() { append(StartRun{77, settings_, kFirst + 10, kFirst + 10}); }

  Session session{*this, config, {}};

 private:
  void lose_the_answer() {
    control_silent = true;
    for (const Command& copy : copies_) append(copy);
    meanwhile_();
    at(elapsed + 2s, [this] {
      control_silent = false;
      send_snapshot();
    });
  }

  RunSettings settings_ = catalog.find(kRun)->settings;
  std::vector<Command> copies_;
  std::function<void()> meanwhile_;
};

TEST_F(LostAnswer, AnEditDoesNotUndoALaterOne) {
  EXPECT_EQ(outcome_of(edit_labels_step(session, kRun, {.sample = "first"}),
                       [this] { edit({.sample = "second"}); }),
            Kind::unknown);
  EXPECT_EQ(labels().sample, "second");
}

TEST_F(LostAnswer, AnEditSucceedsOnceBesideOneOfAnotherLabel) {
  EXPECT_EQ(outcome_of(edit_labels_step(session, kRun, {.sample = "first"}),
                       [this] { edit({.comment = "second"}); }),
            Kind::done);
  EXPECT_EQ(labels().edits, 2);
}

TEST_F(LostAnswer, ARequestIsNotCalledInvalidWhenAnotherHallTakesAPort) {
  const auto dial = [this] { session.on_dial_failed(control_node(1), std::string(kAnotherHall)); };
  EXPECT_EQ(outcome_of(edit_labels_step(session, kRun, {.sample = "first"}),
                       [&] { at(elapsed + 1s, dial); }),
            Kind::unknown);
  EXPECT_EQ(labels().sample, "first");
}

TEST_F(LostAnswer, ARequestIsNotCalledFailedWhenTheCatalogIsReplaced) {
  append(CallEpoch{Epoch{1}});
  append(BeginEpoch{Epoch{1}, HallId{7}});
  const auto replace = [this] { catalog = Catalog(); };
  EXPECT_EQ(outcome_of(edit_labels_step(session, kRun, {.sample = "first"}), replace),
            Kind::unknown);
  EXPECT_TRUE(session.mirror().forked());
}

TEST_F(LostAnswer, ATuningDoesNotUndoALaterOne) {
  at(100ms, [this] {
    ControlBeat beat{catalog.identity(), catalog.index(), true};
    beat.hall_time = wall();
    session.on_message(control_node(0), beat, {});
  });
  Tuning made;
  const auto retune = [this] {
    Tuning next = catalog.newest_tuning();
    ++next.revision;
    ++next.from;
    next.lit_photons = 2;
    append(Retune{next, kNoHorizon});
  };
  EXPECT_EQ(outcome_of(retune_step(session, {.lit_photons = 1}, made), retune), Kind::done);
  EXPECT_EQ(catalog.newest_tuning().lit_photons, 2);
}

TEST_F(LostAnswer, ADeletionSparesTheNextRun) {
  save(0);
  EXPECT_EQ(outcome_of(delete_step(session, kRun), [this] { start_another(); }), Kind::done);
  EXPECT_EQ(catalog.find(kRun), nullptr);
  EXPECT_NE(catalog.find(RunId{2}), nullptr);
}

TEST_F(LostAnswer, GivingUpSparesTheNextRun) {
  EXPECT_EQ(outcome_of(give_up_step(session), [this] { start_another(); }), Kind::done);
  EXPECT_TRUE(catalog.runs().at(kRun).gives_up);
  EXPECT_FALSE(catalog.runs().at(RunId{2}).gives_up);
}

}  // namespace
}  // namespace trainline

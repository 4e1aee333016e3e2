// Scripts for one front-end's dispatcher. Each compares what it sends with a transcript, which
// TRAINLINE_TRACE=1 also prints, together with what it hears.

#include "frontend/dispatch/dispatcher.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <array>
#include <cstdlib>
#include <set>

namespace trainline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Need = Claim::Need;
using Stage = Claim::Stage;

constexpr unsigned kModules = 4;
constexpr Duration kTick = 10ms;

Config small_config() {
  Config config;
  config.hall.builders = 4;
  config.detector.shape = {.modules = kModules, .frames = 1, .rows = 2, .cols = 8};
  return config;
}

// With four builders, train 0 goes to 0, 1, 2 and 3 in turn, and train 1 to 1, 2, 3 and 0.
class DispatcherScript : public testing::Test, private Host {
 protected:
  static TrainKey key(unsigned train) { return {RunId{1}, TrainId{train}}; }

  // A fragment that does not shrink.
  void read_out(unsigned train) {
    print(fmt::format("reads out train {}", train));
    const std::uint32_t size = config_.detector.shape.fragment_bytes();
    EncodedTrain encoded{{Bytes::copy_of(std::string(size, 'x'))},
                         {{.size = size}},
                         {.train = TrainId{train}, .frames = {{.bytes = size}}}};
    Contents contents(buffer.extent_of(key(train)));
    if (const auto refusal = buffer.make_room(key(train), encoded.size(), false)) {
      contents.add_gap({*refusal});
    } else {
      contents.add(buffer.keep(std::move(encoded), {}));
    }
    buffer.place(key(train), std::move(contents));
    dispatcher.on_readout(key(train), buffer.expect(key(train)));
  }

  void quote(unsigned builder, const Quote& quote) {
    print(fmt::format("builder-{} quotes {} trains of {} s", builder, quote.backlog,
                      to_seconds(quote.train_time.value_or(0s))));
    dispatcher.on_claims(builder, {quote});
  }

  // The builder renews this claim until it makes another on the train, or falls silent.
  void claim(unsigned builder, unsigned train, Claim claim) {
    print(fmt::format("builder-{} claims train {}: stage {}, need {}, {} modules in, {} s to go",
                      builder, train, raw(claim.stage), raw(claim.need), claim.whole,
                      to_seconds(claim.finish)));
    claim.train = key(train);
    claim.coming = kModules - claim.whole;
    claim.lease = 900ms;
    claims_[{builder, train}] = claim;
    renew(builder, claim);
    if (claim.stage == Stage::stored) claims_.erase({builder, train});
  }
  void pulls(unsigned builder, unsigned train, Duration finish, std::uint8_t whole = 0) {
    claim(builder, train, {.need = Need::pulling, .whole = whole, .finish = finish});
  }
  void holds(unsigned builder, unsigned train, Stage stage = Stage::storing, bool copy = false) {
    claim(builder, train, {.stage = stage, .need = Need::held, .copy = copy, .whole = kModules});
  }
  void falls_silent(unsigned builder) {
    print(fmt::format("builder-{} falls silent", builder));
    std::erase_if(claims_, [&](const auto& entry) { return entry.first.first == builder; });
  }
  // The builder repeats its promise, and gets no further.
  void stalls(unsigned builder, unsigned train, Duration time) {
    for (Duration passed{}; passed < time; passed += kTick) {
      claims_.at({builder, train}).finish = 2 * kTick;
      pass(kTick);
    }
  }
  void gives_up(unsigned builder, unsigned train) {
    claims_.erase({builder, train});
    dispatcher.on_abandon(builder, {key(train), Reason::none});
  }
  // Later trains that storage has, and that only wait for their verdicts.
  void fill_buffer_with(unsigned trains) {
    catalog_works = false;
    for (unsigned train = 100; train < 100 + trains; ++train) {
      read_out(train);
      holds(3, train, Stage::stored);
      buffer.expect(key(train)).search.offered_to.reset();
    }
    after(1s);
  }
  void unlink(unsigned builder) {
    falls_silent(builder);
    unlinked_.insert(builder);
    dispatcher.on_link(builder, false);
  }

  // Lets time pass, and returns what has been sent since the last call.
  std::vector<std::string> after(Duration time) {
    pass(time);
    return std::exchange(sent_, {});
  }

 private:
  void pass(Duration time) {
    for (const Instant end = now_ + time; now_ < end;) {
      now_ += kTick;
      for (auto& [who, claim] : claims_) {
        claim.finish = std::max(claim.finish - kTick, Duration{});
        renew(who.first, claim);
      }
      dispatcher.on_tick(false, catalog_works);
    }
  }
  void renew(unsigned builder, const Claim& claim) {
    dispatcher.on_claims(builder, {{.backlog = claim.stage == Stage::pulling ? 1.F : 0.F}});
    dispatcher.on_claim(builder, claim, buffer.expect(claim.train));
  }
  void print(const std::string& line) const {
    if (std::getenv("TRAINLINE_TRACE") == nullptr) return;
    fmt::print("{:6.2f} {}\n", to_seconds(now_ - kStart), line);
  }

  void send(NodeId to, const Message& message, Bytes /*payload*/) override {
    std::string text = "something else";
    if (const auto* offer = std::get_if<Offer>(&message)) {
      constexpr std::array kKinds{"build", "copy", "pull"};
      text = fmt::format("{} train {}", kKinds.at(raw(offer->kind)), raw(offer->train.train));
    } else if (const auto* word = std::get_if<Outbid>(&message);
               word != nullptr && word->stored_modules != 0) {
      text = fmt::format("train {} is stored", raw(word->train.train));
    } else if (const auto* assign = std::get_if<Assign>(&message)) {
      constexpr std::array kParts{"lead", "second", "standby", "surplus"};
      const unsigned train = raw(assign->train.train);
      text = fmt::format("{} for train {}", kParts.at(raw(assign->assignment)), train);
      if (const auto found = claims_.find({to.index, train}); found != claims_.end()) {
        found->second.assignment = assign->assignment;
      }
    }
    sent_.push_back(fmt::format("{}: {}", node_name(to), text));
    print("  -> " + sent_.back());
  }
  [[nodiscard]] NodeId self() const override { return frontend_node(module); }
  Instant now() override { return now_; }
  Instant steady() override { return now_ + slept; }
  WallTime wall() override { return {}; }
  std::uint64_t random() override { return 0; }
  void tick_within(Duration /*wait*/) override {}
  [[nodiscard]] bool linked(NodeId peer) const override { return !unlinked_.contains(peer.index); }
  void offload(Pool /*pool*/, std::function<void()> /*work*/, Done /*done*/) override {}

  static constexpr Instant kStart{24h};
  const Config config_ = small_config();
  Instant now_ = kStart;
  std::map<std::pair<unsigned, unsigned>, Claim> claims_;  // By builder and train.
  std::set<unsigned> unlinked_;
  std::vector<std::string> sent_;
  TrainLog log_{*this};

 protected:
  unsigned module = 0;
  bool catalog_works = true;
  Duration slept{};
  FragmentBuffer buffer{*this, config_, log_};
  Dispatcher dispatcher{*this, config_, buffer, log_};
};

TEST_F(DispatcherScript, ACutFromBeforeAPauseIsNotBlamedForLaterTrains) {
  read_out(0);
  after(2s);
  slept = 3s;
  read_out(50);
  EXPECT_EQ(buffer.why_shed(buffer.expect(key(0))), Reason::builders_unreachable);
  EXPECT_EQ(buffer.why_shed(buffer.expect(key(50))), Reason::no_builder);
}

TEST_F(DispatcherScript, AKeptPromiseNeedsOnlyOneOffer) {
  read_out(0);
  pulls(0, 0, 600ms);
  EXPECT_THAT(after(600ms), ElementsAre("builder-0: build train 0"));
  holds(0, 0);
  EXPECT_THAT(after(300ms), IsEmpty());
}

TEST_F(DispatcherScript, AnOwnerThatIsKnownToBeSlowIsPassedOver) {
  quote(0, {.train_time = 3s});
  quote(2, {.train_time = 600ms});
  read_out(0);
  EXPECT_THAT(after(0s), ElementsAre("builder-2: build train 0"));
}

TEST_F(DispatcherScript, ASlowQuoteIsForgottenSoThatItsBuilderIsTriedAgain) {
  quote(0, {.train_time = 3s});
  EXPECT_THAT(after(11s), IsEmpty());
  read_out(0);
  EXPECT_THAT(after(0s), ElementsAre("builder-0: build train 0"));
}

TEST_F(DispatcherScript, AnUnansweredOfferGoesToTheNextBuilder) {
  read_out(0);
  EXPECT_THAT(after(300ms), ElementsAre("builder-0: build train 0"));
  EXPECT_THAT(after(kTick), ElementsAre("builder-1: build train 0"));
}

TEST_F(DispatcherScript, SilenceVoidsAPromise) {
  read_out(0);
  pulls(0, 0, 600ms);
  falls_silent(0);
  EXPECT_THAT(after(300ms), ElementsAre("builder-0: build train 0"));
  EXPECT_THAT(after(kTick), ElementsAre("builder-1: build train 0"));
  EXPECT_EQ(dispatcher.takeovers(), 1U);
}

TEST_F(DispatcherScript, ABrokenLinkVoidsAPromiseAtOnce) {
  read_out(0);
  holds(0, 0);
  unlink(0);
  EXPECT_THAT(after(kTick), ElementsAre("builder-0: build train 0", "builder-1: build train 0"));
}

TEST_F(DispatcherScript, ASlowBuilderIsRacedAndDismissedOnlyOnceItHasBeenOvertaken) {
  read_out(0);
  pulls(0, 0, 5s, 1);
  EXPECT_THAT(after(200ms), ElementsAre("builder-0: build train 0", "builder-1: build train 0"));
  pulls(1, 0, 600ms);
  EXPECT_THAT(after(100ms), IsEmpty());
  pulls(1, 0, 450ms, 1);
  EXPECT_THAT(after(0s), ElementsAre("builder-0: surplus for train 0"));
}

TEST_F(DispatcherScript, AnAttemptThatWaitsForItsLastModuleIsJudgedByItsProgress) {
  read_out(0);
  pulls(0, 0, 20ms, kModules - 1);
  stalls(0, 0, 1s);
  EXPECT_THAT(after(0s), ElementsAre("builder-0: build train 0", "builder-1: build train 0"));
}

TEST_F(DispatcherScript, ARaceSettlesOnceEachBuilderHasLostIt) {
  read_out(0);
  pulls(0, 0, 60s, 1);
  EXPECT_THAT(after(0s), ElementsAre("builder-0: build train 0"));
  for (unsigned builder = 1; builder < 4; ++builder) {
    EXPECT_THAT(after(200ms), ElementsAre(fmt::format("builder-{}: build train 0", builder)));
    pulls(builder, 0, 200s);
    EXPECT_THAT(after(0s), ElementsAre(fmt::format("builder-{}: surplus for train 0", builder)));
    gives_up(builder, 0);
  }
  EXPECT_THAT(after(30s), IsEmpty());
}

TEST_F(DispatcherScript, OtherModulesOfferOnlyIfModule0FindsNoBuilder) {
  module = 1;
  read_out(0);
  read_out(1);
  EXPECT_THAT(after(50ms), IsEmpty());
  claim(2, 1, {.finish = 600ms});
  EXPECT_THAT(after(0s), ElementsAre("builder-2: pull train 1"));
  pulls(2, 1, 600ms);
  EXPECT_THAT(after(200ms), ElementsAre("builder-0: build train 0"));
}

TEST_F(DispatcherScript, WhileTheBufferHasRoomOnlyAStragglerIsCopied) {
  read_out(0);
  pulls(0, 0, 600ms);
  EXPECT_THAT(after(600ms), ElementsAre("builder-0: build train 0"));
  holds(0, 0);
  EXPECT_THAT(after(1200ms), IsEmpty());
  EXPECT_THAT(after(100ms), ElementsAre("builder-1: copy train 0"));
}

TEST_F(DispatcherScript, NobodyIsRacedWhenAllAreAsSlow) {
  for (unsigned builder = 0; builder < 4; ++builder) quote(builder, {.train_time = 3s});
  read_out(0);
  pulls(0, 0, 3s);
  EXPECT_THAT(after(3s), ElementsAre("builder-0: build train 0"));
}

TEST_F(DispatcherScript, ATrainWaitsUntilABuilderCanPromiseIt) {
  for (unsigned builder = 0; builder < 4; ++builder) {
    quote(builder, {.backlog = builder == 2 ? 1.5F : 2.F, .unstored = 2, .train_time = 1s});
  }
  read_out(0);
  EXPECT_THAT(after(450ms), IsEmpty());
  EXPECT_THAT(after(100ms), ElementsAre("builder-2: build train 0"));
}

TEST_F(DispatcherScript, ASecondBuilderStandsByWithACopyAndLeadsWhenTheFirstDies) {
  fill_buffer_with(buffer.slots() - 1);
  read_out(0);
  holds(0, 0);
  EXPECT_THAT(after(500ms), ElementsAre("builder-0: build train 0"));
  std::vector<std::string> sent;
  for (unsigned tick = 0; tick < 100 && sent.empty(); ++tick) sent = after(kTick);
  EXPECT_THAT(sent, ElementsAre("builder-1: copy train 0"));
  holds(1, 0, Stage::storing, true);
  EXPECT_THAT(after(0s), ElementsAre("builder-1: standby for train 0"));
  EXPECT_THAT(after(400ms), ElementsAre("builder-1: second for train 0")) << "the first is late";
  unlink(0);
  EXPECT_THAT(after(0s), ElementsAre("builder-1: lead for train 0"));
}

TEST_F(DispatcherScript, AStoredTrainIsBuiltAgainOnlyIfVerdictsCanBeWritten) {
  read_out(0);
  holds(0, 0, Stage::stored);
  catalog_works = false;
  EXPECT_THAT(after(10s), ElementsAre("builder-0: build train 0"));
  catalog_works = true;
  EXPECT_THAT(after(800ms), IsEmpty());
  EXPECT_THAT(after(200ms),
              ElementsAre("builder-0: build train 0", "builder-0: train 0 is stored"));
}

TEST_F(DispatcherScript, AFullBufferFirstLetsGoOfWhatTwoBuildersHold) {
  for (unsigned train = 0; train < buffer.slots(); ++train) read_out(train);
  holds(1, 1);
  holds(2, 2);
  holds(3, 2, Stage::storing, true);
  const auto is_gone = [&](unsigned train) {
    return buffer.find(key(train))->state == Fragment::State::gone;
  };
  read_out(buffer.slots());
  EXPECT_TRUE(is_gone(2) && !is_gone(1));
  read_out(buffer.slots() + 1);
  EXPECT_TRUE(is_gone(1) && !is_gone(0));
  EXPECT_EQ(buffer.find(key(1))->why_gone.reason, Reason::no_builder);
  dispatcher.on_link(1, false);
  EXPECT_EQ(buffer.find(key(1))->why_gone.reason, Reason::builder_died);
}

}  // namespace
}  // namespace trainline

// One front-end, alone. The test plays its source, its builders and the catalog, and checks what
// it says. Every message is printed.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <atomic>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "base/crc.h"
#include "frontend/frontend.h"
#include "sim/random.h"
#include "sim/show.h"

namespace trainline::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Pixels = std::vector<std::uint16_t>;

constexpr Shape kShape{.modules = 1, .frames = 8, .rows = 128, .cols = 256};
constexpr RunId kRun{1};
constexpr NodeId kBuilder{Role::builder, 0};

enum class Look : std::uint8_t { calm, noise };

Pixels frame_of(TrainId train, unsigned position, Look look = Look::calm) {
  Random random(mix(raw(train)) + position);
  Pixels pixels(kShape.frame_pixels());
  for (std::uint16_t& pixel : pixels) pixel = 5000 + random.below(look == Look::calm ? 4 : 65536);
  return pixels;
}

// Hardware, as the front-end sees it: it pushes, and knows nothing of runs.
class Hardware final : public Source {
 public:
  explicit Hardware(Intake*& intake) : intake_(intake) {}
  void start(Intake& intake, const Demand& /*demand*/) override { intake_ = &intake; }

 private:
  Intake*& intake_;
};

class FrontendScript : public testing::Test, private Host {
 protected:
  FrontendScript() {
    config_.detector.shape = kShape;
    config_.detector.buffer = 400ms;
    config_.hall.builders = 1;
    frontend_.emplace(static_cast<Host&>(*this), config_,
                      Feed{std::make_unique<Hardware>(intake), [this](auto task) {
                             const std::scoped_lock lock(mutex_);
                             posted_.push_back(std::move(task));
                           }});
    frontend_->on_link(kBuilder, true);
  }

  void commit(const Command& command) {
    fmt::print("catalog: {}\n", show(command));
    const CatalogEntry entry{catalog_.history(), catalog_.index() + 1,
                             encode_entry({catalog_.index() + 1, {command}})};
    catalog_.apply(entry.entry);
    frontend_->on_message(control_node(0), entry, {});
    wait(0s);
  }
  void start_run(bool dark = false) {
    RunSettings settings{.shape = kShape, .beat = config_.detector.beat};
    settings.dark = dark;
    settings.builders = 1;
    settings.storage = 3;
    commit(StartRun{1, settings, first, first + 99});
  }

  void push_frame(TrainId train, unsigned position, Look look = Look::calm) {
    const Slot slot = intake->take_slot().value();
    std::ranges::copy(std::as_bytes(std::span<const std::uint16_t>(
                          frame_of(train, position % kShape.frames, look))),
                      slot.bytes.data());
    intake->commit(slot, train, position, 1);
  }
  // At its trigger.
  void push(TrainId train, Look look = Look::calm) {
    wait(std::max(Duration{}, config_.detector.beat.trigger_of(train) - wall()));
    for (unsigned position = 0; position < kShape.frames; ++position)
      push_frame(train, position, look);
    wait(0s);
  }

  void wait(Duration time) {
    elapsed_ += time;
    std::vector<std::function<void()>> tasks;
    {
      const std::scoped_lock lock(mutex_);
      tasks.swap(posted_);
    }
    for (const auto& task : tasks) task();
    frontend_->on_tick();
    finish_jobs();
  }
  // The newest goes first.
  void finish_jobs() {
    while (has_cores && !jobs_.empty()) {
      const auto [work, done] = std::move(jobs_.back());
      jobs_.pop_back();
      work();
      done(nullptr);
    }
  }
  void say(const Message& message) {
    fmt::print("builder-0 -> frontend-0: {}\n", show(message));
    frontend_->on_message(kBuilder, message, {});
  }

  // Those of this kind that the front-end has sent since they were last asked for.
  template <class Kind>
  std::vector<std::pair<Kind, Bytes>> heard() {
    std::vector<std::pair<Kind, Bytes>> found;
    std::erase_if(sent_, [&](const auto& entry) {
      const auto* message = std::get_if<Kind>(&entry.first);
      if (message != nullptr) found.emplace_back(*message, entry.second);
      return message != nullptr;
    });
    return found;
  }
  std::vector<std::uint64_t> offered() {
    std::set<std::uint64_t> trains;
    for (const auto& [offer, payload] : heard<Offer>()) {
      offers_[offer.train.train] = offer;
      trains.insert(offer.train.train - first);
    }
    return {trains.begin(), trains.end()};
  }
  // Why the front-end cannot give this fragment.
  Reason lack_of(TrainId train) {
    heard<Lack>();
    say(Claims{.claims = {{.train = {kRun, train}}}});
    say(Pull{{kRun, train}, 0, 1});
    heard<FragmentData>();
    const auto lacks = heard<Lack>();
    return lacks.empty() ? Reason::none : lacks.front().first.reason;
  }
  // Whether an offered fragment, once pulled and decoded, has the frames that were pushed.
  bool arrives_intact(TrainId train, Look look = Look::calm) {
    const Offer& offer = offers_.at(train);
    say(Pull{{kRun, train}, 0, offer.size});
    IncomingFragment fragment({train, 0, kShape, kShape.frames}, offer.summary.size,
                              offer.summary.crc, offer.size);
    auto progress = IncomingFragment::Progress::more;
    for (const auto& [data, payload] : heard<FragmentData>()) progress = fragment.add(payload);
    if (progress != IncomingFragment::Progress::whole) return false;
    const ModulePiece piece = fragment.take().at(0);
    Pixels stored(kShape.frame_pixels());
    return std::ranges::all_of(piece.index.chunks, [&](const Chunk& chunk) {
      return decode_chunk(piece.bytes.span().subspan(chunk.offset, chunk.size), stored) &&
             stored == frame_of(train, chunk.position, look);
    });
  }
  nlohmann::json status() {
    nlohmann::json all = nlohmann::json::object();
    frontend_->describe(all);
    return all;
  }

  Intake* intake = nullptr;
  bool has_cores = true;
  const TrainId first = Beat{}.train_at(WallTime{1'800'000'000s});

 private:
  [[nodiscard]] NodeId self() const override { return frontend_node(0); }
  Instant now() override { return Instant{24h} + elapsed_; }
  WallTime wall() override { return WallTime{1'800'000'000s} + elapsed_; }
  std::uint64_t random() override { return 1; }
  void tick_within(Duration /*wait*/) override {}
  void send(NodeId to, const Message& message, Bytes payload) override {
    if (to != kBuilder) return;
    fmt::print("frontend-0 -> builder-0: {} + {} B\n", show(message), payload.size());
    sent_.emplace_back(message, std::move(payload));
  }
  [[nodiscard]] bool linked(NodeId peer) const override { return peer == kBuilder; }
  void offload(Pool pool, std::function<void()> work, Done done) override {
    EXPECT_EQ(pool, Pool::encode) << "hardware needs no thread of the front-end's";
    jobs_.emplace_back(std::move(work), std::move(done));
  }

  Config config_;
  Catalog catalog_;
  Duration elapsed_{};
  std::mutex mutex_;
  std::vector<std::function<void()>> posted_;
  std::vector<std::pair<Message, Bytes>> sent_;
  std::vector<std::pair<std::function<void()>, Done>> jobs_;
  std::map<TrainId, Offer> offers_;
  std::optional<Frontend> frontend_;
};

TEST_F(FrontendScript, APushedTrainIsOfferedEncodedAndForgottenWithItsVerdict) {
  start_run();
  push(first);
  EXPECT_THAT(offered(), ElementsAre(0));
  EXPECT_LT(status()["packed_bytes"], kShape.fragment_bytes() / 3);
  EXPECT_TRUE(arrives_intact(first));
  commit(Decide{kRun, {.train = first, .outcome = Outcome::lost, .reason = Reason::no_storage}});
  EXPECT_EQ(status()["open_trains"], 0);
  EXPECT_EQ(status()["free_slots"], 4);
}

TEST_F(FrontendScript, FramesMayComeInAnyOrderTwiceAndMixedWithAnotherTrains) {
  start_run();
  wait(100ms);
  for (const unsigned position : {1, 0, 0, 3, 3, 2, 5, 4, 6}) {
    push_frame(first + 1, position);
    push_frame(first, position);
  }
  wait(0s);
  EXPECT_THAT(offered(), IsEmpty());
  push_frame(first, 7);
  push_frame(first + 1, 7);
  wait(0s);
  EXPECT_THAT(offered(), ElementsAre(0, 1));
  EXPECT_TRUE(arrives_intact(first));
  EXPECT_TRUE(arrives_intact(first + 1));
  EXPECT_EQ(status()["bad_readouts"], 0);
}

TEST_F(FrontendScript, ATrainThatIsNotWholeIsLackingAndTheCauseIsNamed) {
  start_run();
  wait(300ms);
  push_frame(first, 0);
  intake->fail_train(first, "lost 3 packets");
  wait(0s);
  EXPECT_THAT(status()["warnings"].dump(), HasSubstr("the detector lost 3 packets for train"));
  push_frame(first + 1, kShape.frames);
  intake->skip_train(first + 2);
  push(first + 4);
  EXPECT_THAT(offered(), ElementsAre(4));
  EXPECT_EQ(lack_of(first), Reason::bad_readout);
  EXPECT_EQ(lack_of(first + 1), Reason::bad_readout);
  EXPECT_EQ(lack_of(first + 2), Reason::overload);
  EXPECT_EQ(lack_of(first + 3), Reason::not_read_out);
  EXPECT_EQ(lack_of(first + 4), Reason::none);
}

TEST_F(FrontendScript, TrainsThatAreNeverFinishedKeepNoSlots) {
  start_run();
  for (unsigned train = 0; train < 30; ++train) {
    for (unsigned position = 1; position < kShape.frames; ++position)
      push_frame(first + train, position);
    wait(100ms);
  }
  push(first + 30);
  EXPECT_THAT(offered(), ElementsAre(30));
  EXPECT_TRUE(arrives_intact(first + 30));
  EXPECT_THAT(status()["warnings"].dump(), HasSubstr("never delivered frame 0"));
}

TEST_F(FrontendScript, ARepeatedOrWildIdCostsNoOtherTrain) {
  start_run();
  push(first);
  push(first, Look::noise);
  EXPECT_THAT(status()["warnings"].dump(), HasSubstr("twice"));
  for (unsigned position = 0; position < kShape.frames; ++position)
    push_frame(first + 90, position);
  wait(0s);
  EXPECT_THAT(status()["warnings"].dump(), HasSubstr("future"));
  EXPECT_EQ(lack_of(first + 1), Reason::none);
  push(first + 1);
  EXPECT_THAT(offered(), ElementsAre(0, 1));
  EXPECT_TRUE(arrives_intact(first));
}

TEST_F(FrontendScript, TrainsThatComeBeforeWordOfTheirRunAreKept) {
  push(first);
  push(first + 1);
  EXPECT_THAT(offered(), IsEmpty());
  start_run();
  EXPECT_THAT(offered(), ElementsAre(0, 1));
  EXPECT_TRUE(arrives_intact(first));
}

TEST_F(FrontendScript, ButNotForADarkRun) {
  push(first);
  start_run(true);
  push(first + 1);
  EXPECT_THAT(offered(), ElementsAre(1));
}

TEST_F(FrontendScript, TheBufferHoldsItsSlotsOfNoise) {
  start_run();
  for (unsigned train = 0; train < 4; ++train) push(first + train, Look::noise);
  EXPECT_EQ(status()["overflows"], 0);
  EXPECT_EQ(status()["free_slots"], 0);
  push(first + 4, Look::noise);
  EXPECT_EQ(status()["overflows"], 1);
}

TEST_F(FrontendScript, AndTwiceAsManyFragmentsThatShrink) {
  start_run();
  for (unsigned train = 0; train < 8; ++train) push(first + train);
  EXPECT_EQ(status()["overflows"], 0);
  EXPECT_EQ(offered().size(), 8U);
  EXPECT_TRUE(arrives_intact(first));
}

TEST_F(FrontendScript, ATrainThatWaitsForACoreIsNotCalledLacking) {
  start_run();
  has_cores = false;
  for (unsigned train = 0; train < 3; ++train) push(first + train);
  const Claims claims{.claims = {{.train = {kRun, first}, .lease = 1s}}};
  say(claims);  // The first is answered by the offer.
  say(claims);
  EXPECT_EQ(heard<Later>().size(), 1U);
  EXPECT_THAT(heard<Lack>(), IsEmpty());
  EXPECT_EQ(status()["open_trains"], 3);
  has_cores = true;
  wait(0s);
  EXPECT_THAT(offered(), ElementsAre(0, 1, 2));
  for (unsigned train = 0; train < 3; ++train) EXPECT_TRUE(arrives_intact(first + train));
}

TEST_F(FrontendScript, WithNoCoreAtAllTheOldestTrainsThatWaitAreShed) {
  start_run();
  has_cores = false;
  const unsigned begun = trainline::Host::kMostEncoders;
  for (unsigned train = 0; train < begun + 7; ++train) push(first + train);
  EXPECT_EQ(status()["open_trains"], begun + 7);
  EXPECT_EQ(lack_of(first + begun + 1), Reason::overload);
  EXPECT_EQ(lack_of(first + begun + 2), Reason::none);
}

TEST_F(FrontendScript, BetweenRunsTheLiveViewGetsATrainsFirstFrames) {
  push(first);
  say(Peek{first, 2});
  say(Peek{first + 1, 2});
  EXPECT_EQ(heard<PeekData>().size(), 1U);
  push(first + 1);
  const auto [data, payload] = heard<PeekData>().at(0);
  ASSERT_EQ(payload.size(), 2 * kShape.frame_bytes());
  EXPECT_EQ(data.crc, crc32c(payload.span()));
  const Pixels second = frame_of(first + 1, 1);
  EXPECT_TRUE(std::ranges::equal(payload.span().last(kShape.frame_bytes()),
                                 std::as_bytes(std::span(second))));
}

TEST_F(FrontendScript, ASourceMayHaveAThreadOfItsOwn) {
  start_run();
  wait(300ms);
  std::atomic<bool> done = false;
  const std::jthread source([&] {
    for (unsigned frame = 0; frame < 4 * kShape.frames; ++frame) {
      push_frame(first + frame / kShape.frames, frame % kShape.frames);
    }
    done = true;
  });
  while (!done) wait(0s);
  wait(0s);
  EXPECT_THAT(offered(), ElementsAre(0, 1, 2, 3));
  for (unsigned train = 0; train < 4; ++train) EXPECT_TRUE(arrives_intact(first + train));
}

}  // namespace
}  // namespace trainline::sim

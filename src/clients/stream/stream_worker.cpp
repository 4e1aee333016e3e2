#include "stream/stream_worker.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "base/crc.h"
#include "catalog/ledger_row.h"

namespace trainline {
namespace {

constexpr Duration kBusyTick = 5ms;
constexpr Duration kRestingTick = 20ms;
constexpr std::size_t kMostSightings = 4096;
// How long it puts off joining for each thing that its first train may need.
constexpr Duration kBuildersPatience = 1s;
constexpr Duration kDevicesPatience = 3s;
constexpr Duration kConstantsPatience = 30s;
constexpr Duration kCurrentValues = 500ms;  // Values that are in up to this long ago are flowing.

std::vector<std::uint32_t> hits_and_unmeasured(const LiveTrain& live) {
  std::vector<std::uint32_t> positions;
  for (std::uint32_t at = 0; at < live.frames; ++at) {
    const bool is_judged = live.result && live.result->by_frame.is_judged(at);
    if (!is_judged || std::ranges::binary_search(live.hits, at)) positions.push_back(at);
  }
  return positions;
}

}  // namespace

StreamWorker::StreamWorker(Host& host, const Config& config, ReadingSource& devices,
                           StreamOptions options, Hooks hooks)
    : host_(host),
      config_(config),
      devices_(devices),
      options_(std::move(options)),
      hooks_(std::move(hooks)),
      session_(host, config, {}),
      feed_(host, config,
            {.group = crc32c(std::as_bytes(std::span(*options_.group))),
             .on_built = std::bind_front(&StreamWorker::note, this),
             .on_tick = [this](unsigned builders) { builders_ = builders; }}),
      constants_(host, session_.catalog(), session_.reader(), &cache_, config.detector.shape,
                 ModuleSet::first(config.detector.shape.modules)),
      fetcher_(host, session_.receiver(), session_.reader()) {
  session_.perform({session_.sync(options_.timeout)}, [this] { prepare_memory(); });
}

void StreamWorker::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (const auto* deal = std::get_if<StreamDeal>(&message); deal != nullptr && seat_) {
    if (!deal->refusal.empty()) {
      if (!seat_->has_joined()) throw ClientError(ClientError::Kind::refused, deal->refusal);
      return;
    }
    seat_->on_deal(*deal);
    if (seat_->has_joined()) hooks_.on_group(seat_->group());
  } else if (std::holds_alternative<LiveTrain>(message)) {
    feed_.on_message(from, message, payload);
  } else {
    session_.on_message(from, message, payload);
  }
  advance();
}

void StreamWorker::on_link(NodeId peer, bool up) {
  feed_.on_link(peer, up);
  session_.on_link(peer, up);
  advance();
}

Duration StreamWorker::on_tick() {
  session_.on_tick();
  feed_.on_tick();
  constants_.on_tick(job_ ? job_->dark : RunId{});
  sources_.on_tick();
  values_until_ = devices_.has_devices() ? devices_.advance(hall_time()) : WallTime::max();
  if (!seat_ && is_prepared()) seat_.emplace(host_, config_, *options_.group, options_.max_lag);
  if (seat_) seat_->on_tick();
  if (seat_ && !seat_->has_joined() && session_.cut_off_for() > options_.timeout) {
    throw ClientError(ClientError::Kind::refused, session_.why_cut_off());
  }
  advance();
  return job_ ? kBusyTick : kRestingTick;
}

void StreamWorker::note(NodeId builder, const LiveTrain& live) {
  if (live.run == RunId{}) return;
  sightings_.insert({{live.run, live.train}, {builder, live}});
  if (sightings_.size() > kMostSightings) sightings_.erase(sightings_.begin());
}

// So that the first trains come as quickly as the rest. Hits are too few to matter.
void StreamWorker::prepare_memory() {
  const FrameSelection& selection = options_.frames;
  const Shape& shape = config_.detector.shape;
  std::size_t frames = selection.only_hits ? 0 : shape.frames;
  if (selection.pulses) frames = std::min(frames, selection.pulses->size());
  const auto touch = [this, frames, shape] {
    arrays_.prepare(frames * live_frame_bytes(shape));
    std::vector<Bytes> pieces(shape.modules);  // They are recycled. Frames shrink to about half.
    for (Bytes& piece : pieces) {
      piece = Bytes::allocate(shape.fragment_bytes() / 2, Bytes::Use::direct_io);
      std::ranges::fill(piece.span(), std::byte{});
    }
  };
  host_.offload(Host::Pool::compute, touch,
                [this](const std::exception_ptr& /*error*/) { has_memory_ = true; });
}

bool StreamWorker::is_prepared() {
  const Duration age = host_.now() - born_;
  return has_memory_ && (builders_ >= config_.hall.builders || age > kBuildersPatience) &&
         (values_until_ > hall_time() - kCurrentValues || age > kDevicesPatience) &&
         (constants_.is_done() || age > kConstantsPatience);
}

void StreamWorker::leave(bool unused, std::function<void()> done) {
  if (on_left_) return;
  if (!seat_ || !seat_->holds_train()) return done();
  unused || seat_->is_taking() ? seat_->fail() : seat_->confirm();
  on_left_ = std::move(done);
  leaves_by_ = host_.now() + kStreamLease;
}

void StreamWorker::advance() {
  if (!seat_) return;
  if (on_left_) {
    if (!seat_->holds_train() || host_.now() > leaves_by_) on_left_();
    return;
  }
  if (const std::optional<std::uint64_t> skipped = seat_->collect()) {
    std::vector<StreamedTrain> trains;
    for (TrainRenderer::Order& order : job_->trains) trains.push_back(std::move(order.train));
    trains.front().skipped = *skipped;
    const Duration waited = hall_time() - std::exchange(job_, {})->saved_at;
    hooks_.on_trains(std::move(trains), options_.max_lag - std::max(waited, 0ns));
  }
  const std::optional<GroupSeat::Dealt>& dealt = seat_->dealt();
  if (job_ && (!dealt || dealt->key != job_->key)) job_.reset();
  if (!dealt || !seat_->is_asking()) return;
  const Run* run = session_.catalog().find(dealt->key.run);
  if (run == nullptr) {
    // Unless it has been deleted, this worker's catalog is behind the dealer's.
    if (dealt->key.run <= session_.catalog().newest_run()) seat_->fail();
    return;
  }
  if (!job_) begin(*run, *dealt);
  if (job_->phase < Job::Phase::rendered) sources_.advance();
  if (job_->phase == Job::Phase::fetching) render(*run);
  if (job_->phase == Job::Phase::rendered) finish(*run);
  // Until it is taken, it goes to another worker if this one dies.
  if (job_->phase == Job::Phase::ready && hooks_.offer()) seat_->take();
  if (job_->phase == Job::Phase::failed) seat_->fail();
}

void StreamWorker::begin(const Run& run, const GroupSeat::Dealt& dealt) {
  const RunSettings& settings = run.settings;
  const Verdict& verdict = dealt.verdict;
  job_ = std::make_shared<Job>(Job{.key = dealt.key, .saved_at = verdict.decided_at});
  // Raw frames get the constants with which their builder measured them. A result that only
  // counts saturated pixels names none.
  RunId measured_with{};
  for (const LedgerRow& row : rows_of(verdict, run.step())) {
    if (row.good().empty() || row.train < dealt.key.train) continue;
    job_->trains.push_back(
        {.train = {.key = {run.id, row.train},
                   .triggered = trigger_time(settings, row),
                   .missing = ModuleSet::first(settings.shape.modules) - row.good()},
         .offset = row.offset});
    if (row.result && measured_with == RunId{}) measured_with = row.result->dark_run;
  }
  job_->dark = settings.needs_constants() ? settings.dark_run
               : measured_with != RunId{} ? measured_with
                                          : constants_.newest_loaded();
  const auto refuse = [&](std::string_view cause) {
    job_->phase = Job::Phase::failed;
    job_->dark = {};
    hooks_.on_unusable(
        {ClientError::Kind::bad_request, fmt::format("run {} {}", raw(run.id), cause)});
  };
  if (settings.shape != config_.detector.shape) {
    return refuse("is of another detector than this program's configuration describes");
  }
  // Of a device's changes, the worker has kept only the last in each of its own periods.
  if (devices_.has_devices() && settings.beat.period != config_.detector.beat.period) {
    return refuse("has another train rate than this program's configuration; connect again");
  }
  if (job_->dark == RunId{} && settings.shape.takes_constants()) {
    return refuse("has no constants, so it cannot be calibrated; take a dark run first");
  }
  if (settings.gains_misfit) {
    return refuse(
        "has no gains for its wavelength, or no wavelength or processing.adu_per_photon, so it "
        "cannot be calibrated");
  }

  std::vector<NodeId> builders = find_builders(run, verdict);
  const auto has_hits = [](const TrainRenderer::Order& it) { return it.hits.has_value(); };
  const bool can_select = !job_->trains.empty() && (!options_.frames.only_hits ||
                                                    std::ranges::all_of(job_->trains, has_hits));
  job_->phase = can_select ? Job::Phase::fetching : Job::Phase::failed;
  fetcher_.begin(run.range_of(verdict.train), verdict, std::move(builders));
  sources_.begin(run, job_->trains);
  host_.tick_within(kBusyTick);
}

// Those that have told of the attempt. It also notes the hits that they found.
std::vector<NodeId> StreamWorker::find_builders(const Run& run, const Verdict& verdict) {
  std::vector<NodeId> builders;
  const ModuleSet all = ModuleSet::first(run.settings.shape.modules);
  for (TrainRenderer::Order& order : job_->trains) {
    const auto [first, last] = sightings_.equal_range(order.train.key);
    for (const auto& [builder, live] : std::ranges::subrange(first, last) | std::views::values) {
      if (live.modules != all - order.train.missing ||
          live.tuning != run.tuning_of(order.train.key.train, verdict.attempt))
        continue;
      if (std::ranges::count(builders, builder) == 0) builders.push_back(builder);
      order.hits = hits_and_unmeasured(live);
    }
  }
  return builders;
}

void StreamWorker::render(const Run& run) {
  const TrainFetcher::Progress progress = fetcher_.advance();
  const Run* dark = session_.catalog().find(job_->dark);
  if (progress == TrainFetcher::Progress::failed || (dark == nullptr && job_->dark != RunId{})) {
    job_->phase = Job::Phase::failed;
    return;
  }
  const std::vector<Piece>* constants = constants_.find(job_->dark);
  if (!renderer_ || !renderer_->suits(run.id, job_->dark)) {
    if (dark != nullptr && constants == nullptr) return;
    renderer_ = dark == nullptr ? std::make_shared<TrainRenderer>(run)
                                : std::make_shared<TrainRenderer>(run, *dark, *constants);
  }
  if (progress != TrainFetcher::Progress::whole) return;
  job_->phase = Job::Phase::rendering;
  const auto trains = std::make_shared<std::vector<TrainRenderer::Order>>(job_->trains);
  host_.offload(
      Host::Pool::compute,
      [this, trains, renderer = renderer_, pieces = fetcher_.take()] {
        renderer->render(pieces, options_.frames, options_.threads, arrays_, *trains);
      },
      [this, trains, job = job_](const std::exception_ptr& error) {
        job->trains = std::move(*trains);
        job->phase = error ? Job::Phase::failed : Job::Phase::rendered;
        advance();
      });
}

void StreamWorker::finish(const Run& run) {
  if (values_until_ < job_->trains.back().train.triggered) return;
  // The trains behind it have waited nearly as long, and would be skipped after `max_lag`.
  if (!sources_.advance() && hall_time() < job_->saved_at + options_.max_lag * 4 / 5) return;
  sources_.add_to(job_->trains);
  for (TrainRenderer::Order& order : job_->trains) {
    StreamedTrain& train = order.train;
    train.values = devices_.sample(run.settings.beat.from(Anchor{train.key.train, train.triggered}),
                                   train.key.train, train.key.train);
  }
  job_->phase = Job::Phase::ready;
}

}  // namespace trainline

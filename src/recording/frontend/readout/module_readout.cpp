#include "frontend/readout/module_readout.h"

#include <algorithm>
#include <iterator>

#include "frontend/readout/clock_numbering.h"
#include "frontend/readout/detector_numbering.h"

namespace trainline {
namespace {

constexpr std::size_t kMostAbsent = 20'000;  // More than the coordinator decides at once.

// Until storage has been asked, such a run ends when the control nodes reckon that the hall came
// back. This node may have started earlier, and one new train would fix the run's end there.
bool is_abandoned(const Run& run, Duration patience) {
  const Beat& beat = run.settings.beat;
  return run.end_cause == EndCause::hall_down && run.last &&
         beat.trigger_of(run.newest_decided) + patience < beat.trigger_of(*run.last);
}

std::unique_ptr<Numbering> numbering_for(const Numbering::Parts& parts) {
  if (parts.detector.gives_train_ids()) return std::make_unique<DetectorNumbering>(parts);
  return std::make_unique<ClockNumbering>(parts);
}

}  // namespace

ModuleReadout::ModuleReadout(Host& host, const DetectorConfig& detector, Duration patience,
                             Feed feed, const Catalog& catalog, ModuleRecipes& recipes,
                             FragmentBuffer& buffer, BlockCutter& cutter)
    : host_(host),
      detector_(detector),
      patience_(patience),
      catalog_(catalog),
      buffer_(buffer),
      cutter_(cutter),
      samples_(host, detector.shape),
      demand_{.lacks = [this](TrainKey train) { return packer_.lacks(train); }},
      packer_(
          host, detector, catalog, recipes, buffer, cutter, faults_,
          {.encoded_without_loss = std::bind_front(&WaitingRoom::let_go_of_frames, &waiting_room_),
           .was_announced_too_late =
               std::bind_front(&ModuleReadout::was_announced_too_late, this)}),
      waiting_room_(host, detector, catalog, demand_, buffer, samples_, packer_,
                    [this](const auto&... request) { return numbering_->admit(request...); }),
      numbering_(numbering_for({host, detector, catalog, demand_, state_, clock_, buffer, cutter,
                                faults_, packer_, waiting_room_})),
      intake_(detector, [this, post = std::move(feed.post)] { post([this] { collect(); }); }),
      source_(std::move(feed.source)) {
  if (detector.sends_series()) series_.emplace(detector, catalog, host.now());
  source_->start(intake_, demand_);
}

Duration ModuleReadout::advance() {
  state_demand();
  waiting_room_.advance();
  Duration rest = source_->on_tick();
  if (series_) rest = std::min(rest, take_images(*series_));
  // The source speaks first, so that every train that it calls delivered is then collected.
  const SourceState state = source_->state();
  if (state.behind) packer_.note_behind();
  collect();
  numbering_->advance();
  packer_.probation().advance(host_.now());
  packer_.run();
  state_ = state;
  read_through_ = state.delivered_through.value_or(numbering_->newest_delivered());
  // The last train of a group may never come, and the intake does not announce the others.
  const ReadoutGroup group(detector_);
  return group.trains() > 1 && !demand_.windows.empty() ? std::min(rest, group.time()) : rest;
}

void ModuleReadout::state_demand() {
  const auto& open = catalog_.open_runs(detector_.shape.detector);
  std::erase_if(runs_, [&](const auto& it) {
    if (open.contains(it.first)) return false;
    numbering_->on_closed(it.first);
    return true;
  });
  demand_.windows.clear();
  for (const RunId id : open) {
    const Run& run = *catalog_.find(id);
    const auto [known, is_news] = runs_.try_emplace(
        id, OpenRun{numbering_->newest_triggered(), is_abandoned(run, patience_)});
    const bool is_wanted = is_ours(run.settings) && !known->second.is_abandoned;
    if (is_news) numbering_->on_opened(run, is_wanted);
    if (!is_wanted) continue;
    if (is_news) waiting_room_.note_change();
    demand_.windows.push_back({id, run.first, run.last.value_or(TrainId{UINT64_MAX}),
                               run.settings.dark, run.settings.pulses});
  }
  // After a jump backwards two runs may have the same IDs, and they are then the newer run's.
  intake_.set_windows({demand_.windows.rbegin(), demand_.windows.rend()});
  demand_.samples = samples_.wanted();
  demand_.clock_correction = clock_.correction();
  demand_.hall_overloaded = host_.now() - overloaded_at_ < detector_.buffer;
}

bool ModuleReadout::is_ours(const RunSettings& run) const {
  return run.shape == detector_.shape && run.beat.period == detector_.beat.period &&
         run.beat.step == detector_.beat.step && run.identified_by == detector_.identified_by();
}

// It takes no more than can be encoded and kept, since the detector can keep the rest.
Duration ModuleReadout::take_images(SeriesIntake& series) {
  const std::size_t fitting = (std::min(buffer_.free_slots(), buffer_.slots()) + 1) / 2;
  const std::size_t room =
      takes_images_ ? fitting - std::min(fitting, packer_.trains_to_encode()) : 0;
  for (auto& [key, train, arrived, is_time_doubtful] :
       series.advance(*source_, room, {host_.now(), clock_.now()})) {
    packer_.add(
        key, std::move(train),
        {.triggered_at = arrived, .is_time_doubtful = is_time_doubtful || clock_.is_doubtful()});
  }
  return series.rest();
}

void ModuleReadout::collect() {
  for (auto& delivery : intake_.collect()) numbering_->take(std::move(delivery));
  packer_.run();
}

void ModuleReadout::on_peek(NodeId builder, const Peek& peek) {
  if (!catalog_.open_runs(detector_.shape.detector).empty()) return samples_.refuse(builder, peek);
  samples_.add(builder, peek);
  if (series_) return samples_.answer(peek.train, series_->take_sample(peek.frames), {});
  waiting_room_.on_peek(peek.train);
  host_.tick_within({});
}

void ModuleReadout::on_claim(TrainKey block) {
  waiting_room_.on_claim(block);
  packer_.run();
}

std::optional<WhyGone> ModuleReadout::why_passed(TrainKey train) const {
  return has_passed(train) ? std::optional(account_of(why_absent(train))) : std::nullopt;
}

bool ModuleReadout::has_passed(TrainKey train) const {
  if (!runs_.contains(train.run) || packer_.is_on_its_way(train)) return false;
  if (std::ranges::count(demand_.windows, train.run, &Demand::Window::run) == 0) return true;
  return series_ ? series_->has_passed(train) : numbering_->has_passed(train, read_through_);
}

ReadoutFault ModuleReadout::why_absent(TrainKey train) const {
  if (series_) return series_->why_absent(train);
  if (shedding()) return {Reason::overload};
  if (auto fault = numbering_->shown_fault(train.train)) return *fault;
  for (const TrainSpan& span : unread()) {
    if (span.first <= train.train && train.train <= span.last) return {span.dropped};
  }
  return numbering_->likely_fault(train);
}

std::vector<TrainSpan> ModuleReadout::unread() const {
  std::vector<TrainSpan> spans;
  if (series_) return spans;
  for (const auto& [first, last] : state_.shed) spans.push_back({first, last, Reason::overload});
  TrainId known_through = numbering_->started_after();
  for (const auto& [id, open] : runs_) {
    const Run* run = catalog_.find(id);
    if (run == nullptr) continue;
    const TrainId first = std::max(run->undecided, numbering_->started_after() + 1);
    const TrainId end = run->last.value_or(TrainId{UINT64_MAX});
    const TrainId last = std::min(open.heard_after, end);
    known_through = std::max(known_through, end);
    if (first <= last && !numbering_->has_left(id))
      spans.push_back({first, last, Reason::run_unknown});
  }
  // If there is a later run, it has still not heard of it.
  if (known_through < read_through_) {
    spans.push_back({known_through + 1, read_through_, Reason::run_unknown});
  }
  return spans;
}

std::vector<std::pair<TrainId, ReadoutFault>> ModuleReadout::absent_trains() {
  std::vector<std::pair<TrainId, ReadoutFault>> absent;
  for (const auto& [id, so_far] : progress()) {
    const Run* run = catalog_.find(id);
    if (run == nullptr || !runs_.contains(id)) continue;
    const TrainId last =
        std::min(run->last.value_or(kNoHorizon),
                 series_ ? so_far.through : std::max(so_far.through, run->newest_decided));
    const auto is_known = [&](TrainId train) {
      return !run->contains(train) || run->has_verdict(train) || buffer_.knows({run->id, train}) ||
             cutter_.standing_of({run->id, train}) || packer_.is_on_its_way({run->id, train});
    };
    OpenRun& open = runs_.at(id);
    std::erase_if(open.absent, is_known);
    TrainId& next = open.unexamined;
    for (next = std::max(next, run->undecided); next <= last && open.absent.size() < kMostAbsent;
         next = next + run->step()) {
      if (!is_known(next)) open.absent.push_back(next);
    }
    for (const TrainId train : open.absent) absent.emplace_back(train, why_absent({id, train}));
  }
  return absent;
}

// It came before the word of its run, which had by then gone on for longer than the buffer lasts.
bool ModuleReadout::was_announced_too_late(TrainKey train) const {
  const Run* run = catalog_.find(train.run);
  const auto open = runs_.find(train.run);
  if (run == nullptr || open == runs_.end()) return false;
  const TrainId heard_after = open->second.heard_after;
  return train.train <= heard_after &&
         (heard_after - run->first) / run->step() >= detector_.slots();
}

std::optional<Sending> ModuleReadout::sending() const {
  return series_ ? series_->sending({host_.now(), clock_.now()}) : numbering_->sending();
}

std::map<RunId, RunProgress> ModuleReadout::progress() const {
  return series_ ? series_->progress() : numbering_->progress();
}

std::string ModuleReadout::complaint() {
  std::string cause = source_->figures().complaint;
  if (cause.empty()) cause = numbering_->complaint();
  return cause.empty() ? cause : "the detector " + cause;
}

std::vector<std::string> ModuleReadout::warnings() {
  std::vector<std::string> found = source_->figures().warnings;
  if (std::string cause = complaint(); !cause.empty())
    found.insert(found.begin(), std::move(cause));
  std::ranges::move(numbering_->warnings(), std::back_inserter(found));
  if (std::optional<std::string> fault = faults_.warning()) found.push_back(std::move(*fault));
  if (series_) std::ranges::move(series_->warnings(host_.now()), std::back_inserter(found));
  if (stalled()) found.emplace_back("the detector does not finish its readout");
  return found;
}

}  // namespace trainline

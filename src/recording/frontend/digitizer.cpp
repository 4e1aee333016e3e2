#include "frontend/digitizer.h"

#include <fmt/core.h>

namespace trainline {
namespace {

constexpr Duration kWarnFor = 60s;

}  // namespace

Digitizer::Digitizer(Host& host, const DetectorConfig& detector, Feed feed, const Catalog& catalog,
                     const ReferenceLoader& references, FragmentBuffer& buffer, Finished finished)
    : host_(host),
      detector_(detector),
      catalog_(catalog),
      references_(references),
      buffer_(buffer),
      finished_(std::move(finished)),
      samples_(host, detector.shape),
      demand_{.lacks = [this](TrainKey train) { return lacks(train); }},
      intake_(detector, host.self().index,
              [this, post = std::move(feed.post)] { post([this] { collect(); }); }),
      source_(std::move(feed.source)) {
  source_->start(intake_, demand_);
}

Duration Digitizer::advance() {
  state_demand();
  sort_strays();
  const Duration rest = source_->on_tick();
  // The source speaks first, so that every train that it calls delivered is then collected.
  const SourceState state = source_->state();
  if (state.behind) behind_at_ = host_.now();
  collect();
  state_ = state;
  const TrainId too_old = detector_.beat.train_at(host_.wall() - detector_.buffer);
  read_through_ = state.delivered_through.value_or(std::max(newest_delivered_, too_old));
  return rest;
}

void Digitizer::on_peek(NodeId builder, const Peek& peek) {
  if (!catalog_.open_runs().empty()) return samples_.refuse(builder, peek);
  samples_.add(builder, peek);
  for (const Delivery& stray : strays_) samples_.answer(stray.train, stray.stream);
  host_.tick_within({});
}

bool Digitizer::has_passed(TrainKey train) const {
  if (!known_runs_.contains(train.run)) return false;
  const bool is_ours = std::ranges::count(demand_.windows, train.run, &Demand::Window::run) != 0;
  return !is_ours || train.train <= read_through_;
}

std::vector<std::string> Digitizer::warnings() {
  std::vector<std::string> found;
  if (host_.now() - last_fault_at_ < kWarnFor) found.push_back(last_fault_);
  if (stalled()) found.emplace_back("the detector does not finish its readout");
  return found;
}

void Digitizer::state_demand() {
  known_runs_ = catalog_.open_runs();
  demand_.windows.clear();
  std::vector<PackingIntake::Plan> plans;
  for (const RunId id : known_runs_) {
    const Run& run = *catalog_.find(id);
    if (run.settings.shape != detector_.shape || run.settings.beat != detector_.beat) continue;
    demand_.windows.push_back(
        {id, run.first, run.last.value_or(TrainId{UINT64_MAX}), run.settings.dark});
    plans.push_back({demand_.windows.back(), references_.for_run(run)});
  }
  intake_.set_plans(std::move(plans));
  demand_.samples = samples_.wanted();
  demand_.hall_overloaded = host_.now() - overloaded_at_ < detector_.buffer;
}

void Digitizer::collect() {
  for (Delivery& delivery : intake_.collect()) take(std::move(delivery));
}

void Digitizer::take(Delivery delivery) {
  const TrainId train = delivery.train;
  // Were it believed, every train up to it would count as missed.
  if (train > detector_.beat.train_at(host_.wall() + detector_.buffer)) {
    return note_fault(train, "gave an ID that lies in the future");
  }
  newest_delivered_ = std::max(newest_delivered_, train);
  if (const std::optional<RunId> run = delivery.run) {
    return take_into_run({*run, train}, std::move(delivery));
  }
  samples_.answer(train, delivery.stream);
  if (delivery.outcome != Delivery::Outcome::whole) return;
  strays_.push_back(std::move(delivery));
  sort_strays();
}

void Digitizer::take_into_run(TrainKey train, Delivery delivery) {
  using Outcome = Delivery::Outcome;
  if (delivery.outcome == Outcome::failed) note_fault(train.train, delivery.cause);
  if (const Fragment* known = buffer_.find(train);
      known != nullptr && known->state != Fragment::State::expected) {
    // Builders may have begun on the first, or have been told that there is none.
    if (delivery.outcome == Outcome::whole && known->state == Fragment::State::present) {
      note_fault(train.train, "delivered frames twice");
    }
    return;
  }
  if (delivery.outcome == Outcome::whole) {
    ++trains_read_;
    packed_bytes_ += delivery.stream.size();
  }
  if (!lacks(train)) return;
  if (delivery.outcome == Outcome::whole) {
    const bool catching_up = host_.now() - behind_at_ < detector_.buffer / 2;
    buffer_.admit(train, std::move(delivery.stream), catching_up);
  } else {
    buffer_.drop(train,
                 delivery.outcome == Outcome::failed ? Reason::bad_readout : Reason::overload);
  }
  finished_(train);
}

// Strays use only the room that fragments leave. A dark run takes none, as the shutter was open.
void Digitizer::sort_strays() {
  const TrainId too_old = detector_.beat.train_at(host_.wall() - detector_.buffer);
  for (auto stray = strays_.begin(); stray != strays_.end();) {
    const auto window = std::ranges::find_if(
        demand_.windows, [&](const Demand::Window& it) { return it.contains(stray->train); });
    if (window == demand_.windows.end() && stray->train > too_old) {
      ++stray;
      continue;
    }
    Delivery delivery = std::move(*stray);
    stray = strays_.erase(stray);
    if (window == demand_.windows.end() || window->shutter_closed) continue;
    const TrainKey train{window->run, delivery.train};
    take_into_run(train, std::move(delivery));
  }
  while (strays_.size() > buffer_.free_slots()) strays_.pop_front();
}

bool Digitizer::lacks(TrainKey train) const {
  const Fragment* known = buffer_.find(train);
  return catalog_.open_runs().contains(train.run) && !catalog_.is_closed(train) &&
         (known == nullptr || known->state == Fragment::State::expected);
}

void Digitizer::note_fault(TrainId train, std::string_view cause) {
  ++bad_readouts_;
  last_fault_ = fmt::format("the detector {} for train {}", cause, raw(train));
  last_fault_at_ = host_.now();
}

}  // namespace trainline

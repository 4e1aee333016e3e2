#include "frontend/readout/train_packer.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "catalog/constants_coverage.h"
#include "catalog/pulse_plan.h"
#include "sources/burst.h"

namespace trainline {
namespace {

// A train that has waited this part of the buffer's time for a core is left for its builder to
// judge.
constexpr int kBehindAfterPart = 4;

// Why these are not the frames of the run's pulses, or would get other cells' offsets. With gain
// stages, any cell has its constants.
std::optional<ReadoutFault> misfit(const RunSettings& run, const Run* dark, unsigned module,
                                   const FramePattern& sent) {
  if (sent.frames != run.frames()) return other_frame_count(run.shape, sent.frames, run.frames());
  if (run.shape.stages() > 1) return std::nullopt;
  for (unsigned at = 0; at < sent.cells.size(); ++at) {
    const unsigned cell = sent.cells[at];
    const Pulse pulse = pulse_at(run.pulses, at);
    const unsigned wanted = !run.pulses.empty() && cell != pulse.cell
                                ? pulse.cell
                                : cell_of_row(run, dark, module, pulse.row).value_or(cell);
    if (cell == wanted) continue;
    return ReadoutFault{
        Reason::wrong_readout,
        fmt::format("sends cell {} for pulse {}, and the run has cell {}", cell, pulse.id, wanted)};
  }
  return std::nullopt;
}

// Why a `photons` run has no count for any pixel of some of these cells, and whether that is so of
// all of them.
std::pair<std::string, bool> uncounted(const RunSettings& run, const Run* dark, unsigned module,
                                       const FrameIntake::ReadTrain& train) {
  if (run.processing != Processing::photons || dark == nullptr) return {};
  const std::vector<unsigned> cells = cells_in_use(run, train.pattern);
  const std::string why = why_counts_are_lost(*dark, module, train.mode, cells, 1);
  if (why.empty()) return {};
  const bool are_all = std::ranges::none_of(cells, [&](const unsigned& cell) {
    return why_counts_are_lost(*dark, module, train.mode, {&cell, 1}, 1).empty();
  });
  return {fmt::format("sends frames that the run has no constants for ({})",
                      why.substr(0, why.find_first_of(".;"))),
          are_all};
}

}  // namespace

TrainPacker::TrainPacker(Host& host, const DetectorConfig& detector, const Catalog& catalog,
                         ModuleRecipes& recipes, FragmentBuffer& buffer, BlockCutter& cutter,
                         ReadoutFaults& faults, Hooks hooks)
    : host_(host),
      detector_(detector),
      catalog_(catalog),
      recipes_(recipes),
      buffer_(buffer),
      cutter_(cutter),
      faults_(faults),
      hooks_(std::move(hooks)),
      probation_(host.self().index, detector.buffer / 5,
                 std::bind_front(&TrainPacker::on_encoded, this)),
      encoding_(host, {.encoder_for = std::bind_front(&TrainPacker::encoder_for, this),
                       .encoded = std::bind_front(&Probation::add, &probation_),
                       .spoiled = std::bind_front(&TrainPacker::on_spoiled, this)}) {}

void TrainPacker::add(TrainKey train, ReadTrain delivery, const Evidence& evidence) {
  using Outcome = ReadTrain::Outcome;
  if (const Run* run = catalog_.find(train.run);
      run != nullptr && delivery.outcome == Outcome::whole) {
    const Run* dark = catalog_.find(run->settings.dark_run);
    std::optional<ReadoutFault> fault =
        misfit(run->settings, dark, host_.self().index, delivery.pattern);
    if (!fault && detector_.gives_train_ids()) {
      const auto [cause, are_all] = uncounted(run->settings, dark, host_.self().index, delivery);
      if (!cause.empty()) faults_.warn(train.train, cause);
      if (are_all) fault = {Reason::wrong_readout, cause};
    }
    if (fault) {
      faults_.warn(train.train, fault->cause);
      std::tie(delivery.outcome, delivery.fault) = std::pair(Outcome::failed, *fault);
    }
  }
  if (delivery.outcome == Outcome::failed) {
    faults_.count();
    if (!detector_.gives_train_ids()) faults_.warn(train.train, delivery.fault.cause);
  }
  const bool is_encoding = is_on_its_way(train);
  if (const auto known = cutter_.standing_of(train);
      is_encoding || (known && !known->may_still_come())) {
    // Builders may have begun on the first, or have been told that there is none.
    if (delivery.outcome == Outcome::whole &&
        (is_encoding || known->state == Fragment::State::present)) {
      faults_.count_and_warn(train.train, "delivered frames twice");
    }
    return;
  }
  if (delivery.outcome == Outcome::whole) ++trains_read_;
  if (!lacks(train)) return;
  if (delivery.outcome == Outcome::whole) {
    encoding_.add(train, std::move(delivery.frames), evidence);
    const std::optional<TrainKey> shed = encoding_.shed_beyond(buffer_.slots() + 1);
    if (!shed) return;
    train = *shed;
  }
  const bool has_failed = delivery.outcome == Outcome::failed;
  cutter_.add_gap(train,
                  has_failed ? faults_.account_of(delivery.fault) : WhyGone{Reason::overload});
}

std::shared_ptr<const ModuleEncoder> TrainPacker::encoder_for(TrainKey train, Duration waited) {
  if (catalog_.is_closed(train)) return nullptr;
  auto encoder = recipes_.encoder_for(train, waited > detector_.buffer / kBehindAfterPart);
  if (encoder && !encoder->recipe().judges) ++unjudged_trains_;
  return encoder;
}

void TrainPacker::on_encoded(TrainKey train, EncodingQueue::Encoded encoded,
                             const Evidence& evidence) {
  encoded_bytes_ += encoded.train.size();
  if (encoded.encoder->recipe().form != Processing::photons) {
    hooks_.encoded_without_loss(train, encoded);
  }
  if (!lacks(train)) return;
  if (detector_.sends_series() &&
      std::ranges::any_of(encoded.train.summary.frames, &FrameSummary::invalid)) {
    const ReadoutFault fault{Reason::bad_readout, "sent an image that does not decode"};
    faults_.count_and_warn(train.train, fault.cause);
    return cutter_.add_gap(train, faults_.account_of(fault));
  }
  const bool catching_up = host_.now() - behind_at_ < detector_.buffer / 2;
  cutter_.add(train, std::move(encoded.train), evidence, catching_up);
  if (catching_up && hooks_.was_announced_too_late(train)) buffer_.note_late_run();
}

void TrainPacker::on_spoiled(TrainKey train) {
  if (!lacks(train)) return;
  const ReadoutFault fault{
      Reason::overload,
      "sent packets that were overwritten before the front-end had time for them"};
  faults_.warn(train.train, fault.cause);
  cutter_.add_gap(train, faults_.account_of(fault));
}

bool TrainPacker::lacks(TrainKey train) const {
  const auto known = cutter_.standing_of(train);
  return catalog_.open_runs(detector_.shape.detector).contains(train.run) &&
         !catalog_.is_closed(train) && !is_on_its_way(train) && (!known || known->may_still_come());
}

bool TrainPacker::is_on_its_way(TrainKey train) const {
  return encoding_.trains().contains(train) || probation_.held().contains(train);
}

std::set<TrainKey> TrainPacker::on_their_way() const {
  const std::set<TrainKey>& encoding = encoding_.trains();
  std::set<TrainKey> trains(encoding.begin(), encoding.end());
  for (const auto& [train, held] : probation_.held()) trains.insert(train);
  return trains;
}

}  // namespace trainline

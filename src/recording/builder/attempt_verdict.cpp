#include "builder/attempt.h"

#include <algorithm>
#include <utility>

#include "catalog/ledger_row.h"

namespace trainline {
namespace {

std::uint32_t frames_in(std::span<const BlockTrain> trains) {
  std::uint32_t all = 0;
  for (const BlockTrain& train : trains) all += train.frames;
  return all;
}

void restate_for_single_train(Verdict& verdict) {
  LedgerRow row = row_of(verdict, 0, 1);
  verdict.result = std::move(row.result);
  verdict.lost_packets = std::move(row.lost_packets);
  verdict.detail = std::move(row.detail);
  verdict.triggered_at = row.triggered_at;
  verdict.time_quality = row.time_quality;
  verdict.shed_frames = row.shed_frames;
  verdict.out_of_step = std::move(row.out_of_step);
  verdict.block = {};
  verdict.results.clear();
}

}  // namespace

void Attempt::check_step_of_modules() {
  if (phase_ > Phase::pulling || !steps_.empty() || evidence_.empty()) return;
  if (const Run* run = context_.catalog.find(train_.run)) evidence_.recall_slips(*run);
  if (!asking_.empty()) return;
  BlockStep::Outcome found = evidence_.check();
  for (const auto& [module, finding] : found.findings) {
    context_.delivery.host.send(frontend_node(module), finding);
  }
  if (found.trains.empty()) return abandon(Reason::none);
  settle(std::move(found.trains));
}

void Attempt::settle(std::vector<TrainStep> steps) {
  steps_ = std::move(steps);
  for (std::uint32_t offset = 0; offset < trains(); ++offset) {
    const TrainStep& step = steps_[offset];
    Assembly& train = assembly_->train(offset);
    if (step.time_quality != TimeQuality::scheduled) train.set_time(step.triggered_at);
    stored_as_.push_back(
        {step.modules.empty() ? 0 : train.frames(), step.triggered_at, step.time_quality});
  }
  label_pieces();
  if (!keeps_all_) return;
  for (const unsigned module : whole_.members()) hand_on(module);
}

void Attempt::label_pieces() {
  delivery_->set_frames(frames_in(stored_as_));
  if (train_.count != 0) {
    return delivery_->set_block({train_.count, stored_as_, missing_.gaps(steps_, true)});
  }
  delivery_->set_shed_frames(stored_as_.front().shed_frames);
  const TrainStep& step = steps_.front();
  const bool is_sure = step.time_quality == TimeQuality::measured;
  delivery_->set_trigger(is_sure ? step.triggered_at : WallTime{}, step.apart);
}

void Attempt::keep_chosen_frames() {
  for (std::uint32_t offset = 0; offset < trains(); ++offset) {
    const auto& found = findings_[offset];
    stored_as_[offset].frames = found ? std::ranges::count_if(found->decided.reasons, is_kept) : 0;
    stored_as_[offset].shed_frames =
        found ? std::ranges::count(found->decided.reasons, FrameReason::shed) : 0;
  }
  label_pieces();
  for (const unsigned module : whole_.members()) {
    std::vector<const FrameResults*> decided(trains());
    for (const std::uint32_t offset : intakes_[module].offsets) {
      decided[offset] = &findings_[offset]->decided;
    }
    assembly_->keep_chosen(module, decided);
    hand_on(module);
  }
}

void Attempt::give_verdict(const Layout& layout) {
  std::vector<BlockGap> gaps = missing_.gaps(steps_, false);
  verdict_ = {.train = train_.train,
              .outcome = gaps.empty() ? Outcome::complete : Outcome::partial,
              .reason = gaps.empty() ? Reason::none : gaps.front().reason,
              .attempt = id_,
              .frames = frames_in(stored_as_),
              .pieces = std::vector<Digest>(shape_.modules),
              .layout = layout,
              .block = {trains(), stored_as_, std::move(gaps)}};
  verdict_.parity_is_copy = Delivery::makes_copies(shape_);
  for (const unsigned module : whole_.members()) {
    const BlockAssembly::Whole& piece = assembly_->piece(module);
    verdict_.pieces[module] = {static_cast<std::uint32_t>(piece.bytes.size()), piece.crc};
  }
  for (std::uint32_t offset = 0; offset < trains() && !disowned_; ++offset) {
    if (!findings_[offset] || !findings_[offset]->result) continue;
    verdict_.results.resize(trains());
    verdict_.results[offset] = findings_[offset]->result;
  }
  if (train_.count == 0) restate_for_single_train(verdict_);
}

}  // namespace trainline

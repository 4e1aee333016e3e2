// How a Supplier cuts its trains into blocks, stores those, and proposes their verdicts.

#include <algorithm>
#include <utility>

#include "catalog/tracks.h"
#include "processing/piece.h"
#include "supplier/supplier.h"

namespace trainline {
namespace {

constexpr std::size_t kMostBlocksStoring = 256;
// It is then still saved within half a second.
constexpr Duration kLongestWaitForBlock = 300ms;
constexpr Duration kLinksReturnWithin = 5s;  // After a cut, they come back one by one.

}  // namespace

// A verdict decides all trains of its block. So a block ends before a train that may still come.
void Supplier::cut_blocks() {
  may_cut_ = false;
  const Instant now = host_.now();
  for (auto next = ready_.begin(); next != ready_.end() && storing_.size() < kMostBlocksStoring;) {
    const TrainId first = *next;
    const Held& head = held_.at(first);
    const Run* track = catalog().find(head.track);
    if (track == nullptr || track->uid != head.uid || !track->contains(first)) {
      ++next;  // Its next visit finds it another.
      continue;
    }
    const TrainId end = std::min(track->cell_last(first), track->last.value_or(kNoHorizon));
    std::uint32_t trains = 0;
    std::size_t bytes = 0;
    bool is_due = false;
    for (TrainId train = first;
         next != ready_.end() && *next == train && train <= end && bytes < kFullBlockBytes;
         train = train + track->step(), ++next, ++trains) {
      const Held& held = held_.at(train);
      if (held.uid != head.uid) break;
      bytes += held.digest.size;
      is_due = is_due || held.is_awaited || train == end || bytes >= kFullBlockBytes ||
               now - held.since >= kLongestWaitForBlock;
    }
    if (is_due) begin_block(*track, first, trains);
  }
}

void Supplier::begin_block(const Run& track, TrainId first, std::uint32_t trains) {
  std::vector<Held*> members;
  std::vector<Bytes> pieces;
  for (std::uint32_t offset = 0; offset < trains; ++offset) {
    const TrainId train = first + offset * track.step();
    ready_.erase(train);
    pieces.push_back(members.emplace_back(&held_.at(train))->piece);
  }
  const Bytes piece = join_pieces(pieces);
  const Digest digest = trains == 1 ? members.front()->digest : digest_of(piece);
  for (Held* held : members) {
    held->phase = Held::Phase::in_block;
    held->block = first;
    if (std::ranges::count(held->sent_in, digest) == 0) held->sent_in.push_back(digest);
  }

  const unsigned arrays = track.settings.frames();
  Verdict verdict{.train = first,
                  .outcome = Outcome::complete,
                  .attempt = AttemptId{host_.random() >> 1U | 2U},  // Never kTrialAttempt.
                  .frames = arrays * trains,
                  .pieces = {digest},
                  .parity_is_copy = Delivery::makes_copies(track.settings.shape)};
  if (track.settings.has_blocks()) verdict.block = {trains, {trains, BlockTrain{arrays}}};
  const auto delivery = std::make_shared<Delivery>(
      Delivery::Context{host_, timer_, storage_, log_, config_}, track.settings,
      verdict.key(track.range_of(first), {}), digest.size);
  delivery->set_frames(verdict.frames);
  delivery->set_block(verdict.block);
  blocks_[first] = {verdict.train_key(track.id),
                    track.last_of(verdict),
                    verdict,
                    host_.now(),
                    in_touch_for_,
                    delivery};
  storing_.insert(first);
  delivery->grow(0, piece, digest.crc, /*whole=*/true);
  delivery->close(ModuleSet::first(1));
}

void Supplier::advance_block(TrainId first) {
  const auto found = blocks_.find(first);
  if (found == blocks_.end()) return;
  Block& block = found->second;
  const Run* track = catalog().find(block.key.run);
  // The queue drops a verdict whose layout no longer meets the floor.
  if (track == nullptr || track->uid != held_.at(first).uid || !track->contains(block.last) ||
      (block.is_proposed && !verdicts_.contains(block.key))) {
    return end_block(first);
  }
  if (block.delivery) {
    const Layout* layout = block.delivery->stored();
    if (layout == nullptr) return give_up_if_neglected(block);
    storage_.note_stored(block.since);
    block.verdict.layout = *layout;
    stop_storing(block);
  }
  const Run& run = *catalog().find(main_of(track->id));
  if (block.is_proposed || block.last > run.newest_decided) return;
  take_time(run, *track, block.verdict);
  verdicts_.add(block.key, block.verdict);
  block.is_proposed = true;
}

// A run must be able to end while storage takes nothing. Time out of touch suspends the wait, and
// does not begin it anew, so that it also ends while cuts recur.
void Supplier::give_up_if_neglected(const Block& block) {
  const Duration patience = config_.recovery.patience;
  if (storage_.neglected_for(block.since) < patience ||
      in_touch_for_ - block.in_touch_before < patience ||
      host_.now() - out_of_touch_at_ < std::min(patience, kLinksReturnWithin)) {
    return;
  }
  const Run& track = *catalog().find(block.key.run);
  for (TrainId train = block.key.train, last = block.last; train <= last;
       train = train + track.step()) {
    if (track.has_verdict(train)) continue;
    note_dropped(train, Reason::no_storage);
    release(train,
            {TrainFate::Kind::unknown, "storage did not take it within recovery.patience_s"});
  }
}

void Supplier::stop_storing(Block& block) {
  if (const auto delivery = std::exchange(block.delivery, nullptr)) delivery->cancel_transfers();
  storing_.erase(block.key.train);
}

void Supplier::end_block(TrainId first) {
  Block block = std::move(blocks_.extract(first).mapped());
  stop_storing(block);
  verdicts_.remove(block.key);
  for (auto it = held_.lower_bound(first); it != held_.end() && it->first <= block.last; ++it) {
    Held& held = it->second;
    if (held.phase == Held::Phase::in_block && held.block == first) {
      held.phase = Held::Phase::waiting;
    }
  }
}

}  // namespace trainline

#include "frontend/dispatch/contents.h"

#include <algorithm>
#include <iterator>
#include <span>
#include <utility>

#include "base/check.h"
#include "processing/module/module_encoder.h"
#include "protocol/block_evidence.h"

namespace trainline {
namespace {

WhyGone cause_of(const BlockGap& gap) { return {gap.reason, gap.lost_packets, gap.detail}; }

// That part of each train which has frames.
template <class Part>
auto parts_of(const auto& trains, const Part KeptTrain::*part) {
  boost::container::small_vector<const Part*, 1> parts;
  parts.reserve(trains.size());
  for (const SharedTrain& train : trains) {
    if (train) parts.push_back(&(*train.*part));
  }
  check(!parts.empty(), "only a fragment with frames is offered or sent");
  return parts;
}

}  // namespace

KeptTrain::KeptTrain(Load& load, Instant now, EncodedTrain frames, Evidence shown)
    : since(now),
      encoded(std::move(frames)),
      evidence(std::move(shown)),
      bytes(encoded.size()),
      load_(load) {
  load_ = {load_.trains + 1, load_.bytes + bytes};
}

KeptTrain::~KeptTrain() { load_ = {load_.trains - 1, load_.bytes - bytes}; }

bool KeptTrain::can_be_recounted() const { return encoded.read && !encoded.read->empty(); }

void Contents::add(SharedTrain train) {
  ++kept_;
  bytes_ += train->bytes;
  since_ = std::min(since_, train->since);
  trains_.push_back(std::move(train));
}

void Contents::add_gap(const WhyGone& why) {
  const auto offset = static_cast<std::uint32_t>(trains_.size());
  const bool follows_gap = offset != 0 && trains_.back() == nullptr;
  trains_.emplace_back();
  if (follows_gap && cause_of(gaps_.back()) == why) {
    ++gaps_.back().trains.count;
    return;
  }
  gaps_.push_back({.trains = {offset, 1},
                   .reason = why.reason,
                   .lost_packets = why.lost_packets,
                   .detail = why.detail});
}

void Contents::replace(std::uint32_t offset, SharedTrain train) {
  bytes_ += train->bytes - trains_.at(offset)->bytes;
  trains_[offset] = std::move(train);
  stream_.reset();
}

void Contents::let_go() {
  trains_ = decltype(trains_)();
  trains_.shrink_to_fit();
  stream_.reset();
  kept_ = bytes_ = 0;
}

std::optional<WhyGone> Contents::gap_at(std::uint32_t offset) const {
  const auto later = std::ranges::upper_bound(gaps_, offset, {},
                                              [](const BlockGap& it) { return it.trains.offset; });
  if (later == gaps_.begin() || !std::prev(later)->trains.contains(offset)) return std::nullopt;
  return cause_of(*std::prev(later));
}

const EncodedFragment& Contents::stream() const {
  if (stream_) return *stream_;
  const auto trains = parts_of(trains_, &KeptTrain::encoded);
  return stream_.emplace(extent_.key.train, extent_.step, std::span(trains.data(), trains.size()));
}

void Contents::describe(Offer& offer) const {
  const EncodedFragment& sent = stream();
  offer.size = static_cast<std::uint32_t>(sent.size());
  offer.summary = {sent.summary_bytes(), sent.summary_crc()};
  offer.gaps = gaps_;
  // One for each train of the fragment, and 0 for those that cannot be counted again.
  std::size_t place = 0;
  for (const SharedTrain& train : trains_) {
    if (!train) continue;
    if (train->can_be_recounted()) {
      offer.recountable.resize(kept_);
      offer.recountable[place] = train->encoded.summary.basis.value();
    }
    ++place;
  }
  const auto evidence = parts_of(trains_, &KeptTrain::evidence);
  set_evidence(offer, std::span(evidence.data(), evidence.size()));
}

}  // namespace trainline

#include "frontend/dispatch/answers.h"

#include <algorithm>
#include <utility>

namespace trainline {

void Answers::answer(unsigned builder, TrainKey train, Fragment& fragment) {
  const NodeId to = builder_node(builder);
  if (fragment.state == Fragment::State::gone) {
    tell_of_let_go(builder, train);
    const auto& [reason, lost_packets, detail] = fragment.why_gone;
    host_.send(to, Lack{train, reason, lost_packets, detail, fragment.contents.gaps()});
    return;
  }
  if (fragment.state == Fragment::State::expected || must_yield(builder, fragment)) {
    return host_.send(to, Later{train});
  }
  send_offer(builder, train, fragment, Offer::Kind::answer);
  if (const auto asker = fragment.claimants.find(builder); asker != fragment.claimants.end()) {
    asker->second.has_offer = true;
  }
}

void Answers::answer_claim(unsigned builder, TrainKey train, Fragment& fragment) {
  const Claimant& asker = fragment.claimants.at(builder);
  if (fragment.state != Fragment::State::present || must_yield(builder, fragment) ||
      train.count == 0 || !asker.claim.is_repeat || !asker.has_offer) {
    answer(builder, train, fragment);
  } else if (!is_answer_under_way(peers_[builder])) {
    remind(builder, train, fragment);
  }
}

// One answer shows a builder that it is heard, however many of its claims have crossed that.
bool Answers::is_answer_under_way(const Peer& peer) const {
  const Duration age = host_.now() - peer.answered;
  return age < times_.renewal / ScheduleTimes::kMargin ||
         (peer.heard < peer.answered && age < times_.lease);
}

void Answers::remind(unsigned builder, TrainKey train, const Fragment& fragment) {
  if (must_yield(builder, fragment)) return host_.send(builder_node(builder), Later{train});
  if (train.count == 0) return send_offer(builder, train, fragment, Offer::Kind::answer);
  const EncodedFragment& stream = fragment.contents.stream();
  send(builder, fragment,
       {.train = train,
        .kind = Offer::Kind::answer,
        .summary = {stream.summary_bytes(), stream.summary_crc()}});
}

// A copy does not compete with the leader for a link that may be the reason for the wait.
bool Answers::must_yield(unsigned builder, const Fragment& fragment) const {
  const auto asker = fragment.claimants.find(builder);
  return asker != fragment.claimants.end() && asker->second.assigned == Assignment::standby &&
         (outlook_.pressed() || fragment.holders() == 0);
}

void Answers::send_offer(unsigned builder, TrainKey train, const Fragment& fragment,
                         Offer::Kind kind) {
  check(fragment.state == Fragment::State::present, "only a fragment that is present is offered");
  Offer offer{.train = train, .kind = kind, .keep = outlook_.longest_keep()};
  fragment.contents.describe(offer);
  send(builder, fragment, std::move(offer));
}

void Answers::send(unsigned builder, const Fragment& fragment, Offer offer) {
  const TrainKey train = offer.train;
  buffer_.reach().note_offer(builder, offer.kind);
  if (offer.kind == Offer::Kind::answer) peers_[builder].answered = host_.now();
  offer.pressed = outlook_.pressed();
  host_.send(builder_node(builder), std::move(offer));
  if (!fragment.contents.gaps().empty()) tell_of_let_go(builder, train);
  tell_of_stored(builder, train, fragment);  // Before it has any byte of the fragment.
}

// Another attempt may have the only copy of frames that this one must go without.
void Answers::tell_of_let_go(unsigned builder, TrainKey train) {
  const auto is_only_in_builders = [this](TrainKey block) {
    const Fragment& fragment = *buffer_.find(block);
    return fragment.state == Fragment::State::gone && fragment.holders() > 0;
  };
  if (std::ranges::any_of(buffer_.overlapping(train), is_only_in_builders)) {
    host_.send(builder_node(builder), Outbid{train});
  }
}

// This is a fact, so unlike an assignment it needs no majority.
void Answers::tell_of_stored(unsigned builder, TrainKey train, const Fragment& fragment) {
  if (fragment.stored_modules == 0) return;
  host_.send(builder_node(builder), Outbid{train, fragment.stored_modules});
}

}  // namespace trainline

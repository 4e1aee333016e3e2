#include "protocol/mirror/catalog_gossip.h"

#include <algorithm>
#include <ranges>

#include "protocol/mirror/catalog_parts.h"

namespace trainline {
namespace {

// The first peer to answer may be behind the others. Control nodes that are up answer in this time
// too, and then no snapshot is needed.
constexpr Duration kCollectOffersFor = 100ms;
constexpr Duration kNextPartWithin = 500ms;

}  // namespace

void CatalogGossip::ask_for(std::optional<HallId> hall) {
  const bool begins = !wanted_ && hall;
  wanted_ = hall;
  if (!begins) return;
  for (const NodeId peer : peers_) ask(peer);
}

void CatalogGossip::note_part() { receives_until_ = host_.now() + kNextPartWithin; }

bool CatalogGossip::on_message(NodeId from, const Message& message) {
  if (!peers_.contains(from)) return false;
  if (const auto* query = std::get_if<CatalogQuery>(&message)) {
    if (has_news_for(*query)) host_.send(from, CatalogOffer{position_of(catalog_)});
  } else if (const auto* offer = std::get_if<CatalogOffer>(&message)) {
    offers_[from] = offer->has;
    if (!choose_at_) choose_at_ = host_.now() + kCollectOffersFor;
    host_.tick_within(kCollectOffersFor);
  } else if (std::holds_alternative<CatalogRequest>(message)) {
    send_snapshot(host_, from, CatalogSnapshot{}, catalog_);
  } else {
    return false;
  }
  return true;
}

void CatalogGossip::on_link(NodeId peer, bool up) {
  if (peer.role != Role::frontend && peer.role != Role::builder && peer.role != Role::storage)
    return;
  if (up) {
    peers_.insert(peer);
    ask(peer);
  } else {
    peers_.erase(peer);
    offers_.erase(peer);
  }
}

void CatalogGossip::ask_another() {
  if (peers_.empty()) return;
  const auto next = peers_.upper_bound(last_asked_);
  last_asked_ = next == peers_.end() ? *peers_.begin() : *next;
  ask(last_asked_);
}

void CatalogGossip::ask(NodeId peer) {
  if (wanted_)
    host_.send(peer,
               CatalogQuery{*wanted_, catalog_.last_change(), catalog_.index(), catalog_.epoch()});
}

void CatalogGossip::on_tick() {
  if (host_.now() < due()) return;
  if (wanted_ && !offers_.empty() && host_.now() >= receives_until_)
    host_.send(best_offer(), CatalogRequest{});
  offers_.clear();
  choose_at_.reset();
}

// Verdicts alone are no news: a node that is cut off while the rest go on would otherwise be sent
// one snapshot after another. Its peers tell it which of its trains are closed.
bool CatalogGossip::has_news_for(const CatalogQuery& query) const {
  const bool is_same_hall = query.hall == HallId{} || query.hall == catalog_.hall();
  return is_same_hall && (query.epoch < catalog_.epoch() ||
                          (catalog_.continues(query.last_change) && news_index_ > query.index));
}

// Halls differ only if the control nodes were given another one while some peer was cut off.
NodeId CatalogGossip::best_offer() const {
  const auto votes = [this](const CatalogPosition& offer) {
    return std::ranges::count(offers_ | std::views::values, offer.hall, &CatalogPosition::hall);
  };
  const auto is_worse = [&](const auto& one, const auto& other) {
    return votes(one.second) != votes(other.second)
               ? votes(one.second) < votes(other.second)
               : one.second.watermark() < other.second.watermark();
  };
  return std::ranges::max_element(offers_, is_worse)->first;
}

bool CatalogGossip::accepts(const Catalog& snapshot) const {
  return wanted_ && (wanted_ == HallId{} || wanted_ == snapshot.hall()) &&
         snapshot.covers(catalog_) &&
         (snapshot.epoch() > catalog_.epoch() || snapshot.index() > catalog_.index());
}

}  // namespace trainline

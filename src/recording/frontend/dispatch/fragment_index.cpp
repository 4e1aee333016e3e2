#include "frontend/dispatch/fragment_index.h"

#include <algorithm>
#include <bit>
#include <iterator>
#include <ranges>
#include <utility>

namespace trainline {
namespace {

constexpr Duration kLooksTogether = 8ms;

template <class Key>
void take_out(std::map<Key, FragmentIndex::Keys>& sets, Key key, TrainKey train) {
  const auto set = sets.find(key);
  set->second.erase(train);
  if (set->second.empty()) sets.erase(set);
}

}  // namespace

void FragmentIndex::update(TrainKey train, Fragment& fragment) {
  Fragment::Listing& listing = fragment.listing;
  const std::uint32_t sets = sets_of(fragment);
  for (std::uint32_t changed = sets ^ std::exchange(listing.sets, sets); changed != 0;
       changed &= changed - 1) {
    const int set = std::countr_zero(changed);
    if (sets_.at(set).erase(train) == 0) sets_.at(set).insert(train);
  }
  const bool is_waiting = (sets >> raw(Group::waiting) & 1U) != 0;
  const KeptTrain::Load own{fragment.contents.kept(), fragment.contents.bytes()};
  const auto before = std::exchange(listing.waiting, is_waiting ? own : KeptTrain::Load{});
  waiting_ = {waiting_.trains + listing.waiting.trains - before.trains,
              waiting_.bytes + listing.waiting.bytes - before.bytes};
  list_claimants(train, fragment);

  if (train.count != 0) return;
  const bool was_at_work = listing.is_at_work;
  listing.is_at_work = fragment.is_at_work();
  if (listing.is_at_work) {
    if (!was_at_work) accounts_.set(train, {});
  } else if (fragment.state == Fragment::State::gone) {
    accounts_.set(train, fragment.why_gone);
  } else {
    accounts_.erase(train);
  }
}

void FragmentIndex::remove(TrainKey train, Fragment& fragment) {
  Fragment nothing{.listing = std::exchange(fragment.listing, {})};
  update(train, nothing);
  plan_look(train, nothing, Instant::max());
}

void FragmentIndex::plan_look(TrainKey train, Fragment& fragment, Instant at) {
  if (at != Instant::max()) at -= at.time_since_epoch() % kLooksTogether;
  const Instant old = std::exchange(fragment.listing.next_look, at);
  if (old == at) return;
  if (old != Instant::max()) take_out(looks_, old, train);
  if (at != Instant::max()) looks_[at].insert(train);
}

std::vector<TrainKey> FragmentIndex::due_for_a_look(Instant now) const {
  std::vector<TrainKey> due;
  for (auto set = looks_.begin(); set != looks_.end() && set->first <= now; ++set) {
    std::ranges::copy(set->second, std::back_inserter(due));
  }
  if (!std::ranges::is_sorted(due)) std::ranges::sort(due);
  return due;
}

std::uint32_t FragmentIndex::sets_of(const Fragment& fragment) {
  if (fragment.state != Fragment::State::present) return 0;
  std::uint32_t sets = 0;
  const auto add = [&](Group group, bool is_in) { sets |= (is_in ? 1U : 0U) << raw(group); };
  const std::size_t holders = fragment.holders();
  const std::size_t claimants = fragment.claimants.size();
  const bool is_unsent = !fragment.being_pulled();
  add(Group::safe, fragment.stored || holders > 1);
  add(Group::in_one, holders == 1 && claimants == 1);
  add(Group::being_copied, holders == 1 && claimants > 1);
  add(Group::untaken, claimants == 0 && !fragment.search.offered_to);
  add(Group::on_offer, fragment.search.offered_to.has_value());
  add(Group::unsent, is_unsent);
  add(Group::unexplained, claimants == 0 && fragment.held_up_by == Reason::overload);
  add(Group::only_stored, claimants == 0 && fragment.stored);
  add(Group::waiting, fragment.is_waiting());
  for (const Claimant& claimant : fragment.claimants | std::views::values) {
    add(Group::holding_up, is_unsent && claimant.claim.coming == 1 && claimant.claim.whole > 0);
    add(Group::overloaded, claimant.claim.overloaded);
  }
  if (fragment.plight != Plight::none) {
    sets |= 1U << set_of(fragment.plight, fragment.search.due_since.has_value());
  }
  return sets;
}

void FragmentIndex::list_claimants(TrainKey train, Fragment& fragment) {
  std::vector<unsigned>& listed = fragment.listing.builders;
  const auto builders = fragment.claimants | std::views::keys;
  if (std::ranges::equal(listed, builders)) return;
  for (const unsigned builder : builders) claimed_[builder].insert(train);
  for (const unsigned builder : listed) {
    if (!fragment.claimants.contains(builder)) take_out(claimed_, builder, train);
  }
  listed.assign(builders.begin(), builders.end());
}

}  // namespace trainline

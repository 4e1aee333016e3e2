#include "frontend/dispatch/reach.h"

#include <algorithm>
#include <ranges>

namespace trainline {
namespace {

constexpr int kMargin = ScheduleTimes::kMargin;

Duration shortest_stay(const DetectorConfig& detector) {
  const auto slots = static_cast<Duration::rep>(std::min(detector.slots(), detector.room()));
  return std::min(detector.buffer, detector.beat.period * slots);
}

}  // namespace

Reach::Reach(Host& host, const Config& config)
    : host_(host), config_(config), times_(config), stay_(shortest_stay(config.detector)) {}

// A builder whose attempt is over says nothing to an answer, so only its word can show one lost.
void Reach::note_offer(unsigned builder, Offer::Kind kind) {
  std::optional<Instant>& offered = questions_[builder].offered;
  offered = offered.value_or(host_.now());
  if (kind != Offer::Kind::answer) await(builder);
}

void Reach::expect_claims(unsigned builder) {
  if (!hears_any()) await(builder);
}

// That may be all that it says to an offer, but then it comes at once.
void Reach::note_abandon(unsigned builder) {
  if (!ignores(builder)) questions_.erase(builder);
}

void Reach::note_claims(unsigned builder, const Claims& claims) {
  const Instant now = host_.now();
  if (!hears_any()) hearing_since_ = now;
  heard_ = now;
  const auto asked = questions_.find(builder);
  if (asked == questions_.end()) {
    // That is its answer to any offer.
    if (claims.quote.room == Quote::Room::none) note_answer();
    return;
  }
  auto& [offered, ignored_since] = asked->second;
  if (!offered || now - claims.last_heard >= *offered) return note_answer();
  // An earlier message may have crossed the offer.
  if (now - *offered >= times_.renewal) ignored_since = *offered;
}

void Reach::note_answer() {
  note_rest();
  unlinked_since_ = Instant::max();
}

void Reach::note_rest() {
  if (is_cut_off()) cut_off_until_ = host_.now();
  questions_.clear();
  was_cut_off_ = was_absent_ = false;
}

void Reach::note_absence() {
  const bool was_cut_off = was_cut_off_ || is_cut_off();
  note_rest();
  was_cut_off_ = was_cut_off;
  was_absent_ = true;
}

void Reach::watch_links() {
  const auto builders = std::views::iota(0U, config_.hall.builders);
  const auto is_linked = [&](unsigned builder) { return host_.linked(builder_node(builder)); };
  if (std::ranges::none_of(builders, is_linked)) {
    unlinked_since_ = std::min(unlinked_since_, host_.now());
    await(0);
  } else if (unlinked_since_ != Instant::max()) {
    if (is_cut_off()) cut_off_until_ = host_.now();
    unlinked_since_ = Instant::max();
  }
}

// One that came just before a builder answered was not held up.
bool Reach::has_held_up(Instant since) const {
  return is_cut_off() || cut_off_until_ - since > times_.renewal;
}

bool Reach::has_left_backlog(Instant oldest, Instant since) const {
  return has_held_up(oldest) && since < cut_off_until_ + stay_;
}

bool Reach::may_be_cut_off(bool was_full) const {
  if (was_cut_off_ || ((was_full || was_absent_ || is_short()) && is_in_doubt())) return true;
  const Duration silence = host_.now() - heard_;
  const bool claims_lapse = silence > kMargin * times_.takeover && silence < kMargin * times_.lease;
  return claims_lapse && is_ignored_since(host_.now() - times_.takeover);
}

bool Reach::can_blame_silence(unsigned builder) const {
  return hears_any() && host_.now() - hearing_since_ >= times_.takeover && !is_in_doubt(builder);
}

bool Reach::can_blame_link(unsigned builder, Duration silence) const {
  return silence < times_.lease ? !is_in_doubt(builder) : can_blame_silence(builder);
}

void Reach::await(unsigned builder) {
  Instant& since = questions_[builder].ignored_since;
  since = std::min(since, host_.now());
}

bool Reach::hears_any() const { return host_.now() - heard_ <= kMargin * times_.renewal; }

bool Reach::ignores(unsigned builder) const {
  const auto asked = questions_.find(builder);
  return asked != questions_.end() &&
         asked->second.ignored_since <= host_.now() - times_.renewal - host_.usual_lag();
}

bool Reach::is_ignored_since(Instant time) const {
  return std::ranges::any_of(questions_ | std::views::values,
                             [&](const Question& it) { return it.ignored_since <= time; });
}

// One builder that does not answer may be dead, but a short buffer leaves no time to try another.
bool Reach::is_cut_off() const {
  const Instant long_ago =
      host_.now() - std::min(times_.lease, stay_ / kMargin) - host_.usual_lag();
  if (unlinked_since_ <= host_.now() - times_.lease) return true;  // That takes no question.
  if (!is_ignored_since(long_ago)) return false;
  const unsigned builders = config_.hall.builders;
  const auto failed = std::ranges::count_if(std::views::iota(0U, builders), [&](unsigned builder) {
    return ignores(builder) || !host_.linked(builder_node(builder));
  });
  return failed >= std::min(is_short() ? 1U : 2U, builders);
}

bool Reach::is_in_doubt(std::optional<unsigned> apart_from) const {
  return is_cut_off() || std::ranges::any_of(questions_ | std::views::keys, [&](unsigned other) {
           return other != apart_from && ignores(other);
         });
}

}  // namespace trainline

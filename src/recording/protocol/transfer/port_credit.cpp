#include "protocol/transfer/port_credit.h"

#include <algorithm>
#include <utility>

namespace trainline {
namespace {

constexpr std::size_t kUnlimited = std::size_t{1} << 40;
constexpr Duration kLongPath = 500us;
constexpr unsigned kLeastSenders = 2;

// Senders together are granted what the port carries in a few round trips and this time, so that
// they go on sending while the receiver waits for a CPU.
constexpr Duration kCreditTime = 40ms;
constexpr Duration kLongestTrip = 100ms;  // A deep queue must not win itself ever more credit.
// Messages wait in the port's queue too. A slow port is given no more than it passes in this time.
constexpr Duration kLongestQueue = 2 * kCreditTime;
constexpr std::size_t kMostPerSender = 16 << 20;
constexpr Duration kSilence = 100ms;

constexpr Duration kSampleTime = 20ms;
constexpr unsigned kSampleArrivals = 4;
constexpr unsigned kSamplesInATurn = 4;
// Each try at a larger window costs a short queue some dozens of packets. So after a loss the
// window waits for this many samples before it grows, unless the port is far from full.
constexpr unsigned kCaution = 4096;

}  // namespace

// The queue also holds the packets' headers, and other messages.
PortCredit::PortCredit(Host& host, std::size_t queue_bytes)
    : host_(host),
      safe_window_(queue_bytes == 0 ? kUnlimited : queue_bytes - queue_bytes / 16),
      window_(safe_window_),
      calm_(kCaution) {}

bool PortCredit::is_long_path() const { return round_trip_ >= kLongPath; }

// Only a builder can do that. A storage node's grants may wait in a builder's full port, and less
// credit would then starve it.
bool PortCredit::keeps_queue_short() const {
  return host_.self().role == Role::builder && safe_window_ != kUnlimited && !is_long_path();
}

unsigned PortCredit::senders() const {
  if (is_long_path()) return kMostSenders;
  return std::min<std::size_t>(kLeastSenders * window_ / safe_window_, kMostSenders);
}

// Only those that are sending share the credit. If it were split among all that might, the last
// flows of a train would get less in each round trip than they carried in the one before.
std::size_t PortCredit::bytes_per_sender() const {
  const unsigned sharing = std::clamp(debtors_, kLeastSenders, senders());
  Duration time = kCreditTime + 3 * loaded_trip_;
  if (keeps_queue_short()) time = std::min(time, kLongestQueue);
  const double share = recent_ * to_seconds(time) / sharing;
  return std::max(harmless_bytes() / 4, std::min(static_cast<std::size_t>(share), kMostPerSender));
}

std::size_t PortCredit::harmless_bytes() const {
  if (recent_ == 0 || !keeps_queue_short()) return safe_window_;
  const auto passed = static_cast<std::size_t>(recent_ * to_seconds(kLongestQueue));
  return std::clamp(passed, safe_window_ / 8, safe_window_);
}

Duration PortCredit::patience(std::uint64_t owed) const {
  const double transfer_s = recent_ > 0 ? static_cast<double>(owed) / recent_ : 0;
  return kSilence + 2 * loaded_trip_ + from_seconds(transfer_s);
}

// A burst inflates the one, and a link that has turned slow the other.
double PortCredit::bytes_per_s() const { return std::min(recent_, peak_); }

void PortCredit::turn_began(NodeId sender) {
  if (const auto [entry, is_new] = senders_.try_emplace(sender); is_new) {
    entry->second.out_of_order = host_.path_from(sender).out_of_order;
    look_at(sender, entry->second);
  }
}

void PortCredit::set_debtors(unsigned count) {
  count_busy_time();
  debtors_ = count;
}

void PortCredit::arrived(NodeId from, std::size_t bytes) {
  Sender& sender = senders_[from];
  sender.bytes_since_look += bytes;
  if (sender.bytes_since_look >= safe_window_ / 2) look_at(from, sender);
  count_busy_time();
  sample_.bytes += static_cast<double>(bytes);
  if (++sample_.arrivals >= kSampleArrivals && sample_.length >= kSampleTime) end_sample();
}

void PortCredit::look_at(NodeId node, Sender& sender) {
  const Host::Path path = host_.path_from(node);
  round_trip_ = path.round_trip;
  loaded_trip_ = (7 * loaded_trip_ + std::min(path.loaded_round_trip, kLongestTrip)) / 8;
  sender.bytes_since_look = 0;
  if (std::exchange(sender.out_of_order, path.out_of_order) < path.out_of_order) note_loss();
  // Senders beyond those that have a turn owe only harmless bytes, unless a loss has just ended it.
  const bool is_set_back = calm_ < kSamplesInATurn;
  const unsigned sharing =
      std::clamp(debtors_, kLeastSenders, is_set_back ? kMostSenders : senders());
  if (!is_long_path()) host_.limit_window(node, window_ / sharing);
}

// One overflow shows at several senders, but counts once.
void PortCredit::note_loss() {
  if (calm_ == 0) return;
  window_ = std::max(safe_window_, window_ / 2);
  calm_ = 0;
}

void PortCredit::count_busy_time() {
  const Instant now = host_.now();
  const Duration busy = debtors_ > 0 ? now - counted_ : 0ns;
  sample_.length += busy;
  busy_ += busy;
  counted_ = now;
}

Duration PortCredit::take_busy_time() {
  count_busy_time();
  return std::exchange(busy_, {});
}

void PortCredit::end_sample() {
  const double rate = sample_.bytes / to_seconds(sample_.length);
  // A port that has turned far slower shows it by one long sample.
  recent_ =
      keeps_queue_short() && sample_.length > kLongestQueue ? rate : std::max(rate, 0.9 * recent_);
  sample_ = {};
  smooth_ = smooth_ == 0 ? rate : (3 * smooth_ + rate) / 4;
  peak_ = std::max(smooth_, 0.998 * peak_);
  // A few lost packets are better than a port that slow or busy senders leave half empty.
  const bool may_grow = ++calm_ > kCaution || smooth_ < 0.6 * peak_;
  // A window that is not in use shows nothing by losing no packet.
  const double on_the_wire = rate * to_seconds(round_trip_);
  const bool is_in_use = debtors_ >= senders() || 4 * on_the_wire >= static_cast<double>(window_);
  if (may_grow && is_in_use) {
    window_ = std::max(window_, std::min(window_ + window_ / 8, kMostSenders * kMostPerSender));
  }
}

}  // namespace trainline

#pragma once

#include <algorithm>
#include <limits>

namespace trainline {

// How many second copies the hall can afford while storage is working, but behind.
//
// A backlog that lasts would have every train copied, on links that the backlog needs. So copies
// are paid from an allowance. Trains that are saved in good time fill it with the bandwidth that
// they left unused, and late ones add only a little. Every front-end sees the same claims and
// verdicts, and so keeps nearly the same account.
class CopyAllowance {
 public:
  // First attempts use the share `load` of this front-end's link, and its buffer holds `trains`.
  void note_saved(bool in_good_time, double load, double trains) {
    const double spare = load < kUsable / 2 ? 1 : std::max(kUsable / load - 1, kLeastShare);
    const double most = std::max(spare * trains, kLeastSaved);
    copies_ = std::min(copies_ + (in_good_time ? spare : kLeastShare), most);
  }
  void note_copy() { --copies_; }
  [[nodiscard]] bool has_some() const { return copies_ >= 1; }

 private:
  static constexpr double kUsable = 0.9;
  static constexpr double kLeastShare = 0.04;
  static constexpr double kLeastSaved = 2;

  double copies_ = std::numeric_limits<double>::infinity();  // Until the first train is saved.
};

}  // namespace trainline

#pragma once

#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <vector>

namespace trainline::bench {

// Delays in bins that are 2% wide, which several processes' results can be summed over.
class Histogram {
 public:
  void add(double seconds) {
    const double bin = std::ceil(std::log(std::max(seconds * 1e6, 1.0)) / std::log(kRatio));
    ++bins_[std::min(static_cast<std::size_t>(bin), bins_.size() - 1)];
  }

  // Pairs of a bin's upper edge in seconds and its count.
  [[nodiscard]] nlohmann::json json() const {
    nlohmann::json pairs = nlohmann::json::array();
    for (std::size_t bin = 0; bin < bins_.size(); ++bin) {
      if (bins_[bin] != 0) pairs.push_back({std::pow(kRatio, bin) / 1e6, bins_[bin]});
    }
    return pairs;
  }

 private:
  static constexpr double kRatio = 1.02;
  std::array<std::uint64_t, 1000> bins_{};
};

// What one subscriber got of numbered counters, whichever system carried them.
class Tally {
 public:
  // Only updates made within the window count towards the rate and the delays.
  void open_window(double from, double to) { *this = Tally{std::move(counts_), from, to}; }

  void set_current(std::size_t device, std::int64_t count) {
    if (device >= counts_.size()) counts_.resize(device + 1, -1);
    counts_[device] = count;
  }

  void add(std::size_t device, std::int64_t count, double made, double received) {
    if (device < counts_.size() && counts_[device] >= 0) {
      skipped_ += std::max<std::int64_t>(0, count - counts_[device] - 1);
      disordered_ += count <= counts_[device] ? 1 : 0;
    }
    set_current(device, count);
    if (made < from_ || made >= to_) return;
    ++updates_;
    delays_.add(received - made);
  }

  [[nodiscard]] nlohmann::json json() const {
    return {{"updates", updates_},
            {"skipped", skipped_},
            {"disordered", disordered_},
            {"delays", delays_.json()}};
  }

  Tally() = default;

 private:
  Tally(std::vector<std::int64_t> counts, double from, double to)
      : counts_(std::move(counts)), from_(from), to_(to) {}

  std::vector<std::int64_t> counts_;
  double from_ = 0;
  double to_ = 0;
  std::int64_t updates_ = 0;
  std::int64_t skipped_ = 0;
  std::int64_t disordered_ = 0;
  Histogram delays_;
};

}  // namespace trainline::bench

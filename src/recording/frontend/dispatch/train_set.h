#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace trainline {

// An ordered set of trains that mostly lie close together. It has a bit for each ID, so the trains
// of a full buffer stay in the processor's cache.
class TrainSet {
 public:
  void insert(TrainKey train) {
    auto entry = word_of(train);
    if (entry == words_.end()) entry = words_.emplace(start_of(train), 0).first;
    std::uint64_t& word = entry->second;
    if ((word & bit_of(train)) == 0) ++size_;
    word |= bit_of(train);
  }
  void erase(TrainKey train) {
    const auto word = word_of(train);
    if (word == words_.end() || (word->second & bit_of(train)) == 0) return;
    --size_;
    word->second &= ~bit_of(train);
    if (word->second == 0) words_.erase(word);
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] bool contains(TrainKey train) const { return from(train) == train; }
  [[nodiscard]] std::optional<TrainKey> first() const { return from({}); }
  [[nodiscard]] std::optional<TrainKey> after(TrainKey train) const {
    return from({train.run, train.train + 1});
  }
  // This one, or else the next.
  [[nodiscard]] std::optional<TrainKey> from(TrainKey train) const {
    for (auto word = words_.lower_bound(start_of(train)); word != words_.end(); ++word) {
      const auto& [start, all] = *word;
      const std::uint64_t bits = start == start_of(train) ? all & ~(bit_of(train) - 1) : all;
      if (bits != 0) return TrainKey{start.run, start.train + std::countr_zero(bits)};
    }
    return std::nullopt;
  }
  [[nodiscard]] std::optional<TrainKey> last() const {
    if (empty()) return std::nullopt;
    const auto& [start, bits] = *words_.rbegin();
    return TrainKey{start.run, start.train + (std::bit_width(bits) - 1)};
  }
  [[nodiscard]] std::vector<TrainKey> members() const {
    std::vector<TrainKey> all;
    for (auto train = first(); train; train = after(*train)) all.push_back(*train);
    return all;
  }

 private:
  using Words = std::map<TrainKey, std::uint64_t>;
  static constexpr unsigned kBits = 64;
  static TrainKey start_of(TrainKey key) { return {key.run, key.train - raw(key.train) % kBits}; }
  static std::uint64_t bit_of(TrainKey key) { return std::uint64_t{1} << raw(key.train) % kBits; }

  // Most trains join at one end and leave at the other.
  Words::iterator word_of(TrainKey train) {
    const TrainKey start = start_of(train);
    if (empty() || words_.begin()->first == start) return words_.begin();
    const auto last = std::prev(words_.end());
    return last->first == start ? last : words_.find(start);
  }

  Words words_;  // None is 0.
  std::size_t size_ = 0;
};

}  // namespace trainline

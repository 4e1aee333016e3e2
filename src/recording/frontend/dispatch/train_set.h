#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"

namespace trainline {

// An ordered set of trains that mostly lie close together. It has a bit for each ID, so the trains
// of a full buffer stay in the processor's cache. Blocks are few, and several can begin with one
// ID.
class TrainSet {
  // Most trains join at one end and leave at the other.
  template <class Map>
  static auto word_in(Map& words, TrainKey train) {
    const TrainKey start = start_of(train);
    if (words.empty() || words.begin()->first == start) return words.begin();
    const auto last = std::prev(words.end());
    if (last->first == start) return last;
    return last->first < start ? words.end() : words.find(start);
  }

 public:
  void insert(TrainKey train) {
    if (train.count != 0) {
      blocks_.insert(train);
      return;
    }
    auto entry = word_in(words_, train);
    if (entry == words_.end()) entry = words_.emplace_hint(entry, start_of(train), 0);
    std::uint64_t& word = entry->second;
    if ((word & bit_of(train)) == 0) ++size_;
    word |= bit_of(train);
  }
  void erase(TrainKey train) {
    if (train.count != 0) {
      blocks_.erase(train);
      return;
    }
    const auto word = word_in(words_, train);
    if (word == words_.end() || (word->second & bit_of(train)) == 0) return;
    --size_;
    word->second &= ~bit_of(train);
    if (word->second == 0) words_.erase(word);
  }

  [[nodiscard]] std::size_t size() const { return size_ + blocks_.size(); }
  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] bool contains(TrainKey train) const {
    if (train.count != 0) return blocks_.contains(train);
    const auto word = word_in(words_, train);
    return word != words_.end() && (word->second & bit_of(train)) != 0;
  }
  [[nodiscard]] std::optional<TrainKey> first() const { return from({}); }
  [[nodiscard]] std::optional<TrainKey> after(TrainKey train) const {
    return from({train.run, train.train, train.count + 1});
  }
  // This one, or else the next.
  [[nodiscard]] std::optional<TrainKey> from(TrainKey train) const {
    const auto single = single_from({train.run, train.train + (train.count == 0 ? 0 : 1)});
    if (blocks_.empty()) return single;
    const auto block = blocks_.lower_bound(train);
    return block == blocks_.end() || (single && *single < *block) ? single : *block;
  }
  [[nodiscard]] std::optional<TrainKey> last() const {
    std::optional<TrainKey> found;
    if (!blocks_.empty()) found = *blocks_.rbegin();
    if (words_.empty()) return found;
    const auto& [start, bits] = *words_.rbegin();
    const TrainKey single{start.run, start.train + (std::bit_width(bits) - 1)};
    return std::max(single, found.value_or(single));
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

  [[nodiscard]] std::optional<TrainKey> single_from(TrainKey train) const {
    if (words_.empty()) return std::nullopt;
    const bool is_early = !(words_.begin()->first < start_of(train));
    for (auto word = is_early ? words_.begin() : words_.lower_bound(start_of(train));
         word != words_.end(); ++word) {
      const auto& [start, all] = *word;
      const std::uint64_t bits = start == start_of(train) ? all & ~(bit_of(train) - 1) : all;
      if (bits != 0) return TrainKey{start.run, start.train + std::countr_zero(bits)};
    }
    return std::nullopt;
  }

  Words words_;           // None is 0.
  std::size_t size_ = 0;  // Of those.
  std::set<TrainKey> blocks_;
};

}  // namespace trainline

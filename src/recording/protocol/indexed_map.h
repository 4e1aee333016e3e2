#pragma once

#include <boost/container_hash/hash.hpp>
#include <cstddef>
#include <functional>
#include <map>
#include <unordered_map>
#include <utility>

#include "catalog/keys.h"

namespace trainline {

inline std::size_t hash_value(TrainKey key) { return raw(key.train); }
inline std::size_t hash_value(NodeId node) { return node.index; }
inline std::size_t hash_value(const PieceKey& key) {
  const std::size_t part = raw(key.part.kind) * 256U + key.part.index;
  return ((raw(key.train) + key.range.index) * 1021 + part) * 1021 + raw(key.range.run);
}

template <class Key, class Value>
using HashMap = std::unordered_map<Key, Value, boost::hash<Key>>;

// An ordered map whose look-ups take no longer as it grows. With a plain one, a node gets slower
// just when it has a backlog. A key is added quickest if it is the greatest.
template <class Key, class Value, class Less = std::less<Key>>
class IndexedMap {
 public:
  using Ordered = std::map<Key, Value, Less>;

  IndexedMap() = default;
  IndexedMap(const IndexedMap&) = delete;
  IndexedMap& operator=(const IndexedMap&) = delete;

  [[nodiscard]] const Ordered& ordered() const { return ordered_; }
  [[nodiscard]] std::size_t size() const { return ordered_.size(); }
  [[nodiscard]] bool empty() const { return ordered_.empty(); }
  [[nodiscard]] auto begin() const { return ordered_.begin(); }
  [[nodiscard]] auto end() const { return ordered_.end(); }

  [[nodiscard]] bool contains(const Key& key) const { return index_.contains(key); }
  [[nodiscard]] const Value& at(const Key& key) const { return index_.at(key)->second; }
  Value& at(const Key& key) { return index_.at(key)->second; }
  // Null if there is none.
  Value* find(const Key& key) {
    const auto found = index_.find(key);
    return found == index_.end() ? nullptr : &found->second->second;
  }

  // Returns the key's value, and whether that is new.
  template <class... Arguments>
  std::pair<Value&, bool> try_emplace(const Key& key, Arguments&&... arguments) {
    if (Value* known = find(key)) return {*known, false};
    const auto entry =
        ordered_.try_emplace(ordered_.end(), key, std::forward<Arguments>(arguments)...);
    index_.emplace(key, entry);
    return {entry->second, true};
  }
  // False if there was none.
  bool erase(const Key& key) {
    const auto entry = index_.extract(key);
    if (entry) ordered_.erase(entry.mapped());
    return !entry.empty();
  }

 private:
  Ordered ordered_;
  HashMap<Key, typename Ordered::iterator> index_;
};

}  // namespace trainline

#pragma once

#include <boost/container_hash/hash.hpp>
#include <cstddef>
#include <unordered_map>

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

}  // namespace trainline

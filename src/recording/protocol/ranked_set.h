#pragma once

#include <boost/multi_index/identity.hpp>
#include <boost/multi_index/ranked_index.hpp>
#include <boost/multi_index_container.hpp>

namespace trainline {

// An ordered set that also finds its nth element, and an element's rank, in logarithmic time.
template <class T>
using RankedSet = boost::multi_index_container<
    T, boost::multi_index::indexed_by<
           boost::multi_index::ranked_unique<boost::multi_index::identity<T>>>>;

}  // namespace trainline

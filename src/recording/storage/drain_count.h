#pragma once

#include <cstddef>

#include "catalog/catalog.h"

// What keeps a storage node from being drained, as far as the catalog can tell.
namespace trainline {

// No placement is to come for it, so nobody will take over its pieces.
bool is_never_placed(const Catalog& catalog, RangeKey range);

// The ranges of which the node holds its share.
std::size_t ranges_held(const Catalog& catalog, unsigned node);

// Those, and the ranges that may have pieces on it and have not settled elsewhere. The node's own
// listing cannot tell, since a disk may be out of its sight.
std::size_t ranges_relying_on(const Catalog& catalog, unsigned node);
// Some range has yet to be taken over from the node, or lacks pieces that the node may have.
bool may_have_last_copies(const Catalog& catalog, unsigned node);

}  // namespace trainline

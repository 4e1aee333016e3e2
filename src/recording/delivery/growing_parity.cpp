#include "delivery/growing_parity.h"

#include <algorithm>
#include <span>

#include "base/crc.h"
#include "processing/parity/parity.h"

namespace trainline {
namespace {

constexpr std::size_t kSummedInCache = 64 << 10;

}  // namespace

void GrowingParity::Step::make() {
  const std::size_t from = rows.front().made;
  std::vector<unsigned> indexes;
  std::vector<Bytes> buffers;
  for (const Row& row : rows) {
    indexes.push_back(row.index);
    buffers.push_back(row.buffer);
  }
  for (std::size_t at = from; at < end; at += kSummedInCache) {
    const std::size_t size = std::min(kSummedInCache, end - at);
    make_parity_stretch(pieces, indexes, buffers, at, at + size);
    for (Row& row : rows) row.crc = crc32c(row.buffer.span().subspan(at, size), row.crc);
  }
  for (Row& row : rows) {
    row.made = end;
    row.whole = is_last;
  }
}

// Rows that a new layout has added are behind the others, and go first.
std::shared_ptr<GrowingParity::Step> GrowingParity::next_step(std::vector<Bytes> pieces,
                                                              unsigned rows, std::size_t end,
                                                              bool is_last, std::size_t least) {
  while (rows_.size() < rows) {
    rows_.push_back({static_cast<unsigned>(rows_.size()), Bytes::allocate(largest_piece_)});
  }
  std::vector<Row> behind;
  for (const Row& row : std::span(rows_).first(rows)) {
    if (row.whole) continue;
    if (!behind.empty() && row.made < behind.front().made) behind.clear();
    if (behind.empty() || row.made == behind.front().made) behind.push_back(row);
  }
  end = std::min(end, std::ranges::max(pieces, {}, &Bytes::size).size());
  if (behind.empty() || (!is_last && end < behind.front().made + least)) return nullptr;
  check(end >= behind.front().made, "pieces do not shrink");
  return std::make_shared<Step>(Step{std::move(pieces), std::move(behind), end, is_last});
}

const std::vector<GrowingParity::Row>& GrowingParity::finish(const Step& step) {
  for (const Row& row : step.rows) rows_.at(row.index) = row;
  return step.rows;
}

}  // namespace trainline

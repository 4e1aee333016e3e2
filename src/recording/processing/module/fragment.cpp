#include "processing/module/fragment.h"

#include <algorithm>
#include <cstring>
#include <iterator>

#include "base/crc.h"
#include "base/fields.h"
#include "base/tuning.h"
#include "processing/spots/frame_notes.h"

namespace trainline {
namespace {

// Each segment is sent in a message of its own, which costs as much as copying this.
constexpr std::size_t kWorthSegments = 64 << 10;

Bytes joined(std::span<const Bytes> segments, std::size_t size) {
  Bytes all = Bytes::allocate(size);
  std::byte* next = all.data();
  for (const Bytes& segment : segments) next = std::ranges::copy(segment.span(), next).out;
  return all;
}

}  // namespace

void ModulePiece::keep_only(std::span<const std::uint32_t> positions, std::string_view annex) {
  bytes = cut_piece(bytes, index, positions, annex);
  crc = 0;
  std::size_t summed = 0;
  for (const std::uint32_t position : positions) {
    const FrameSummary& frame = summary.frames.at(position);
    crc = join_crc32c(crc, frame.crc, frame.bytes);
    summed += frame.bytes;
  }
  crc = crc32c(bytes.span().subspan(summed), crc);
}

EncodedFragment::EncodedFragment(FragmentSummary summary, std::uint32_t constants_crc,
                                 std::span<EncodedFrames> parts)
    : segments_(1) {
  PieceIndex index{.constants_crc = constants_crc};
  for (EncodedFrames& part : parts) {
    std::ranges::move(part.segments, std::back_inserter(segments_));
    std::ranges::move(part.chunks, std::back_inserter(index.chunks));
    std::ranges::move(part.summaries, std::back_inserter(summary.frames));
  }
  segments_.push_back(encode_index(index));
  summary.index_bytes = segments_.back().size();
  summary.index_crc = crc32c(segments_.back().span());
  segments_.front() = Bytes::copy_of(to_fields(summary));
  summary_bytes_ = segments_.front().size();
  summary_crc_ = crc32c(segments_.front().span());

  const std::size_t all = summary_bytes_ + summary.piece_bytes();
  check(all <= UINT32_MAX, "a fragment is under 4 GiB");
  if (all < kWorthSegments) segments_ = {joined(segments_, all)};
  for (const Bytes& segment : segments_) ends_.push_back(size() + segment.size());
}

Bytes EncodedFragment::slice(std::size_t offset, std::size_t most) const {
  check(offset < size(), "a slice begins inside its fragment");
  const auto end = std::ranges::upper_bound(ends_, offset);
  const Bytes& segment = segments_[end - ends_.begin()];
  const std::size_t rest = *end - offset;
  return segment.slice(segment.size() - rest, std::min(most, rest));
}

IncomingFragment::IncomingFragment(const Label& label, std::uint32_t summary_bytes,
                                   std::uint32_t summary_crc, std::uint32_t size)
    : label_(label), summary_bytes_(summary_bytes), summary_crc_(summary_crc), size_(size) {
  check(0 < summary_bytes && summary_bytes < size, "a fragment has a summary and a piece");
}

// Every frame may have an original, and all its spots.
std::size_t IncomingFragment::most_bytes(const Shape& shape) {
  constexpr std::size_t kForNumbers = 2 * sizeof(FrameSummary) + 8 * Tuning::kMostRegions;
  return 2 * (max_piece_bytes(shape) + max_annex_bytes(shape)) + shape.frames * kForNumbers;
}

// All pieces get buffers of one size, so that any which is freed fits the next.
Bytes IncomingFragment::room() {
  if (received_ < summary_bytes_) {
    if (summary_.empty()) summary_ = Bytes::allocate(summary_bytes_);
    return summary_.slice(received_, summary_bytes_ - received_);
  }
  if (piece_.bytes.empty()) {
    piece_.bytes = Bytes::allocate(max_piece_bytes(label_.shape)).slice(0, size_ - summary_bytes_);
  }
  return piece_.bytes.slice(received_ - summary_bytes_, size_ - received_);
}

Bytes IncomingFragment::landing(std::size_t size) {
  const Bytes place = room();
  return size <= place.size() ? place.slice(0, size) : Bytes{};
}

IncomingFragment::Progress IncomingFragment::add(const Bytes& bytes) {
  check(bytes.size() <= size_ - received_, "no more bytes come than were offered");
  Progress progress = Progress::more;
  for (std::span rest = bytes.span(); !rest.empty() && progress == Progress::more;) {
    const Bytes place = room();
    const std::size_t size = std::min(rest.size(), place.size());
    if (rest.data() != place.data()) std::memmove(place.data(), rest.data(), size);
    rest = rest.subspan(size);
    received_ += size;
    if (received_ == summary_bytes_) progress = check_summary();
    if (received_ > summary_bytes_) progress = check_piece();
  }
  return progress;
}

IncomingFragment::Progress IncomingFragment::check_summary() {
  if (crc32c(summary_.span()) != summary_crc_) return go_back();
  std::optional<FragmentSummary> summary = from_fields<FragmentSummary>(summary_.text());
  const std::size_t piece_bytes = size_ - summary_bytes_;
  if (!summary || summary->train != label_.train || summary->module != label_.module ||
      summary->frames.size() != label_.frames || summary->piece_bytes() != piece_bytes ||
      summary->index_bytes == 0 ||
      piece_bytes > max_piece_bytes(label_.shape.as_stored(summary->form))) {
    return Progress::unfit;
  }
  piece_.summary = std::move(*summary);
  summary_ = {};
  checked_ = received_;
  return Progress::more;
}

IncomingFragment::Progress IncomingFragment::check_piece() {
  const FragmentSummary& summary = piece_.summary;
  for (; checked_ < size_; ++frames_checked_) {
    const bool is_index = frames_checked_ == summary.frames.size();
    const std::uint32_t size =
        is_index ? summary.index_bytes : summary.frames[frames_checked_].bytes;
    const std::uint32_t crc = is_index ? summary.index_crc : summary.frames[frames_checked_].crc;
    if (received_ - checked_ < size) return Progress::more;
    if (crc32c(piece_.bytes.span().subspan(checked_ - summary_bytes_, size)) != crc) {
      return go_back();
    }
    piece_.crc = join_crc32c(piece_.crc, crc, size);
    checked_ += size;
  }
  std::optional<PieceIndex> index = read_piece_index(piece_.bytes.span(), piece_.bytes.size());
  if (!index ||
      !std::ranges::equal(index->chunks, summary.frames, {}, &Chunk::size, &FrameSummary::bytes) ||
      index->chunks.back().position + 1 != label_.frames) {
    return Progress::unfit;
  }
  piece_.index = std::move(*index);
  return Progress::whole;
}

IncomingFragment::Progress IncomingFragment::go_back() {
  received_ = checked_;
  return Progress::damaged;
}

Bytes IncomingFragment::checked_bytes() const {
  return checked_ <= summary_bytes_ ? Bytes{} : piece_.bytes.slice(0, checked_ - summary_bytes_);
}

ModulePiece piece_of(const EncodedFragment& fragment, const IncomingFragment::Label& label) {
  IncomingFragment incoming(label, fragment.summary_bytes(), fragment.summary_crc(),
                            fragment.size());
  auto progress = IncomingFragment::Progress::more;
  while (progress == IncomingFragment::Progress::more) {
    progress = incoming.add(fragment.slice(incoming.received(), fragment.size()));
  }
  check(progress == IncomingFragment::Progress::whole, "a fragment is as it was just made");
  return incoming.take();
}

}  // namespace trainline

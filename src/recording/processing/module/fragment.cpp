#include "processing/module/fragment.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>
#include <iterator>
#include <utility>

#include "base/binning.h"
#include "base/crc.h"
#include "base/fields.h"
#include "base/tuning.h"
#include "processing/plain/plain_codec.h"
#include "processing/spots/frame_notes.h"

namespace trainline {
namespace {

// It is encoded as a FragmentSummary is.
struct SummaryView {
  std::vector<std::reference_wrapper<const TrainSummary>> trains;
  std::uint32_t index_bytes = 0;
  std::uint32_t index_crc = 0;
};
static_assert(boost::pfr::tuple_size_v<SummaryView> == boost::pfr::tuple_size_v<FragmentSummary>);

// Trains that were encoded together lie back to back, and are sent as they lie.
void append_joined(std::vector<Bytes> segments, std::vector<Bytes>& to) {
  const auto all = std::make_shared<const std::vector<Bytes>>(std::move(segments));
  for (auto next = all->begin(); next != all->end();) {
    std::byte* const begin = next->data();
    std::size_t size = next++->size();
    for (; next != all->end() && next->data() == begin + size; ++next) size += next->size();
    to.emplace_back(std::shared_ptr<std::byte>(all, begin), size);
  }
}

}  // namespace

static void save(FieldEncoder& out, const std::reference_wrapper<const TrainSummary>& summary) {
  out(summary.get());
}

std::size_t EncodedTrain::size() const {
  constexpr std::size_t kForTrain = 48;  // In the summary and the index, as is the next.
  constexpr std::size_t kForFrame = 24;
  std::size_t all = kForTrain + kForFrame * summary.frames.size();
  for (const FrameSummary& frame : summary.frames) {
    all += frame.bytes + frame.original.size() + frame.spots.size() * sizeof(Spot) +
           (frame.curve ? frame.curve->bytes() : 0);
  }
  return all;
}

void ModulePiece::keep_only(std::span<const std::uint32_t> rising_positions) {
  std::erase_if(index.chunks, [&](const Chunk& chunk) {
    return !std::ranges::binary_search(rising_positions, chunk.position);
  });
}

void repack(std::span<ModulePiece> trains, std::string_view annex) {
  PieceIndex all{.constants_crc = trains.front().index.constants_crc,
                 .annex_bytes = static_cast<std::uint32_t>(annex.size())};
  std::size_t size = annex.size();
  for (const ModulePiece& train : trains) {
    check(train.index.constants_crc == all.constants_crc, "a piece has one set of constants");
    all.chunks.insert(all.chunks.end(), train.index.chunks.begin(), train.index.chunks.end());
    for (const Chunk& chunk : train.index.chunks) size += chunk.size;
  }
  const Bytes index = encode_index(all);
  const Bytes piece = Bytes::allocate(size + index.size());
  std::uint32_t end = 0;
  std::uint32_t crc = 0;
  for (ModulePiece& train : trains) {
    for (Chunk& chunk : train.index.chunks) {
      std::memcpy(piece.data() + end, train.bytes.data() + chunk.offset, chunk.size);
      crc = join_crc32c(crc, train.summary.frames.at(chunk.position).crc, chunk.size);
      chunk.offset = std::exchange(end, end + chunk.size);
    }
  }
  std::ranges::copy(index.span(),
                    std::ranges::copy(std::as_bytes(std::span(annex)), piece.data() + end).out);
  crc = crc32c(piece.span().subspan(end), crc);
  for (ModulePiece& train : trains) {
    train.bytes = piece;
    train.crc = crc;
  }
}

EncodedFragment::EncodedFragment(TrainId first, std::uint64_t step,
                                 std::span<const EncodedTrain* const> trains)
    : segments_(1) {
  check(!trains.empty(), "a fragment has a train");
  SummaryView summary;
  std::vector<Bytes> frames;
  frames.reserve(trains.size() * trains.front()->segments.size());
  PieceIndex index{.constants_crc = trains.front()->summary.constants_crc};
  summary.trains.reserve(trains.size());
  index.chunks.reserve(trains.size() * trains.front()->chunks.size());
  for (const EncodedTrain* train : trains) {
    const TrainId id = train->summary.train;
    check(id >= first && (id - first) % step == 0 && (id - first) / step < kMostBlockTrains &&
              (summary.trains.empty() || id > summary.trains.back().get().train),
          "a fragment's trains are of its block, and rise");
    summary.trains.emplace_back(train->summary);
    frames.insert(frames.end(), train->segments.begin(), train->segments.end());
    for (const Chunk& chunk : train->chunks) {
      index.chunks.emplace_back(chunk).train = (id - first) / step;
    }
  }
  append_joined(std::move(frames), segments_);
  segments_.push_back(encode_index(index));
  summary.index_bytes = segments_.back().size();
  summary.index_crc = crc32c(segments_.back().span());
  segments_.front() = Bytes::copy_of(to_fields(summary));
  summary_bytes_ = segments_.front().size();
  summary_crc_ = crc32c(segments_.front().span());

  ends_.reserve(segments_.size());
  for (const Bytes& segment : segments_) {
    check(size() + segment.size() <= UINT32_MAX, "a fragment is under 4 GiB");
    ends_.push_back(size() + segment.size());
  }
}

EncodedFragment::EncodedFragment(const EncodedTrain& single)
    : EncodedFragment(single.summary.train, 1, std::array{&single}) {}

// The summary of a large fragment goes alone, so that the rest can land in its place.
Bytes EncodedFragment::slice(std::size_t offset, std::size_t most) const {
  check(offset < size(), "a slice begins inside its fragment");
  const std::size_t first = std::ranges::upper_bound(ends_, offset) - ends_.begin();
  const auto is_small = [&](std::size_t at) {
    return at < segments_.size() && segments_[at].size() < kWorthAMessage &&
           (at != 0 || size() < kWorthAMessage);
  };
  std::size_t last = first;
  while (is_small(last) && is_small(last + 1) && ends_[last] - offset < most) ++last;
  const std::size_t size = std::min<std::size_t>(most, ends_[last] - offset);
  std::size_t within = segments_[first].size() - (ends_[first] - offset);
  if (last == first) return segments_[first].slice(within, size);

  Bytes together = Bytes::allocate(size);
  for (std::size_t at = first, done = 0; at <= last; ++at) {
    const auto rest = segments_[at].span().subspan(std::exchange(within, 0));
    const std::size_t part = std::min(rest.size(), size - done);
    std::ranges::copy(rest.first(part), together.data() + done);
    done += part;
  }
  return together;
}

IncomingFragment::IncomingFragment(Label label, std::uint32_t summary_bytes,
                                   std::uint32_t summary_crc, std::uint32_t size)
    : label_(std::move(label)),
      summary_bytes_(summary_bytes),
      summary_crc_(summary_crc),
      size_(size),
      wanted_(label_.is_sparse ? summary_bytes : size) {
  check(0 < summary_bytes && summary_bytes < size, "a fragment has a summary and a piece");
  check(label_.frames > 0 && !label_.offsets.empty(), "a fragment has a frame");
}

// Every frame may have an original, all its spots, and a curve.
std::size_t IncomingFragment::most_bytes(const Shape& shape, std::size_t trains) {
  constexpr std::size_t kForNumbers = 2 * sizeof(FrameSummary) + 8 * Tuning::kMostRegions;
  return trains * (2 * (max_piece_bytes(shape) + max_annex_bytes(shape)) +
                   shape.frames * (kForNumbers + 2 * sizeof(float) * Binning::most_bins(shape)));
}

// All pieces of as many trains get buffers of one size, so that any which is freed fits the next.
Bytes IncomingFragment::room() {
  if (received_ < summary_bytes_) {
    if (summary_room_.empty()) summary_room_ = Bytes::allocate(summary_bytes_);
    return summary_room_.slice(received_, summary_bytes_ - received_);
  }
  if (const std::size_t size = wanted_ - summary_bytes_; label_.is_sparse && piece_.size() < size) {
    const Bytes old = std::exchange(piece_, Bytes::allocate(size));
    std::ranges::copy(old.span().first(received_ - summary_bytes_), piece_.data());
  } else if (piece_.empty()) {
    piece_ = Bytes::allocate(max_piece_bytes(label_.shape, label_.offsets.back() + 1))
                 .slice(0, size_ - summary_bytes_);
  }
  return piece_.slice(received_ - summary_bytes_, wanted_ - received_);
}

Bytes IncomingFragment::landing(std::size_t size) {
  const Bytes place = room();
  return size <= place.size() ? place.slice(0, size) : Bytes{};
}

IncomingFragment::Progress IncomingFragment::add(const Bytes& bytes) {
  check(bytes.size() <= wanted_ - received_, "no more bytes come than are wanted");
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

bool IncomingFragment::fits(const FragmentSummary& summary) const {
  const auto is_as_labelled = [&](const TrainSummary& it, std::uint32_t offset) {
    return it.train == label_.train + offset * label_.step && it.module == label_.module &&
           it.frames.size() == label_.frames &&
           it.chunk_bytes() <=
               label_.shape.frames * max_chunk_bytes(label_.shape.as_stored(it.form));
  };
  return std::ranges::equal(summary.trains, label_.offsets, is_as_labelled) &&
         summary.piece_bytes() == size_ - summary_bytes_ && summary.index_bytes != 0 &&
         summary.piece_bytes() <= max_piece_bytes(label_.shape, label_.offsets.back() + 1);
}

// Readers go by the index alone, so it must give each chunk to the train that the summary does.
bool IncomingFragment::fits(const PieceIndex& index) const {
  if (index.chunks.size() != label_.offsets.size() * label_.frames ||
      index.constants_crc != summary_.trains.front().constants_crc) {
    return false;
  }
  for (std::size_t at = 0; at < index.chunks.size(); ++at) {
    const Chunk& chunk = index.chunks[at];
    if (chunk.size != parts_[at].source.size || chunk.train != label_.offsets[at / label_.frames] ||
        chunk.position != at % label_.frames) {
      return false;
    }
  }
  return true;
}

IncomingFragment::Progress IncomingFragment::check_summary() {
  if (crc32c(summary_room_.span()) != summary_crc_) return go_back();
  std::optional<FragmentSummary> summary = from_fields<FragmentSummary>(summary_room_.text());
  if (!summary || !fits(*summary)) return Progress::unfit;
  summary_ = std::move(*summary);
  summary_room_ = {};
  checked_ = wanted_ = received_;

  parts_.reserve(label_.offsets.size() * label_.frames + 1);
  std::uint32_t next = summary_bytes_;
  for (const TrainSummary& train : summary_.trains) {
    for (const FrameSummary& frame : train.frames) {
      parts_.push_back({{std::exchange(next, next + frame.bytes), frame.bytes}, frame.crc});
    }
  }
  parts_.push_back({{next, summary_.index_bytes}, summary_.index_crc});
  for (std::size_t at = label_.is_sparse ? parts_.size() - 1 : 0; at < parts_.size(); ++at) {
    append(at);
  }
  return Progress::more;
}

void IncomingFragment::append(std::uint32_t part) {
  order_.push_back(part);
  wanted_ += parts_[part].source.size;
  parts_[part].end = wanted_;
}

IncomingFragment::Progress IncomingFragment::check_piece() {
  for (; parts_checked_ < order_.size(); ++parts_checked_) {
    const Part& part = parts_[order_[parts_checked_]];
    if (received_ < part.end) return Progress::more;
    const std::span bytes = piece_.span().subspan(checked_ - summary_bytes_, part.source.size);
    if (crc32c(bytes) != part.crc) return go_back();
    if (!label_.is_sparse) crc_ = join_crc32c(crc_, part.crc, bytes.size());
    checked_ = part.end;
    if (&part != &parts_.back()) continue;
    std::optional<PieceIndex> index = read_piece_index(bytes, size_ - summary_bytes_);
    if (!index || !fits(*index)) return Progress::unfit;
    index_ = std::move(*index);
  }
  return Progress::whole;
}

std::vector<ModulePiece> IncomingFragment::take() {
  std::vector<ModulePiece> trains;
  trains.reserve(summary_.trains.size());
  auto next = index_.chunks.begin();
  for (TrainSummary& summary : summary_.trains) {
    const auto first = std::exchange(next, next + label_.frames);
    trains.push_back({label_.is_sparse ? Bytes{} : piece_,
                      crc_,
                      {summary.constants_crc, {first, next}},
                      std::move(summary)});
  }
  return trains;
}

bool IncomingFragment::want(std::span<const std::uint32_t> frames) {
  std::vector<std::uint32_t> lacking;
  std::ranges::copy_if(frames, std::back_inserter(lacking), [this](auto it) { return !has(it); });
  const std::span unchecked = std::span(order_).subspan(parts_checked_);
  if (std::ranges::equal(lacking, unchecked)) return false;
  for (const std::uint32_t part : unchecked) parts_[part].end = Part::kUnwanted;
  order_.resize(parts_checked_);
  received_ = wanted_ = checked_;
  for (const std::uint32_t part : lacking) append(part);
  return true;
}

std::uint32_t IncomingFragment::end_of(std::span<const std::uint32_t> frames) const {
  std::uint32_t end = 0;
  for (const std::uint32_t frame : frames) end = std::max(end, parts_[frame].end);
  return end;
}

std::vector<ByteRange> IncomingFragment::sources(ByteRange granted) const {
  std::vector<ByteRange> all;
  if (!label_.is_sparse || granted.offset < summary_bytes_) return all;
  const auto end_of_part = [this](std::uint32_t part) { return parts_[part].end; };
  auto next = std::ranges::upper_bound(order_, granted.offset, {}, end_of_part);
  for (; granted.size != 0; ++next) {
    check(next != order_.end(), "only bytes that are wanted are granted");
    const Part& part = parts_[*next];
    const std::uint32_t rest = part.end - granted.offset;
    const ByteRange own{part.source.offset + part.source.size - rest, std::min(rest, granted.size)};
    if (!all.empty() && all.back().offset + all.back().size == own.offset) {
      all.back().size += own.size;
    } else {
      all.push_back(own);
    }
    granted = {granted.offset + own.size, granted.size - own.size};
  }
  return all;
}

void IncomingFragment::fill(ModulePiece& train) const {
  train.bytes = piece_;
  const std::uint32_t offset = train.index.chunks.front().train;
  std::size_t frame =
      (std::ranges::lower_bound(label_.offsets, offset) - label_.offsets.begin()) * label_.frames;
  for (Chunk& chunk : train.index.chunks) {
    const bool has_come = has(frame);
    const Part& part = parts_[frame++];
    chunk.size = has_come ? part.source.size : 0;
    chunk.offset = has_come ? part.end - part.source.size - summary_bytes_ : 0;
  }
}

IncomingFragment::Progress IncomingFragment::go_back() {
  received_ = checked_;
  return Progress::damaged;
}

Bytes IncomingFragment::checked_bytes() const {
  return checked_ <= summary_bytes_ ? Bytes{} : piece_.slice(0, checked_ - summary_bytes_);
}

ModulePiece piece_of(const EncodedTrain& train, const Shape& shape) {
  const EncodedFragment fragment(train);
  const TrainSummary& summary = train.summary;
  IncomingFragment incoming(
      {summary.train, summary.module, shape, static_cast<unsigned>(summary.frames.size())},
      fragment.summary_bytes(), fragment.summary_crc(), fragment.size());
  auto progress = IncomingFragment::Progress::more;
  while (progress == IncomingFragment::Progress::more) {
    progress = incoming.add(fragment.slice(incoming.received(), fragment.size()));
  }
  check(progress == IncomingFragment::Progress::whole, "a fragment is as it was just made");
  return std::move(incoming.take().front());
}

}  // namespace trainline

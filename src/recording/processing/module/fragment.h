#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/byte_range.h"
#include "processing/module/summary.h"
#include "processing/piece.h"

// A fragment is what a front-end sends of a block of trains, or of a single one:
//
//   summary | chunk | chunk | ... | index
//             \------- the piece -------/
//
// The offer has the checksum of the summary, and the summary has those of the chunks and the index.
// The checksum that storage checks is joined from these, so it dates from the encoding.
//
// A builder that chooses frames takes a *sparse* stream of it, and makes the piece anew:
//
//   summary | index | the chunks that it wants, in its own order
namespace trainline {

// The fastest trains have one frame, and an allocation costs a tenth as much as encoding that.
template <class T>
using OftenOne = boost::container::small_vector<T, 1>;

// Consecutive frames of one train.
struct EncodedFrames {
  OftenOne<Bytes> segments;  // Their chunks, back to back.
  OftenOne<Chunk> chunks;    // Their offsets are not set.
  std::vector<FrameSummary> summaries;
  bool is_spoiled = false;  // A lent frame did not hold, so all this is worthless.
};

struct ReadFrame;

// What a front-end keeps of one train. Its bytes are in segments, since several threads have made
// them.
struct EncodedTrain {
  OftenOne<Bytes> segments;
  OftenOne<Chunk> chunks;
  TrainSummary summary;
  // If its chunks are counts: the frames as they were read out. The buffer empties it in time.
  std::shared_ptr<std::vector<ReadFrame>> read;

  // About what it adds to a fragment.
  [[nodiscard]] std::size_t size() const;
};

// One module's frames of one train, in the piece that they share with the rest of their block.
struct ModulePiece {
  Bytes bytes;  // These two are of the whole piece.
  std::uint32_t crc = 0;
  PieceIndex index;      // It lists only this train's chunks.
  TrainSummary summary;  // It stays that of all frames when some are dropped.

  // Takes all other frames off the index. They stay in the bytes until those are repacked.
  void keep_only(std::span<const std::uint32_t> rising_positions);
};

// Gives these trains, which rise, one new piece of the chunks that they list. It decodes nothing.
void repack(std::span<ModulePiece> trains, std::string_view annex = {});

// The front-end's side. It shares the chunks of its trains.
class EncodedFragment {
 public:
  // A message costs as much as copying so many bytes.
  static constexpr std::size_t kWorthAMessage = 64 << 10;

  EncodedFragment() = default;
  // Of the block that begins at `first`, in a run whose IDs rise by `step`. `trains` are those that
  // the module has, in order, and at least one.
  EncodedFragment(TrainId first, std::uint64_t step, std::span<const EncodedTrain* const> trains);
  explicit EncodedFragment(const EncodedTrain& single);

  [[nodiscard]] std::size_t size() const { return ends_.empty() ? 0 : ends_.back(); }
  [[nodiscard]] std::uint32_t summary_bytes() const { return summary_bytes_; }
  [[nodiscard]] std::uint32_t summary_crc() const { return summary_crc_; }
  // The bytes from `offset` on. They end after `most` bytes, or earlier where a segment does. Only
  // small segments are copied, to be sent together.
  [[nodiscard]] Bytes slice(std::size_t offset, std::size_t most) const;

 private:
  std::vector<Bytes> segments_;
  std::vector<std::uint32_t> ends_;  // Of each segment.
  std::uint32_t summary_bytes_ = 0;
  std::uint32_t summary_crc_ = 0;
};

// The builder's side. It takes a fragment's bytes in order, cut anywhere, and checks each frame as
// soon as it is whole.
class IncomingFragment {
 public:
  // What the builder expects.
  struct Label {
    TrainId train{};  // The block's first.
    unsigned module = 0;
    Shape shape;                               // Of a full train, as it is read out.
    unsigned frames = 0;                       // Of each train.
    std::vector<std::uint32_t> offsets = {0};  // Of the block's trains that the module has.
    std::uint64_t step = 1;
    bool is_sparse = false;
  };
  enum class Progress : std::uint8_t {
    more,
    whole,    // It has all that is wanted. At first a sparse stream wants no chunk.
    damaged,  // `received()` has gone back to the first byte that must come again.
    unfit,    // It is as its front-end made it, and yet not what the label says.
  };

  IncomingFragment(Label label, std::uint32_t summary_bytes, std::uint32_t summary_crc,
                   std::uint32_t size);

  // No fragment of this shape is larger.
  static std::size_t most_bytes(const Shape& shape, std::size_t trains = 1);

  // Where the next `size` bytes belong. Empty if that is not one place.
  [[nodiscard]] Bytes landing(std::size_t size);
  // The next bytes. It copies them unless they are in their landing.
  Progress add(const Bytes& bytes);

  [[nodiscard]] std::uint32_t received() const { return received_; }
  // Where the stream ends, as far as that is known.
  [[nodiscard]] std::uint32_t wanted() const { return wanted_; }
  // Null until it has been checked.
  [[nodiscard]] const FragmentSummary* summary() const {
    return checked_ == 0 ? nullptr : &summary_;
  }
  // The start of the piece, as far as it has been checked. These bytes never change.
  [[nodiscard]] Bytes checked_bytes() const;
  // Once it is whole: its trains, in order. Those of a sparse stream have no bytes yet.
  [[nodiscard]] std::vector<ModulePiece> take();

  // The rest is for sparse streams. Frames are numbered through the fragment's trains.

  // After `take`: the stream goes on with those of these frames that it lacks, and no others. If
  // that is news, it returns true, and `received()` has gone back to the end of a frame.
  bool want(std::span<const std::uint32_t> frames);
  // Where it has had all of these, which it has or wants.
  [[nodiscard]] std::uint32_t end_of(std::span<const std::uint32_t> frames) const;
  [[nodiscard]] bool has(std::uint32_t frame) const { return parts_[frame].end <= checked_; }
  // As in Pull.
  [[nodiscard]] std::vector<ByteRange> sources(ByteRange granted) const;
  // Gives one of the trains that were taken its bytes. The chunks that have not come are empty.
  void fill(ModulePiece& train) const;

 private:
  // A chunk, or the index.
  struct Part {
    static constexpr std::uint32_t kUnwanted = UINT32_MAX;
    ByteRange source;
    std::uint32_t crc = 0;
    std::uint32_t end = kUnwanted;  // In the stream.
  };

  void append(std::uint32_t part);
  [[nodiscard]] Bytes room();
  [[nodiscard]] bool fits(const FragmentSummary& summary) const;
  [[nodiscard]] bool fits(const PieceIndex& index) const;
  Progress check_summary();
  Progress check_piece();
  Progress go_back();

  Label label_;
  std::uint32_t summary_bytes_;
  std::uint32_t summary_crc_;
  std::uint32_t size_;
  std::uint32_t wanted_;
  std::uint32_t received_ = 0;
  std::uint32_t checked_ = 0;
  std::vector<Part> parts_;           // As the fragment has them.
  std::vector<std::uint32_t> order_;  // As the stream has them.
  std::size_t parts_checked_ = 0;
  Bytes summary_room_;
  FragmentSummary summary_;
  Bytes piece_;
  std::uint32_t crc_ = 0;  // Of the piece, as far as it has been checked.
  PieceIndex index_;
};

// The same as sending it alone, from the one side to the other. `shape` is as in the Label.
ModulePiece piece_of(const EncodedTrain& train, const Shape& shape);

}  // namespace trainline

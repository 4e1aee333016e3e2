#include "processing/packing/packing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <optional>
#include <random>

#include "processing/calibration/constants.h"
#include "processing/calibration/difference_meter.h"
#include "processing/packing/bit_fields.h"
#include "processing/piece.h"

namespace trainline {
namespace {

using Progress = FragmentUnpacker::Progress;
using Pixels = std::vector<std::uint16_t>;

std::span<const std::byte> bytes_of(const Pixels& pixels) {
  return std::as_bytes(std::span(pixels));
}

Pixels pixels_of(std::span<const std::byte> bytes) {
  Pixels pixels(bytes.size() / 2);
  std::memcpy(pixels.data(), bytes.data(), bytes.size());
  return pixels;
}

Pixels noise(std::size_t count, unsigned seed) {
  std::mt19937 random(seed);
  Pixels pixels(count);
  for (std::uint16_t& pixel : pixels) pixel = random();
  return pixels;
}

// Differences that need `bits` bits, or fewer.
Pixels around(Pixels pixels, unsigned bits, unsigned seed) {
  std::mt19937 random(seed);
  for (std::uint16_t& pixel : pixels) pixel += random() % (1U << bits) - (1U << bits) / 2;
  return pixels;
}

TEST(BitFields, EveryPathGivesTheSameBytesAndTheFrameBack) {
  for (const std::size_t count : {1, 31, 32, 33, 64, 65, 200, 4096}) {
    for (unsigned bits = 0; bits <= 16; ++bits) {
      const Pixels reference = noise(count, bits);
      Pixels frame = around(reference, bits, 1);
      if (bits % 3 == 1) frame[count / 2] += 5000;
      std::optional<std::vector<std::byte>> first;
      for (const SimdPath path : simd_paths()) {
        std::vector<std::byte> room(fields_room(count), std::byte{0xAB});
        const auto [size, peak] =
            pack_fields(path, bytes_of(frame), bytes_of(reference).data(), room.data());
        const std::vector code(room.data(), room.data() + size);
        EXPECT_EQ(code, first.value_or(code)) << count << " pixels of " << bits << " bits";
        first = code;
        EXPECT_EQ(peak, std::max(std::ranges::max(frame), std::ranges::max(reference)));

        Pixels back(count);
        const auto out = std::as_writable_bytes(std::span(back));
        ASSERT_TRUE(unpack_fields(path, code, bytes_of(reference).data(), out));
        EXPECT_EQ(back, frame);
        ASSERT_TRUE(unpack_fields(path, code, nullptr, out));
        for (std::size_t i = 0; i < count; ++i) back[i] += reference[i];
        EXPECT_EQ(back, frame);
        EXPECT_FALSE(unpack_fields(path, std::span(code).first(size - 1), nullptr, out));
      }
    }
  }
}

class Packing : public testing::Test {
 protected:
  Packing() {
    std::memset(reference.constants.data(), 0, reference.constants.size());
    for (unsigned frame = 0; frame < shape.frames; ++frame) {
      frames.push_back(around(pedestal, 5, frame));
      std::ranges::copy(bytes_of(pedestal),
                        reference.constants.data() + frame * shape.frame_bytes());
    }
  }

  [[nodiscard]] Bytes pack(const PackingReference& against) const {
    FragmentPacker packer(label, against);
    for (const Pixels& frame : frames) packer.add(bytes_of(frame));
    const PackedStream stream = packer.finish();
    return stream.slice(0, stream.size());
  }

  // Feeds the stream from where the unpacker is, until it is whole or damaged.
  Progress feed(FragmentUnpacker& unpacker, const Bytes& stream, std::size_t step) {
    Progress progress = Progress::more;
    for (std::size_t at = unpacker.offset(); progress == Progress::more && at < stream.size();
         at += step) {
      const Bytes part = stream.slice(at, std::min(step, stream.size() - at));
      progress = unpacker.add(at, Bytes::copy_of(part.span()), stream.size(), sink);
    }
    return progress;
  }

  Shape shape{.modules = 2, .frames = 4, .rows = 3, .cols = 32};
  FragmentLabel label{{RunId{1}, TrainId{77}}, 1, shape};
  Pixels pedestal = noise(shape.frame_pixels(), 99);
  PackingReference reference{Bytes::allocate(constants_bytes(shape)), 1234};
  std::vector<Pixels> frames;
  std::vector<Pixels> unpacked;
  FrameSink sink{[this](auto frame) { unpacked.push_back(pixels_of(frame)); }};
};

TEST_F(Packing, AStreamMayBeCutAtAnyByte) {
  for (const PackingReference& against : {reference, PackingReference{}}) {
    const Bytes stream = pack(against);
    EXPECT_LT(stream.size(), shape.fragment_bytes() * 2 / 3);
    for (std::size_t step = 1; step <= stream.size(); ++step) {
      FragmentUnpacker unpacker(label, reference);
      ASSERT_EQ(feed(unpacker, stream, step), Progress::whole) << step;
      ASSERT_EQ(std::exchange(unpacked, {}), frames) << step;
    }
  }
}

TEST_F(Packing, NoiseGrowsOnlyByItsHeaders) {
  for (unsigned frame = 0; frame < shape.frames; ++frame)
    frames[frame] = noise(shape.frame_pixels(), frame);
  const Bytes stream = pack(reference);
  EXPECT_EQ(stream.size(), max_stream_bytes(shape));
  FragmentUnpacker unpacker(label);
  EXPECT_EQ(feed(unpacker, stream, 100), Progress::whole);
  EXPECT_EQ(unpacked, frames);
}

TEST_F(Packing, AnyChangedBitIsFoundAndItsFrameIsTakenAgain) {
  for (const PackingReference& against : {reference, PackingReference{}}) {
    const Bytes stream = pack(against);
    for (std::size_t bit = 0; bit < 8 * stream.size(); ++bit) {
      const Bytes changed = Bytes::copy_of(stream.span());
      changed.data()[bit / 8] ^= std::byte(1U << bit % 8);
      FragmentUnpacker unpacker(label, reference);
      ASSERT_EQ(feed(unpacker, changed, 50), Progress::damaged) << bit;
      ASSERT_EQ(feed(unpacker, stream, 70), Progress::whole) << bit;
      ASSERT_EQ(std::exchange(unpacked, {}), frames) << bit;
    }
  }
}

TEST_F(Packing, BytesBehindADamagedRecordAreIgnored) {
  const Bytes stream = pack(reference);
  FragmentUnpacker unpacker(label, reference);
  EXPECT_EQ(unpacker.add(5, stream.slice(5, 100), stream.size(), {}), Progress::more);
  EXPECT_EQ(unpacker.offset(), 0U);
}

// The kernel may read a page only after the front-end has filled it with another fragment.
TEST_F(Packing, AStreamOfAnotherTrainModuleOrReferenceIsRefused) {
  const Bytes stream = pack(reference);
  for (FragmentUnpacker unpacker :
       {FragmentUnpacker({{RunId{1}, TrainId{78}}, 1, shape}, reference),
        FragmentUnpacker({label.train, 0, shape}, reference),
        FragmentUnpacker(label, {reference.constants, 4321}), FragmentUnpacker(label)}) {
    EXPECT_EQ(feed(unpacker, stream, 100), Progress::damaged);
  }
  EXPECT_TRUE(unpacked.empty());
}

TEST_F(Packing, TheFirstFramesOfAStreamUnpackByThemselves) {
  FragmentPacker packer(label);
  for (unsigned frame = 0; frame < 3; ++frame) packer.add(bytes_of(frames[frame]));
  const PackedStream stream = packer.finish();
  EXPECT_TRUE(first_frames_of(stream, 4).empty());
  label.shape.frames = 2;
  FragmentUnpacker unpacker(label);
  EXPECT_EQ(feed(unpacker, first_frames_of(stream, 2), 1000), Progress::whole);
  EXPECT_EQ(unpacked, std::vector({frames[0], frames[1]}));
}

// Frames 3 and 5 have a pixel at or over the ceiling, which only the corrector can count.
TEST(DifferenceMeter, GivesTheSumsAndThePieceThatRawFramesDo) {
  const Shape shape{.modules = 1, .frames = 8, .rows = 900, .cols = 48};
  const Pixels pedestal = around(Pixels(shape.frame_pixels(), 5000), 8, 0);
  std::vector<Bytes> darks;
  for (unsigned train = 0; train < 8; ++train) {
    PieceWriter writer(shape, {}, 0);
    for (unsigned i = 0; i < shape.frames; ++i) {
      Pixels dark = around(pedestal, 5, 100 * train + i);
      for (std::size_t dead = 0; dead < dark.size(); dead += 7)
        dark[dead] = dead % 5 == 0 ? 0 : dark[dead];
      writer.add_frame(bytes_of(dark));
    }
    writer.finish();
    darks.push_back(writer.bytes());
  }
  const PackingReference reference{compute_constants(shape, darks), 1};
  const Tuning tuning{.regions = {{"a", 0, 3, 5, 800, 31}, {"elsewhere", 1, 0, 0, 1, 1}}};
  const FragmentLabel label{.shape = shape};
  std::vector<Pixels> frames;
  for (unsigned i = 0; i < shape.frames; ++i) frames.push_back(around(pedestal, 5 + i, i));
  frames[3][1] = 16383;
  frames[5][1] = 65535;

  for (const SimdPath path : simd_paths()) {
    const Corrector corrector(shape, 0, reference.constants, Processing::offset,
                              {.common_mode = false}, tuning, path);
    const DifferenceMeter meter = DifferenceMeter::for_plan(corrector.plan(), path).value();
    PieceWriter from_raw(shape, reference.constants, 1);
    PieceWriter from_stream(shape, reference.constants, 1);
    FragmentPacker packer(label, reference, path);
    for (const Pixels& frame : frames) {
      packer.add(bytes_of(frame));
      from_raw.add_frame(bytes_of(frame));
    }
    std::vector<unsigned> raw_positions;
    const FrameSink sink{[&](auto frame) {
                           raw_positions.push_back(from_stream.frames());
                           from_stream.add_frame(frame);
                         },
                         [&](auto differences) {
                           const unsigned position = from_stream.frames();
                           EXPECT_EQ(meter.measure(differences),
                                     corrector.correct(bytes_of(frames[position]), position));
                           from_stream.add_differences(differences);
                         },
                         meter.limit()};
    const Bytes stream = first_frames_of(packer.finish(), shape.frames);
    EXPECT_EQ(FragmentUnpacker(label, reference, path).add(0, stream, stream.size(), sink),
              Progress::whole);
    EXPECT_EQ(raw_positions, std::vector({3U, 5U}));
    EXPECT_EQ(from_stream.crc(), from_raw.crc());
  }
}

TEST(PackedStream, SlicesGiveBackWhatWasAppendedAcrossPages) {
  const Pixels pixels = noise(100'000, 1);
  PackedStream stream(400'000);
  stream.append(bytes_of(pixels).first(7));
  stream.append(bytes_of(pixels).subspan(7));
  std::vector<std::byte> back;
  while (back.size() < stream.size()) {
    std::ranges::copy(stream.slice(back.size(), 50'000).span(), std::back_inserter(back));
  }
  EXPECT_TRUE(std::ranges::equal(back, bytes_of(pixels)));
  EXPECT_LT(stream.footprint(), 270'000U);
}

}  // namespace
}  // namespace trainline

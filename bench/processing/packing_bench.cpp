// The per-pixel work of an `offset` run at both ends of a front-end's link, done three ways: with
// raw frames on the wire, with the light code, and with the storage encoder on the front-end.
// See journal/packing.md.
//
// As in a hall, a frame is in cache when its front-end gets it, the wire's bytes are in cache when
// its builder gets them, and the offsets come from memory. Sockets are not included.

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <cstring>

#include "base/crc.h"
#include "base/frame_sum.h"
#include "base/stream_copy.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/difference_meter.h"
#include "processing/packing/packing.h"
#include "processing/piece.h"
#include "sources/synthetic.h"

namespace trainline {
namespace {

constexpr Shape kShape{.modules = 4};
constexpr unsigned kDarkTrains = 16;
constexpr unsigned kRounds = 10;
constexpr std::size_t kMessageBytes = 512 << 10;
const std::size_t kFrame = kShape.frame_bytes();

template <class Work>
void add_time(double& seconds, Work work) {
  const auto began = std::chrono::steady_clock::now();
  work();
  seconds += std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
}

struct Cost {
  double source = 0;
  double frontend = 0;
  double builder = 0;
  double wire_bytes = 0;
  double stored_bytes = 0;
};

// One module of one train.
struct Trial {
  SyntheticFrames& source;
  TrainId train;
  unsigned module;
  const Bytes& constants;
  SimdPath path;
  Cost& cost;
  Bytes staging = Bytes::allocate(2 * kFrame);
  Bytes message = Bytes::allocate(kMessageBytes);
  Corrector corrector{kShape, module, constants, Processing::offset, {.common_mode = false},
                      {},     path};
  ChunkEncoder encoder{path};
  Bytes piece = Bytes::allocate(PieceWriter::buffer_bytes(kShape));
  std::size_t piece_size = 0;
  std::uint64_t sink = 0;

  std::span<const std::byte> read(unsigned position) {
    const auto frame = staging.span().subspan(position % 2 * kFrame, kFrame);
    add_time(cost.source, [&] { source.read(train, false, position, frame); });
    return frame;
  }
  Bytes receive(std::span<const std::byte> bytes) {
    std::memcpy(message.data(), bytes.data(), bytes.size());
    cost.wire_bytes += static_cast<double>(bytes.size());
    return message.slice(0, bytes.size());
  }
  [[nodiscard]] std::span<const std::uint16_t> offsets(unsigned position) const {
    return offsets_in(kShape, constants).subspan(position * kFrame / 2, kFrame / 2);
  }
  std::span<const std::byte> encode(std::span<const std::byte> frame,
                                    std::span<const std::uint16_t> subtracted) {
    const auto room = piece.span().subspan(piece_size);
    const auto chunk = room.first(encoder.encode(frame, subtracted, room));
    sink += crc32c(chunk);
    piece_size += chunk.size();
    cost.stored_bytes += static_cast<double>(chunk.size());
    return chunk;
  }
  void build(std::span<const std::byte> frame, unsigned position) {
    encode(frame, offsets(position));
    sink += corrector.correct(frame, position).lit;
  }

  void no_packing() {
    const Bytes slot = Bytes::allocate(kShape.fragment_bytes());
    for (unsigned i = 0; i < kShape.frames; ++i) {
      const auto frame = read(i);
      add_time(cost.frontend, [&] {
        sink += frame_sum(frame);
        stream_copy(frame, slot.data() + i * kFrame);
      });
    }
    for (unsigned i = 0; i < kShape.frames; ++i) {
      const Bytes frame = receive(slot.span().subspan(i * kFrame, kFrame));
      add_time(cost.builder, [&] {
        sink += frame_sum(frame.span());
        build(frame.span(), i);
      });
    }
  }

  void light_code(const PackingReference& reference, bool as_differences) {
    const FragmentLabel label{{{}, train}, module, kShape};
    FragmentPacker packer(label, reference, path);
    for (unsigned i = 0; i < kShape.frames; ++i) {
      const auto frame = read(i);
      add_time(cost.frontend, [&] { packer.add(frame); });
    }
    const PackedStream stream = packer.finish();
    FragmentUnpacker unpacker(label, reference, path);
    unsigned position = 0;
    const DifferenceMeter meter = DifferenceMeter::for_plan(corrector.plan(), path).value();
    const FrameSink frames{[&](auto frame) { build(frame, position++); },
                           [&](auto differences) {
                             encode(differences, {});
                             sink += meter.measure(differences).lit;
                             ++position;
                           },
                           as_differences ? meter.limit() : std::uint16_t{0}};
    while (unpacker.offset() < stream.size()) {
      const Bytes bytes = receive(stream.slice(unpacker.offset(), kMessageBytes).span());
      add_time(cost.builder,
               [&] { unpacker.add(unpacker.offset(), bytes, stream.size(), frames); });
    }
  }
  void against_offsets() { light_code({constants, 1}, true); }
  void via_raw_frames() { light_code({constants, 1}, false); }
  void against_previous() { light_code({}, false); }

  // The builder keeps each chunk as it is, but must inflate it to find hits.
  void storage_encoder() {
    std::vector<std::span<const std::byte>> chunks;
    for (unsigned i = 0; i < kShape.frames; ++i) {
      const auto frame = read(i);
      add_time(cost.frontend, [&] { chunks.push_back(encode(frame, offsets(i))); });
    }
    std::vector<std::uint16_t> pixels(kFrame / 2);
    for (unsigned i = 0; i < kShape.frames; ++i) {
      const Bytes chunk = receive(chunks[i]);
      add_time(cost.builder, [&] {
        sink += crc32c(chunk.span());
        check(decode_chunk(chunk.span(), pixels), "a chunk decodes");
        std::ranges::transform(pixels, offsets(i), pixels.begin(), std::plus());
        sink += corrector.correct(std::as_bytes(std::span(pixels)), i).lit;
      });
    }
  }
};

Bytes constants_of(SyntheticFrames& source) {
  std::vector<Bytes> darks;
  const Bytes frame = Bytes::allocate(kFrame);
  for (unsigned train = 0; train < kDarkTrains; ++train) {
    PieceWriter writer(kShape, {}, 0);
    for (unsigned i = 0; i < kShape.frames; ++i) {
      source.read(TrainId{train}, true, i, frame.span());
      writer.add_frame(frame.span());
    }
    writer.finish();
    darks.push_back(writer.bytes());
  }
  return compute_constants(kShape, darks);
}

// Times are of the fastest round, and sizes of all rounds, which include bursts of hits.
void compare(const std::vector<Bytes>& constants, DetectorConfig::Scene scene, SimdPath path) {
  const std::array ways{std::pair{"no packing", &Trial::no_packing},
                        std::pair{"light, offsets", &Trial::against_offsets},
                        std::pair{"the same, via raw frames", &Trial::via_raw_frames},
                        std::pair{"light, last frame", &Trial::against_previous},
                        std::pair{"storage encoder", &Trial::storage_encoder}};
  std::vector<SyntheticFrames> sources;
  for (unsigned module = 0; module < kShape.modules; ++module) {
    sources.emplace_back(kShape, 1, module, path).show(scene);
  }
  std::vector<Cost> best(ways.size(), {1e9, 1e9, 1e9});
  for (unsigned round = 0; round < kRounds; ++round) {
    for (std::size_t way = 0; way < ways.size(); ++way) {
      Cost cost;
      for (unsigned module = 0; module < kShape.modules; ++module) {
        Trial trial{
            sources[module], TrainId{2000 + 8 * round}, module, constants[module], path, cost};
        (trial.*ways[way].second)();
      }
      Cost& all = best[way];
      all = {std::min(all.source, cost.source), std::min(all.frontend, cost.frontend),
             std::min(all.builder, cost.builder), all.wire_bytes + cost.wire_bytes,
             all.stored_bytes + cost.stored_bytes};
    }
  }
  const auto bytes = static_cast<double>(kShape.train_bytes());
  for (std::size_t way = 0; way < ways.size(); ++way) {
    const Cost& cost = best[way];
    fmt::print("| {} | {} | {} | {:.0f} | {:.0f} | {:.0f} | {:.2f} | {:.2f} |\n",
               std::array{"sparse", "bright", "noise"}[raw(scene)], simd_path_name(path),
               ways[way].first, cost.source / bytes * 1e12, cost.frontend / bytes * 1e12,
               cost.builder / bytes * 1e12, kRounds * bytes / cost.wire_bytes,
               kRounds * bytes / cost.stored_bytes);
  }
}

}  // namespace
}  // namespace trainline

// With an argument, it measures only the sparse scene, on the vector paths.
int main(int argc, char** /*argv*/) {
  using namespace trainline;
  using enum DetectorConfig::Scene;
  std::vector<Bytes> constants;
  for (unsigned module = 0; module < kShape.modules; ++module) {
    SyntheticFrames source(kShape, 1, module);
    constants.push_back(constants_of(source));
  }
  fmt::print(
      "| Scene | Path | Way | Source, ms a GB | Front-end | Builder | Wire ratio | Stored ratio "
      "|\n");
  for (const auto scene : {sparse, bright, noise}) {
    for (const SimdPath path : simd_paths()) {
      const bool is_vector = path != SimdPath::portable;
      if (argc > 1 ? is_vector && scene == sparse : is_vector || scene == sparse)
        compare(constants, scene, path);
    }
  }
}

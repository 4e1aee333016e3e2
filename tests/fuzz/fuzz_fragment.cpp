// The input as a fragment whose summary passes its checksum, and as the chunks of one that passes
// all of them.

#include "base/crc.h"
#include "harness.h"
#include "processing/module/module_encoder.h"

namespace trainline::fuzz {
namespace {

constexpr Shape kShape{.modules = 1, .frames = 2, .rows = 5, .cols = 40};

const ModuleEncoder& encoder() {
  static const ModuleEncoder made({.shape = kShape}, {});
  return made;
}

// Its first byte is the size of its summary, and its last says where it is cut.
void receive(const Bytes& input) {
  const auto summary = static_cast<std::uint8_t>(input.text().front());
  const Bytes bytes = input.slice(1, input.size() - 1);
  if (summary == 0 || summary >= bytes.size()) return;
  IncomingFragment fragment({.shape = kShape, .frames = kShape.frames}, summary,
                            crc32c(bytes.span().first(summary)), bytes.size());
  const std::size_t cut = bytes.size() * static_cast<std::uint8_t>(input.text().back()) / 256;
  if (fragment.add(bytes.slice(0, cut)) != IncomingFragment::Progress::more ||
      fragment.add(bytes.slice(cut, bytes.size() - cut)) != IncomingFragment::Progress::whole) {
    return;
  }
  const ModulePiece piece = fragment.take().front();
  check(piece.crc == crc32c(piece.bytes.span()), "a piece has the checksum of its parts");
}

void redo(const Bytes& chunk) {
  if (chunk.size() > max_chunk_bytes(kShape.frame_words())) return;
  const auto size = static_cast<std::uint32_t>(chunk.size());
  EncodedFrames frames;
  for (unsigned at = 0; at < kShape.frames; ++at) {
    frames.segments.push_back(chunk);
    frames.chunks.push_back({.size = size, .position = at});
    frames.summaries.push_back({.bytes = size, .crc = crc32c(chunk.span())});
  }
  const auto again = encoder().redo(piece_of(encoder().gather({}, {&frames, 1}), kShape));
  check(!again || again->summary.frames.size() == kShape.frames, "every frame is judged");
}

}  // namespace

std::vector<std::string> seeds() {
  const ReadFrame frame{Bytes::copy_of(std::string(kShape.frame_bytes(), '\x13'))};
  const std::vector<ReadFrame> frames(kShape.frames, frame);
  const ReadFrames all{.frames = frames};
  std::vector<EncodedFrames> parts = encoder().encode({&all, 1});
  const std::string chunk(parts[0].segments[0].text().substr(0, parts[0].chunks[0].size));
  const EncodedFragment fragment(encoder().gather({}, parts));
  return {static_cast<char>(fragment.summary_bytes()) +
              std::string(fragment.slice(0, fragment.size()).text()),
          chunk};
}

void run(std::string_view input) {
  if (input.empty()) return;
  receive(Bytes::copy_of(input));
  redo(Bytes::copy_of(input));
}

}  // namespace trainline::fuzz

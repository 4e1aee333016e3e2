#include <cstdlib>
#include <cstring>
#include <vector>

#include "bitshuffle.h"
#include "offsets.h"
#include "peer.h"

namespace trainline::peer {
namespace {

constexpr int kQueuedFragments = 2;  // On each connection.

[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] void subtract(
    const std::byte* __restrict frame, std::span<const std::uint16_t> offsets,
    std::uint16_t* __restrict out) {
  for (std::size_t i = 0; i < offsets.size(); ++i) {
    std::uint16_t pixel = 0;
    std::memcpy(&pixel, frame + 2 * i, 2);
    out[i] = pixel - offsets[i];
  }
}

}  // namespace

// It passes each message on at once. Waiting for the rest of the train would only cost it time.
void run_builder(const Setup& setup) {
  const Shape& shape = setup.shape();
  const Bitshuffle codec(setup);
  std::vector<std::span<const std::uint16_t>> offsets;
  for (unsigned module = 0; module < shape.modules; ++module) {
    offsets.push_back(map_offsets(setup, module));
  }
  const int queue = kQueuedFragments * setup.messages_per_fragment();
  zmq::context_t context;
  zmq::socket_t frontends = bind_pull(context, setup.own_address(Role::builder), queue);
  std::vector<zmq::socket_t> writers;
  for (unsigned i = 0; i < setup.config.hall.storage; ++i) {
    writers.push_back(connect_push(context, setup.writer_address(i), queue));
  }
  await_start();

  const std::size_t pixels = shape.frame_pixels();
  std::vector<std::uint16_t> corrected(pixels);
  Header header;
  zmq::message_t frames;
  while (receive(frontends, header, frames)) {
    std::uint32_t size = 0;
    auto* const chunks = static_cast<std::byte*>(
        std::malloc(header.frames * (sizeof size + codec.max_chunk_bytes())));
    std::byte* next = chunks;
    for (std::size_t i = 0; i < header.frames; ++i) {
      subtract(frames.data<std::byte>() + i * shape.frame_bytes(),
               offsets[header.module].subspan((header.first_frame + i) * pixels, pixels),
               corrected.data());
      size = codec.encode(corrected.data(), next + sizeof size);
      std::memcpy(next, &size, sizeof size);
      next += sizeof size + size;
    }
    zmq::socket_t& writer = writers[header.module % writers.size()];
    writer.send(zmq::buffer(&header, sizeof header), zmq::send_flags::sndmore);
    writer.send(zmq::message_t(chunks, next - chunks, [](void* data, void*) { std::free(data); }),
                zmq::send_flags::none);
  }
}

}  // namespace trainline::peer

#pragma once

// The pipeline that facilities commonly run, which `bench/peer` measures. Each node is a process.
// It prints "ready", reads the files' first train ID from stdin, and reports in lines on stdout.

#include <cstdint>
#include <filesystem>
#include <string>
#include <zmq.hpp>

#include "config/config.h"

namespace trainline::peer {

struct Setup {
  Config config;
  unsigned index = 0;        // Among the nodes of its role.
  std::uint64_t trains = 0;  // That the files have room for.
  std::filesystem::path bitshuffle_library;
  std::size_t block_pixels = 0;
  std::size_t message_bytes = 0;

  [[nodiscard]] const Shape& shape() const { return config.detector.shape; }
  [[nodiscard]] unsigned frames_per_message() const;
  [[nodiscard]] int messages_per_fragment() const;
  [[nodiscard]] std::string builder_address(unsigned builder) const;
  [[nodiscard]] std::string writer_address(unsigned writer) const;
  [[nodiscard]] std::string own_address(Role role) const;  // To listen on.
  [[nodiscard]] std::filesystem::path offsets_file(unsigned module) const;
  [[nodiscard]] std::filesystem::path data_file(unsigned module) const;
};

// The first part of each message. The second is frames: raw on their way to a builder, and as
// chunks that each follow their 32-bit size on their way to a writer.
struct Header {
  TrainId train{};
  std::uint32_t module = 0;
  std::uint32_t first_frame = 0;
  std::uint32_t frames = 0;
};

// Returns once the socket has a peer. Its queue holds `messages`, or any number if that is zero.
zmq::socket_t connect_push(zmq::context_t& context, const std::string& address, int messages);
// Each connection's queue holds `messages`.
zmq::socket_t bind_pull(zmq::context_t& context, const std::string& address, int messages);
// False if the socket's timeout passed first.
bool receive(zmq::socket_t& socket, Header& header, zmq::message_t& frames);

// Says "ready", and returns the first train of the files.
TrainId await_start();
void report(const std::string& line);

void take_dark(const Setup& setup);  // Of module `index`, over `trains` trains.
// Then reads runs from stdin, each as its first train and its length.
void run_frontend(const Setup& setup);
void run_builder(const Setup& setup);
void run_writer(const Setup& setup);
// Compares module `index`'s file with the source, for the trains that follow the first on stdin.
void check_file(const Setup& setup);

}  // namespace trainline::peer

#include "peer.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <iostream>

#include "base/check.h"
#include "config/addresses.h"

namespace trainline::peer {
namespace {

// Trainline's sockets use cubic, which is faster on loopback than BBR. ZeroMQ has no option for it
// and hides its sockets, so this tries every descriptor.
void use_cubic() {
  constexpr std::string_view kName = "cubic";
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    setsockopt(std::stoi(entry.path().filename()), IPPROTO_TCP, TCP_CONGESTION, kName.data(),
               kName.size());
  }
}

std::string endpoint(const Address& address) {
  return fmt::format("tcp://{}:{}", address.host, address.port);
}

}  // namespace

unsigned Setup::frames_per_message() const {
  return std::clamp<std::size_t>(message_bytes / shape().frame_bytes(), 1, shape().frames);
}

int Setup::messages_per_fragment() const {
  return static_cast<int>((shape().frames + frames_per_message() - 1) / frames_per_message());
}

std::string Setup::builder_address(unsigned builder) const {
  return endpoint(address_of(config, builder_node(builder)));
}

std::string Setup::writer_address(unsigned writer) const {
  return endpoint(address_of(config, storage_node(writer)));
}

std::string Setup::own_address(Role role) const {
  return endpoint(listen_address(config, {role, index}, Service::node));
}

std::filesystem::path Setup::offsets_file(unsigned module) const {
  return config.hall.data_dir / fmt::format("offsets{}", module);
}

std::filesystem::path Setup::data_file(unsigned module) const {
  return config.hall.data_dir / fmt::format("module{}.h5", module);
}

zmq::socket_t connect_push(zmq::context_t& context, const std::string& address, int messages) {
  zmq::socket_t socket(context, zmq::socket_type::push);
  socket.set(zmq::sockopt::sndhwm, messages);
  // So that what is meant for a dead node is dropped, and does not fill the sender's buffer.
  socket.set(zmq::sockopt::immediate, true);
  socket.connect(address);
  zmq::pollitem_t writable{socket.handle(), 0, ZMQ_POLLOUT, 0};
  zmq::poll(&writable, 1);
  return socket;
}

zmq::socket_t bind_pull(zmq::context_t& context, const std::string& address, int messages) {
  zmq::socket_t socket(context, zmq::socket_type::pull);
  socket.set(zmq::sockopt::rcvhwm, messages);
  socket.bind(address);
  return socket;
}

bool receive(zmq::socket_t& socket, Header& header, zmq::message_t& frames) {
  if (!socket.recv(zmq::buffer(&header, sizeof header))) return false;
  check(socket.recv(frames).has_value(), "a message arrives whole");
  return true;
}

TrainId await_start() {
  report("ready");
  std::uint64_t first = 0;
  if (!(std::cin >> first)) throw std::runtime_error("stdin gave no first train");
  use_cubic();
  return TrainId{first};
}

void report(const std::string& line) { std::cout << line + "\n" << std::flush; }

}  // namespace trainline::peer

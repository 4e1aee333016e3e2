#include "security/stream_server.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

namespace trainline::security {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Error = boost::system::error_code;

constexpr Duration kAcceptPause = 100ms;

tcp::acceptor listen_on(asio::io_context& context, const Address& address) {
  try {
    return {context, {asio::ip::make_address(address.host), address.port}};
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen on {}:{}: {}", address.host, address.port,
                                         error.code().message()));
  }
}

}  // namespace

StreamServer::StreamServer(const Address& address, Guard guard, long most_connections, Serve serve)
    : guard_(std::move(guard)),
      most_connections_(most_connections),
      serve_(std::move(serve)),
      acceptor_(listen_on(context_, address)) {
  accept();
  thread_ = std::thread([this] { context_.run(); });
}

void StreamServer::stop() {
  context_.stop();
  if (thread_.joinable()) thread_.join();
}

// The oldest stranger from the address that has the most goes. So a flood pushes out its own calls,
// however fast it is, and not the handshake of a caller from elsewhere.
bool StreamServer::make_room() {
  std::erase_if(seats_, [](const auto& seat) { return seat.expired(); });
  if (std::ssize(seats_) < most_connections_) return true;
  std::map<asio::ip::address, std::vector<Seat>> strangers;
  for (const auto& taken : seats_) {
    const Seat seat = taken.lock();
    if (seat && !seat->is_vouched_for && seat->stream.is_anonymous()) {
      strangers[seat->address].push_back(seat);
    }
  }
  if (strangers.empty()) return false;
  const auto count = [](const auto& entry) { return entry.second.size(); };
  const Seat oldest = std::ranges::max_element(strangers, {}, count)->second.front();
  oldest->stream.close();
  std::erase_if(seats_, [&](const auto& seat) { return seat.lock() == oldest; });
  return true;
}

void StreamServer::accept() {
  acceptor_.async_accept([this](Error error, tcp::socket socket) {
    if (error) {
      // Out of descriptors, most likely. Trying again at once would spin.
      pause_.expires_after(kAcceptPause);
      return pause_.async_wait([this](Error) { accept(); });
    }
    if (guard_.may_shake_hands(socket.native_handle()) && make_room()) {
      socket.set_option(tcp::no_delay(true), error);
      const asio::ip::address address = socket.remote_endpoint(error).address();
      Stream stream(std::move(socket), guard_.tls);
      auto seat = std::make_shared<Caller>(Caller{Stream::Handle(stream), address});
      seats_.push_back(seat);
      serve_(std::move(stream), std::move(seat));
    }
    accept();
  });
}

}  // namespace trainline::security

#include "security/stream_server.h"

#include <fmt/core.h>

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

void StreamServer::accept() {
  acceptor_.async_accept([this](Error error, tcp::socket socket) {
    if (error) {
      // Out of descriptors, most likely. Trying again at once would spin.
      pause_.expires_after(kAcceptPause);
      return pause_.async_wait([this](Error) { accept(); });
    }
    if (seats_.use_count() <= most_connections_ && guard_.may_shake_hands(socket.native_handle())) {
      socket.set_option(tcp::no_delay(true), error);
      serve_(Stream(std::move(socket), guard_.tls), seats_);
    }
    accept();
  });
}

}  // namespace trainline::security

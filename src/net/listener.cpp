#include "net/listener.h"

#include <spdlog/spdlog.h>

#include <boost/asio/read.hpp>
#include <stdexcept>

#include "config/addresses.h"

namespace trainline::net {

Listener::Listener(asio::io_context& context, const Config& config, NodeId self,
                   OnConnected on_connected)
    : config_(config), self_(self), on_connected_(std::move(on_connected)), acceptor_(context) {
  const std::string host = listen_host(config, self);
  const std::uint16_t port = address_of(config, self).port;
  try {
    asio::ip::tcp::resolver resolver(context);
    const Endpoint endpoint(preferred(resolver.resolve(host, "", {})).address(), port);
    acceptor_.open(endpoint.protocol());
    tune(acceptor_.native_handle());
    acceptor_.bind(endpoint);
    acceptor_.listen();
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("{} cannot listen on {}:{}: {}", node_name(self), host,
                                         port, error.code().message()));
  }
}

void Listener::poll(Instant now) {
  now_ = now;
  if (!accepting_) accept();
  while (!strangers_.empty() && now - strangers_.front()->since >= kHelloWithin) drop_oldest();
}

void Listener::close() {
  acceptor_.close();
  while (!strangers_.empty()) drop_oldest();
}

void Listener::accept() {
  accepting_ = true;
  acceptor_.async_accept([this](ErrorCode error, Socket socket) {
    // An error, such as a lack of descriptors, would come straight back: poll() tries again.
    accepting_ = false;
    if (error) return;
    await_hello(std::move(socket));
    accept();
  });
}

void Listener::await_hello(Socket socket) {
  if (strangers_.size() == kMaxStrangers) drop_oldest();
  const auto stranger = std::make_shared<Stranger>(Stranger{std::move(socket), now_, ++accepted_});
  strangers_.push_back(stranger);
  asio::async_read(stranger->socket, asio::buffer(&stranger->hello, sizeof(Hello)),
                   [this, stranger](ErrorCode error, std::size_t /*size*/) {
                     if (strangers_.remove(stranger) != 0 && !error) answer(*stranger);
                   });
}

void Listener::answer(Stranger& stranger) {
  const NodeId caller = stranger.hello.sender();
  const std::string objection = objection_to_caller(stranger.hello, config_, self_);
  ErrorCode error;
  if (stranger.hello.magic == Hello::kMagic) {
    // An answer that is not addressed to the caller is a refusal. A new socket has room for it.
    const Hello hello = Hello::between(self_, objection.empty() ? caller : self_);
    stranger.socket.send(asio::buffer(&hello, sizeof hello), 0, error);
  }
  if (objection.empty()) {
    if (!error) on_connected_(caller, std::move(stranger.socket), stranger.order);
  } else if (now_ >= quiet_until_) {
    quiet_until_ = now_ + 10s;
    spdlog::warn("refused a connection from {}: {}",
                 stranger.socket.remote_endpoint(error).address().to_string(), objection);
  }
}

void Listener::drop_oldest() {
  reset(strangers_.front()->socket);
  strangers_.pop_front();
}

}  // namespace trainline::net

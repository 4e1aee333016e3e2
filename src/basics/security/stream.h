#pragma once

#include <boost/asio/append.hpp>
#include <boost/asio/post.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <memory>

#include "security/tls.h"

namespace trainline::security {

// A TCP stream for Asio and Beast, inside TLS if it is given any. Timeouts are next_layer()'s.
class Stream {
 public:
  using Tcp = boost::beast::tcp_stream;
  using executor_type = Tcp::executor_type;  // NOLINT(readability-identifier-naming)
  using Side = boost::asio::ssl::stream_base::handshake_type;

  Stream(boost::asio::ip::tcp::socket socket, const Tls& tls)
      : tcp_(std::make_unique<Tcp>(std::move(socket))),
        tls_(tls ? std::make_unique<boost::beast::ssl_stream<Tcp&>>(*tcp_, *tls) : nullptr) {}

  executor_type get_executor() { return tcp_->get_executor(); }
  Tcp& next_layer() { return *tcp_; }

  template <class Token>
  auto async_handshake(Side side, Token&& token) {
    const auto begin = [this, side](auto done) {
      if (tls_) return tls_->async_handshake(side, std::move(done));
      boost::asio::post(get_executor(), boost::asio::append(std::move(done), Error{}));
    };
    return boost::asio::async_initiate<Token, void(Error)>(begin, token);
  }

  template <class Buffers, class Done>
  void async_read_some(const Buffers& buffers, Done&& done) {
    if (tls_) return tls_->async_read_some(buffers, std::forward<Done>(done));
    tcp_->async_read_some(buffers, std::forward<Done>(done));
  }

  template <class Buffers, class Done>
  void async_write_some(const Buffers& buffers, Done&& done) {
    if (tls_) return tls_->async_write_some(buffers, std::forward<Done>(done));
    tcp_->async_write_some(buffers, std::forward<Done>(done));
  }

  // How a WebSocket ends. Its own closing frames show that nothing was cut off.
  template <class Done>
  friend void async_teardown(boost::beast::role_type role, Stream& stream, Done&& done) {
    async_teardown(role, *stream.tcp_, std::forward<Done>(done));
  }

 private:
  using Error = boost::system::error_code;

  std::unique_ptr<Tcp> tcp_;
  std::unique_ptr<boost::beast::ssl_stream<Tcp&>> tls_;
};

}  // namespace trainline::security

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
  using Secure = boost::beast::ssl_stream<Tcp&>;
  using executor_type = Tcp::executor_type;  // NOLINT(readability-identifier-naming)
  using Side = boost::asio::ssl::stream_base::handshake_type;

  Stream(boost::asio::ip::tcp::socket socket, const Tls& tls)
      : tcp_(std::make_shared<Tcp>(std::move(socket))),
        tls_(tls ? std::make_shared<Secure>(*tcp_, *tls) : nullptr) {}

  executor_type get_executor() { return tcp_->get_executor(); }
  Tcp& next_layer() { return *tcp_; }

  // Follows a stream wherever it is moved, for the thread that serves it.
  class Handle {
   public:
    explicit Handle(const Stream& stream) : tcp_(stream.tcp_), tls_(stream.tls_) {}

    // Whether it is open, and the peer has yet to prove that it holds a certificate.
    [[nodiscard]] bool is_anonymous() const {
      const auto tcp = tcp_.lock();
      const auto tls = tls_.lock();
      if (!tcp || !tls || !tcp->socket().is_open()) return false;
      return SSL_is_init_finished(tls->native_handle()) == 0 ||
             SSL_get0_peer_certificate(tls->native_handle()) == nullptr;
    }
    void close() const {
      if (const auto tcp = tcp_.lock()) tcp->close();
    }

   private:
    std::weak_ptr<Tcp> tcp_;
    std::weak_ptr<Secure> tls_;
  };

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

  std::shared_ptr<Tcp> tcp_;
  std::shared_ptr<Secure> tls_;
};

}  // namespace trainline::security

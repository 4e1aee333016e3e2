#include "http/server.h"

#include <fmt/core.h>
#include <boost/algorithm/string.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast.hpp>

#include <charconv>
#include <optional>
#include <thread>

#include "security/stream.h"

namespace trainline::http {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using Error = beast::error_code;
using Wire = beast::http::request<beast::http::string_body>;

constexpr long kMostConnections = 512;
constexpr std::size_t kMostBodyBytes = 256 << 10;
constexpr std::size_t kMostAskBytes = 64;
constexpr Duration kFirstRequestWithin = 5s;
constexpr Duration kIdleLimit = 30s;
constexpr Duration kAcceptPause = 100ms;

// Each connection holds a copy, so its use count says how many there are.
using SharedHandler = std::shared_ptr<const Server::Handler>;

std::string percent_decoded(std::string_view text) {
  std::string plain;
  for (std::size_t at = 0; at < text.size(); ++at) {
    unsigned char byte = text[at] == '+' ? ' ' : text[at];
    if (byte == '%' && at + 2 < text.size()) {
      const char* const digits = text.data() + at + 1;
      unsigned char coded = 0;
      if (std::from_chars(digits, digits + 2, coded, 16).ptr == digits + 2) {
        byte = coded;
        at += 2;
      }
    }
    plain += static_cast<char>(byte);
  }
  return plain;
}

Request translate(const Wire& wire, std::string peer) {
  const std::string target = wire.target();
  const std::size_t mark = target.find('?');
  Request request{.method = wire.method_string(),
                  .path = target.substr(0, mark),
                  .body = wire.body(),
                  .peer = std::move(peer)};
  std::vector<std::string> pairs;
  if (mark != std::string::npos)
    boost::split(pairs, target.substr(mark + 1), boost::is_any_of("&"));
  for (const std::string& pair : pairs) {
    const std::size_t equals = pair.find('=');
    request.query[percent_decoded(pair.substr(0, equals))] =
        equals == std::string::npos ? "" : percent_decoded(pair.substr(equals + 1));
  }
  for (const auto& field : wire) {
    request.headers[boost::to_lower_copy(std::string(field.name_string()))] = field.value();
  }
  return request;
}

class Conversation : public std::enable_shared_from_this<Conversation> {
 public:
  Conversation(security::Stream socket, Dialogue dialogue, SharedHandler seat)
      : socket_(std::move(socket)), dialogue_(std::move(dialogue)), seat_(std::move(seat)) {}

  void accept(const Wire& upgrade) {
    beast::get_lowest_layer(socket_).expires_never();
    socket_.set_option(beast::websocket::stream_base::timeout{kIdleLimit, kIdleLimit, false});
    socket_.read_message_max(kMostAskBytes);
    socket_.binary(true);
    socket_.auto_fragment(false);
    socket_.async_accept(upgrade, [self = shared_from_this()](Error error) {
      if (!error) self->listen();
    });
  }

 private:
  void listen() {
    ask_.clear();
    socket_.async_read(ask_, [self = shared_from_this()](Error error, std::size_t) {
      if (error) return;
      self->dialogue_([self](const Message& message) {
        asio::post(self->socket_.get_executor(), [self, message] { self->say(message); });
      });
    });
  }

  void say(const Message& message) {
    socket_.async_write(asio::buffer(*message),
                        [self = shared_from_this(), message](Error error, std::size_t) {
                          if (!error) self->listen();
                        });
  }

  beast::websocket::stream<security::Stream> socket_;
  beast::flat_buffer ask_;
  Dialogue dialogue_;
  SharedHandler seat_;
};

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(tcp::socket socket, const security::Tls& tls, SharedHandler handler)
      : stream_(std::move(socket), tls), handler_(std::move(handler)) {}

  void start() {
    stream_.next_layer().expires_after(kFirstRequestWithin);
    stream_.async_handshake(security::Stream::Side::server,
                            [self = shared_from_this()](Error error) {
                              if (!error) self->read();
                            });
  }

 private:
  void read() {
    parser_.emplace().body_limit(kMostBodyBytes);
    beast::http::async_read(
        stream_, buffer_, *parser_,
        [self = shared_from_this()](Error error, std::size_t) { self->on_read(error); });
  }

  void on_read(Error error) {
    if (error == beast::http::error::body_limit || error == beast::http::error::header_limit) {
      return write({.status = 413, .body = "The request is too large.\n"});
    }
    if (error) return;
    const tcp::endpoint peer = stream_.next_layer().socket().remote_endpoint(error);
    const Respond respond = [self = shared_from_this()](Response response) {
      asio::post(self->stream_.get_executor(), [self, response = std::move(response)]() mutable {
        self->write(std::move(response));
      });
    };
    try {
      (*handler_)(translate(parser_->get(), peer.address().to_string()), respond);
    } catch (const std::exception& failure) {
      respond({.status = 500, .body = failure.what()});
    }
  }

  void write(Response response) {
    if (response.dialogue) {
      return std::make_shared<Conversation>(std::move(stream_), std::move(response.dialogue),
                                            handler_)
          ->accept(parser_->get());
    }
    response_ = {};
    response_.result(response.status);
    response_.set(beast::http::field::content_type, response.content_type);
    for (const auto& [name, value] : response.headers) response_.set(name, value);
    response_.keep_alive(parser_->is_done() && parser_->keep_alive());
    response_.body() = std::move(response.body);
    response_.prepare_payload();
    if (parser_->get().method() == beast::http::verb::head) response_.body().clear();
    stream_.next_layer().expires_after(kIdleLimit);
    beast::http::async_write(stream_, response_,
                             [self = shared_from_this()](Error error, std::size_t) {
                               if (error || !self->response_.keep_alive()) return;
                               self->stream_.next_layer().expires_after(kIdleLimit);
                               self->read();
                             });
  }

  security::Stream stream_;
  beast::flat_buffer buffer_;
  std::optional<beast::http::request_parser<beast::http::string_body>> parser_;
  beast::http::response<beast::http::string_body> response_;
  SharedHandler handler_;
};

}  // namespace

class Server::Loop {
 public:
  Loop(const Address& address, security::Tls tls, Handler handler)
      : tls_(std::move(tls)),
        handler_(std::make_shared<const Handler>(std::move(handler))),
        acceptor_(context_, {asio::ip::make_address(address.host), address.port}) {
    accept();
    thread_ = std::thread([this] { context_.run(); });
  }

  void stop() {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

 private:
  void accept() {
    acceptor_.async_accept([this](Error error, tcp::socket socket) {
      if (error) {
        // Out of descriptors, most likely. Trying again at once would spin.
        pause_.expires_after(kAcceptPause);
        return pause_.async_wait([this](Error) { accept(); });
      }
      if (handler_.use_count() <= kMostConnections) {
        socket.set_option(tcp::no_delay(true), error);
        std::make_shared<Connection>(std::move(socket), tls_, handler_)->start();
      }
      accept();
    });
  }

  security::Tls tls_;
  SharedHandler handler_;
  asio::io_context context_{1};
  tcp::acceptor acceptor_;
  asio::steady_timer pause_{context_};
  std::thread thread_;
};

Server::Server(const Address& address, security::Tls tls, Handler handler) {
  try {
    loop_ = std::make_unique<Loop>(address, std::move(tls), std::move(handler));
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen on {}:{}: {}", address.host, address.port,
                                         error.code().message()));
  }
}

Server::~Server() { stop(); }
void Server::stop() { loop_->stop(); }

}  // namespace trainline::http

#include "http/server.h"

#include <netinet/tcp.h>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/beast.hpp>
#include <boost/url/parse.hpp>

#include "security/stream_server.h"

namespace trainline::http {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using Error = beast::error_code;
using Seat = security::StreamServer::Seat;
using Wire = beast::http::request<beast::http::string_body>;

constexpr long kMostConnections = 512;
constexpr std::size_t kMostBodyBytes = 256 << 10;
constexpr std::size_t kMostAskBytes = 64;
constexpr Duration kFirstRequestWithin = 5s;
constexpr Duration kIdleLimit = 30s;

Request translate(const Wire& wire, std::string peer) {
  const std::string target = wire.target();
  Request request{.method = wire.method_string(),
                  .path = target.substr(0, target.find('?')),
                  .body = wire.body(),
                  .peer = std::move(peer)};
  if (const auto url = boost::urls::parse_origin_form(target)) {
    request.query.emplace();
    for (const auto& param : url->params({/*space_as_plus=*/true}))
      (*request.query)[param.key] = param.value;
  }
  for (const auto& field : wire) {
    request.headers[boost::to_lower_copy(std::string(field.name_string()))] = field.value();
  }
  return request;
}

Duration since_last_arrival(tcp::socket& socket) {
  constexpr Duration kKernelTick = 10ms;  // At its coarsest.
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::max<Duration>(info.tcpi_last_data_recv * 1ms - kKernelTick, 0s);
}

class Conversation : public std::enable_shared_from_this<Conversation> {
 public:
  Conversation(security::Stream socket, Dialogue dialogue, Seat seat)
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
  Seat seat_;
};

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(security::Stream stream, Seat seat, const Server::Handler& handler)
      : stream_(std::move(stream)), seat_(std::move(seat)), handler_(handler) {}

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
      Request request = translate(parser_->get(), peer.address().to_string());
      // In this order, a delay between the two makes the request seem older, and never younger.
      request.arrived = std::chrono::steady_clock::now();
      request.arrived -= since_last_arrival(stream_.next_layer().socket());
      request.keep_seat = [seat = seat_.get()] { seat->is_vouched_for = true; };
      handler_(std::move(request), respond);
    } catch (const std::exception& failure) {
      respond({.status = 500, .body = failure.what()});
    }
  }

  void write(Response response) {
    if (response.dialogue) {
      return std::make_shared<Conversation>(std::move(stream_), std::move(response.dialogue), seat_)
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
  Seat seat_;
  beast::flat_buffer buffer_;
  std::optional<beast::http::request_parser<beast::http::string_body>> parser_;
  beast::http::response<beast::http::string_body> response_;
  const Server::Handler& handler_;
};

}  // namespace

Server::Server(const Address& address, security::Guard guard, Handler handler)
    : handler_(std::move(handler)),
      streams_(std::make_unique<security::StreamServer>(
          address, std::move(guard), kMostConnections, [this](security::Stream stream, Seat seat) {
            std::make_shared<Connection>(std::move(stream), std::move(seat), handler_)->start();
          })) {}

Server::~Server() = default;

void Server::stop() { streams_->stop(); }

}  // namespace trainline::http

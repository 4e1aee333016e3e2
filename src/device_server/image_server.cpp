#include "device_server/image_server.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include <thread>

#include "device_protocol/messages.h"
#include "security/stream.h"

namespace trainline::devices {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;
using Error = boost::system::error_code;

constexpr std::size_t kMaxRequestBytes = 256;
constexpr long kMaxConnections = 64;
constexpr auto kTimeLimit = 5s;

asio::awaitable<void> serve(security::Stream stream,
                            std::shared_ptr<const ImageServer::Lookup> lookup) {
  stream.next_layer().expires_after(kTimeLimit);
  co_await stream.async_handshake(security::Stream::Side::server, use_awaitable);
  std::string bytes;
  const std::size_t size = co_await asio::async_read_until(
      stream, asio::dynamic_buffer(bytes, kMaxRequestBytes), '\n', use_awaitable);
  const auto image = (*lookup)(bytes.substr(0, size - 1));
  bytes = encode_image(image ? std::optional(*image) : std::nullopt);
  co_await asio::async_write(stream, asio::buffer(bytes), use_awaitable);
}

}  // namespace

class ImageServer::Listener {
 public:
  Listener(const Address& address, security::Tls tls, Lookup lookup)
      : tls_(std::move(tls)),
        lookup_(std::make_shared<const Lookup>(std::move(lookup))),
        acceptor_(io_, *tcp::resolver(io_).resolve(address.host, std::to_string(address.port))) {
    accept();
    thread_ = std::thread([this] { io_.run(); });
  }
  ~Listener() {
    io_.stop();
    thread_.join();
  }

 private:
  void accept() {
    acceptor_.async_accept([this](Error error, tcp::socket socket) {
      if (!error && lookup_.use_count() <= kMaxConnections) {
        asio::co_spawn(io_, serve(security::Stream(std::move(socket), tls_), lookup_),
                       asio::detached);
      }
      accept();
    });
  }

  security::Tls tls_;
  std::shared_ptr<const Lookup> lookup_;  // Each connection holds a share, which counts them.
  asio::io_context io_;
  tcp::acceptor acceptor_;
  std::thread thread_;
};

ImageServer::ImageServer(const Address& address, security::Tls tls, Lookup lookup)
    : listener_(std::make_unique<Listener>(address, std::move(tls), std::move(lookup))) {}

ImageServer::~ImageServer() = default;

}  // namespace trainline::devices

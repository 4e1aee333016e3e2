#include "device_server/image_server.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>

#include <thread>

#include "device_protocol/messages.h"

namespace trainline::devices {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Error = boost::system::error_code;

constexpr std::size_t kMaxRequestBytes = 256;
constexpr long kMaxConnections = 64;
constexpr auto kTimeLimit = 5s;

struct Exchange {
  tcp::socket socket;
  asio::steady_timer timer;
  std::shared_ptr<const ImageServer::Lookup> lookup;
  std::string bytes;
};

void serve(const std::shared_ptr<Exchange>& exchange) {
  exchange->timer.async_wait([weak = std::weak_ptr(exchange)](Error error) {
    if (const auto late = weak.lock()) late->socket.close(error);
  });
  asio::async_read_until(
      exchange->socket, asio::dynamic_buffer(exchange->bytes, kMaxRequestBytes), '\n',
      [exchange](Error error, std::size_t size) {
        if (error) return;
        const auto image = (*exchange->lookup)(exchange->bytes.substr(0, size - 1));
        exchange->bytes = encode_image(image ? std::optional(*image) : std::nullopt);
        asio::async_write(exchange->socket, asio::buffer(exchange->bytes),
                          [exchange](Error, std::size_t) {});
      });
}

}  // namespace

class ImageServer::Listener {
 public:
  Listener(const Address& address, Lookup lookup)
      : lookup_(std::make_shared<const Lookup>(std::move(lookup))),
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
        serve(std::make_shared<Exchange>(
            Exchange{std::move(socket), asio::steady_timer(io_, kTimeLimit), lookup_}));
      }
      accept();
    });
  }

  std::shared_ptr<const Lookup> lookup_;  // Each connection holds a share, which counts them.
  asio::io_context io_;
  tcp::acceptor acceptor_;
  std::thread thread_;
};

ImageServer::ImageServer(const Address& address, Lookup lookup)
    : listener_(std::make_unique<Listener>(address, std::move(lookup))) {}

ImageServer::~ImageServer() = default;

}  // namespace trainline::devices

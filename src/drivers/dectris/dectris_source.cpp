#include "dectris/dectris_source.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <zmq.hpp>
#include <zmq_addon.hpp>

#include "dectris/stream_parser.h"

namespace trainline {
namespace {

constexpr Duration kWarnOfFlawFor = 60s;
constexpr Duration kToConnect = 2s;
constexpr std::int64_t kMostMessageBytes = std::int64_t{2} << 30;
constexpr std::size_t kMostQueuedBytes = 256 << 20;  // Of raw frames.
constexpr std::size_t kMostQueued = 1000;
constexpr unsigned kMostSkippedAtOnce = 256;
constexpr const char* kEvents = "inproc://events";

Bytes share(zmq::message_t message) {
  const auto owner = std::make_shared<zmq::message_t>(std::move(message));
  return {{owner, owner->data<std::byte>()}, owner->size()};
}

class DectrisSource final : public Source {
 public:
  explicit DectrisSource(const DetectorConfig& detector)
      : shape_(detector.shape), address_(detector.dectris_address) {
    const std::size_t queued =
        std::clamp<std::size_t>(kMostQueuedBytes / shape_.fragment_bytes(), 2, kMostQueued);
    socket_.set(zmq::sockopt::rcvhwm, static_cast<int>(queued));
    socket_.set(zmq::sockopt::maxmsgsize, kMostMessageBytes);
    socket_.set(zmq::sockopt::linger, 0);
    // A detector that loses its power says nothing, and a receiver never writes.
    socket_.set(zmq::sockopt::tcp_keepalive, 1);
    socket_.set(zmq::sockopt::tcp_keepalive_idle, 5);
    socket_.set(zmq::sockopt::tcp_keepalive_intvl, 1);
    if (zmq_socket_monitor(socket_.handle(), kEvents,
                           ZMQ_EVENT_HANDSHAKE_SUCCEEDED | ZMQ_EVENT_DISCONNECTED) != 0) {
      throw zmq::error_t();
    }
    events_.connect(kEvents);
  }
  // ZeroMQ's thread would wait for ever to tell a reader that has gone.
  ~DectrisSource() override { zmq_socket_monitor(socket_.handle(), nullptr, 0); }

  void start(Intake& /*intake*/, const Demand& /*demand*/) override { socket_.connect(address_); }

  Duration on_tick() override {
    std::vector<zmq::message_t> event;
    while (zmq::recv_multipart(events_, std::back_inserter(event), zmq::recv_flags::dontwait)) {
      std::uint16_t kind = 0;
      std::memcpy(&kind, event.front().data(), sizeof kind);
      const bool was_connected =
          std::exchange(is_connected_, kind == ZMQ_EVENT_HANDSHAKE_SUCCEEDED);
      if (was_connected) unconnected_since_ = std::chrono::steady_clock::now();
      event.clear();
    }
    return Duration::max();
  }

  std::optional<SeriesMessage> take_message() override {
    for (unsigned skipped = 0; skipped < kMostSkippedAtOnce; ++skipped) {
      zmq::message_t message;
      if (!socket_.recv(message, zmq::recv_flags::dontwait)) break;
      received_bytes_ += message.size();
      dectris::Parsed parsed = dectris::parse_message(share(std::move(message)), shape_);
      if (parsed.message && std::holds_alternative<SeriesStart>(*parsed.message)) flaw_.clear();
      if (!parsed.flaw.empty()) note(std::move(parsed.flaw));
      if (parsed.message) return std::move(parsed.message);
      ++unread_messages_;
    }
    return std::nullopt;
  }

  SourceFigures figures() override {
    const Instant now = std::chrono::steady_clock::now();
    SourceFigures figures{
        .numbers = {{"stream_bytes", received_bytes_}, {"unread_messages", unread_messages_}}};
    if (!is_connected_ && now - unconnected_since_ > kToConnect) {
      figures.warnings.push_back(fmt::format("the detector does not answer at {}", address_));
    }
    if (!flaw_.empty() && now - flawed_at_ < kWarnOfFlawFor)
      figures.warnings.push_back("the detector " + flaw_);
    return figures;
  }

 private:
  void note(std::string flaw) {
    const Instant now = std::chrono::steady_clock::now();
    if (flaw_.empty() || now - flawed_at_ > kWarnOfFlawFor) spdlog::warn("the detector {}", flaw);
    flaw_ = std::move(flaw);
    flawed_at_ = now;
  }

  Shape shape_;
  std::string address_;
  zmq::context_t context_;
  zmq::socket_t socket_{context_, zmq::socket_type::pull};
  zmq::socket_t events_{context_, zmq::socket_type::pair};
  bool is_connected_ = false;
  Instant unconnected_since_ = std::chrono::steady_clock::now();
  std::string flaw_;
  Instant flawed_at_{};
  std::uint64_t received_bytes_ = 0;
  std::uint64_t unread_messages_ = 0;
};

}  // namespace

std::unique_ptr<Source> open_dectris_source(const DetectorConfig& detector) {
  return std::make_unique<DectrisSource>(detector);
}

}  // namespace trainline

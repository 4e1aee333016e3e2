#include "net/link.h"

#include <boost/asio/post.hpp>

namespace trainline::net {
namespace {

constexpr std::size_t kWorthWaitingFor = 32 << 10;
constexpr std::size_t kLongestWait = 512 << 10;
constexpr std::size_t kBytesPerTurn = 512 << 10;

std::array<asio::mutable_buffer, 2> space_in(Inbox& inbox) {
  const auto [body, window] = inbox.space();
  return {{{body.data(), body.size()}, {window.data(), window.size()}}};
}

}  // namespace

Link::Link(Owner& owner, NodeId peer, Connection connection, Inbox::Limits limits)
    : owner_(owner),
      peer_(peer),
      socket_(std::move(connection.socket)),
      outbox_(std::move(connection.signers.sending)) {
  inbox_.emplace(static_cast<Inbox::Sink&>(*this), limits, std::move(connection.signers.receiving));
}

void Link::start() {
  socket_.non_blocking(true);
  fix_receive_buffer(socket_.native_handle());
  read();
}

void Link::send(Outbox::Frame frame) {
  if (overflowed_) return;  // Nothing may follow a gap.
  if (!frame.payload.empty()) watch_.on_payload();
  if (!outbox_.push(std::move(frame))) {
    overflowed_ = true;
    asio::post(socket_.get_executor(),
               [self = shared_from_this()] { self->fail("its send queue overflowed"); });
  } else if (!writing_) {
    write_soon();
  }
}

void Link::close() {
  reset(socket_);
  inbox_.reset();
  outbox_ = {};
}

void Link::finish() {
  while (!outbox_.empty() && !outbox_.write_some(socket_.native_handle())) {
  }
  ErrorCode ignored;
  socket_.close(ignored);
  close();
}

Bytes Link::landing(const Message& message, std::size_t size) {
  return owner_.landing(peer_, message, size);
}

bool Link::hears_machine_of(const Link& other) {
  constexpr Duration kJustNow = 500ms;
  ErrorCode closed;
  const auto address = other.socket_.remote_endpoint(closed).address();
  return !closed && socket_.remote_endpoint(closed).address() == address &&
         sending_of(socket_.native_handle()).silence < kJustNow;
}

void Link::deliver(const Message& message, const Bytes& payload) {
  ++messages_received_;
  owner_.deliver(peer_, message, payload);
}

// Each turn goes to the back of the loop's queue, so a busy link starves neither links nor ticks.
void Link::read() {
  const auto buffers = space_in(*inbox_);
  const std::size_t body = buffers.front().size();
  wake_at(body >= kWorthWaitingFor ? std::min(body, kLongestWait) : 1);
  socket_.async_read_some(buffers, [self = shared_from_this()](ErrorCode error, std::size_t size) {
    if (self->inbox_) self->take_turn(error, size);
  });
}

// A read ends with a payload. Small payloads are taken several to a turn, so that the messages that
// they give rise to share packets, and their receivers share wake-ups.
void Link::take_turn(ErrorCode error, std::size_t size) {
  for (std::size_t total = size; error != asio::error::would_block; total += size) {
    if (error) return fail(error == asio::error::eof ? "it hung up" : error.message());
    const bool may_have_more = size == asio::buffer_size(space_in(*inbox_));
    if (const auto problem = inbox_->received(size)) return fail(*problem);
    if (!may_have_more || total >= kBytesPerTurn) break;
    size = socket_.read_some(space_in(*inbox_), error);
  }
  read();
}

// Otherwise each packet of a payload would wake the loop.
void Link::wake_at(std::size_t bytes) {
  if (std::exchange(wake_at_, bytes) == bytes) return;
  ErrorCode ignored;
  socket_.set_option(Socket::receive_low_watermark(static_cast<int>(bytes)), ignored);
}

void Link::write_soon() {
  writing_ = true;
  asio::post(socket_.get_executor(), [self = shared_from_this()] { self->write(); });
}

void Link::write() {
  if (!inbox_) return;
  const std::error_code error = outbox_.write_some(socket_.native_handle());
  if (error == std::errc::operation_would_block) {
    socket_.async_wait(Socket::wait_write,
                       [self = shared_from_this()](ErrorCode) { self->write(); });
  } else if (error) {
    fail(error.message());
  } else if (outbox_.empty()) {
    writing_ = false;
  } else {
    write_soon();
  }
}

void Link::fail(std::string_view cause) {
  if (inbox_) owner_.on_broken(peer_, cause);
}

}  // namespace trainline::net

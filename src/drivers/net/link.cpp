#include "net/link.h"

#include <fmt/core.h>

#include <boost/asio/post.hpp>

namespace trainline::net {
namespace {

constexpr std::size_t kWorthWaitingFor = 32 << 10;
constexpr std::size_t kLongestWait = 512 << 10;
constexpr std::size_t kBytesPerTurn = 512 << 10;
// Below this, TCP costs no more, since the message has to go that way anyway.
constexpr std::size_t kWorthLending = 16 << 10;

template <class Value>
std::string text_of(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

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
  if (is_within_machine(socket_)) probe_seldom(socket_.native_handle());
  read();
}

void Link::send(Outbox::Frame frame) {
  if (overflowed_) return;  // Nothing may follow a gap.
  if (!frame.payload.empty()) watch_.on_payload();
  if (!push(std::move(frame))) {
    overflowed_ = true;
    asio::post(socket_.get_executor(),
               [self = shared_from_this()] { self->fail("its send queue overflowed"); });
  } else if (!writing_) {
    write_soon();
  }
}

bool Link::push(Outbox::Frame frame) {
  if (borrowed_bytes_ == nullptr || frame.payload.size() < kWorthLending)
    return outbox_.push(std::move(frame));
  // Most links carry payloads only one way, and some none at all.
  if (!std::exchange(has_offered_, true)) {
    lender_ = Lender::create(name_of_connection(true));
    if (lender_ &&
        !outbox_.push({.message = text_of(lender_->offer()), .kind = FrameKind::loan_offer}))
      return false;
  }
  if (!lender_ || !lender_->is_accepted()) return outbox_.push(std::move(frame));
  const std::string message = std::string(frame.message) + text_of(lender_->lend(frame.payload));
  frame.message = message;
  frame.kind = FrameKind::lent;
  return lender_->lent_bytes() <= Outbox::kMaxPayloadBytes && outbox_.push(std::move(frame));
}

// Both ends give one direction the same name.
std::string Link::name_of_connection(bool is_outward) const {
  ErrorCode closed;
  std::array ends{socket_.local_endpoint(closed), socket_.remote_endpoint(closed)};
  if (!is_outward) std::swap(ends[0], ends[1]);
  return fmt::format("{}:{} {}:{}", ends[0].address().to_string(), ends[0].port(),
                     ends[1].address().to_string(), ends[1].port());
}

void Link::collect_loans() {
  if (lender_) lender_->collect();
}

void Link::on_loan_offer(const LoanOffer& offer) {
  if (borrowed_bytes_ == nullptr || borrower_) return;
  borrower_ = Borrower::accept(offer, name_of_connection(false));
}

bool Link::take_loan(std::uint64_t address, std::span<std::byte> payload) {
  loan_timer_.note_loan(std::chrono::steady_clock::now());
  if (!borrower_ || !borrower_->take(address, payload)) return false;
  *borrowed_bytes_ += payload.size();
  return true;
}

void Link::note_grant() {
  if (borrower_) loan_timer_.note_grant(std::chrono::steady_clock::now());
}

// TCP times round trips by the windows that fill, and messages alone fill none.
Host::Path Link::path() {
  Host::Path path = path_of(socket_.native_handle());
  if (borrower_) path.loaded_round_trip = std::max(path.round_trip, loan_timer_.round_trip());
  return path;
}

void Link::close() {
  reset(socket_);
  inbox_.reset();
  outbox_ = {};
  lender_.reset();
  borrower_.reset();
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

#include "net/dialer.h"

#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "net/name_lookup.h"
#include "net/socket_host.h"

namespace trainline::net {
namespace {

constexpr Duration kRedialEvery = 100ms;
// The kernel would repeat a lost SYN only after a second, and then ever more slowly.
constexpr Duration kConnectWithin = 350ms;
constexpr Duration kAnswerWithin = 5s;
constexpr Duration kLookUpEvery = 2s;

std::optional<asio::ip::address> numeric(const std::string& host) {
  ErrorCode error;
  const auto address = asio::ip::make_address(host, error);
  return error ? std::nullopt : std::optional(address);
}

}  // namespace

Dialer::Dialer(asio::io_context& context, const Config& config, NodeId self, NodeId peer,
               Hooks hooks)
    : self_(self),
      peer_(peer),
      hooks_(std::move(hooks)),
      credentials_(security::credentials_of(config)),
      users_(config),
      is_guest_(std::ranges::count(config.hall.users, ::geteuid()) != 0),
      expected_hall_(config, peer),
      socket_(context) {
  redirect(config);
  // Nodes that share a machine can then be told apart by address, as a firewall needs.
  if (const auto own = config.hosts.find(self); own != config.hosts.end()) {
    if (const auto address = numeric(own->second); address && address->is_loopback()) {
      source_ = address;
    }
  }
}

bool Dialer::redirect(const Config& config) {
  own_host_ = host_mark(config, self_);
  const Address address = address_of(config, peer_);
  if (address.host == address_.host) return false;
  if (state_ != State::idle) fail("it has moved");
  late_call_.reset();
  address_ = address;
  endpoint_.reset();
  next_lookup_.reset();
  if (const auto number = numeric(address_.host)) {
    endpoint_.emplace(*number, address_.port);
  } else {
    next_lookup_ = Instant{};
  }
  return true;
}

void Dialer::poll(Instant now) {
  now_ = now;
  if (next_lookup_ && now >= *next_lookup_) look_up();
  tend_late_call();
  if (state_ == State::connecting &&
      now - began_ >= (is_slow_path_ ? kAnswerWithin : kConnectWithin)) {
    give_up_waiting();
  }
  if (state_ == State::greeting && now - began_ >= kAnswerWithin) fail("it does not say hello");
  if (state_ == State::idle && endpoint_ && now - began_ >= kRedialEvery) connect();
}

// Behind a full port, every call takes longer than a new one waits. So one of them is kept.
void Dialer::give_up_waiting() {
  if (!late_call_) {
    ErrorCode ignored;
    socket_.cancel(ignored);
    late_call_ = std::move(socket_);
    late_since_ = began_;
  }
  fail(std::string(SocketHost::kNoAnswer));
}

void Dialer::tend_late_call() {
  if (!late_call_) return;
  ErrorCode unanswered;
  late_call_->remote_endpoint(unanswered);
  if (state_ == State::greeting || (unanswered && now_ - late_since_ >= kAnswerWithin)) {
    reset(*late_call_);
    late_call_.reset();
  } else if (!unanswered) {
    ++attempt_;
    reset(socket_);
    socket_ = *std::exchange(late_call_, std::nullopt);
    began_ = now_;
    is_slow_path_ = true;
    greet();
  }
}

// Meanwhile, and if the lookup fails, the last known address is dialled.
void Dialer::look_up() {
  next_lookup_.reset();
  asio::co_spawn(
      socket_.get_executor(), net::look_up(address_.host),
      [this, host = address_.host](const std::exception_ptr& thrown, FoundAddress found) {
        if (host != address_.host) return;
        next_lookup_ = now_ + kLookUpEvery;
        if (thrown) found.error = asio::error::no_memory;  // It got no thread.
        if (!found.error) {
          endpoint_.emplace(found.address, address_.port);
        } else if (!endpoint_) {
          fail(found.error.message());
        }
      });
}

// A completion handler that goes on to `step`, unless the attempt has failed.
template <class Step>
auto Dialer::then(Step step) {
  return [this, step, attempt = attempt_](ErrorCode error, auto... /*size*/) {
    if (attempt != attempt_) return;
    if (error == asio::error::eof && is_guest_ && !credentials_) {
      return fail(
          "it hung up. If you were added to hall.users while it ran, its owner must run `trainline "
          "reload`");
    }
    if (error) return fail(error.message());
    step();
  };
}

void Dialer::connect() {
  began_ = now_;
  state_ = State::connecting;
  ErrorCode error;
  if (socket_.open(endpoint_->protocol(), error)) return fail(error.message());
  tune(socket_.native_handle());
  if (source_ && endpoint_->address().is_loopback() &&
      source_->is_v4() == endpoint_->address().is_v4()) {
    const int on = 1;
    setsockopt(socket_.native_handle(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on);
    if (socket_.bind({*source_, 0}, error)) return fail(error.message());
  }
  socket_.async_connect(*endpoint_, then([this] { greet(); }));
}

void Dialer::greet() {
  // With nobody listening, a socket that is given the very port it calls connects to itself.
  ErrorCode ignored;
  if (socket_.local_endpoint(ignored) == socket_.remote_endpoint(ignored)) {
    return fail(ErrorCode(asio::error::connection_refused).message());
  }
  if (!credentials_) {
    const std::string objection = users_.objection_to_server(socket_.native_handle());
    if (!objection.empty()) return fail(objection);
  }
  state_ = State::greeting;
  if (hooks_.on_progress) hooks_.on_progress();
  handshake_.caller = greeting_between(self_, peer_, credentials_.get(), &exchange_key_);
  handshake_.caller.challenge.host = own_host_;
  if (for_messages_) handshake_.caller.hello.lane = Lane::bulk;
  asio::async_write(socket_, asio::buffer(&handshake_.caller, handshake_.caller.size()),
                    then([] {}));
  asio::async_read(socket_, asio::buffer(&handshake_.listener.hello, sizeof(Hello)),
                   then([this] { on_hello(); }));
}

void Dialer::on_hello() {
  const std::string objection =
      objection_to_answer(handshake_.listener.hello, handshake_.caller.hello);
  if (!objection.empty()) return fail(objection);
  if (!credentials_) {
    return asio::async_read(socket_, asio::buffer(&their_fingerprint_, sizeof their_fingerprint_),
                            then([this] { on_fingerprint(); }));
  }
  asio::async_read(socket_, asio::buffer(&handshake_.listener.challenge, sizeof(Challenge)),
                   then([this] { on_challenge(); }));
}

void Dialer::on_fingerprint() {
  const std::string objection = expected_hall_.objection_to(their_fingerprint_);
  objection.empty() ? succeed({}) : fail(objection);
}

void Dialer::on_challenge() {
  const std::string objection = objection_to_challenge(handshake_.listener, *credentials_);
  if (!objection.empty()) {
    fail(objection);
    if (handshake_.listener.challenge.hall != credentials_->hall) split_ = objection;
    return;
  }
  if (hooks_.on_progress) hooks_.on_progress();
  own_proof_ = handshake_.prove(Handshake::End::caller, *credentials_);
  asio::async_write(socket_, asio::buffer(&own_proof_, sizeof(Proof)), then([] {}));
  asio::async_read(socket_, asio::buffer(&their_proof_, sizeof(Proof)),
                   then([this] { on_proof(); }));
}

void Dialer::on_proof() {
  Signers signers;
  if (handshake_.is_proven(Handshake::End::listener, their_proof_, *credentials_)) {
    signers = handshake_.signers_at(Handshake::End::caller, exchange_key_);
  }
  if (!signers.sending) return fail(kUnproven);
  succeed(std::move(signers));
}

void Dialer::succeed(Signers signers) {
  Connection made{std::move(socket_), std::move(signers)};
  ++attempt_;
  if (!for_messages_ && carries_beam(self_, peer_)) {
    for_messages_ = std::move(made);
    return connect();
  }
  state_ = State::idle;
  late_call_.reset();
  is_slow_path_ = false;
  logged_cause_.clear();
  split_.clear();
  std::optional<Connection> first = std::exchange(for_messages_, std::nullopt);
  hooks_.on_connected(first ? Connections{std::move(*first), std::move(made)}
                            : Connections{std::move(made)});
}

void Dialer::fail(const std::string& cause) {
  if (self_.role != Role::client && cause != logged_cause_) {
    logged_cause_ = cause;
    spdlog::log(state_ == State::connecting ? spdlog::level::info : spdlog::level::warn,
                "cannot reach {} at {}:{}: {}", node_name(peer_), address_.host, address_.port,
                cause);
  }
  split_.clear();
  ++attempt_;
  state_ = State::idle;
  is_slow_path_ = false;
  reset(socket_);
  if (for_messages_) reset(for_messages_->socket);
  for_messages_.reset();
  if (hooks_.on_failed) hooks_.on_failed(cause);
}

}  // namespace trainline::net

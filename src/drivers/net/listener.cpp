#include "net/listener.h"

#include <spdlog/spdlog.h>

#include <boost/asio/read.hpp>
#include <stdexcept>

#include "config/addresses.h"

namespace trainline::net {

Listener::Listener(asio::io_context& context, const Config& config, NodeId self,
                   OnConnected on_connected)
    : config_(config),
      self_(self),
      credentials_(security::credentials_of(config, security::Rank::node)),
      users_(config),
      fingerprint_(HallFingerprint::of(config)),
      on_connected_(std::move(on_connected)),
      acceptor_(context) {
  const std::string host = listen_host(config, self);
  const std::uint16_t port = address_of(config, self).port;
  try {
    asio::ip::tcp::resolver resolver(context);
    const Endpoint endpoint(preferred(resolver.resolve(host, "", {})).address(), port);
    acceptor_.open(endpoint.protocol());
    tune(acceptor_.native_handle());
    acceptor_.bind(endpoint);
    acceptor_.listen();
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("{} cannot listen on {}:{}: {}", node_name(self), host,
                                         port, error.code().message()));
  }
}

void Listener::poll(Instant now) {
  now_ = now;
  if (!accepting_) accept();
  while (!strangers_.empty() && now - strangers_.front()->since >= kHelloWithin) drop_oldest();
}

void Listener::close() {
  acceptor_.close();
  while (!strangers_.empty()) drop_oldest();
  awaiting_bulk_.clear();
}

std::string Listener::split() const { return now_ < split_until_ ? split_ : ""; }

void Listener::accept() {
  accepting_ = true;
  acceptor_.async_accept([this](ErrorCode error, Socket socket) {
    // An error, such as a lack of descriptors, would come straight back: poll() tries again.
    accepting_ = false;
    if (error) return;
    await_hello(std::move(socket));
    accept();
  });
}

void Listener::await_hello(Socket socket) {
  if (strangers_.size() == kMaxStrangers) drop_oldest();
  const auto call = std::make_shared<Stranger>(Stranger{std::move(socket), now_, ++accepted_});
  strangers_.push_back(call);
  await(call, call->handshake.caller.hello, &Listener::on_hello);
}

template <class Part>
void Listener::await(const Call& call, Part& part, void (Listener::*next)(const Call&)) {
  asio::async_read(call->socket, asio::buffer(&part, sizeof part),
                   [this, call, next](ErrorCode error, std::size_t /*size*/) {
                     if (error || !call->socket.is_open()) {
                       strangers_.remove(call);
                     } else {
                       (this->*next)(call);
                     }
                   });
}

void Listener::on_hello(const Call& call) {
  if (!credentials_) {
    const std::optional<uid_t> caller = security::caller_of(call->socket.native_handle());
    if (!caller) {  // It has given up.
      strangers_.remove(call);
      return;
    }
    if (!users_.admits(caller)) {
      return refuse(call, fmt::format("user {} is not in hall.users", *caller));
    }
  }
  const Hello& hello = call->handshake.caller.hello;
  const std::string objection = objection_to_caller(hello, config_, self_);
  if (!objection.empty()) {
    // An answer that is not addressed to the caller is a refusal.
    if (hello.is_trainline()) answer(call, self_);
    return refuse(call, objection);
  }
  answer(call, hello.sender());
  if (credentials_) return await(call, call->handshake.caller.challenge, &Listener::on_challenge);
  admit(call, security::Rank::node);
}

void Listener::on_challenge(const Call& call) {
  const Greeting& theirs = call->handshake.caller;
  const std::string objection = objection_to_challenge(theirs, *credentials_);
  if (objection.empty()) return await(call, call->proof, &Listener::on_proof);
  if (theirs.challenge.hall != credentials_->hall && theirs.hello.sender().role != Role::client) {
    split_ = fmt::format("at {}, {}", address_of(config_, theirs.hello.sender()).host, objection);
    split_until_ = now_ + kHelloWithin;
  }
  refuse(call, objection);
}

void Listener::on_proof(const Call& call) {
  const Handshake& handshake = call->handshake;
  if (handshake.is_proven(Handshake::End::caller, call->proof, *credentials_)) {
    call->signers = handshake.signers_at(Handshake::End::listener, call->exchange_key);
  }
  if (!call->signers.sending) return refuse(call, kUnproven);
  // A machine that has been replaced still has its secrets, and would speak for its successor.
  const NodeId caller = handshake.caller.hello.sender();
  const std::uint32_t host = handshake.caller.challenge.host;
  if (host != 0 && config_.has(caller) && host != host_mark(config_, caller)) {
    split_ = fmt::format(
        "{0} belongs at {1}, but a {0} with another host in its file is calling. Stop that one if "
        "it "
        "has been replaced, or else copy its file here and run `trainline reload`",
        node_name(caller), address_of(config_, caller).host);
    split_until_ = now_ + kHelloWithin;
    return refuse(call, split_);
  }
  const Proof own = handshake.prove(Handshake::End::listener, *credentials_);
  ErrorCode ignored;
  call->socket.send(asio::buffer(&own, sizeof own), 0, ignored);
  admit(call, handshake.caller.rank());
}

// A new socket has room for the whole handshake. If it is broken, the next read says so.
void Listener::answer(const Call& call, NodeId addressee) {
  Greeting& own = call->handshake.listener;
  own = greeting_between(self_, addressee, credentials_.get(), &call->exchange_key);
  ErrorCode ignored;
  const std::array parts{asio::buffer(&own, own.size()),
                         asio::buffer(&fingerprint_, credentials_ ? 0 : sizeof fingerprint_)};
  call->socket.send(parts, 0, ignored);
}

void Listener::admit(const Call& call, security::Rank rank) {
  strangers_.remove(call);
  const Hello& hello = call->handshake.caller.hello;
  const NodeId peer = hello.sender();
  if (!carries_beam(self_, peer)) {
    return on_connected_(peer, {call->release()}, call->order, rank);
  }
  // After a pause, calls that the peer has given up are still waiting to be read.
  const auto first = awaiting_bulk_.find(peer);
  if (first != awaiting_bulk_.end() && call->order < first->second->order) return;
  if (hello.lane == Lane::messages) {
    awaiting_bulk_[peer] = call;
  } else if (first != awaiting_bulk_.end()) {
    const Call messages = awaiting_bulk_.extract(first).mapped();
    on_connected_(peer, {messages->release(), call->release()}, messages->order, rank);
  }
}

void Listener::refuse(const Call& call, const std::string& objection) {
  strangers_.remove(call);
  if (now_ < quiet_until_) return;
  quiet_until_ = now_ + 10s;
  ErrorCode ignored;
  spdlog::warn("refused a connection from {}: {}",
               call->socket.remote_endpoint(ignored).address().to_string(), objection);
}

void Listener::drop_oldest() {
  reset(strangers_.front()->socket);
  strangers_.pop_front();
}

}  // namespace trainline::net

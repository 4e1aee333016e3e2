#include "net/handshake.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/crc.h"
#include "config/addresses.h"
#include "net/socket_host.h"

namespace trainline::net {
namespace {

using security::Rank;

// The same keys sign certificates and tickets, none of which begins like this.
std::string signed_text(const Handshake& handshake, Handshake::End end) {
  static_assert(std::has_unique_object_representations_v<Handshake>);
  return fmt::format("trainline link {}\n", raw(end))
      .append(reinterpret_cast<const char*>(&handshake), sizeof handshake);
}

}  // namespace

Greeting greeting_between(NodeId sender, NodeId receiver, const security::Credentials* own,
                          security::Key* exchange_key) {
  Greeting greeting{.hello = Hello::between(sender, receiver)};
  if (own == nullptr) return greeting;
  greeting.hello.magic = Hello::kSecuredMagic;
  greeting.challenge = {.hall = own->hall, .rank = raw(own->rank)};
  const security::Key key = security::new_exchange_key();
  std::ranges::copy(security::public_half(key), greeting.challenge.nonce.begin());
  if (exchange_key != nullptr) *exchange_key = key;
  return greeting;
}

std::uint32_t host_mark(const Config& config, NodeId node) {
  if (node.role == Role::client) return 0;
  const std::string host = address_of(config, node).host;
  return crc32c(std::as_bytes(std::span(host))) | 1U;
}

std::string objection_to_challenge(const Greeting& theirs, const security::Credentials& own) {
  const NodeId peer = theirs.hello.sender();
  if (theirs.challenge.hall != own.hall) {
    return fmt::format(
        "{}: theirs are {:08x}, and those in {} are {:08x}; all machines need copies of one "
        "secrets folder",
        SocketHost::kSecretsDiffer, theirs.challenge.hall, own.folder.string(), own.hall);
  }
  if (theirs.challenge.rank > raw(Rank::node) ||
      (peer.role != Role::client && theirs.rank() != Rank::node)) {
    return fmt::format("it says that it is {}, without a node's credentials", node_name(peer));
  }
  return {};
}

Proof Handshake::prove(End end, const security::Credentials& own) const {
  const std::string signature = security::sign(own.key, signed_text(*this, end));
  Proof proof{.size = static_cast<std::uint32_t>(signature.size())};
  std::ranges::copy(signature, proof.signature.begin());
  return proof;
}

Signers Handshake::signers_at(End end, const security::Key& exchange_key) const {
  const End other = end == End::caller ? End::listener : End::caller;
  const auto& theirs = (other == End::caller ? caller : listener).challenge.nonce;
  const std::string secret = security::shared_secret(exchange_key, {theirs.data(), theirs.size()});
  if (secret.empty()) return {};
  security::Mac keys(secret);
  return {FrameSigner(keys.of({signed_text(*this, end)})),
          FrameSigner(keys.of({signed_text(*this, other)}))};
}

bool Handshake::is_proven(End end, const Proof& proof, const security::Credentials& own) const {
  const Rank claimed = (end == End::caller ? caller : listener).rank();
  return proof.size <= proof.signature.size() &&
         security::is_signed_by(own.certificate(claimed), signed_text(*this, end),
                                {proof.signature.data(), proof.size});
}

}  // namespace trainline::net

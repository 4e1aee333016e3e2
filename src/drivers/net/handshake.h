#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "net/frame_signer.h"
#include "net/wire.h"
#include "security/credentials.h"

namespace trainline::net {

// In a hall without credentials, the listener's hello is followed by its HallFingerprint.
//
// In a hall with credentials a challenge follows each hello. Then the caller sends its proof and,
// if that holds, the listener its own. What comes after is signed, but not encrypted.
struct Challenge {
  std::uint32_t hall = 0;
  std::uint32_t rank = 0;
  std::array<char, 32> nonce{};  // The public half of an exchange key that is made for this call.
  std::uint32_t host = 0;        // A calling node's host_mark, by its own configuration.
};

// A signature of both hellos and both challenges, and of which end made it.
struct Proof {
  std::uint32_t size = 0;
  std::array<char, security::kMaxSignatureBytes> signature{};
};

struct Greeting {
  Hello hello;
  Challenge challenge;

  [[nodiscard]] std::size_t size() const { return hello.secured() ? sizeof *this : sizeof hello; }
  [[nodiscard]] security::Rank rank() const { return static_cast<security::Rank>(challenge.rank); }
};
static_assert(sizeof(Greeting) == 72 && sizeof(Proof) == 76);

// `own` is null in a hall without credentials. Otherwise the greeting's key goes to `exchange_key`.
Greeting greeting_between(NodeId sender, NodeId receiver, const security::Credentials* own,
                          security::Key* exchange_key = nullptr);

// Stands for the node's host. Only a client's is 0.
std::uint32_t host_mark(const Config& config, NodeId node);

// Why it is no use asking this peer for a proof. Empty if it is.
std::string objection_to_challenge(const Greeting& theirs, const security::Credentials& own);

struct Handshake {
  enum class End : std::uint8_t { caller, listener };
  Greeting caller;
  Greeting listener;

  [[nodiscard]] Proof prove(End end, const security::Credentials& own) const;
  // The challenge of that end must have met with no objection.
  [[nodiscard]] bool is_proven(End end, const Proof& proof, const security::Credentials& own) const;
  // Empty if the other end's nonce is no key.
  [[nodiscard]] Signers signers_at(End end, const security::Key& exchange_key) const;
};

inline constexpr const char* kUnproven = "it does not have the key that it claims";

}  // namespace trainline::net

#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "security/rank.h"

namespace trainline::security {

// Keys and certificates, by OpenSSL. What cannot fail with good input throws std::runtime_error.

using Key = std::shared_ptr<EVP_PKEY>;  // ECDSA on P-256, which etcd, NATS and browsers all take.
using Certificate = std::shared_ptr<X509>;

struct Identity {
  Key key;
  Certificate certificate;
};

// Every server certificate has this name too, so that a client need not know what a host is called.
inline constexpr const char* kServerName = "node.trainline.invalid";

// The name by which NATS knows the holder of a rank's certificate.
std::string user_name(Rank rank);

// Self-signed. Only a node's is an authority, so what trusts that one alone admits no client.
Identity new_identity(Rank rank);
Identity new_server_identity(const Identity& authority, const std::vector<std::string>& hosts);

// Whether new_server_identity() could have made it from the same arguments.
bool is_server_identity(const Identity& server, const Certificate& authority,
                        const std::vector<std::string>& hosts);

std::string to_pem(const Key& key);
std::string to_pem(const Certificate& certificate);
// Null if the text holds none.
Key parse_key(std::string_view pem);
Certificate parse_certificate(std::string_view pem);
bool belong_together(const Identity& identity);

std::string sha256_of(const Certificate& certificate);
std::string sha256_of(std::string_view bytes);
std::string random_bytes(std::size_t size);

// X25519, by which two ends that swap the public halves of new keys come to share a secret.
Key new_exchange_key();
std::string public_half(const Key& exchange_key);
// Empty if `theirs` is no usable key.
std::string shared_secret(const Key& exchange_key, std::string_view theirs);

// HMAC-SHA256 under one key, for one thread.
class Mac {
 public:
  explicit Mac(std::string_view key);
  std::string of(std::initializer_list<std::string_view> parts);

 private:
  std::shared_ptr<EVP_MAC_CTX> context_;
};

inline constexpr std::size_t kMaxSignatureBytes = 72;
std::string sign(const Key& key, std::string_view text);
bool is_signed_by(const Certificate& signer, std::string_view text, std::string_view signature);

}  // namespace trainline::security

#include "security/pki.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <stdexcept>

namespace trainline::security {
namespace {

// Neither a wrong clock nor a forgotten renewal may stop a hall.
constexpr const char* kValidFrom = "20000101000000Z";
constexpr const char* kValidUntil = "99991231235959Z";

constexpr std::size_t kExchangeBytes = 32;

void require(bool done) {
  if (done) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw std::runtime_error(fmt::format("OpenSSL: {}", reason != nullptr ? reason : "failed"));
}

template <class Handle, class Free>
std::shared_ptr<Handle> own(Handle* handle, Free free) {
  require(handle != nullptr);
  return {handle, free};
}

const unsigned char* octets(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}
unsigned char* space(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

using Extensions = std::vector<std::pair<int, std::string>>;

Identity issue(std::string_view holder, Extensions extensions, const Identity* authority) {
  Identity made{own(EVP_EC_gen("P-256"), EVP_PKEY_free), own(X509_new(), X509_free)};
  const Identity& issuer = authority != nullptr ? *authority : made;
  X509* certificate = made.certificate.get();

  // Browsers tell certificates apart by name and serial number.
  std::uint64_t serial = 0;
  std::memcpy(&serial, random_bytes(sizeof serial).data(), sizeof serial);
  const std::string name = fmt::format("Trainline {} {:016x}", holder, serial);
  require(X509_set_version(certificate, X509_VERSION_3) == 1 &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
          ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), kValidFrom) == 1 &&
          ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), kValidUntil) == 1 &&
          X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName,
                                     MBSTRING_UTF8, octets(name), -1, -1, 0) == 1 &&
          X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) == 1 &&
          X509_set_pubkey(certificate, made.key.get()) == 1);

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid");
  for (const auto& [kind, value] : extensions) {
    const auto extension =
        own(X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()), X509_EXTENSION_free);
    require(X509_add_ext(certificate, extension.get(), -1) == 1);
  }
  require(X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0);
  return made;
}

template <class Write>
std::string written_by(Write write) {
  const auto sink = own(BIO_new(BIO_s_mem()), BIO_free);
  require(write(sink.get()) == 1);
  std::string text(BIO_ctrl_pending(sink.get()), '\0');
  BIO_read(sink.get(), text.data(), static_cast<int>(text.size()));
  return text;
}

template <class Handle, class Read>
std::shared_ptr<Handle> parse(std::string_view pem, Read read, void (*free)(Handle*)) {
  const auto source = own(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  pem_password_cb* const never_prompt = [](char*, int, int, void*) { return -1; };
  Handle* handle = read(source.get(), nullptr, never_prompt, nullptr);
  ERR_clear_error();
  return {handle, free};
}

}  // namespace

std::string user_name(Rank rank) { return fmt::format("{}@trainline.invalid", rank_name(rank)); }

Identity new_identity(Rank rank) {
  const bool issues = rank == Rank::node;
  return issue(
      rank_name(rank),
      {{NID_basic_constraints, issues ? "critical,CA:TRUE,pathlen:0" : "critical,CA:FALSE"},
       {NID_key_usage, issues ? "digitalSignature,keyCertSign" : "digitalSignature"},
       {NID_subject_alt_name, "email:" + user_name(rank)}},
      nullptr);
}

Identity new_server_identity(const Identity& authority, const std::vector<std::string>& hosts) {
  std::string names = fmt::format("DNS:{}", kServerName);
  for (const std::string& host : hosts) {
    in_addr numeric{};
    names += (::inet_pton(AF_INET, host.c_str(), &numeric) == 1 ? ",IP:" : ",DNS:") + host;
  }
  // etcd calls its peers, and itself, with its server certificate.
  return issue("server",
               {{NID_basic_constraints, "critical,CA:FALSE"},
                {NID_key_usage, "digitalSignature"},
                {NID_ext_key_usage, "serverAuth,clientAuth"},
                {NID_subject_alt_name, names}},
               &authority);
}

bool is_server_identity(const Identity& server, const Certificate& authority,
                        const std::vector<std::string>& hosts) {
  X509* certificate = server.certificate.get();
  const auto is_named = [&](const std::string& host) {
    return X509_check_ip_asc(certificate, host.c_str(), 0) == 1 ||
           X509_check_host(certificate, host.c_str(), host.size(), 0, nullptr) == 1;
  };
  const bool fits = server.key && server.certificate && belong_together(server) &&
                    X509_verify(certificate, X509_get0_pubkey(authority.get())) == 1 &&
                    std::ranges::all_of(hosts, is_named);
  ERR_clear_error();
  return fits;
}

std::string to_pem(const Key& key) {
  return written_by([&](BIO* sink) {
    return PEM_write_bio_PrivateKey(sink, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string to_pem(const Certificate& certificate) {
  return written_by([&](BIO* sink) { return PEM_write_bio_X509(sink, certificate.get()); });
}

Key parse_key(std::string_view pem) { return parse(pem, PEM_read_bio_PrivateKey, EVP_PKEY_free); }

Certificate parse_certificate(std::string_view pem) {
  return parse(pem, PEM_read_bio_X509, X509_free);
}

bool belong_together(const Identity& identity) {
  const bool match = X509_check_private_key(identity.certificate.get(), identity.key.get()) == 1;
  ERR_clear_error();
  return match;
}

std::string sha256_of(const Certificate& certificate) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  require(X509_digest(certificate.get(), EVP_sha256(), space(digest), nullptr) == 1);
  return digest;
}

std::string sha256_of(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  require(SHA256(octets(bytes), bytes.size(), space(digest)) != nullptr);
  return digest;
}

Key new_exchange_key() { return own(EVP_PKEY_Q_keygen(nullptr, nullptr, "X25519"), EVP_PKEY_free); }

std::string public_half(const Key& exchange_key) {
  std::string half(kExchangeBytes, '\0');
  std::size_t size = half.size();
  require(EVP_PKEY_get_raw_public_key(exchange_key.get(), space(half), &size) == 1);
  return half;
}

std::string shared_secret(const Key& exchange_key, std::string_view theirs) {
  const Key other(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, octets(theirs), theirs.size()),
      EVP_PKEY_free);
  const auto context = own(EVP_PKEY_CTX_new(exchange_key.get(), nullptr), EVP_PKEY_CTX_free);
  std::string secret(kExchangeBytes, '\0');
  std::size_t size = secret.size();
  const bool good = other && EVP_PKEY_derive_init(context.get()) == 1 &&
                    EVP_PKEY_derive_set_peer(context.get(), other.get()) == 1 &&
                    EVP_PKEY_derive(context.get(), space(secret), &size) == 1;
  ERR_clear_error();
  return good ? secret : "";
}

Mac::Mac(std::string_view key)
    : context_(
          own(EVP_MAC_CTX_new(own(EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free).get()),
              EVP_MAC_CTX_free)) {
  std::string digest = "SHA256";
  const std::array settings{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_end()};
  require(EVP_MAC_init(context_.get(), octets(key), key.size(), settings.data()) == 1);
}

std::string Mac::of(std::initializer_list<std::string_view> parts) {
  const auto context = own(EVP_MAC_CTX_dup(context_.get()), EVP_MAC_CTX_free);
  for (const std::string_view part : parts) {
    require(EVP_MAC_update(context.get(), octets(part), part.size()) == 1);
  }
  std::string code(SHA256_DIGEST_LENGTH, '\0');
  std::size_t size = 0;
  require(EVP_MAC_final(context.get(), space(code), &size, code.size()) == 1);
  return code;
}

std::string random_bytes(std::size_t size) {
  std::string bytes(size, '\0');
  require(RAND_bytes(space(bytes), static_cast<int>(size)) == 1);
  return bytes;
}

std::string sign(const Key& key, std::string_view text) {
  const auto context = own(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  std::string signature(kMaxSignatureBytes, '\0');
  std::size_t size = signature.size();
  require(EVP_DigestSignInit(context.get(), nullptr, EVP_sha256(), nullptr, key.get()) == 1 &&
          EVP_DigestSign(context.get(), space(signature), &size, octets(text), text.size()) == 1);
  signature.resize(size);
  return signature;
}

bool is_signed_by(const Certificate& signer, std::string_view text, std::string_view signature) {
  const auto context = own(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const bool good = EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr,
                                         X509_get0_pubkey(signer.get())) == 1 &&
                    EVP_DigestVerify(context.get(), octets(signature), signature.size(),
                                     octets(text), text.size()) == 1;
  ERR_clear_error();  // TLS on this thread would take what is left for its own error.
  return good;
}

}  // namespace trainline::security

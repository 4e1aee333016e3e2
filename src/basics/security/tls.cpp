#include "security/tls.h"

#include <fmt/core.h>

#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/ssl/context.hpp>

#include "base/check.h"
#include "security/credentials.h"

namespace trainline::security {
namespace {

namespace asio = boost::asio;
namespace ssl = asio::ssl;

Tls showing(const Identity& identity) {
  auto tls = std::make_shared<ssl::context>(ssl::context::tlsv13);
  SSL_CTX* native = tls->native_handle();
  check(SSL_CTX_use_cert_and_key(native, identity.certificate.get(), identity.key.get(), nullptr,
                                 1) == 1,
        "a key fits its certificate");
  // Nothing is resumed, so nothing is remembered of a peer that has gone.
  SSL_CTX_set_session_cache_mode(native, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(native, 0);
  return tls;
}

std::string trusted_pem(const Credentials& credentials, Admit admit) {
  std::string pem;
  for (const Rank rank : kRanks) {
    if (rank == Rank::node || admit != Admit::nodes) pem += to_pem(credentials.certificate(rank));
  }
  return pem;
}

void demand_certificate(ssl::context& tls, const Credentials& credentials, Admit admit) {
  tls.add_certificate_authority(asio::buffer(trusted_pem(credentials, admit)));
  tls.set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
}

std::vector<std::string> names_of(const Config& config, NodeId self) {
  std::vector<std::string> hosts{address_of(config, self).host, "localhost", "127.0.0.1"};
  if (const std::string name = asio::ip::host_name(); is_host_name(name)) hosts.push_back(name);
  return hosts;
}

Identity server_identity(const Config& config, NodeId self, const Credentials& credentials) {
  return new_server_identity(credentials.identity(), names_of(config, self));
}

// It stays the same, so that a browser can trust it alone. One that trusted the authority would
// believe any host of the hall about any name.
Identity identity_for_browsers(const Config& config, NodeId self, const Credentials& credentials) {
  const std::filesystem::path folder = config.node_dir(self) / "tls";
  const std::filesystem::path key = folder / "console.key";
  const std::filesystem::path certificate = folder / "console.crt";
  Identity identity{parse_key(read_private(key)), parse_certificate(read_private(certificate))};
  if (is_server_identity(identity, credentials.certificate(Rank::node), names_of(config, self))) {
    return identity;
  }
  identity = server_identity(config, self, credentials);
  try {
    std::filesystem::create_directories(folder);
    write_private(key, to_pem(identity.key));
    write_private(certificate, to_pem(identity.certificate));
  } catch (const std::system_error&) {
    return identity;  // A full disk must not keep the console from serving.
  }
  return identity;
}

}  // namespace

Tls client_tls(const Config& config) {
  const auto credentials = credentials_of(config);
  if (!credentials) return nullptr;
  Tls tls = showing(credentials->identity());
  demand_certificate(*tls, *credentials, Admit::nodes);
  return tls;
}

std::string url_of(const Config& config, const Address& address) {
  return fmt::format("{}://{}:{}", spans_hosts(config) ? "https" : "http", address.host,
                     address.port);
}

Tls server_tls(const Config& config, NodeId self, Admit admit) {
  const auto credentials = credentials_of(config, Rank::node);
  if (!credentials) return nullptr;
  if (admit == Admit::anyone) return showing(identity_for_browsers(config, self, *credentials));
  Tls tls = showing(server_identity(config, self, *credentials));
  demand_certificate(*tls, *credentials, admit);
  return tls;
}

std::optional<ServerFiles> write_server_files(const Config& config, NodeId self, Admit admit,
                                              const std::string& program) {
  const auto credentials = credentials_of(config, Rank::node);
  if (!credentials) return std::nullopt;
  const std::filesystem::path folder = config.node_dir(self) / "tls";
  std::filesystem::create_directories(folder);
  ServerFiles files{folder / (program + ".crt"), folder / (program + ".key"),
                    folder / (program + "-trusted.crt")};
  const Identity identity = server_identity(config, self, *credentials);
  write_private(files.certificate, to_pem(identity.certificate));
  write_private(files.key, to_pem(identity.key));
  write_private(files.trusted, trusted_pem(*credentials, admit));
  return files;
}

}  // namespace trainline::security

#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "config/addresses.h"
#include "security/local_users.h"

namespace boost::asio::ssl {
class context;
}

namespace trainline::security {

// How to shake hands. Null in a hall that needs no credentials, where connections are plain.
using Tls = std::shared_ptr<boost::asio::ssl::context>;

// Shows this process's certificate, and trusts only the hall's nodes.
Tls client_tls(const Config& config);

// "https://HOST:PORT", or "http://…" in a hall that needs no credentials.
std::string url_of(const Config& config, const Address& address);

enum class Admit : std::uint8_t { anyone, any_rank, nodes };
// A node certifies its servers anew as it starts, so the secrets do not depend on the hosts.
Tls server_tls(const Config& config, NodeId self, Admit admit);

// Whom a server lets in: by TLS, or in a hall that needs no credentials by the caller's user.
struct Guard {
  Guard(const Config& config, NodeId self, Admit admit)
      : tls(server_tls(config, self, admit)),
        users(admit == Admit::nodes ? LocalUsers::who_run(config) : LocalUsers(config)) {}

  [[nodiscard]] bool may_shake_hands(int connection) const {
    return tls || users.admits(caller_of(connection));
  }

  Tls tls;
  LocalUsers users;
};

// As server_tls(), for a server that is another program.
struct ServerFiles {
  std::filesystem::path certificate;
  std::filesystem::path key;
  std::filesystem::path trusted;
};
// Writes them in the node's folder, under names that begin with `program`.
std::optional<ServerFiles> write_server_files(const Config& config, NodeId self, Admit admit,
                                              const std::string& program);

}  // namespace trainline::security

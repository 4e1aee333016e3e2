#pragma once

#include <netinet/in.h>
#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "config/config.h"

namespace trainline::security {

// A hall on one machine has no credentials. The kernel says who is at each end of a connection.

// Who holds the other end of a connection that this process has accepted. Nothing if that is closed
// or on another machine.
std::optional<uid_t> caller_of(int connection);
// Who listens at the address that this process has called. Nothing if nobody does any more.
std::optional<uid_t> server_of(int connection);
// Who holds the UDP socket on this machine from which a datagram came. Nothing if it is closed.
std::optional<uid_t> sender_of(const sockaddr_in& from, const sockaddr_in& to);
// Whether datagrams wait in a UDP socket on this machine that receives at this address.
bool has_unread_datagrams(const sockaddr_in& at);

// Those who may use such a hall: the user who runs it, root, and `hall.users`.
class LocalUsers {
 public:
  // Only this process's user and root.
  LocalUsers() = default;
  explicit LocalUsers(const Config& config);
  // Without `hall.users`.
  static LocalUsers who_run(const Config& config);

  [[nodiscard]] bool admits(std::optional<uid_t> caller) const;
  // Whether that user's process can be one of the hall's. Anyone can take a port that is free.
  [[nodiscard]] bool may_serve(uid_t user) const;
  // Why this process should not talk to the server that it has called. Empty if it may.
  [[nodiscard]] std::string objection_to_server(int connection) const;

 private:
  [[nodiscard]] bool lists(uid_t user) const;
  // A node's folder alone may be a stranger's, or that of a user who is no longer listed.
  [[nodiscard]] bool is_owner(uid_t user) const;

  std::vector<uid_t> listed_;
  std::shared_ptr<RosterBoard> board_;  // It has those that a reload has added.
  std::filesystem::path data_dir_;      // Whoever owns it, or a node's folder in it, runs the hall.
  std::vector<std::filesystem::path> node_dirs_;
  std::filesystem::path file_;
};

// In a hall on one machine that is not shared, lets only its owner enter this folder of a node.
void keep_private(const Config& config, const std::filesystem::path& folder);

}  // namespace trainline::security

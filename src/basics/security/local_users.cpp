#include "security/local_users.h"

#include <fmt/core.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/stat.h>

#include <algorithm>
#include <functional>

#include "base/descriptor.h"
#include "config/addresses.h"
#include "config/fingerprint.h"
#include "config/roster.h"

namespace trainline::security {
namespace {

std::optional<sockaddr_in> address_by(decltype(::getsockname)* call, int connection) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  const bool known = call(connection, reinterpret_cast<sockaddr*>(&address), &size) == 0;
  return known && address.sin_family == AF_INET ? std::optional(address) : std::nullopt;
}

// The socket at `own` that is connected to `other`, or failing that the one that listens there.
// For UDP, the kernel takes the two the other way round.
std::optional<inet_diag_msg> socket_at(const sockaddr_in& own, const sockaddr_in& other,
                                       std::uint8_t protocol = IPPROTO_TCP) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } const question{{.nlmsg_len = sizeof question,
                    .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                    .nlmsg_flags = NLM_F_REQUEST},
                   {.sdiag_family = AF_INET,
                    .sdiag_protocol = protocol,
                    .id = {.idiag_sport = own.sin_port,
                           .idiag_dport = other.sin_port,
                           .idiag_src = {own.sin_addr.s_addr},
                           .idiag_dst = {other.sin_addr.s_addr},
                           .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } answer{};
  const int opened = ::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  if (opened < 0) return std::nullopt;
  const Descriptor kernel(opened, "socket");
  const bool found = ::send(kernel.get(), &question, sizeof question, 0) == sizeof question &&
                     ::recv(kernel.get(), &answer, sizeof answer, 0) == sizeof answer &&
                     answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY;
  // A socket that its process has closed has no inode, and is said to be root's.
  return found && answer.body.idiag_inode != 0 ? std::optional(answer.body) : std::nullopt;
}

bool owns(uid_t user, const std::filesystem::path& folder) {
  struct stat found {};
  return ::stat(folder.c_str(), &found) == 0 && found.st_uid == user;
}

}  // namespace

std::optional<uid_t> caller_of(int connection) {
  const auto own = address_by(::getsockname, connection);
  const auto peer = address_by(::getpeername, connection);
  if (!own || !peer) return std::nullopt;
  const auto found = socket_at(*peer, *own);
  if (!found || found->idiag_state == TCP_LISTEN) return std::nullopt;
  return found->idiag_uid;
}

std::optional<uid_t> server_of(int connection) {
  const auto peer = address_by(::getpeername, connection);
  if (!peer) return std::nullopt;
  // The connection's other end is nobody's until it has been accepted.
  const auto found = socket_at(*peer, {});
  if (!found) return std::nullopt;
  return found->idiag_uid;
}

std::optional<uid_t> sender_of(const sockaddr_in& from, const sockaddr_in& to) {
  const auto found = socket_at(to, from, IPPROTO_UDP);
  if (!found) return std::nullopt;
  return found->idiag_uid;
}

bool has_unread_datagrams(const sockaddr_in& at) {
  const auto found = socket_at({}, at, IPPROTO_UDP);
  return found && found->idiag_rqueue != 0;
}

LocalUsers::LocalUsers(const Config& config)
    : listed_(config.hall.users),
      board_(config.roster_board),
      data_dir_(config.hall.data_dir),
      file_(config.file) {
  for (const NodeId node : config.nodes()) node_dirs_.push_back(config.node_dir(node));
}

LocalUsers LocalUsers::who_run(const Config& config) {
  LocalUsers users(config);
  users.listed_.clear();
  users.board_.reset();
  return users;
}

bool LocalUsers::lists(uid_t user) const {
  if (user == 0 || std::ranges::count(listed_, user) != 0) return true;
  if (!board_) return false;
  const std::scoped_lock lock(board_->mutex);
  return std::ranges::count(board_->users, user) != 0;
}

bool LocalUsers::is_owner(uid_t user) const {
  return owns(user, data_dir_) && std::ranges::any_of(node_dirs_, std::bind_front(owns, user));
}

// Root or a listed user may have started this node in another's hall.
bool LocalUsers::admits(std::optional<uid_t> caller) const {
  return caller &&
         (*caller == ::geteuid() || lists(*caller) || (lists(::geteuid()) && is_owner(*caller)));
}

bool LocalUsers::may_serve(uid_t user) const {
  if (admits(user) || owns(user, data_dir_)) return true;
  std::error_code unreadable;
  return std::ranges::any_of(std::filesystem::directory_iterator(data_dir_, unreadable),
                             [&](const std::filesystem::path& folder) {
                               return parse_node_name(folder.filename().string()) &&
                                      owns(user, folder);
                             });
}

std::string LocalUsers::objection_to_server(int connection) const {
  const std::optional<uid_t> server = server_of(connection);
  if (!server) return std::generic_category().message(ECONNREFUSED);
  if (*server == ::geteuid()) return {};
  if ((lists(::geteuid()) || is_owner(::geteuid())) && may_serve(*server)) return {};
  return fmt::format(
      "{}: it belongs to user {}. To share it, hall.users in {} must name {}; otherwise change "
      "hall.base_port",
      kAnotherHall, *server, file_.string(), lists(::geteuid()) ? "that user" : "you");
}

void keep_private(const Config& config, const std::filesystem::path& folder) {
  if (spans_hosts(config) || !config.hall.users.empty()) return;
  using std::filesystem::perms;
  std::error_code has_no_modes;
  constexpr perms kOfOthers = perms::group_all | perms::others_all;
  if ((status(folder, has_no_modes).permissions() & kOfOthers) == perms::none) return;
  std::filesystem::permissions(folder, kOfOthers, std::filesystem::perm_options::remove,
                               has_no_modes);
}

}  // namespace trainline::security

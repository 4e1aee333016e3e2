#include "launch/abstract_sockets.h"

#include <fmt/core.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <filesystem>
#include <map>
#include <string>

#include "base/descriptor.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

template <class Value>
Value first_in(std::string_view bytes) {
  Value value{};
  std::memcpy(&value, bytes.data(), std::min(sizeof value, bytes.size()));
  return value;
}

// Takes a netlink message or attribute off the front, and returns what follows its header.
std::string_view take_body(std::string_view& bytes, std::size_t header, std::size_t length) {
  length = std::max(length, header);
  const std::string_view body = bytes.substr(header, length - header);
  bytes.remove_prefix(std::min<std::size_t>(NLMSG_ALIGN(length), bytes.size()));
  return body;
}

std::map<unsigned, std::string_view> attributes_in(std::string_view bytes) {
  std::map<unsigned, std::string_view> attributes;
  while (bytes.size() >= sizeof(rtattr)) {
    const auto header = first_in<rtattr>(bytes);
    attributes[header.rta_type] = take_body(bytes, sizeof header, header.rta_len);
  }
  return attributes;
}

bool has_open(const fs::path& process, const fs::path& target) try {
  return std::ranges::any_of(fs::directory_iterator(process / "fd"), [&](const fs::path& link) {
    std::error_code closed;
    return fs::read_symlink(link, closed) == target;
  });
} catch (const fs::filesystem_error&) {
  return false;  // It has ended, or is another user's.
}

pid_t process_with_socket(std::uint32_t inode) {
  const fs::path target = fmt::format("socket:[{}]", inode);
  std::error_code unreadable;
  for (const fs::directory_entry& process : fs::directory_iterator("/proc", unreadable)) {
    const std::string name = process.path().filename();
    pid_t pid = 0;
    std::from_chars(name.data(), name.data() + name.size(), pid);
    if (pid > 0 && has_open(process.path(), target)) return pid;
  }
  return 0;
}

}  // namespace

// Not from /proc/net/unix: that names no owner, and a name with a newline can forge a line in it.
std::optional<ucred> look_up_listener(std::string_view path) {
  struct {
    nlmsghdr header;
    unix_diag_req body;
  } const question{{.nlmsg_len = sizeof question,
                    .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                    .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
                   {.sdiag_family = AF_UNIX,
                    .udiag_states = 1U << TCP_LISTEN,
                    .udiag_show = UDIAG_SHOW_NAME | UDIAG_SHOW_UID}};
  const int opened = ::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  if (opened < 0) return std::nullopt;
  const Descriptor kernel(opened, "socket");
  if (::send(kernel.get(), &question, sizeof question, 0) != sizeof question) return std::nullopt;

  constexpr std::size_t kLongestAnswer = 32 << 10;
  std::string buffer(kLongestAnswer, '\0');
  while (true) {
    const ssize_t size = ::recv(kernel.get(), buffer.data(), buffer.size(), 0);
    if (size <= 0) return std::nullopt;
    std::string_view answer(buffer.data(), static_cast<std::size_t>(size));
    while (answer.size() >= sizeof(nlmsghdr)) {
      const auto header = first_in<nlmsghdr>(answer);
      if (header.nlmsg_type != SOCK_DIAG_BY_FAMILY) return std::nullopt;  // The end, or an error.
      const std::string_view body = take_body(answer, sizeof header, header.nlmsg_len);
      auto attributes = attributes_in(body.substr(sizeof(unix_diag_msg)));
      if (attributes[UNIX_DIAG_NAME] != path || !attributes.contains(UNIX_DIAG_UID)) continue;
      // Each type of socket has names of its own.
      const auto found = first_in<unix_diag_msg>(body);
      if (found.udiag_type != SOCK_STREAM) continue;
      return ucred{.pid = process_with_socket(found.udiag_ino),
                   .uid = first_in<uid_t>(attributes[UNIX_DIAG_UID])};
    }
  }
}

}  // namespace trainline

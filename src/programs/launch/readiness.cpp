#include "launch/readiness.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cstddef>
#include <cstdlib>
#include <string_view>

#include "base/descriptor.h"

namespace trainline {

Readiness::Readiness() {
  if (const char* socket = std::getenv(kVariable)) socket_ = socket;
}

void Readiness::announce() {
  if (!awaited()) return;
  constexpr std::string_view kMessage = "READY=1";
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length = socket_.copy(address.sun_path, sizeof address.sun_path);
  if (socket_.starts_with('@')) address.sun_path[0] = '\0';
  const Descriptor out(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket");
  ::sendto(out.get(), kMessage.data(), kMessage.size(), 0,
           reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length);
  socket_.clear();
}

}  // namespace trainline

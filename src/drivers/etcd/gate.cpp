#include "etcd/gate.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <ctime>

#include "security/stream_server.h"

namespace trainline::etcd {
namespace {

namespace asio = boost::asio;
namespace fs = std::filesystem;

constexpr std::string_view kFolderPrefix = "trainline-gate-";
constexpr long kMostConnections = 512;
constexpr std::size_t kPassBytes = 64 << 10;
constexpr std::time_t kLockedWithinS = 60;
constexpr Duration kEndsWithin = 3s;  // Once etcd itself has removed its sockets.

const char* socket_name(Service service) {
  return service == Service::etcd_peer ? "peers:0" : "clients:0";
}

// Those that killed nodes of this user have left.
void remove_abandoned_folders(const fs::path& parent) {
  std::error_code ignored;
  for (const fs::path& path : fs::directory_iterator(parent, ignored)) {
    if (!path.filename().native().starts_with(kFolderPrefix)) continue;
    const int opened = ::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
    if (opened < 0) continue;
    const Descriptor folder(opened, "open");
    struct stat found {};
    if (::fstat(folder.get(), &found) == 0 && found.st_uid == ::geteuid() &&
        std::time(nullptr) - found.st_mtime > kLockedWithinS &&
        ::flock(folder.get(), LOCK_EX | LOCK_NB) == 0) {
      for (const Service service : {Service::etcd_client, Service::etcd_peer}) {
        ::unlinkat(folder.get(), socket_name(service), 0);
      }
      ::rmdir(path.c_str());
    }
  }
}

// $TMPDIR can end with a login or a batch job, and /tmp can be full or read-only.
fs::path new_folder(const fs::path& last_resort) {
  std::error_code missing;
  std::string path;
  int cause = 0;
  for (const fs::path& parent : {fs::temp_directory_path(missing), fs::path("/tmp"), last_resort}) {
    if (parent.empty()) continue;
    remove_abandoned_folders(parent);
    path = fs::absolute(parent / kFolderPrefix).string() + "XXXXXX";
    if (::mkdtemp(path.data()) != nullptr) return path;
    cause = errno;
  }
  throw std::system_error(cause, std::generic_category(), "cannot make " + path);
}

struct Passage {
  asio::ip::tcp::socket outer;
  asio::local::stream_protocol::socket inner;
  security::StreamServer::Seat seat;
};

template <class From, class To>
asio::awaitable<void> pass([[maybe_unused]] std::shared_ptr<Passage> owner, From* from, To* to) {
  boost::system::error_code error;
  auto noting = asio::redirect_error(asio::use_awaitable, error);
  std::vector<char> bytes(kPassBytes);
  while (!error) {
    const std::size_t size = co_await from->async_read_some(asio::buffer(bytes), noting);
    if (!error) co_await asio::async_write(*to, asio::buffer(bytes, size), noting);
  }
  to->shutdown(To::shutdown_send, error);
}

void let_through(const std::shared_ptr<Passage>& passage, const std::string& path,
                 std::atomic<bool>* reached) {
  passage->inner.async_connect({path}, [passage, reached](boost::system::error_code error) {
    if (error) return;
    *reached = true;
    const auto executor = passage->inner.get_executor();
    asio::co_spawn(executor, pass(passage, &passage->outer, &passage->inner), asio::detached);
    asio::co_spawn(executor, pass(passage, &passage->inner, &passage->outer), asio::detached);
  });
}

}  // namespace

Gate::Folder::Folder(const fs::path& last_resort)
    : path(new_folder(last_resort)),
      lock(::open(path.c_str(), O_RDONLY | O_CLOEXEC), path.c_str()) {
  ::flock(lock.get(), LOCK_EX);  // It also keeps systemd-tmpfiles away.
}

Gate::Folder::~Folder() {
  std::error_code ignored;
  fs::remove_all(path, ignored);
}

Gate::Gate(const Config& config, NodeId self) : folder_(config.node_dir(self)) {
  for (const Service service : {Service::etcd_client, Service::etcd_peer}) {
    // A socket's path must be short.
    const auto path = fmt::format("/proc/self/fd/{}/{}", folder_.lock.get(), socket_name(service));
    servers_.push_back(std::make_unique<security::StreamServer>(
        listen_address(config, self, service),
        security::Guard(config, self, security::Admit::nodes), kMostConnections,
        [this, path](security::Stream stream, security::StreamServer::Seat seat) {
          asio::local::stream_protocol::socket inner(stream.get_executor());
          let_through(std::make_shared<Passage>(Passage{stream.next_layer().release_socket(),
                                                        std::move(inner), std::move(seat)}),
                      path, &was_reached_);
        }));
  }
}

Gate::~Gate() = default;

bool Gate::has_lost_sockets() {
  const Instant now = std::chrono::steady_clock::now();
  const auto has = [this](Service service) { return exists(folder() / socket_name(service)); };
  if (!was_reached_ || (has(Service::etcd_client) && has(Service::etcd_peer))) intact_at_ = now;
  return !exists(folder()) || now - intact_at_ > kEndsWithin;
}

std::string Gate::inner_url(Service service) {
  return fmt::format("unix://{}", socket_name(service));
}

}  // namespace trainline::etcd

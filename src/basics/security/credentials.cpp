#include "security/credentials.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/ssl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <mutex>
#include <sstream>

#include "base/descriptor.h"
#include "config/addresses.h"
#include "config/load.h"

namespace trainline::security {
namespace {

namespace fs = std::filesystem;

constexpr const char* kKeyFile = "key.pem";

// A broker link's thread may be in a handshake as the process exits, so OpenSSL must outlast it.
void start_openssl() { OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr); }

std::string certificate_file(Rank rank) { return fmt::format("{}.crt", rank_name(rank)); }

Credentials read_folder(const Config& config, Rank rank) {
  Credentials read{.folder = config.hall.secrets_dir / rank_name(rank), .rank = rank};
  const auto fail = [&](const std::string& file, std::string_view problem) {
    throw ConfigError(fmt::format("{} {}. {}", (read.folder / file).string(), problem,
                                  how_to_copy(config, rank)));
  };
  for (const Rank of : kRanks) {
    read.certificates.at(raw(of)) =
        parse_certificate(read_private(read.folder / certificate_file(of)));
    if (!read.certificate(of)) fail(certificate_file(of), "is missing, unreadable or damaged");
  }
  read.key = parse_key(read_private(read.folder / kKeyFile));
  if (!read.key || !belong_together(read.identity())) {
    fail(kKeyFile, "is not the key of " + certificate_file(rank));
  }
  const std::string digest = sha256_of(read.certificate(Rank::node));
  for (const unsigned char byte : digest.substr(0, sizeof read.hall)) {
    read.hall = read.hall << 8U | byte;
  }
  return read;
}

Credentials read_highest(const Config& config, Rank least) {
  const auto key_of = [&](Rank rank) {
    return config.hall.secrets_dir / rank_name(rank) / kKeyFile;
  };
  for (auto rank = kRanks.rbegin(); rank != kRanks.rend() && *rank >= least; ++rank) {
    if (::access(key_of(*rank).c_str(), R_OK) == 0) return read_folder(config, *rank);
  }
  const std::error_code error(errno, std::generic_category());
  throw ConfigError(fmt::format(
      "a hall of several hosts needs credentials, and {} cannot be read: {}. {} If the hall has no "
      "secrets yet, first run `trainline init --secrets --config {}` on one machine only.",
      key_of(least).string(), error.message(), how_to_copy(config, least), config.file.string()));
}

void sync_folder(const fs::path& folder) {
  const Descriptor opened(::open(folder.c_str(), O_RDONLY | O_CLOEXEC), folder.c_str());
  if (::fsync(opened.get()) != 0) throw std::system_error(errno, std::generic_category(), folder);
}

}  // namespace

std::shared_ptr<const Credentials> credentials_of(const Config& config, Rank least) {
  if (!spans_hosts(config)) return nullptr;
  start_openssl();
  static std::mutex mutex;
  static std::map<fs::path, std::weak_ptr<const Credentials>> in_use;
  const std::scoped_lock lock(mutex);
  auto credentials = in_use[config.hall.secrets_dir].lock();
  if (!credentials || credentials->rank < least) {
    credentials = std::make_shared<const Credentials>(read_highest(config, least));
    in_use[config.hall.secrets_dir] = credentials;
  }
  return credentials;
}

Rank own_rank(const Config& config) {
  const auto credentials = credentials_of(config);
  return credentials ? credentials->rank : Rank::node;
}

bool has_secrets(const Config& config) {
  return std::ranges::any_of(
      kRanks, [&](Rank rank) { return fs::exists(config.hall.secrets_dir / rank_name(rank)); });
}

bool make_secrets(const Config& config) {
  const fs::path& folder = config.hall.secrets_dir;
  if (has_secrets(config)) return false;
  fs::create_directories(folder.parent_path());
  std::string draft = folder.string() + ".XXXXXX";
  if (::mkdtemp(draft.data()) == nullptr) {
    throw ConfigError(fmt::format("{}: hall.secrets_dir: cannot make {}: {}", config.file.string(),
                                  folder.string(), std::generic_category().message(errno)));
  }

  start_openssl();
  std::map<Rank, Identity> identities;
  for (const Rank rank : kRanks) identities[rank] = new_identity(rank);
  for (const Rank rank : kRanks) {
    const fs::path own = fs::path(draft) / rank_name(rank);
    fs::create_directory(own);
    fs::permissions(own, fs::perms::owner_all);
    write_private(own / kKeyFile, to_pem(identities[rank].key));
    for (const Rank of : kRanks) {
      write_private(own / certificate_file(of), to_pem(identities[of].certificate));
    }
    sync_folder(own);
  }
  // So that each rank's folder can be given to another user.
  fs::permissions(draft, fs::perms{0755});
  sync_folder(draft);

  // Renaming never replaces a folder that holds something.
  std::error_code error;
  fs::rename(draft, folder, error);
  if (!error) return true;
  fs::remove_all(draft);
  if (has_secrets(config)) return false;
  if (error == std::errc::directory_not_empty || error == std::errc::file_exists ||
      error == std::errc::device_or_resource_busy) {
    throw ConfigError(
        fmt::format("{}: hall.secrets_dir: {} has no secrets, but is not empty or is a mount "
                    "point. Empty it, or name a new folder inside it",
                    config.file.string(), folder.string()));
  }
  throw std::system_error(error, folder);
}

std::string how_to_copy(const Config& config, Rank rank) {
  return fmt::format(
      "Copy the folder {} from the machine where the hall's secrets were made into {}/ on this "
      "one, "
      "and let this user own it.",
      rank == Rank::node ? "`node`" : "`operator` or `observer`", config.hall.secrets_dir.string());
}

std::string read_private(const fs::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

void write_private(const fs::path& file, std::string_view text) {
  std::string draft = file.string() + ".XXXXXX";
  const Descriptor out(::mkostemp(draft.data(), O_CLOEXEC), file.c_str());
  if (::write(out.get(), text.data(), text.size()) != std::ssize(text) || ::fsync(out.get()) != 0) {
    const int cause = errno;
    ::unlink(draft.c_str());
    throw std::system_error(cause, std::generic_category(), file);
  }
  fs::rename(draft, file);
}

}  // namespace trainline::security

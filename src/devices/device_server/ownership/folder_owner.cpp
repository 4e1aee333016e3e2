#include "device_server/ownership/folder_owner.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>

#include "base/descriptor.h"

namespace trainline::devices {

FolderOwner::FolderOwner(const std::filesystem::path& folder, std::string server)
    : file_(folder / "owner"), server_(std::move(server)) {
  std::string owner;
  std::ifstream(file_) >> owner >> token_;
  if (token_.empty() && std::filesystem::exists(file_)) {
    throw std::runtime_error(
        fmt::format("{} is damaged or unreadable. {}", file_.string(), remedy()));
  }
  if (token_.empty() || owner == server_) return;
  throw std::runtime_error(
      fmt::format("{} belongs to {}, not to {}. {}", folder.string(), owner, server_, remedy()));
}

void FolderOwner::adopt(const std::string& token) {
  const std::string draft = file_.string() + ".part";
  const std::string line = fmt::format("{} {}\n", server_, token);
  const Descriptor file(open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644),
                        draft.c_str());
  if (write(file.get(), line.data(), line.size()) != std::ssize(line) || fsync(file.get()) != 0) {
    throw std::system_error(errno, std::generic_category(), draft);
  }
  std::filesystem::rename(draft, file_);
  const std::string folder = file_.parent_path();
  if (fsync(Descriptor(open(folder.c_str(), O_RDONLY | O_CLOEXEC), folder.c_str()).get()) != 0) {
    throw std::system_error(errno, std::generic_category(), folder);
  }
  token_ = token;
}

std::string FolderOwner::foreign_cause() const {
  return fmt::format("{} belongs to another hall's {}. {}", file_.parent_path().string(), server_,
                     remedy());
}

std::string FolderOwner::remedy() const {
  return fmt::format("Put the right folder there; or, to take this one over, remove {}",
                     file_.string());
}

}  // namespace trainline::devices

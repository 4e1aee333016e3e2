#include "files/layout/spill_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <stdexcept>
#include <string>
#include <system_error>

#include "base/crc.h"
#include "files/subfolders.h"

namespace trainline {
namespace {

constexpr std::size_t kBytesInMemory = 16 << 20;

template <class Byte>
void transfer(auto call, const Descriptor& file, std::span<Byte> bytes, std::uint64_t offset) {
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t count =
        call(file.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) {
      throw std::system_error(count == 0 ? EIO : errno, std::generic_category(),
                              "cannot keep the recorded arrays and the ledger in the folder");
    }
    done += static_cast<std::size_t>(count);
  }
}

}  // namespace

SpillFile::Place SpillFile::add(std::span<const std::byte> bytes) {
  const Place place{in_file_ + in_memory_.size(), bytes.size(), crc32c(bytes)};
  in_memory_.insert(in_memory_.end(), bytes.begin(), bytes.end());
  return place;
}

void SpillFile::copy(const Place& place, std::byte* to) const {
  const std::span bytes(to, place.size);
  if (file_ && place.offset < in_file_) {
    transfer(::pread, *file_, bytes, place.offset);
  } else {
    std::ranges::copy(std::span(in_memory_).subspan(place.offset - in_file_, place.size), to);
  }
  if (crc32c(bytes) != place.crc) {
    throw std::runtime_error(
        "a recorded array or the ledger reads back wrong from the folder's disk");
  }
}

bool SpillFile::wants_flush() const { return in_memory_.size() > kBytesInMemory; }

void SpillFile::flush(const std::filesystem::path& folder) {
  if (!file_) {
    make_subfolders(folder);
    std::string name = folder / ".arrays-XXXXXX";
    const std::string failure = "cannot write to " + folder.string();
    file_.emplace(::mkostemp(name.data(), O_CLOEXEC), failure.c_str());
    std::filesystem::remove(name);
  }
  transfer(::pwrite, *file_, std::span<const std::byte>(in_memory_), in_file_);
  in_file_ += in_memory_.size();
  in_memory_.clear();
}

void SpillFile::clear() {
  file_.reset();
  in_file_ = 0;
  in_memory_ = std::vector<std::byte>();
}

}  // namespace trainline

#include "device_server/stores/backlog.h"

#include <fcntl.h>

#include <fstream>
#include <iterator>

#include "base/archive.h"
#include "base/crc.h"

namespace trainline::devices {
namespace {

constexpr std::size_t kMaxBytes = 64 << 20;  // Of each file.

struct Record {
  std::int64_t number = 0;
  std::string entry;
  std::uint32_t checksum = 0;
};

std::uint32_t checksum_of(std::int64_t number, std::string_view entry) {
  return crc32c(std::as_bytes(std::span(&number, 1))) ^ crc32c(std::as_bytes(std::span(entry)));
}

}  // namespace

Backlog::Half::Half(const std::string& name)
    : path(name), file(open(name.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644), name.c_str()) {}

// A power cut or a full disk leaves a torn end.
Backlog::Entries Backlog::Half::read() const {
  std::ifstream stream(path, std::ios::binary);
  if (!stream) throw std::system_error(errno, std::generic_category(), path);
  const std::string contents(std::istreambuf_iterator<char>(stream), {});
  Decoder decoder(contents);
  Entries found;
  try {
    for (Record record; !decoder.finished(); found[record.number] = record.entry) {
      decoder(record);
      if (record.checksum != checksum_of(record.number, record.entry)) break;
    }
  } catch (const cereal::Exception&) {
    return found;
  }
  return found;
}

void Backlog::Half::drain(const Take& take) {
  if (!entries.empty()) take(entries);
  entries.clear();
  bytes_in_memory = 0;
  if (std::exchange(bytes, 0) != 0) truncate();
}

// Never by its path, which leads to another file once a disk is mounted over the folder.
void Backlog::Half::truncate() const {
  if (ftruncate(file.get(), 0) != 0) throw std::system_error(errno, std::generic_category(), path);
}

Backlog::Backlog(const std::filesystem::path& stem, std::int64_t taken, const Take& take)
    : halves_{Half(stem.string() + "-0"), Half(stem.string() + "-1")}, last_(taken) {
  Entries left;
  for (const Half& half : halves_) left.merge(half.read());
  left.erase(left.begin(), left.upper_bound(taken));
  if (!left.empty()) {
    take(left);
    last_ = left.rbegin()->first;
  }
  for (const Half& half : halves_) half.truncate();
}

void Backlog::add(std::string entry) {
  const std::lock_guard lock(mutex_);
  Half& half = halves_[filling_];
  if (half.bytes_in_memory > kMaxBytes)
    throw std::runtime_error(half.path + ": the disk is too far behind");
  const std::int64_t number = last_ + 1;
  const std::string record = to_archive(Record{number, entry, checksum_of(number, entry)});
  half.entries.emplace(last_ = number, std::move(entry));
  half.bytes_in_memory += record.size();
  for (std::size_t done = 0; done < record.size();) {
    const ssize_t written = pwrite(half.file.get(), record.data() + done, record.size() - done,
                                   static_cast<off_t>(half.bytes + done));
    if (written < 0) throw std::system_error(errno, std::generic_category(), half.path);
    done += static_cast<std::size_t>(written);
  }
  half.bytes += record.size();
}

void Backlog::drain(const Take& take) {
  const auto resting = [this]() -> Half& { return halves_[1 - filling_]; };
  resting().drain(take);
  {
    const std::lock_guard lock(mutex_);
    filling_ = 1 - filling_;
  }
  resting().drain(take);
}

}  // namespace trainline::devices

#include "files/layout/array_spill.h"

#include <fcntl.h>

#include <algorithm>
#include <cstdlib>
#include <span>

#include "base/crc.h"
#include "files/subfolders.h"

namespace trainline {
namespace {

constexpr std::size_t kBytesInMemory = 16 << 20;
// The parts of a ticket.
constexpr std::size_t kFirst = 0;
constexpr std::size_t kLength = 1;
constexpr std::size_t kChecksum = 2;

double checksum_of(std::span<const double> numbers) { return crc32c(std::as_bytes(numbers)); }

template <class Byte>
void transfer(auto call, const Descriptor& file, std::span<Byte> bytes, std::size_t first) {
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t count = call(file.get(), &bytes[done], bytes.size() - done,
                               static_cast<off_t>(first * sizeof(double) + done));
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) {
      throw std::system_error(count == 0 ? EIO : errno, std::generic_category(),
                              "cannot keep the recorded arrays in the folder");
    }
    done += static_cast<std::size_t>(count);
  }
}

}  // namespace

void ArraySpill::take_from(std::vector<Readings>& readings) {
  for (Readings& part : readings) {
    for (Series& series : part.series) {
      for (Series::Step& step : series.steps) {
        auto* array = std::get_if<std::vector<double>>(&step.reading.value);
        if (array == nullptr) continue;
        const auto first = static_cast<double>(in_file_ + in_memory_.size());
        in_memory_.insert(in_memory_.end(), array->begin(), array->end());
        *array = Ticket{first, static_cast<double>(array->size()), checksum_of(*array)};
      }
    }
  }
}

bool ArraySpill::wants_flush() const { return std::span(in_memory_).size_bytes() > kBytesInMemory; }

void ArraySpill::flush(const std::filesystem::path& folder) {
  if (!file_) {
    make_subfolders(folder);
    std::string name = folder / ".arrays-XXXXXX";
    const std::string failure = "cannot write to " + folder.string();
    file_.emplace(::mkostemp(name.data(), O_CLOEXEC), failure.c_str());
    std::filesystem::remove(name);
  }
  transfer(::pwrite, *file_, std::as_bytes(std::span(in_memory_)), in_file_);
  in_file_ += in_memory_.size();
  in_memory_.clear();
}

void ArraySpill::clear() {
  file_.reset();
  in_file_ = 0;
  in_memory_ = std::vector<double>();
}

std::size_t ArraySpill::length_of(const Ticket& ticket) {
  return static_cast<std::size_t>(ticket.at(kLength));
}

void ArraySpill::copy(const Ticket& ticket, double* to) const {
  const auto first = static_cast<std::size_t>(ticket.at(kFirst));
  const std::span array(to, length_of(ticket));
  if (file_ && first < in_file_) {
    transfer(::pread, *file_, std::as_writable_bytes(array), first);
  } else {
    std::ranges::copy(std::span(in_memory_).subspan(first - in_file_, array.size()), to);
  }
  if (checksum_of(array) != ticket.at(kChecksum)) {
    throw std::runtime_error("a recorded array reads back wrong from the folder's disk");
  }
}

}  // namespace trainline

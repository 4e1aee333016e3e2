#include "files/whole_file.h"

#if H5_VERSION_GE(1, 13, 0)
#include <H5FDdevelop.h>
#endif
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <limits>
#include <system_error>
#include <vector>

namespace trainline {
namespace {

namespace fs = std::filesystem;
using hdf5::checked;
using hdf5::Handle;

// What libhdf5 writes to. It never hears of a failure: if a close fails, it frees the object but
// keeps its ID, and crashes later. Metadata that could not be written is kept for it to read back.
class PatientFile {
 public:
  explicit PatientFile(const fs::path& path)
      : failure_("cannot write " + path.string()),
        descriptor_(::open(path.c_str(), O_RDWR | O_CLOEXEC), failure_.c_str()) {}

  void write(haddr_t address, std::span<const std::byte> bytes, bool is_metadata) {
    for (std::size_t done = 0; error_ == 0 && done < bytes.size();) {
      const ssize_t count = ::pwrite(descriptor_.get(), &bytes[done], bytes.size() - done,
                                     static_cast<off_t>(address + done));
      if (count == 0) error_ = ENOSPC;
      done += counted(count);
    }
    if (error_ != 0 && is_metadata) unwritten_.push_back({address, {bytes.begin(), bytes.end()}});
  }

  void read(haddr_t address, std::span<std::byte> bytes) {
    std::ranges::fill(bytes, std::byte{});
    for (std::size_t done = 0; done < bytes.size();) {
      const ssize_t count = ::pread(descriptor_.get(), &bytes[done], bytes.size() - done,
                                    static_cast<off_t>(address + done));
      done += counted(count);
      if (count == 0 || (count < 0 && error_ != 0)) break;
    }
    for (const auto& [at, kept] : unwritten_) {
      const haddr_t begin = std::max(at, address);
      const haddr_t end = std::min(at + kept.size(), address + bytes.size());
      if (begin < end) std::copy_n(&kept[begin - at], end - begin, &bytes[begin - address]);
    }
  }

  [[nodiscard]] haddr_t size() const { return size_; }
  void resize(haddr_t size) { size_ = size; }

  void throw_if_failed() const {
    if (error_ != 0) throw std::system_error(error_, std::generic_category(), failure_);
  }

  void finish() {
    if (error_ == 0 && ::ftruncate(descriptor_.get(), static_cast<off_t>(size_)) != 0) {
      error_ = errno;
    }
    throw_if_failed();
  }

 private:
  struct Extent {
    haddr_t address = 0;
    std::vector<std::byte> bytes;
  };

  std::size_t counted(ssize_t result) {
    if (result < 0 && errno != EINTR && error_ == 0) error_ = errno;
    return std::max<ssize_t>(result, 0);
  }

  std::string failure_;
  Descriptor descriptor_;
  haddr_t size_ = 0;
  int error_ = 0;
  std::vector<Extent> unwritten_;
};

struct OpenPatientFile {
  H5FD_t base{};
  PatientFile* file = nullptr;
};

PatientFile& file_of(const H5FD_t* open) {
  return *reinterpret_cast<const OpenPatientFile*>(open)->file;
}

H5FD_class_t driver_class() {
  H5FD_class_t driver{};
#if H5_VERSION_GE(1, 13, 2)
  driver.version = H5FD_CLASS_VERSION;
  driver.value = H5_VFD_RESERVED + 1;
#endif
  driver.name = "trainline-patient";
  driver.maxaddr = std::numeric_limits<std::int64_t>::max();
  driver.fc_degree = H5F_CLOSE_STRONG;
  driver.fapl_size = sizeof(void*);
  driver.open = [](const char*, unsigned, hid_t access, haddr_t) {
    auto* const file = *static_cast<PatientFile* const*>(H5Pget_driver_info(access));
    return &(new OpenPatientFile{.file = file})->base;
  };
  driver.close = [](H5FD_t* open) {
    delete reinterpret_cast<OpenPatientFile*>(open);
    return herr_t{0};
  };
  // With these, a file is laid out as by libhdf5's own driver.
  driver.query = [](const H5FD_t*, unsigned long* features) {
    *features = H5FD_FEAT_AGGREGATE_METADATA | H5FD_FEAT_ACCUMULATE_METADATA |
                H5FD_FEAT_DATA_SIEVE | H5FD_FEAT_AGGREGATE_SMALLDATA;
    return herr_t{0};
  };
  constexpr H5FD_mem_t kFreeLists[] = H5FD_FLMAP_DICHOTOMY;
  std::ranges::copy(kFreeLists, driver.fl_map);
  driver.get_eoa = [](const H5FD_t* open, H5FD_mem_t) { return file_of(open).size(); };
  driver.get_eof = driver.get_eoa;
  driver.set_eoa = [](H5FD_t* open, H5FD_mem_t, haddr_t end) {
    file_of(open).resize(end);
    return herr_t{0};
  };
  driver.read = [](H5FD_t* open, H5FD_mem_t, hid_t, haddr_t address, size_t size, void* into) {
    file_of(open).read(address, {static_cast<std::byte*>(into), size});
    return herr_t{0};
  };
  driver.write = [](H5FD_t* open, H5FD_mem_t type, hid_t, haddr_t address, size_t size,
                    const void* from) {
    file_of(open).write(address, {static_cast<const std::byte*>(from), size},
                        type != H5FD_MEM_DRAW);
    return herr_t{0};
  };
  return driver;
}

void fill_file(PatientFile* target, const std::function<void(hid_t file)>& fill) {
  const auto lock = hdf5::lock();
  static const H5FD_class_t kClass = driver_class();
  static const hid_t kDriver = checked(H5FDregister(&kClass));
  const Handle access(H5Pcreate(H5P_FILE_ACCESS));
  checked(H5Pset_driver(access, kDriver, static_cast<const void*>(&target)));
  // It would read back the surroundings of each part of a column that is written.
  checked(H5Pset_sieve_buf_size(access, 0));
  Handle file(H5Fcreate("patient", H5F_ACC_TRUNC, hdf5::timeless(H5P_FILE_CREATE), access));
  fill(file);
  file.close();
}

}  // namespace

fs::path write_hdf5_file(const fs::path& path, const std::function<void(hid_t file)>& fill) {
  PartFile part(path);
  PatientFile target(part.disk().path());
  try {
    fill_file(&target, fill);
  } catch (const std::runtime_error&) {
    target.throw_if_failed();  // That is the cause.
    throw;
  }
  target.finish();
  return part.finish();
}

}  // namespace trainline

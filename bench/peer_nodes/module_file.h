#pragma once

#include <hdf5.h>

#include <cstddef>
#include <span>
#include <vector>

#include "peer.h"

namespace trainline::peer {

// One module's frames of the whole run: /data, with a row for each frame in train order.
class ModuleFile {
 public:
  enum class Mode { create, read };

  ModuleFile(const Setup& setup, unsigned module, Mode mode);
  ModuleFile(const ModuleFile&) = delete;
  ModuleFile& operator=(const ModuleFile&) = delete;
  ~ModuleFile();

  void write_chunk(std::uint64_t row, std::span<const std::byte> chunk);
  [[nodiscard]] std::vector<std::byte> read_chunk(std::uint64_t row) const;
  // Hands libhdf5's metadata to the kernel.
  void flush();
  // Makes durable what was flushed. Unlike the rest, it may be called from another thread.
  void sync() const;

 private:
  hid_t file_;
  hid_t dataset_;
  int descriptor_;
};

}  // namespace trainline::peer

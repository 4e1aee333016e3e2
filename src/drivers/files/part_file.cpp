#include "files/part_file.h"

#include <algorithm>
#include <stdexcept>

#include "files/subfolders.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

DiskFile create_part(const fs::path& path) {
  make_subfolders(path.parent_path());
  DiskFile file(fs::path(path) += ".part", DiskFile::Mode::create);
  // The lock's last holder may have renamed the file since it was opened here.
  if (file.is_locked_by_another() || stamp_of(file.path()) != file.stamp()) {
    throw std::runtime_error("another process is writing " + path.string());
  }
  file.truncate(0);
  return file;
}

}  // namespace

PartFile::PartFile(fs::path path)
    : path_(std::move(path)), disk_(create_part(fs::absolute(path_))) {}

PartFile::~PartFile() {
  std::error_code ignored;
  if (!renamed_) fs::remove(disk_.path(), ignored);
}

const fs::path& PartFile::finish() {
  disk_.sync();
  fs::rename(disk_.path(), path_);
  renamed_ = true;
  sync_folder(disk_.path().parent_path());
  return path_;
}

fs::path write_text_file(const fs::path& path, std::string_view text) {
  PartFile part(path);
  const Bytes pages = zeroed_pages(text.size());
  std::ranges::copy(std::as_bytes(std::span(text)), pages.data());
  part.disk().write(0, {&pages, 1});
  part.disk().truncate(text.size());
  return part.finish();
}

}  // namespace trainline

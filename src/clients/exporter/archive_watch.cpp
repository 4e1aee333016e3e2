#include "exporter/archive_watch.h"

#include <unistd.h>

#include "files/archive_label.h"

namespace trainline::exporter {
namespace {

constexpr Duration kReadEvery = 500ms;
constexpr Duration kHangsAfter = 5s;

std::string why_unwritable(const std::filesystem::path& dir) {
  if (::access(dir.c_str(), W_OK) == 0) return {};
  const std::string cause = std::generic_category().message(errno);
  return "it cannot write to " + dir.string() + ": " + cause;
}

}  // namespace

bool ArchiveWatch::advance() {
  const std::filesystem::path& dir = session_.config().archive.dir;
  const Instant now = session_.host().now();
  if (ended_.ready()) {
    try {
      if (const std::exception_ptr error = ended_.take()) std::rethrow_exception(error);
      archive_ = read_->archive;
      trouble_ = read_->trouble;
    } catch (const std::runtime_error& error) {
      archive_ = {};
      trouble_ = error.what();
    }
  }
  if (ended_.waiting() && now - began_ > kHangsAfter) {
    archive_ = {};
    trouble_ = dir.string() + " does not answer";
  }
  const bool has_looked = archive_ != ArchiveId{} || !trouble_.empty();
  if (dir.empty() || ended_.waiting() || now - began_ < kReadEvery) return has_looked;
  began_ = now;
  session_.host().offload(
      Host::Pool::source,
      [read = read_, dir, hall = session_.catalog().hall()] {
        *read = {identify_archive(dir, hall), why_unwritable(dir)};
      },
      ended_.expect());
  return has_looked;
}

void ArchiveWatch::fill_in(ExportPoll& poll) const {
  poll.archive = archive_;
  poll.archive_trouble = trouble_;
  poll.archive_dir = session_.config().archive.dir;
}

}  // namespace trainline::exporter

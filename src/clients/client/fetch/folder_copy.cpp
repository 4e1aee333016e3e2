#include "client/fetch/folder_copy.h"

#include <fmt/format.h>

#include "files/folders/manifest.h"

namespace trainline {
namespace {

// Throws the cause, unless it is the piece of the verdict.
Piece read_copy(const std::filesystem::path& folder, const std::string& name, FileKey key,
                const Verdict& verdict) {
  if (!std::filesystem::is_directory(folder)) {
    throw std::runtime_error(
        "this machine finds no such folder; it is not mounted here, or has been moved or removed");
  }
  if (!stamp_of(folder / name)) throw std::runtime_error(name + " is missing there");
  const DiskFile file(folder / name, DiskFile::Mode::read_only);
  const std::optional<Seal> seal = read_seal(file, key);
  if (!seal) throw std::runtime_error(name + " is damaged: its index fails its checksum");
  const Log log = seal->log();
  const auto found = log.records.find(verdict.key(key.range, key.part));
  if (found == log.records.end()) {
    throw std::runtime_error(name + " has other trains than the ledger");
  }
  const auto piece = read_record(file, found->second.piece_offset(), found->second.info);
  if (!piece || piece->info.digest != verdict.pieces[key.part.index]) {
    throw DamagedTrain(
        fmt::format("{} is damaged: train {} fails its checksum", name, raw(verdict.train)));
  }
  return *piece;
}

}  // namespace

Piece read_any_copy(const Folders& folders, const std::string& name, FileKey key,
                    const Verdict& verdict) {
  std::exception_ptr first;
  for (const std::filesystem::path& folder : folders) {
    try {
      return read_copy(folder, name, key, verdict);
    } catch (const std::runtime_error&) {
      if (!first) first = std::current_exception();
    }
  }
  std::rethrow_exception(first);
}

}  // namespace trainline

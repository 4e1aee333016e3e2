#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "base/time.h"
#include "protocol/constants/constants_cache.h"

namespace trainline {

// Constants as files in one folder, which the builder processes of a host share. None waits for
// another for longer than `patience`, and the folder may be deleted at any time. Never throws for
// the disk's sake: constants that it cannot write stay in this process's memory.
class MappedConstantsCache final : public ConstantsCache {
 public:
  // A volunteer has `patience` to deliver before another may volunteer.
  explicit MappedConstantsCache(std::filesystem::path folder, Duration patience = 2s);

  std::optional<Bytes> find(const PieceKey& key, Digest digest) override;
  bool volunteer(const PieceKey& key, Digest digest) override;
  void put(const Piece& constants) override;

 private:
  void drop_old_runs(RunId newest);

  std::filesystem::path folder_;
  Duration patience_;
  std::map<std::filesystem::path, std::filesystem::file_time_type> claims_;  // This process's.
  std::map<PieceKey, Piece> own_;  // What could not be written.
};

}  // namespace trainline

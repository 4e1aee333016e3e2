#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "catalog/damage.h"

namespace trainline {

// The modules' files that a folder outside the hall should have of one whole range.
class RangeFiles {
 public:
  enum class Depth : std::uint8_t { index, every_byte };
  using Gaps = std::vector<Damage::Span>;

  RangeFiles(const Run& run, std::uint32_t range, LedgerBlock ledger);

  [[nodiscard]] RangeKey range() const { return range_; }
  // None if the range has no saved train.
  [[nodiscard]] ModuleSet modules() const { return modules_; }
  [[nodiscard]] std::string name_of(unsigned module) const;
  [[nodiscard]] const LedgerBlock& saved() const { return saved_; }

  // A sentence that names the file, unless it has just the pieces that the ledger names. It reads
  // past the cache, and throws std::runtime_error if it cannot read. Pieces in `gaps` may be
  // missing, and so may a file that has no others.
  [[nodiscard]] std::optional<std::string> find_flaw(const std::filesystem::path& folder,
                                                     unsigned module, Depth depth,
                                                     const Gaps& gaps = {}) const;
  // Throws FolderIsFuller if the module has a file there with a train that the ledger lacks.
  void require_nothing_more(const std::filesystem::path& folder, unsigned module) const;

 private:
  RangeKey range_;
  Processing processing_;
  std::uint64_t step_;
  std::string detector_;
  LedgerBlock saved_;
  ModuleSet modules_;
};

}  // namespace trainline

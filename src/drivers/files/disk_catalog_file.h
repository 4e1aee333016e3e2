#pragma once

#include <filesystem>
#include <optional>
#include <utility>

#include "catalog/catalog_file.h"
#include "files/disk_file.h"

namespace trainline {

// The file `catalog-HALL` in a node's folder. It is a series of records, each with its length
// before it and its CRC32C after it. If the folder has those of several halls, the newest is read.
class DiskCatalogFile final : public CatalogFile {
 public:
  explicit DiskCatalogFile(std::filesystem::path folder) : folder_(std::move(folder)) {}

  static std::string name_for(HallId hall);
  // Those of such a file's bytes, up to the first that is torn or damaged.
  static std::vector<std::string> records_in(std::string_view rest);

  std::vector<std::string> read_catalog() override;
  void replace_catalog(HallId hall, const std::string& snapshot) override;
  void append_to_catalog(std::span<const std::string> entries) override;

 private:
  std::filesystem::path folder_;
  // Which folder was at that path when it was read. No other is written to.
  std::pair<std::uint64_t, std::uint64_t> folder_read_{};
  std::filesystem::path path_;
  std::optional<FileStamp> as_written_;
};

}  // namespace trainline

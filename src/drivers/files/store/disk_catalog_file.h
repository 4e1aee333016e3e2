#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <utility>

#include "catalog/catalog_file.h"
#include "files/disk_file.h"

namespace trainline {

// The file `catalog-HALL` in a node's folder. It is a series of records, each with its length
// before it and its CRC32C after it. If the folder has those of several halls, the newest is read.
//
// A full disk can only be emptied by orders that its copy has taken. So the file `room-for-catalog`
// holds some room back, and shrinks when a write finds no other.
class DiskCatalogFile final : public CatalogFile {
 public:
  explicit DiskCatalogFile(std::filesystem::path folder) : folder_(std::move(folder)) {}

  static std::string name_for(HallId hall);
  // Those of such a file's bytes, up to the first that is torn or damaged.
  static std::vector<std::string> records_in(std::string_view rest);

  std::vector<std::string> read_catalog() override;
  void replace_catalog(HallId hall, const std::string& snapshot) override;
  void set_catalog_aside(const CatalogPosition& copy) override;
  void append_to_catalog(std::span<const std::string> entries) override;

 private:
  // Tries `write` once more if it finds the disk full, after giving it this much of the room.
  void with_room(std::uint64_t bytes, const std::function<void()>& write) const;

  std::filesystem::path folder_;
  // Which folder was at that path when it was read. No other is written to.
  std::pair<std::uint64_t, std::uint64_t> folder_read_{};
  std::filesystem::path path_;
  std::optional<FileStamp> as_written_;
};

}  // namespace trainline

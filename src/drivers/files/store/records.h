#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "catalog/keys.h"
#include "files/disk_file.h"
#include "processing/piece.h"

namespace trainline {

// A file's log starts after its first page, which is kept for the HDF5 superblock. It holds
// records, each a header and then a piece, with zeros between them.
//
// A header has a fixed part, which every release can check and take the format from. In format 2
// the rest of PieceInfo follows it. A file may have records of both formats.

inline constexpr std::uint32_t kFileFormatVersion = 2;
inline constexpr std::uint64_t kLogStart = kPage;
inline constexpr std::uint32_t kFixedHeaderBytes = 70;

// Stored in seals.
struct RecordEntry {
  std::uint64_t offset = 0;  // Of its header.
  std::uint32_t header_bytes = 0;
  PieceInfo info;

  [[nodiscard]] std::uint64_t piece_offset() const { return offset + header_bytes; }
  [[nodiscard]] std::uint64_t end() const { return piece_offset() + info.digest.size; }
  bool operator==(const RecordEntry&) const = default;
};

struct Record : RecordEntry {
  // Of a module's piece whose bytes this process has seen, so that sealing reads nothing.
  std::optional<PieceIndex> index;

  [[nodiscard]] const RecordEntry& entry() const { return *this; }
};

struct Log {
  std::map<PieceKey, Record> records;
  // An offset within each stretch between records that may hold more than zeros.
  std::set<std::uint64_t> junk;

  // Replaces an earlier record of the same key.
  void add(Record record);
  void drop(const PieceKey& key);
};

// A module's piece has its index within this many bytes of its end.
std::size_t index_tail_bytes(const PieceInfo& info);

// Where the next records go in a file of `file_size`. A page that has been written is never written
// again, so a torn append cannot harm an earlier one.
std::uint64_t append_offset(std::uint64_t file_size);

// Writes whole pages from `offset`, with one call to the disk. Does not sync.
std::vector<Record> append_records(DiskFile& file, std::uint64_t offset,
                                   std::span<const Piece> pieces);

// Nothing if the piece fails its checksum.
std::optional<Piece> read_record(const DiskFile& file, std::uint64_t piece_offset,
                                 const PieceInfo& info);

// Reads every byte of the log up to `end`, and returns the intact records that belong to `key`.
Log scan_log(const DiskFile& file, FileKey key, std::uint64_t end);

// Whether, up to `end`, there are only these records' headers and zeros between their pieces.
bool has_only_records(const DiskFile& file, const Log& log, std::uint64_t end);

// What this program cannot read, it must not take for damage. So these throw.
void require_known_version(const DiskFile& file, std::uint32_t version);
[[noreturn]] void refuse_unknown_fields(const DiskFile& file);

}  // namespace trainline

#include "files/store/records.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <stdexcept>

#include "base/fields.h"
#include "base/stream_copy.h"
#include "files/checked_archive.h"

namespace trainline {
namespace {

constexpr std::array<char, 8> kMagic{'T', 'L', 'R', 'E', 'C', 'O', 'R', 'D'};

// Aligning a piece to a page wastes 4 KiB on average. Smaller pieces are copied and packed instead.
constexpr std::size_t kWriteInPlaceFrom = 256 << 10;
constexpr std::size_t kScanBytes = 8 << 20;

// Never change this.
struct FixedHeader {
  std::array<char, 8> magic = kMagic;
  std::uint32_t version = kFileFormatVersion;
  std::uint64_t offset = 0;  // Tells a record from the likeness of one inside a piece.
  RunId run{};
  std::uint32_t range = 0;
  TrainId train{};
  AttemptId attempt{};
  Part::Kind kind{};
  std::uint8_t index = 0;
  std::uint32_t size = 0, crc = 0, frames = 0;
  // The size of the header's rest, and above that its checksum. In format 1, PieceInfo::modules.
  std::uint64_t rest = 0;
};

// Moves the fields that both have to the one in which they are zero.
void exchange_fields(FixedHeader& header, PieceInfo& info) {
  std::swap(header.run, info.key.range.run);
  std::swap(header.range, info.key.range.index);
  std::swap(header.train, info.key.train);
  std::swap(header.attempt, info.key.attempt);
  std::swap(header.kind, info.key.part.kind);
  std::swap(header.index, info.key.part.index);
  std::swap(header.size, info.digest.size);
  std::swap(header.crc, info.digest.crc);
  std::swap(header.frames, info.frames);
}

std::uint64_t word_for(std::string_view rest) {
  return std::uint64_t{crc32c(std::as_bytes(std::span(rest)))} << 32U | rest.size();
}

std::string encode_header(std::uint64_t offset, PieceInfo info,
                          std::uint32_t version = kFileFormatVersion) {
  FixedHeader header{.version = version, .offset = offset};
  exchange_fields(header, info);
  const std::string rest = version == 1 ? "" : to_fields(info);
  header.rest = version == 1 ? info.modules.low : word_for(rest);
  const std::string fixed = to_checked_archive(header);
  check(fixed.size() == kFixedHeaderBytes, "a header has its stated size");
  return fixed + rest;
}

bool is_zero(std::string_view bytes) {
  return bytes.empty() ||
         (bytes.front() == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

// Gathers the page-aligned parts of one write.
class Batch {
 public:
  explicit Batch(std::uint64_t offset) : offset_(offset) {}

  Record add(const Piece& piece) {
    const Bytes& bytes = piece.bytes;
    const bool in_place = bytes.size() >= kWriteInPlaceFrom &&
                          reinterpret_cast<std::uintptr_t>(bytes.data()) % kPage == 0;
    std::string header = encode_header(offset_, piece.info);
    if (in_place) {
      offset_ = page_ceil(offset_ + header.size()) - header.size();
      header = encode_header(offset_, piece.info);
    }
    Record record{{offset_, static_cast<std::uint32_t>(header.size()), piece.info},
                  read_piece_index(bytes.span().last(index_tail_bytes(piece.info)), bytes.size())};

    stage(Bytes::copy_of(header));
    const std::size_t body = in_place ? page_floor(bytes.size()) : 0;
    if (in_place) {
      copy_staged();
      parts_.push_back(bytes.slice(0, body));
      offset_ += body;
    }
    if (body < bytes.size()) stage(bytes.slice(body, bytes.size() - body));
    return record;
  }

  const std::vector<Bytes>& finish() {
    copy_staged();
    return parts_;
  }

 private:
  void stage(Bytes bytes) {
    const std::size_t size = bytes.size();
    staged_.emplace_back(offset_, std::move(bytes));
    offset_ += size;
  }

  void copy_staged() {
    if (staged_.empty()) return;
    const std::uint64_t begin = page_floor(staged_.front().first);
    const Bytes pages = Bytes::allocate(page_ceil(offset_) - begin, Bytes::Use::direct_io);
    std::byte* next = pages.data();
    for (const auto& [offset, bytes] : staged_) {
      std::byte* const place = pages.data() + (offset - begin);
      std::fill(next, place, std::byte{});
      stream_copy(bytes.span(), place);  // Only the disk will read it.
      next = place + bytes.size();
    }
    std::fill(next, pages.data() + pages.size(), std::byte{});
    parts_.push_back(pages);
    staged_.clear();
  }

  std::uint64_t offset_;
  std::vector<std::pair<std::uint64_t, Bytes>> staged_;  // By offset in the file.
  std::vector<Bytes> parts_;
};

class Scanner {
 public:
  Scanner(const DiskFile& file, FileKey key, std::uint64_t end)
      : file_(file), key_(key), end_(end) {}

  Log scan() {
    Log log;
    std::uint64_t gap = kLogStart;  // Where the last intact record ended.
    for (std::uint64_t offset = gap; offset < end_;) {
      if (auto record = record_at(offset)) {
        gap = offset = record->end();
        log.add(*std::move(record));
        continue;
      }
      // The size in a damaged record's header is not trusted: a torn append may have been followed
      // by others, inside the space that it claims.
      const std::string_view skipped = until_magic(view(offset, kFixedHeaderBytes));
      if (!is_zero(skipped)) log.junk.insert(gap);
      offset += skipped.size();
    }
    return log;
  }

 private:
  // At least one byte, and then up to where a magic number starts or could start.
  static std::string_view until_magic(std::string_view bytes) {
    if (bytes.size() <= kMagic.size()) return bytes;
    const void* found = memmem(bytes.data() + 1, bytes.size() - 1, kMagic.data(), kMagic.size());
    return bytes.substr(0, found != nullptr ? static_cast<const char*>(found) - bytes.data()
                                            : bytes.size() - kMagic.size() + 1);
  }

  // The bytes from `offset`: `at_least` of them unless the log ends first. Ends earlier views.
  std::string_view view(std::uint64_t offset, std::size_t at_least) {
    if (offset < window_offset_ ||
        std::min(offset + at_least, end_) > window_offset_ + window_.size()) {
      window_offset_ = page_floor(offset);
      const std::uint64_t stop = std::max(window_offset_ + kScanBytes, offset + at_least);
      window_ = {};
      window_ = file_.read(window_offset_, std::min(stop, end_) - window_offset_);
    }
    return window_.text().substr(offset - window_offset_);
  }

  std::optional<RecordEntry> header_at(std::uint64_t offset) {
    auto header = from_checked_archive<FixedHeader>(
        view(offset, kFixedHeaderBytes).substr(0, kFixedHeaderBytes));
    if (!header || header->magic != kMagic || header->offset != offset) return std::nullopt;
    require_known_version(file_, header->version);
    RecordEntry entry{offset, kFixedHeaderBytes};
    if (header->version == 1) {
      entry.info.modules = ModuleSet{header->rest};
    } else {
      const auto size = static_cast<std::uint32_t>(header->rest);
      if (size > end_ - offset - kFixedHeaderBytes) return std::nullopt;
      entry.header_bytes += size;
      const std::string_view rest =
          view(offset, entry.header_bytes).substr(kFixedHeaderBytes, size);
      if (word_for(rest) != header->rest) return std::nullopt;
      const std::optional<PieceInfo> info = from_fields<PieceInfo>(rest);
      if (!info) refuse_unknown_fields(file_);
      entry.info = *info;
    }
    exchange_fields(*header, entry.info);
    return entry;
  }

  std::optional<Record> record_at(std::uint64_t offset) {
    const std::optional<RecordEntry> entry = header_at(offset);
    if (!entry) return std::nullopt;
    Record record{*entry};
    if (file_of(record.info.key) != key_ || record.end() > end_) return std::nullopt;

    const std::size_t tail_bytes = index_tail_bytes(record.info);
    const std::uint64_t tail_offset = record.end() - tail_bytes;
    std::uint32_t crc = 0;
    for (std::uint64_t next = record.piece_offset(); next < tail_offset;) {
      const std::string_view part = view(next, 1).substr(0, tail_offset - next);
      crc = crc32c(std::as_bytes(std::span(part)), crc);
      next += part.size();
    }
    const auto tail = std::as_bytes(std::span(view(tail_offset, tail_bytes))).first(tail_bytes);
    if (crc32c(tail, crc) != record.info.digest.crc) return std::nullopt;
    record.index = read_piece_index(tail, record.info.digest.size);
    return record;
  }

  const DiskFile& file_;
  FileKey key_;
  std::uint64_t end_;
  std::uint64_t window_offset_ = 0;
  Bytes window_;
};

}  // namespace

std::size_t index_tail_bytes(const PieceInfo& info) {
  if (info.key.part.kind != Part::Kind::module) return 0;
  // A piece may also have the frames of trains that its attempt does not count.
  std::uint32_t frames = info.block.trains.empty() ? info.frames : 0;
  for (const BlockTrain& train : info.block.trains) frames = std::max(frames, train.frames);
  return std::min<std::size_t>(info.digest.size,
                               max_index_bytes({.frames = frames}, std::max(info.block.count, 1U)));
}

void Log::add(Record record) {
  const PieceKey key = record.info.key;
  drop(key);
  records.emplace(key, std::move(record));
}

void Log::drop(const PieceKey& key) {
  if (const auto node = records.extract(key)) junk.insert(node.mapped().offset);
}

std::uint64_t append_offset(std::uint64_t file_size) {
  return std::max(kLogStart, page_ceil(file_size));
}

std::vector<Record> append_records(DiskFile& file, std::uint64_t offset,
                                   std::span<const Piece> pieces) {
  Batch batch(offset);
  std::vector<Record> records;
  for (const Piece& piece : pieces) {
    check(piece.bytes.size() == piece.info.digest.size, "a piece has its digest's size");
    records.push_back(batch.add(piece));
  }
  file.write(offset, batch.finish());
  return records;
}

std::optional<Piece> read_record(const DiskFile& file, std::uint64_t piece_offset,
                                 const PieceInfo& info) {
  Piece piece{info, file.read(piece_offset, info.digest.size)};
  if (crc32c(piece.bytes.span()) != info.digest.crc) return std::nullopt;
  return piece;
}

Log scan_log(const DiskFile& file, FileKey key, std::uint64_t end) {
  return Scanner(file, key, end).scan();
}

bool has_only_records(const DiskFile& file, const Log& log, std::uint64_t end) {
  const auto is_blank = [&file](std::uint64_t from, std::uint64_t to) {
    for (; from < to; from += kScanBytes) {
      if (!is_zero(file.read(from, std::min<std::uint64_t>(kScanBytes, to - from)).text())) {
        return false;
      }
    }
    return true;
  };
  std::map<std::uint64_t, const Record*> by_offset;
  for (const auto& [key, record] : log.records) by_offset[record.offset] = &record;
  std::uint64_t next = kLogStart;
  for (const auto& [offset, record] : by_offset) {
    const std::string header = encode_header(
        offset, record->info, record->header_bytes == kFixedHeaderBytes ? 1 : kFileFormatVersion);
    if (!is_blank(next, offset) || file.read(offset, header.size()).text() != header) return false;
    next = record->end();
  }
  return is_blank(next, end);
}

void require_known_version(const DiskFile& file, std::uint32_t version) {
  if (version >= 1 && version <= kFileFormatVersion) return;
  throw std::runtime_error(
      fmt::format("{} has file format {}, but this program reads formats 1 to {}",
                  file.path().string(), version, kFileFormatVersion));
}

void refuse_unknown_fields(const DiskFile& file) {
  throw std::runtime_error(fmt::format("{} has file format {} with fields of a later release",
                                       file.path().string(), kFileFormatVersion));
}

}  // namespace trainline

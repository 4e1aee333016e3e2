#include "files/store/seal.h"

#include <malloc.h>

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "base/fields.h"
#include "files/checked_archive.h"
#include "files/layout/exdf.h"
#include "files/names.h"
#include "files/store/first_format.h"
#include "files/store/label_file.h"
#include "files/store/stretches.h"

namespace trainline {
namespace {

constexpr std::size_t kMetadataWorthATrim = 1 << 20;

constexpr std::array<char, 8> kMagic{'T', 'L', 'S', 'E', 'A', 'L', 'E', 'D'};
constexpr std::uint64_t kFooterBytes = 28;

struct Footer {
  std::array<char, 8> magic = kMagic;
  std::uint32_t version = kFileFormatVersion;
  std::uint64_t index_offset = 0;
  std::uint32_t index_bytes = 0;
};

// The index. Its size must be known before the numbers are, so those have a fixed one.
struct IndexFrame {
  std::uint64_t log_end = 0, metadata_end = 0;
  std::uint32_t first_page_crc = 0, metadata_crc = 0;
  std::string fields;
};

// This and the next can gain fields as base/fields.h says.
struct IndexFields {
  FileKey key;
  std::vector<Seal::Entry> entries;
  std::optional<Processing> processing;
  std::string contents;
};

// A file whose seal has other bytes for this is read through and sealed again. So a new field
// should be zero for the runs that exist.
struct StoredContents {
  std::uint32_t modules = 0, frames = 0, rows = 0, cols = 0;
  Duration period{};
  bool dark = false;
  Processing processing{};
  Keep keep{};
  RunId dark_run{};
  std::uint32_t trains_per_file = 0, builders = 0, storage = 0;
  bool redundancy = false;
  double adu_per_photon = 0;
  bool common_mode = false;
  std::uint32_t constants_crc = 0;
  std::vector<TrainId> trains;
  std::string detector;
  std::vector<PieceKey> unlisted;
  std::uint8_t segment = 0;
  std::optional<SourceSpec> source;
  std::vector<PieceStretch> stretches;
  std::uint32_t block_trains = 0;
};

// In the order of StoredContents.
auto stored_fields_of(auto& contents) {
  auto& run = contents.settings;
  return std::tie(run.shape.modules, run.shape.frames, run.shape.rows, run.shape.cols,
                  run.beat.period, run.dark, run.processing, run.keep, run.dark_run,
                  run.trains_per_file, run.builders, run.storage, run.redundancy,
                  run.conversion.adu_per_photon, run.conversion.common_mode, contents.constants_crc,
                  contents.trains, run.detector_name, contents.unlisted, contents.segment,
                  run.source, contents.stretches, run.block_trains);
}

// Manifests of format 1 had a zero before the index.
std::uint32_t checksum_of_index(std::string_view index) {
  constexpr std::array<std::byte, 1> kZero{};
  index.remove_suffix(sizeof(std::uint32_t));
  return crc32c(std::as_bytes(std::span(index)), crc32c(kZero));
}

std::optional<Seal> decode_index(const DiskFile& file, std::string_view index) {
  const std::optional<IndexFrame> frame = from_checked_archive<IndexFrame>(index);
  if (!frame) return std::nullopt;
  std::optional<IndexFields> fields = from_fields<IndexFields>(frame->fields);
  if (!fields) refuse_unknown_fields(file);
  return Seal{fields->key,         std::move(fields->entries), frame->log_end,
              frame->metadata_end, frame->first_page_crc,      frame->metadata_crc,
              fields->processing,  std::move(fields->contents)};
}

void punch_junk(DiskFile& file, const Log& log) {
  std::map<std::uint64_t, std::uint64_t> extents{{end_of(log), 0}};
  for (const auto& [key, record] : log.records) extents.emplace(record.offset, record.end());
  std::uint64_t gap = kLogStart;
  for (const auto& [begin, end] : extents) {
    const auto junk = log.junk.lower_bound(gap);
    if (junk != log.junk.end() && *junk < begin) file.punch(gap, begin);
    gap = end;
  }
}

bool is_plausible(const Seal& seal) {
  return seal.log_end >= kLogStart && seal.log_end <= seal.metadata_end &&
         std::ranges::all_of(seal.entries, [&seal](const Seal::Entry& entry) {
           return file_of(entry.info.key) == seal.key && entry.offset < seal.log_end &&
                  entry.end() <= seal.log_end;
         });
}

}  // namespace

Log Seal::log() const {
  Log log;
  for (const Entry& entry : entries) log.add({entry});
  return log;
}

FileContents Seal::described() const {
  const StoredContents stored = from_fields<StoredContents>(contents).value_or(StoredContents{});
  FileContents described;
  stored_fields_of(described) = boost::pfr::structure_tie(stored);
  return described;
}

std::vector<PieceStretch> Seal::stretches() const {
  return stretches_in(key, entries, described());
}

std::vector<TrainId> Seal::trains_with_frames() const {
  std::vector<TrainId> trains;
  for (const PieceStretch& stretch : stretches()) {
    for (std::uint32_t at = 0; at < stretch.trains.count; ++at) {
      trains.push_back(stretch.train_at(stretch.trains.offset + at));
    }
  }
  return trains;
}

std::string Seal::visible_name() const {
  const FileContents file = described();
  return trainline::visible_name(key, processing.value(), file.settings.detector_in_names(),
                                 file.segment);
}

std::string encode_contents(const std::optional<FileContents>& contents) {
  if (!contents) return {};
  StoredContents stored;
  boost::pfr::structure_tie(stored) = stored_fields_of(*contents);
  return to_fields(stored);
}

std::uint64_t end_of(const Log& log) {
  std::uint64_t end = 0;
  for (const auto& [key, record] : log.records) end = std::max(end, record.end());
  return append_offset(end);
}

Seal write_seal(DiskFile& file, FileKey key, const Log& log,
                const std::optional<FileContents>& contents, const std::optional<RunLabel>& owner,
                const FrameMarks* marks) {
  Seal seal{.key = key, .log_end = end_of(log), .contents = encode_contents(contents)};
  for (const auto& [piece, record] : log.records) seal.entries.push_back(record.entry());
  Hdf5Overlay hdf5;
  if (contents) {
    hdf5 = describe_as_exdf(key, log, stretches_in(key, seal.entries, *contents), seal.log_end,
                            *contents, marks);
    seal.processing = contents->settings.processing;
    // Arrays of varying length leave ten times their metadata in this thread's heap.
    if (is_track(key.range.run) && hdf5.metadata.size() > kMetadataWorthATrim) ::malloc_trim(0);
  }

  const Bytes first_page = zeroed_pages(kPage);
  std::ranges::copy(hdf5.superblock, first_page.data());
  if (owner) mark_first_page(first_page, *owner);
  seal.first_page_crc = crc32c(first_page.span());

  // The footer ends a page, so the padding goes before the index and counts as metadata.
  const std::string fields =
      to_fields(IndexFields{key, seal.entries, seal.processing, seal.contents});
  const auto index_bytes =
      static_cast<std::uint32_t>(to_checked_archive(IndexFrame{}).size() + fields.size());
  const Bytes trailer = zeroed_pages(hdf5.metadata.size() + index_bytes + kFooterBytes);
  const auto metadata = trailer.span().first(trailer.size() - index_bytes - kFooterBytes);
  std::ranges::copy(hdf5.metadata, metadata.begin());
  seal.metadata_crc = crc32c(metadata);
  seal.metadata_end = seal.log_end + metadata.size();
  const std::string index = to_checked_archive(
      IndexFrame{seal.log_end, seal.metadata_end, seal.first_page_crc, seal.metadata_crc, fields});
  seal.checksum = checksum_of_index(index);
  const std::string ending = index + to_checked_archive(Footer{.index_offset = seal.metadata_end,
                                                               .index_bytes = index_bytes});
  check(ending.size() == index_bytes + kFooterBytes, "the footer has its stated size");
  std::ranges::copy(std::as_bytes(std::span(ending)), trailer.data() + metadata.size());

  if (file.stamp().size != seal.log_end) file.truncate(seal.log_end);
  punch_junk(file, log);
  file.write(seal.log_end, {&trailer, 1});
  file.write(0, {&first_page, 1});
  return seal;
}

std::optional<Seal> read_seal(const DiskFile& file, FileKey key) {
  const std::uint64_t size = file.stamp().size;
  if (size < kLogStart + kFooterBytes) return std::nullopt;
  const std::uint64_t footer_offset = size - kFooterBytes;
  const auto footer = from_checked_archive<Footer>(file.read(footer_offset, kFooterBytes).text());
  if (!footer || footer->magic != kMagic) return std::nullopt;
  require_known_version(file, footer->version);
  if (footer->index_offset > footer_offset ||
      footer_offset - footer->index_offset != footer->index_bytes) {
    return std::nullopt;
  }
  const Bytes index = file.read(footer->index_offset, footer->index_bytes);
  std::optional<Seal> seal =
      footer->version == 1 ? seal_of_first_format(index.text()) : decode_index(file, index.text());
  if (!seal || seal->key != key || seal->metadata_end != footer->index_offset ||
      !is_plausible(*seal)) {
    return std::nullopt;
  }
  seal->checksum = checksum_of_index(index.text());
  return seal;
}

std::optional<std::string> find_damage(const DiskFile& file, const Seal& seal, const Log& scanned) {
  for (const Seal::Entry& entry : seal.entries) {
    const auto found = scanned.records.find(entry.info.key);
    if (found == scanned.records.end() || entry != found->second.entry()) {
      return fmt::format("the piece at byte {} fails its checksum", entry.offset);
    }
  }
  if (!scanned.junk.empty() || scanned.records.size() != seal.entries.size()) {
    return "the space between its pieces has changed";
  }
  if (crc32c(file.read(0, kPage).span()) != seal.first_page_crc) {
    return "its first page fails its checksum";
  }
  if (crc32c(file.read(seal.log_end, seal.metadata_end - seal.log_end).span()) !=
      seal.metadata_crc) {
    return "its metadata fails its checksum";
  }
  if (read_seal(file, seal.key) != seal) return "its index or footer has changed";
  return std::nullopt;
}

}  // namespace trainline

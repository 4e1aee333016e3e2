#include "files/seal.h"

#include <fmt/format.h>

#include <algorithm>

#include "files/checked_archive.h"
#include "files/exdf.h"
#include "files/label_file.h"
#include "files/names.h"

namespace trainline {
namespace {

constexpr std::array<char, 8> kMagic{'T', 'L', 'S', 'E', 'A', 'L', 'E', 'D'};
constexpr std::uint64_t kFooterBytes = 28;

struct Footer {
  std::array<char, 8> magic = kMagic;
  std::uint32_t version = kFileFormatVersion;
  std::uint64_t index_offset = 0;
  std::uint32_t index_bytes = 0;
};

// FileContents as format 1 stores them. A file whose seal has other bytes is read through and
// sealed again, so this must not follow RunSettings as that gains fields.
struct StoredContents {
  std::uint32_t modules = 0, frames = 0, rows = 0, cols = 0;
  Duration period{};
  bool dark = false;
  Processing processing{};
  Keep keep{};
  RunId dark_run{};
  std::uint32_t trains_per_file = 0;
  std::uint32_t builders = 0;
  std::uint32_t storage = 0;
  bool redundancy = false;
  double adu_per_photon = 0;
  bool common_mode = false;
  std::uint32_t constants_crc = 0;
  std::vector<TrainId> trains;
};

// Only for a detector that does not have the default name, which format 1 began with.
struct NamedContents {
  std::optional<StoredContents> contents;
  std::string detector;
};

// Only for a file with unlisted pieces, or one that is not its module's first of the range.
struct ContentsWithUnlisted {
  NamedContents named;
  std::vector<PieceKey> unlisted;
  std::uint8_t segment = 0;
};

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
                  Record{entry.offset, entry.info}.end() <= seal.log_end;
         });
}

}  // namespace

Log Seal::log() const {
  Log log;
  for (const Entry& entry : entries) log.add({entry.offset, entry.info});
  return log;
}

std::string Seal::visible_name() const {
  const auto longest = from_archive<ContentsWithUnlisted>(contents);
  const auto named = longest ? longest->named : from_archive<NamedContents>(contents);
  return trainline::visible_name(key, processing.value(),
                                 named ? std::string_view(named->detector) : kDefaultDetectorName,
                                 longest ? longest->segment : 0);
}

std::vector<TrainId> Seal::trains() const {
  const auto longest = from_archive<ContentsWithUnlisted>(contents);
  const auto named = longest ? longest->named : from_archive<NamedContents>(contents);
  const std::optional<StoredContents> stored =
      named ? named->contents
            : from_archive<std::optional<StoredContents>>(contents).value_or(std::nullopt);
  return stored ? stored->trains : std::vector<TrainId>{};
}

std::string encode_contents(const std::optional<FileContents>& contents) {
  if (!contents) return to_archive(std::optional<StoredContents>{});
  const RunSettings& run = contents->settings;
  const std::optional stored(StoredContents{
      run.shape.modules, run.shape.frames, run.shape.rows, run.shape.cols, run.beat.period,
      run.dark, run.processing, run.keep, run.dark_run, run.trains_per_file, run.builders,
      run.storage, run.redundancy, run.conversion.adu_per_photon, run.conversion.common_mode,
      contents->constants_crc, contents->trains});
  if (!contents->unlisted.empty() || contents->segment != 0) {
    return to_archive(
        ContentsWithUnlisted{{stored, run.detector_name}, contents->unlisted, contents->segment});
  }
  return run.detector_name == kDefaultDetectorName
             ? to_archive(stored)
             : to_archive(NamedContents{stored, run.detector_name});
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
  for (const auto& [piece, record] : log.records) {
    seal.entries.push_back({record.offset, record.info});
  }
  Hdf5Overlay hdf5;
  if (contents) {
    Log listed = log;
    for (const PieceKey& piece : contents->unlisted) listed.drop(piece);
    hdf5 = describe_as_exdf(key, listed, seal.log_end, *contents, marks);
    seal.processing = contents->settings.processing;
  }

  const Bytes first_page = zeroed_pages(kPage);
  std::ranges::copy(hdf5.superblock, first_page.data());
  if (owner) mark_first_page(first_page, *owner);
  seal.first_page_crc = crc32c(first_page.span());

  // The footer ends a page, so the padding goes before the index and counts as metadata.
  const auto index_bytes = static_cast<std::uint32_t>(to_checked_archive(seal).size());
  const Bytes trailer = zeroed_pages(hdf5.metadata.size() + index_bytes + kFooterBytes);
  const auto metadata = trailer.span().first(trailer.size() - index_bytes - kFooterBytes);
  std::ranges::copy(hdf5.metadata, metadata.begin());
  seal.metadata_crc = crc32c(metadata);
  seal.metadata_end = seal.log_end + metadata.size();
  const std::string ending =
      to_checked_archive(seal) +
      to_checked_archive(Footer{.index_offset = seal.metadata_end, .index_bytes = index_bytes});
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
  auto seal =
      from_checked_archive<Seal>(file.read(footer->index_offset, footer->index_bytes).text());
  if (!seal || seal->key != key || seal->metadata_end != footer->index_offset ||
      !is_plausible(*seal)) {
    return std::nullopt;
  }
  return seal;
}

std::optional<std::string> find_damage(const DiskFile& file, const Seal& seal, const Log& scanned) {
  for (const Seal::Entry& entry : seal.entries) {
    const auto found = scanned.records.find(entry.info.key);
    if (found == scanned.records.end() ||
        entry != Seal::Entry{found->second.offset, found->second.info}) {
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

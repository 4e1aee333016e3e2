#include "files/reading/source_reader.h"

#include <fmt/core.h>

#include <algorithm>

#include "processing/plain/source_piece.h"

namespace trainline {

SourceReader::SourceReader(const std::filesystem::path& folder, RunId track)
    : index_(folder, track) {
  if (!index_.files.empty()) source_ = open(0).seal.described().settings.source;
}

SourceReader::OpenFile& SourceReader::open(std::size_t file) {
  if (!open_ || open_->number != file) {
    Seal seal = index_.seal_of(index_.files[file].at(0));
    std::vector<PieceStretch> stretches = seal.stretches();
    open_ = {.number = file, .stretches = std::move(stretches), .seal = std::move(seal)};
  }
  return *open_;
}

bool SourceReader::load(OpenFile& file, const PieceKey& key) const {
  if (file.piece && file.piece->info.key == key) return file.index.has_value();
  const auto entry = std::ranges::lower_bound(file.seal.entries, key, {},
                                              [](const Seal::Entry& it) { return it.info.key; });
  if (entry == file.seal.entries.end() || entry->info.key != key) return false;
  const std::filesystem::path path = index_.folder / index_.files[file.number].at(0).name;
  file.piece =
      read_record(DiskFile(path, DiskFile::Mode::read_only), entry->piece_offset(), entry->info);
  if (!file.piece) return false;
  file.index = read_piece_index(file.piece->bytes.span(), file.piece->bytes.size());
  return file.index.has_value();
}

std::vector<Bytes> SourceReader::read(TrainId train) {
  const auto number = index_.trains.find(train);
  if (!number) return {};
  const std::scoped_lock lock(mutex_);
  OpenFile& file = open(*number);
  const auto stretch = std::ranges::lower_bound(file.stretches, train, {}, &PieceStretch::last);
  std::optional<std::vector<Bytes>> arrays;
  if (stretch != file.stretches.end() && stretch->first() <= train &&
      load(file, stretch->key(file.seal.key))) {
    arrays = decode_arrays(source_.value(), file.piece.value().bytes, file.index.value(),
                           static_cast<std::uint32_t>((train - stretch->block) / stretch->step));
  }
  if (arrays) return std::move(*arrays);
  throw std::runtime_error(fmt::format("{} is damaged: train {} fails its checksum",
                                       index_.files[*number].at(0).name, raw(train)));
}

}  // namespace trainline

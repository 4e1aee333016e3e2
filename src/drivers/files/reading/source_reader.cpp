#include "files/reading/source_reader.h"

#include <fmt/core.h>

#include <algorithm>

namespace trainline {

SourceReader::SourceReader(const std::filesystem::path& folder, RunId track)
    : index_(folder, track) {
  if (!index_.files.empty()) source_ = seal_of(0)->described().settings.source;
}

std::shared_ptr<const Seal> SourceReader::seal_of(std::size_t file) {
  const std::scoped_lock lock(mutex_);
  if (!last_seal_.second || last_seal_.first != file) {
    last_seal_ = {file, std::make_shared<const Seal>(index_.seal_of(index_.files[file].at(0)))};
  }
  return last_seal_.second;
}

std::vector<Bytes> SourceReader::read(TrainId train) {
  const auto file = index_.trains.find(train);
  if (!file) return {};
  const std::string& name = index_.files[*file].at(0).name;
  const std::shared_ptr<const Seal> seal = seal_of(*file);
  const auto entry = std::ranges::lower_bound(
      seal->entries, train, {}, [](const Seal::Entry& it) { return it.info.key.train; });
  std::optional<Piece> piece;
  if (entry != seal->entries.end() && entry->info.key.train == train) {
    piece = read_record(DiskFile(index_.folder / name, DiskFile::Mode::read_only),
                        entry->piece_offset(), entry->info);
  }
  const auto index =
      piece ? read_piece_index(piece->bytes.span(), piece->bytes.size()) : std::nullopt;
  if (!piece || !index) {
    throw std::runtime_error(
        fmt::format("{} is damaged: train {} fails its checksum", name, raw(train)));
  }
  std::vector<Bytes> arrays;
  for (const Chunk& chunk : index->chunks)
    arrays.push_back(piece->bytes.slice(chunk.offset, chunk.size));
  return arrays;
}

}  // namespace trainline

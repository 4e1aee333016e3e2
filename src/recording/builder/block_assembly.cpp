#include "builder/block_assembly.h"

#include <algorithm>
#include <map>
#include <string>
#include <utility>

#include "processing/spots/frame_notes.h"

namespace trainline {

BlockAssembly::BlockAssembly(std::vector<std::unique_ptr<Assembly>> trains)
    : trains_(std::move(trains)), pieces_(train(0).recipe()->settings.shape.modules) {}

std::vector<const Recipe*> BlockAssembly::recipes() const {
  std::vector<const Recipe*> all;
  for (const auto& it : trains_) {
    if (all.empty() || all.back() != it->recipe().get()) all.push_back(it->recipe().get());
  }
  return all;
}

bool BlockAssembly::can_store(const FragmentSummary& summary) const {
  return std::ranges::all_of(summary.trains,
                             [this](const TrainSummary& it) { return train(0).can_store(it); });
}

bool BlockAssembly::must_redo(const Trains& trains) const {
  return std::ranges::any_of(
      trains, [this](const ModulePiece& it) { return train_of(it).must_redo(it.summary); });
}

void BlockAssembly::skip_stages_unless_redone(const Trains& trains) {
  for (const ModulePiece& it : trains) {
    if (!train_of(it).must_redo(it.summary)) train_of(it).skip_stages();
  }
}

std::function<std::optional<BlockAssembly::Trains>()> BlockAssembly::redo(Trains trains) const {
  std::map<std::size_t, std::function<std::optional<ModulePiece>()>> works;
  for (std::size_t at = 0; at < trains.size(); ++at) {
    const Assembly& own = train_of(trains[at]);
    if (own.must_redo(trains[at].summary)) works[at] = own.redo(trains[at]);
  }
  return [works = std::move(works), trains = std::move(trains)]() -> std::optional<Trains> {
    Trains done = trains;
    bool has_left_its_piece = false;
    for (const auto& [at, work] : works) {
      std::optional<ModulePiece> piece = work();
      if (!piece) return std::nullopt;
      has_left_its_piece = has_left_its_piece || piece->summary.form != done[at].summary.form;
      done[at] = std::move(*piece);
    }
    const auto differs = [&](const ModulePiece& it) {
      return it.index.constants_crc != done.front().index.constants_crc;
    };
    if (std::ranges::any_of(done, differs)) return std::nullopt;
    if (has_left_its_piece && done.back().index.chunks.front().train != 0) repack(done);
    return done;
  };
}

bool BlockAssembly::add(Trains trains) {
  const unsigned module = trains.front().summary.module;
  Whole whole{trains.front().bytes, trains.front().crc};
  for (ModulePiece& it : trains) {
    Assembly& own = train_of(it);
    if (!own.add(std::move(it))) return false;
  }
  pieces_[module] = std::move(whole);
  return true;
}

void BlockAssembly::keep_chosen(unsigned module, std::span<const FrameResults* const> decided) {
  Trains kept;
  std::map<std::uint32_t, std::string> annexes;
  for (std::uint32_t offset = 0; offset < decided.size(); ++offset) {
    if (decided[offset] == nullptr) continue;
    auto [piece, annex] = train(offset).take_chosen(module, *decided[offset]);
    kept.push_back(std::move(piece));
    if (!annex.empty()) annexes[offset] = std::move(annex);
  }
  if (train(0).recipe()->settings.keep == Keep::all && annexes.empty()) return;
  repack(kept, join_annexes(annexes));
  pieces_[module] = {kept.front().bytes, kept.front().crc};
}

}  // namespace trainline

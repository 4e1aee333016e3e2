#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "builder/assembly.h"

namespace trainline {

// A block's pieces, and the Assembly of each of its trains. Their recipes differ only in tuning.
class BlockAssembly {
 public:
  // One module's trains, in order. They share a piece.
  using Trains = std::vector<ModulePiece>;
  struct Whole {
    Bytes bytes;
    std::uint32_t crc = 0;
  };

  // `trains` are by offset.
  explicit BlockAssembly(std::vector<std::unique_ptr<Assembly>> trains);

  // These four are as in Assembly, for all of a module's trains.
  [[nodiscard]] bool can_store(const FragmentSummary& summary) const;
  [[nodiscard]] bool must_redo(const Trains& trains) const;
  [[nodiscard]] std::function<std::optional<Trains>()> redo(Trains trains) const;
  [[nodiscard]] bool add(Trains trains);
  // Stages cannot have those of the trains that are not to be redone.
  void skip_stages_unless_redone(const Trains& trains);

  // Makes the module's piece anew, of the frames that are kept and the frame notes.
  // `decided` is by offset, and null for the trains that the module lacks.
  void keep_chosen(unsigned module, std::span<const FrameResults* const> decided);

  // From now on it has only its pieces. A block may wait long for storage, and what is known of its
  // trains lies in thousands of small allocations, which the next block can then use.
  void forget_trains() { trains_ = decltype(trains_)(); }

  [[nodiscard]] Assembly& train(std::uint32_t offset) const { return *trains_.at(offset); }
  // One, unless a tuning begins inside the block.
  [[nodiscard]] std::vector<const Recipe*> recipes() const;
  [[nodiscard]] const Whole& piece(unsigned module) const { return pieces_[module]; }

 private:
  [[nodiscard]] Assembly& train_of(const ModulePiece& piece) const {
    return train(piece.index.chunks.front().train);
  }

  std::vector<std::unique_ptr<Assembly>> trains_;
  std::vector<Whole> pieces_;  // By module.
};

}  // namespace trainline

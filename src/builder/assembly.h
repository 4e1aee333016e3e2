#pragma once

#include <vector>

#include "catalog/run.h"
#include "processing/piece.h"
#include "protocol/messages.h"

namespace trainline {

// Turns one train's fragments into pieces as their bytes arrive, each module at its own pace.
class Assembly {
 public:
  // `constants` has one entry a module, or none for raw data.
  Assembly(const RunSettings& settings, const std::vector<Piece>& constants);

  // Takes a fragment's next bytes. False if a frame fails its checksum, as it does when the
  // front-end has reused the slot; the module is then back at the end of its last good frame.
  bool add(unsigned module, std::span<const std::uint32_t> frame_crcs,
           std::span<const std::byte> bytes);

  [[nodiscard]] std::uint32_t received(unsigned module) const;
  [[nodiscard]] bool is_whole(unsigned module) const;
  [[nodiscard]] const PieceWriter& piece(unsigned module) const { return modules_[module].writer; }

 private:
  struct Module {
    PieceWriter writer;
    Bytes partial_frame;  // For a frame that arrives in several messages.
    std::size_t partial_size = 0;
  };

  Shape shape_;
  std::vector<Module> modules_;
};

}  // namespace trainline

#include "client/fetch/file_lane.h"

#include <span>
#include <utility>

namespace trainline {

FileLane::FileLane(Host& host, std::filesystem::path folder, FileKey key, FileContents contents,
                   RunLabel owner, std::shared_ptr<const Calibrator> to_photons,
                   std::optional<FrameMarks> marks)
    : host_(host),
      target_(std::make_shared<Target>(Target{std::move(folder), key, std::move(contents), owner,
                                              std::move(to_photons), std::move(marks)})) {
  for (PieceKey& piece : target_->contents.unlisted) piece.range = key.range;
}

void FileLane::add(Cargo cargo) {
  queued_bytes_ += cargo.piece.bytes.size();
  queue_.push_back(std::move(cargo));
}

void FileLane::advance() {
  if (write_.ready()) {
    if (const std::exception_ptr error = write_.take()) std::rethrow_exception(error);
    writing_bytes_ = 0;
    path_ = target_->finished;
  }
  if (write_.waiting() || path_ || (queue_.empty() && !closed_)) return;

  writing_bytes_ = std::exchange(queued_bytes_, 0);
  host_.offload(
      Host::Pool::write,
      [target = target_, pieces = std::exchange(queue_, {}), last = closed_] {
        if (!target->file) {
          target->file = std::make_unique<ExportFile>(target->folder, target->key, target->contents,
                                                      target->owner);
        }
        for (const Cargo& cargo : pieces) {
          Piece piece = cargo.piece;
          std::span<const ClippedFrames> clipped = *cargo.clipped;
          piece.info.key.range = target->key.range;
          if (target->to_photons) {
            piece.bytes = target->to_photons->count_photons(piece.bytes);
            piece.info.digest = digest_of(piece.bytes);
            // A count may be too large for its 16 bits in a frame that did not clip as it was
            // stored.
            clipped = {};
          }
          target->file->add(piece);
          if (target->marks && !target->contents.settings.source) {
            target->marks->add(piece, cargo.stretches, clipped);
          }
        }
        if (last)
          target->finished = target->file->finish(target->marks ? &*target->marks : nullptr);
      },
      write_.expect());
}

}  // namespace trainline

#pragma once

#include <cstdint>
#include <exception>
#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "client/pending.h"
#include "files/folders/export_file.h"
#include "files/layout/frame_marks.h"
#include "processing/reading/calibrator.h"
#include "protocol/node.h"

namespace trainline {

// Writes one module's file on the host's threads, one batch of pieces at a time.
// If it is destroyed before it has finished, it leaves no file.
class FileLane {
 public:
  // `key` may have another sequence number than the pieces' range. `to_photons` may be null.
  FileLane(Host& host, std::filesystem::path folder, FileKey key, FileContents contents,
           RunLabel owner, std::shared_ptr<const Calibrator> to_photons,
           std::optional<FrameMarks> marks);

  // As FrameMarks::add takes it.
  struct Cargo {
    Piece piece;
    std::vector<PieceStretch> stretches;
    std::shared_ptr<const std::vector<ClippedFrames>> clipped;
  };
  void add(Cargo cargo);
  // No more pieces will come.
  void close() { closed_ = true; }
  // Throws what a write threw.
  void advance();

  [[nodiscard]] std::uint64_t unwritten_bytes() const { return queued_bytes_ + writing_bytes_; }
  // Nothing until the file is whole.
  [[nodiscard]] const std::optional<std::filesystem::path>& path() const { return path_; }

 private:
  // Touched only by the write that is under way, if there is one.
  struct Target {
    std::filesystem::path folder;
    FileKey key;
    FileContents contents;
    RunLabel owner;
    std::shared_ptr<const Calibrator> to_photons;
    std::optional<FrameMarks> marks;
    std::unique_ptr<ExportFile> file;
    std::optional<std::filesystem::path> finished;
  };

  Host& host_;
  std::shared_ptr<Target> target_;
  std::vector<Cargo> queue_;
  std::uint64_t queued_bytes_ = 0;
  std::uint64_t writing_bytes_ = 0;
  Pending<std::exception_ptr> write_;
  bool closed_ = false;
  std::optional<std::filesystem::path> path_;
};

}  // namespace trainline

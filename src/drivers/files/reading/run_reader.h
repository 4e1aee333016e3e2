#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/image_series.h"
#include "files/reading/ledger_frames.h"
#include "files/reading/reading_index.h"
#include "files/store/piece_loader.h"
#include "processing/reading/calibrator.h"

namespace trainline {

// Reads the frames of a fetched run, with no hall. It knows the files that the folder had when it
// was made. Every piece is checked against its checksum. Thread-safe.
// It throws std::invalid_argument for what the folder does not hold, and otherwise runtime_error.
class RunReader {
 public:
  // With a track, it reads that further detector's.
  explicit RunReader(const std::filesystem::path& folder, RunId track = {});

  [[nodiscard]] const ReadingIndex& index() const { return index_; }
  [[nodiscard]] Processing processing() const { return processing_; }
  [[nodiscard]] PixelType pixel() const {
    return processing_ == Processing::offset ? PixelType::int16 : format_.pixel;
  }
  [[nodiscard]] std::size_t rows() const { return rows_; }
  [[nodiscard]] std::size_t cols() const { return cols_; }
  // Of a stored frame. An AGIPD's has a second one, for its gain signal.
  [[nodiscard]] std::size_t planes() const { return planes_; }

  // Where one train's frames of some modules are.
  struct Train {
    TrainId id{};
    std::vector<PiecePlace> modules;
    std::vector<std::uint32_t> positions;  // Of its stored frames, as are the next two.
    std::vector<std::uint32_t> pulses;
    std::vector<std::uint32_t> cells;
    bool is_described =
        false;  // If not, it lacks all the folder's modules, and those three are empty.
  };
  // A module that was out of step counts as missing, unless that is asked for.
  Train locate(TrainId train, std::span<const unsigned> modules, bool with_out_of_step = false);
  // For a train that is not described: how many frames it has, and the pulses of a whole train.
  std::pair<std::uint32_t, std::vector<std::uint32_t>> frames_by_ledger(TrainId train);

  // `out` has each frame's modules in turn. A module that the train lacks has `no_value`.
  // Counts have kUnknownCount there and in every masked pixel, so they need the folder's constants.
  void read_stored(const Train& train, std::span<std::byte> out, unsigned threads);
  void read_photons(const Train& train, std::span<float> out, unsigned threads);

 private:
  struct OpenFile {
    std::string name;
    std::shared_ptr<const Seal> seal;
    std::vector<PieceStretch> stretches;
  };

  template <class Use>
  void with_pieces(const Train& train, unsigned threads, Use use);
  template <class Pixel, class Put>
  void read(const Train& train, std::span<Pixel> out, unsigned threads, Put put);
  void learn_settings(unsigned module, const FileSum& file);
  PiecePlace find_piece(unsigned module, const FileSum& file, TrainId train,
                        bool with_out_of_step = false);
  std::vector<Chunk> chunks_at(const PiecePlace& place);
  std::vector<PiecePlace> likely_next(const Train& train);
  const Calibrator& calibrator(unsigned module, const std::filesystem::path& file);
  std::vector<const Calibrator*> calibrators_of(const Train& train);

  ReadingIndex index_;
  Processing processing_{};
  Shape format_;  // Of one frame, if it takes no constants.
  std::optional<ImageSeries> series_;
  Conversion conversion_;
  bool has_constants_ = false;
  bool gains_misfit_ = false;
  bool checks_thresholds_ = false;
  std::size_t planes_ = 1;
  std::size_t rows_ = 0;
  std::size_t cols_ = 0;

  std::mutex mutex_;                                  // Guards the rest.
  std::map<unsigned, OpenFile> seals_;                // By module: of the file last used.
  std::map<unsigned, const Calibrator> calibrators_;  // By module.
  LedgerFrames ledger_;                               // Of the file last used.
  std::pair<std::shared_ptr<const RecordEntry>, std::vector<Chunk>> last_index_;
  std::optional<TrainId> last_read_;
  PieceLoader::Loaded read_ahead_;
};

}  // namespace trainline

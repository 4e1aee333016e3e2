#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/tuning.h"
#include "catalog/identity.h"
#include "catalog/keys.h"
#include "files/disk_file.h"

namespace trainline {

inline constexpr const char* kManifestName = "manifest.jsonl";
// Each track has one of its own beside that, such as manifest-DA03.jsonl.
std::string manifest_name(RunId id);

// A file as it was written. The checksum of a module's file is that of its index, which holds
// checksums of all the rest. That of any other is of all its bytes.
struct FileSum {
  std::string name;  // From the run's folder.
  std::uint64_t bytes = 0;
  std::uint32_t crc = 0;
  bool operator==(const FileSum&) const = default;
};

// Nothing unless `name` is that of a module's HDF5 file, of any run.
std::optional<FileKey> module_file_key(const std::string& name);

FileSum sum_file(const std::filesystem::path& folder, const std::string& name);
// Reads all of the file. Returns a sentence that names it, unless it is as it was written.
std::optional<std::string> find_change(const std::filesystem::path& folder, const FileSum& sum);

// What a folder outside the hall holds of a run (docs/files.md).
struct Manifest {
  // What was asked for.
  struct Selection {
    ModuleSet modules;
    TrainId first{};
    TrainId last{UINT64_MAX};
    bool as_photons = false;
    bool operator==(const Selection&) const = default;
  };
  // Files that are written together. A batch is listed before it is begun, so that a fetch that
  // resumes gives the same trains the same file names.
  struct Batch {
    enum class Kind : std::uint8_t { constants, frames, tables, crystallography };
    using Id = std::pair<Kind, std::uint32_t>;
    // A finished folder numbers its frames by their ranges, and its tables 0. Short files, which
    // are written while a run records, count from here. So no name ever means other trains.
    static constexpr std::uint32_t kFirstShort = 900'000'000;

    Kind kind{};
    std::uint32_t sequence = 0;  // The number after S in the files' names.
    TrainId first{};
    TrainId last{};
    std::uint64_t saved_trains = 0;
    std::uint64_t stored_bytes = 0;
    std::optional<std::vector<FileSum>> files;  // Once they are all there.
    bool lacks_masks = false;                   // The constants could not be had.
    std::vector<std::uint32_t> replaces;  // Batches of its kind whose trains it has taken over.
    std::uint32_t label_edits = 0;        // Of the labels in its files.
    std::uint64_t given_up = 0;  // Fragments that it lacks, and that absent nodes may bring back.
    std::uint32_t layout = 0;    // The revision of its run's layout that its files have.
    std::uint64_t steps = 0;     // Of a scan, that its tables list.

    [[nodiscard]] Id id() const { return {kind, sequence}; }
  };

  void add(const Batch& batch);
  // Those of one kind, in the order of their trains.
  [[nodiscard]] std::vector<const Batch*> all(Batch::Kind kind) const;
  // Whether two batches of one kind have a train in common.
  [[nodiscard]] bool has_doubles() const;
  [[nodiscard]] std::uint64_t saved_trains() const;

  HallId hall{};
  RunId run{};
  RunUid uid{};
  RunUid dark_uid{};  // Whose constants the run applies.
  Conversion conversion;
  Selection selection;
  std::map<Batch::Id, Batch> batches;
  std::map<Batch::Kind, std::uint32_t> short_batches;  // How many there have ever been.
  bool ended = false;     // The last fetch was not cut short, and is not still at work.
  bool complete = false;  // All that was asked for has been written.
  bool has_been_complete = false;
  unsigned tracks = 0;       // Of its run.
  std::string source_name;   // Only in a track's.
  bool is_detector = false;  // Likewise. Otherwise it is a program's.
};

enum class ManifestLines : std::uint8_t { all, heading };
// Nothing if the folder has none. Throws std::runtime_error if it cannot be read or understood.
// Unless `id` is a track, it is the manifest of whichever run the folder has.
std::optional<Manifest> read_manifest(const std::filesystem::path& folder, RunId id = {},
                                      ManifestLines lines = ManifestLines::all);

// The tracks that belong with the run's manifest.
std::vector<RunId> tracks_in(const std::filesystem::path& folder, const Manifest& manifest);

struct FolderIsBusy : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A file or folder has saved trains that the catalog lacks, so it may be their only copy.
struct FolderIsFuller : std::runtime_error {
  explicit FolderIsFuller(const std::filesystem::path& path);
};

// Adds lines to a folder's manifest, and keeps other writers out of the folder.
class ManifestWriter {
 public:
  // Throws FolderIsBusy if there is another. If it `has_rivals`, as a storage node that exports
  // does, the folder must have file locks.
  ManifestWriter(const std::filesystem::path& folder, RunId id, bool has_rivals = true);
  ManifestWriter(const ManifestWriter&) = delete;
  ManifestWriter& operator=(const ManifestWriter&) = delete;
  ~ManifestWriter() { file_.unlock(); }

  // For a folder that had no manifest.
  void begin(const Manifest& manifest);
  void note(const Manifest::Batch& batch);
  // Makes the lines so far survive a power cut.
  void sync();
  // It syncs too.
  void end(bool complete);

 private:
  void append(const std::string& line);

  DiskFile file_;
};

struct FolderReport {
  RunId run{};
  std::uint64_t files = 0;
  std::uint64_t trains = 0;
  std::uint64_t bytes = 0;
  std::vector<std::string> problems;  // Empty if all is well.
};

// Reads every file that the manifests list.
FolderReport verify_folder(const std::filesystem::path& folder);

}  // namespace trainline

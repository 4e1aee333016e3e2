#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/pending.h"
#include "client/reports.h"
#include "client/session.h"
#include "files/manifest.h"
#include "processing/calibrator.h"

namespace trainline {

// What all batches of one fetch share.
struct FetchContext {
  Session& session;
  RunId run{};
  std::filesystem::path folder;
  FetchReport& report;
  Manifest manifest;
  std::map<unsigned, Bytes> constants;  // By module. None if the run has none, or they are lost.
  std::map<unsigned, std::shared_ptr<const Calibrator>> calibrators;  // To convert to photons.
  std::int64_t room = 0;  // How many more bytes may be asked for now.

  // The run, as the folder's files describe it.
  [[nodiscard]] RunSettings settings() const;
};

// Work on the fetched folder, off the session's thread.
template <class T>
class DiskWork {
 public:
  void start(Host& host, std::function<T()> work) {
    result_ = std::make_shared<T>();
    host.offload(
        Host::Pool::write, [result = result_, work = std::move(work)] { *result = work(); },
        ended_.expect());
  }
  [[nodiscard]] bool idle() const { return ended_.idle(); }
  // Null until it has ended. Throws what it threw.
  [[nodiscard]] T* result() const {
    if (!ended_.ready()) return nullptr;
    if (ended_.peek()) std::rethrow_exception(ended_.peek());
    return result_.get();
  }

 private:
  std::shared_ptr<T> result_;
  Pending<std::exception_ptr> ended_;
};

// Brings one batch of the manifest into the folder, unless its files are there and intact.
class BatchFetch {
 public:
  BatchFetch(FetchContext& context, Manifest::Batch batch)
      : context_(context), batch_(std::move(batch)) {}
  virtual ~BatchFetch() = default;

  // True when it has ended. The batch then lists its files, or the report says what is lost.
  bool advance();
  [[nodiscard]] const Manifest::Batch& batch() const { return batch_; }
  // Asked for, and not yet written.
  [[nodiscard]] virtual std::uint64_t held_bytes() const { return 0; }

 protected:
  struct Written {
    std::vector<std::filesystem::path> files;
    bool whole = true;
    std::uint64_t saved_trains = 0;
    std::uint64_t stored_bytes = 0;
  };
  // Is called until it returns something.
  virtual std::optional<Written> write() = 0;

  [[nodiscard]] FetchContext& context() const { return context_; }

 private:
  enum class Phase : std::uint8_t { checking, writing, summing };
  void report(const std::filesystem::path& file);

  FetchContext& context_;
  Manifest::Batch batch_;
  Phase phase_ = Phase::checking;
  DiskWork<bool> is_intact_;
  DiskWork<std::vector<FileSum>> sums_;
};

// DIR/calibration/. It links to the files of a neighbouring folder, if that has the same constants.
std::unique_ptr<BatchFetch> fetch_constants(FetchContext& context, const Manifest::Batch& batch);
// A file for each module. The batch lies within one range.
std::unique_ptr<BatchFetch> fetch_frames(FetchContext& context, const Manifest::Batch& batch);
// DA01 and DA02.
std::unique_ptr<BatchFetch> fetch_tables(FetchContext& context, const Manifest::Batch& batch);

}  // namespace trainline

#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/pending.h"
#include "client/reports.h"
#include "client/session.h"
#include "files/folders/replacement.h"
#include "files/layout/table_form.h"
#include "processing/reading/calibrator.h"

namespace trainline {

// What all batches of one fetch share.
struct FetchContext {
  Session& session;
  RunId run{};
  std::filesystem::path folder;
  Manifest manifest;
  std::shared_ptr<ManifestWriter> writer;  // Null for drafts that another will list.
  std::map<unsigned, Bytes> constants;     // By module. None if the run has none, or they are lost.
  std::map<unsigned, std::shared_ptr<const Calibrator>> calibrators;  // To convert to photons.
  std::int64_t room = 0;  // How many more bytes may be asked for now.
  bool is_export =
      false;             // Others may be writing whole ranges to the folder, ahead of its manifest.
  bool follows = false;  // Readers will meet several tables at once.
  std::optional<TableForm> table_form;  // That of the folder's tables, if it is known.
  bool tables_are_outgrown = false;     // A batch of them needs another form, and has no files.

  // The run, as the folder's files describe it.
  [[nodiscard]] RunSettings settings() const;
  void note(const Manifest::Batch& batch);
};

// Work on the fetched folder, off the session's thread.
template <class T>
class DiskWork {
 public:
  void start(Host& host, std::function<T()> work, Host::Pool pool = Host::Pool::write) {
    result_ = std::make_shared<T>();
    host.offload(
        pool, [result = result_, work = std::move(work)] { *result = work(); }, ended_.expect());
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

// Brings one batch of the manifest into the folder, unless its files are there and intact. They are
// written as drafts, so nothing leaves the folder before its successor is ready. A batch that
// replaces others is not listed until it is whole, and otherwise leaves the folder as it was.
class BatchFetch {
 public:
  BatchFetch(FetchContext& context, Manifest::Batch batch)
      : context_(context), batch_(std::move(batch)) {}
  virtual ~BatchFetch() = default;

  // True when it has ended. The manifest then lists its files, or the report says what is lost.
  bool advance();
  [[nodiscard]] const Manifest::Batch& batch() const { return batch_; }
  [[nodiscard]] const FetchReport& report() const { return report_; }
  [[nodiscard]] bool has_written() const { return written_.has_value(); }
  // Asked for, and not yet written.
  [[nodiscard]] virtual std::uint64_t held_bytes() const { return 0; }

 protected:
  struct Written {
    std::vector<std::filesystem::path> files;
    bool whole = true;
    bool lacks_masks = false;
    std::vector<FileSum> sums;  // If they are known already.
  };
  // Is called until it returns something.
  virtual std::optional<Written> write() = 0;

  [[nodiscard]] FetchContext& context() const { return context_; }
  [[nodiscard]] FetchReport& own_report() { return report_; }
  // Where to write.
  [[nodiscard]] std::filesystem::path folder() const;

 private:
  // Each is called until it returns true.
  bool check();
  bool fetch();
  bool publish();
  bool replace();
  void report_file(const std::string& name);

  FetchContext& context_;
  Manifest::Batch batch_;
  FetchReport report_;
  std::vector<FileSum> listed_;            // Before it began.
  DiskWork<std::vector<FileSum>> intact_;  // Of those.
  bool is_checked_ = false;
  std::optional<Written> written_;
  DiskWork<std::vector<FileSum>> sums_;
  DiskWork<Notes> published_;
};

// DIR/calibration/. It links to the files of another folder on that disk, if one has them.
std::unique_ptr<BatchFetch> fetch_constants(FetchContext& context, const Manifest::Batch& batch);
// A file for each module. The batch lies within one range.
std::unique_ptr<BatchFetch> fetch_frames(FetchContext& context, const Manifest::Batch& batch);
// DA01 and DA02.
std::unique_ptr<BatchFetch> fetch_tables(FetchContext& context, const Manifest::Batch& batch);

}  // namespace trainline

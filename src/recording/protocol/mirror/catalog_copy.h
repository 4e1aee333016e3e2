#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/catalog_file.h"
#include "protocol/node.h"

namespace trainline {

// Keeps a copy of the catalog on a node's own disk, which makes the node a witness: if the control
// nodes lose their log, or get an old one, the copies bring back what is missing. A copy is only
// ever replaced by a catalog that covers it.
class CatalogCopy {
 public:
  // `live` is the catalog that the node follows. `back_up` copies the file to other disks, and is
  // part of each write that has a new run.
  CatalogCopy(Host& host, CatalogFile& file, const Catalog& live,
              std::function<void()> back_up = {})
      : host_(host), file_(file), live_(live), back_up_(std::move(back_up)) {}

  // The live catalog has applied this entry. Entries that changed nothing wait for one that does.
  void on_entry(std::string_view entry);
  // The live catalog has jumped to a snapshot.
  void on_replaced();
  // Call before the live catalog is replaced by one that may lack something.
  void hold_on_to_live();
  // The folder has changed. What waited to be remembered is dropped.
  void reread();
  // The hall has settled on the live catalog, so another hall's copy is of no further interest.
  void disregard_other_hall();

  // Calls `done` once the disk has the live catalog as it is now.
  void remember(std::function<void()> done);
  // Calls `done` once the disk has the start of this run.
  void await_start_of(RunId run, std::function<void()> done);
  // The same for the live catalog as it is now, unless the disk fails or may not be written.
  void await_present(std::function<void()> done);
  // Reads the file at first. After that it writes what is new, if it may.
  void advance(bool may_write);
  // For a node that may write nothing else: a snapshot, if the disk lacks the start of a run.
  void write_starts();

  // From now on, nothing of an earlier epoch is copied or remembered. If it `is_to_last`, that is
  // written into the copy. `done` is called once `promised` shows it.
  void promise(Epoch epoch, bool is_to_last, std::function<void()> done);

  [[nodiscard]] Epoch promised() const { return promised_; }
  [[nodiscard]] const CatalogPosition& on_disk() const { return on_disk_; }
  // The last change on the disk. None if a promise wrote it, since that heeds no earlier promise.
  [[nodiscard]] Stamp copied_change() const {
    return has_promise_ ? Stamp{} : on_disk_.last_change;
  }
  [[nodiscard]] bool has_start_of(RunId run) const;
  [[nodiscard]] bool is_loaded() const { return loaded_; }
  // The node knows something that the live catalog lacks.
  [[nodiscard]] bool is_ahead() const { return ahead_ && !live_.covers(*ahead_); }
  // The furthest catalog that the node knows.
  [[nodiscard]] const Catalog& furthest() const { return is_ahead() ? *ahead_ : live_; }
  // How far the disk's copy had got when it was read, if there was one.
  [[nodiscard]] const std::optional<CatalogPosition>& as_read() const { return read_; }
  // The disk had a copy when it was read, or has been given one since.
  [[nodiscard]] bool exists() const { return exists_; }
  // How long the disk has been busy with the present write.
  [[nodiscard]] Duration backlog() const { return busy_ && loaded_ ? host_.now() - began_ : 0ns; }
  // Why the last read or write failed. Empty if it did not.
  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  struct Awaited {
    std::function<bool()> is_over;
    std::function<void()> done;
  };

  void await(Awaited awaited);
  [[nodiscard]] bool may_use_disk() const;
  [[nodiscard]] bool is_fenced() const { return live_.epoch() < std::max(fence_, promised_); }
  // The work of replacing the file. If that drops changes, the file is set aside first.
  [[nodiscard]] std::function<void()> replacing(const Catalog& next, std::string snapshot) const;
  void write_promise();
  void load();
  void write();
  // `then` is not called if the work fails, or if the folder has changed meanwhile.
  void use_disk(Host::Pool pool, std::function<void()> work, std::function<void()> then);

  Host& host_;
  CatalogFile& file_;
  const Catalog& live_;
  std::function<void()> back_up_;
  std::optional<Catalog> ahead_;
  bool loaded_ = false;
  bool exists_ = false;
  bool busy_ = false;
  bool may_write_ = false;
  unsigned folder_ = 0;  // Counts rereadings, to tell which folder a finished job was for.
  Instant began_{};
  std::string failure_;

  std::optional<CatalogPosition> read_;  // What the file had when it was read.
  std::optional<CatalogPosition>
      written_;  // What the file has, or will have when the write is done.
  std::vector<std::string> unwritten_;
  std::size_t room_for_entries_ = 0;  // Once that is used up, the next write is a snapshot.
  std::vector<std::function<void()>> waiting_;
  CatalogPosition on_disk_;
  bool has_promise_ = false;  // The file has.
  std::vector<Awaited> awaiting_;
  Epoch fence_{};                      // The latest that it has been asked to promise.
  Epoch promised_{};                   // With the present folder.
  std::function<void()> on_promised_;  // Set while `fence_` has yet to be written.
};

}  // namespace trainline

#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/time.h"

namespace trainline {

// The log that control nodes agree on. All calls and callbacks are on the node's thread.
class ReplicatedLog {
 public:
  // A node must stop changing the catalog once it has read no entry for this long.
  static constexpr Duration kUnwritableAfter = 1500ms;
  static constexpr Duration kAppendTimeout = 1s;
  // Only device values and the parts of a restored copy come in megabytes. They may be taken late.
  static constexpr Duration time_to_append(std::size_t bytes) {
    return kAppendTimeout + static_cast<int>(bytes >> 20U) * Duration{2s};
  }
  // A log that may have gone back first commits nothing for this long. By then every node that
  // read the lost log has stopped writing, and its last appends have failed.
  static constexpr Duration kFence = kUnwritableAfter + kAppendTimeout + 500ms;

  class Reader {
   public:
    virtual ~Reader() = default;
    // Committed entries, with no gaps: `index` is 1, or follows the last entry or snapshot.
    virtual void on_entry(std::uint64_t index, std::string_view entry) = 0;
    // Stands for all entries up to `index`. Index 0 means that the log is being read from its
    // start.
    virtual void on_snapshot(std::uint64_t index, std::string_view snapshot) = 0;
  };

  virtual ~ReplicatedLog() = default;

  virtual void start(Reader& reader) = 0;

  // `done` comes within time_to_append(). After `false`, the entry may still be committed, even
  // late. Several appends may be under way at once.
  virtual void append(std::string entry, std::function<void(bool committed)> done) = 0;

  // Lets the log forget its entries up to `index`, the last that the reader was given.
  virtual void compact(std::uint64_t index, std::string snapshot) = 0;
  // By how many bytes its store has grown since then. Others may share the store, and their old
  // values go only with the log's. It is SIZE_MAX if a snapshot is due for another reason.
  [[nodiscard]] virtual std::size_t growth() const { return 0; }
};

}  // namespace trainline

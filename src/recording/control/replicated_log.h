#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

namespace trainline {

// The log that control nodes agree on. All calls and callbacks are on the node's thread.
class ReplicatedLog {
 public:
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

  // `done` comes within a second or so. After `false`, the entry may still be committed, even late.
  // Several appends may be under way at once.
  virtual void append(std::string entry, std::function<void(bool committed)> done) = 0;

  // Lets the log forget its entries up to `index`, the last that the reader was given.
  virtual void compact(std::uint64_t index, std::string snapshot) = 0;
};

}  // namespace trainline

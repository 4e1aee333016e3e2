#pragma once

#include <functional>

#include "catalog/catalog.h"
#include "control/log/replicated_log.h"

namespace trainline {

// Stands between a log and its reader, and tells of each epoch that an entry begins.
class EpochTap final : public ReplicatedLog, ReplicatedLog::Reader {
 public:
  // `readers` gives the catalog that the reader applies the entries to.
  EpochTap(ReplicatedLog& log, std::function<const Catalog&()> readers,
           std::function<void(const BeginEpoch&)> on_begun)
      : log_(log), catalog_(std::move(readers)), on_begun_(std::move(on_begun)) {}

  void start(ReplicatedLog::Reader& reader) override {
    reader_ = &reader;
    log_.start(*this);
  }
  void append(std::string entry, std::function<void(bool committed)> done) override {
    log_.append(std::move(entry), std::move(done));
  }
  void compact(std::uint64_t index, std::string snapshot) override {
    log_.compact(index, std::move(snapshot));
  }
  [[nodiscard]] std::size_t growth() const override { return log_.growth(); }

 private:
  void on_entry(std::uint64_t index, std::string_view entry) override;
  void on_snapshot(std::uint64_t index, std::string_view snapshot) override {
    reader_->on_snapshot(index, snapshot);
  }

  ReplicatedLog& log_;
  std::function<const Catalog&()> catalog_;
  std::function<void(const BeginEpoch&)> on_begun_;
  ReplicatedLog::Reader* reader_ = nullptr;
};

}  // namespace trainline

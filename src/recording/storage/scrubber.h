#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "catalog/catalog.h"
#include "config/config.h"
#include "storage/audit_steps.h"
#include "storage/spare_time.h"

namespace trainline {

// Rereads the sealed ranges one after another, to find damage that nobody has come across. It goes
// in short steps in the disk's spare time, so it gets on during runs too.
class Scrubber {
 public:
  // Told of each range that has been read, with the damage that was found.
  using OnRead = std::function<void(RangeKey, const std::vector<std::string>& problems)>;

  Scrubber(Host& host, const Config& config, const Catalog& catalog, Shelf& shelf, SpareTime& spare,
           OnRead on_read);

  // Takes a step, if one is due.
  void advance();
  // How long it has nothing to do.
  [[nodiscard]] Duration rest() const;
  [[nodiscard]] std::uint64_t scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  [[nodiscard]] std::optional<RangeKey> next_range() const;
  [[nodiscard]] std::uint64_t least_bytes() const;  // That the range counts for.
  void step();

  Host& host_;
  const Config& config_;
  const Catalog& catalog_;
  Shelf& shelf_;
  SpareTime& spare_;
  OnRead on_read_;
  RangeKey range_{};
  std::shared_ptr<AuditSteps> audit_;  // Of that range, until it has been read.
  bool on_disk_ = false;
  Instant due_at_;
  std::uint64_t scrubbed_bytes_ = 0;
};

}  // namespace trainline

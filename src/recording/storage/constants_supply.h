#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "catalog/catalog.h"
#include "config/config.h"
#include "protocol/survey/range_reader.h"
#include "storage/calibration.h"
#include "storage/constants_borrower.h"

namespace trainline {

// Gets the constants of one dark run that a storage node lacks. Of a module's holders, only one
// computes new constants, and the others copy them once the catalog has their digest. If that
// takes too long, one more after the other computes them, which gives the same bytes. All at once
// would each read the dark trains from the node that is slow. What can be neither copied nor
// computed is borrowed.
class ConstantsSupply : public std::enable_shared_from_this<ConstantsSupply> {
 public:
  // No piece if they could not be had. The record is set if they were computed.
  using Done = std::function<void(std::optional<Piece>, std::optional<ModuleConstants>)>;

  ConstantsSupply(Host& host, const Config& config, const Catalog& catalog, RangeReader& reader,
                  ConstantsBorrower& borrower, RunId dark_run)
      : host_(host),
        config_(config),
        catalog_(catalog),
        reader_(reader),
        borrower_(borrower),
        dark_run_(dark_run) {}

  // `placement` gives this node the module. It may call `done` at once.
  void get(unsigned module, const Placement& placement, Done done);
  // Call often, until every `done` has been called.
  void advance();

 private:
  struct Want {
    Done done;
    StorageSet holders;
    unsigned home = 0;
    Duration patience = Duration::max();  // For each holder that comes before this one.
    bool is_copying = false;
    bool is_computing = false;  // Or it waits for the memory.
  };

  void advance(unsigned module);
  [[nodiscard]] std::vector<unsigned> makers_of(const Want& want);
  void copy(unsigned module, Digest digest, StorageSet from);
  void compute(unsigned module);
  [[nodiscard]] std::uint64_t memory_for_each() const;
  [[nodiscard]] bool has_room_for(std::uint64_t bytes) const;
  void compute_some();
  void on_computed(unsigned module, std::optional<Calibration> made);
  void finish(unsigned module, std::optional<Piece> piece, std::optional<ModuleConstants> record);

  Host& host_;
  const Config& config_;
  const Catalog& catalog_;
  RangeReader& reader_;
  ConstantsBorrower& borrower_;
  RunId dark_run_;
  std::map<unsigned, Want> wants_;  // By module.
  std::deque<unsigned> to_compute_;
  std::size_t computing_ = 0;
  ModuleSet making_;  // Those that it computes for all their holders.
  Instant began_ = host_.now();
  Duration own_time_{};  // What it needed for those. The others get twice as long.
};

}  // namespace trainline

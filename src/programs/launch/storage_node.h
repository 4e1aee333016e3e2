#pragma once

#include "launch/companion.h"
#include "launch/upkeep.h"
#include "storage/storage.h"

namespace trainline {

// A storage node that runs one exporter while the hall has an archive, and one while there is an
// order to export a run.
class StorageNode final : public NodeWrapper {
 public:
  StorageNode(Host& host, const Config& config, LabelledShelf& shelf)
      : host_(host),
        config_(config),
        storage_(host, config, shelf),
        for_archive_(Companion::exporter(config, host.self(), /*for_orders=*/false)),
        for_orders_(Companion::exporter(config, host.self(), /*for_orders=*/true)) {}

  Duration on_tick() override;
  void on_roster() override;

 private:
  Node& inner() override { return storage_; }

  Host& host_;
  const Config& config_;
  Storage storage_;
  Companion for_archive_;
  Companion for_orders_;
  Instant look_at_{};
  Instant wanted_until_{};
};

}  // namespace trainline

#pragma once

#include "frontend/dispatch/block_cutter.h"
#include "frontend/dispatch/dispatcher.h"
#include "frontend/dispatch/fragment_buffer.h"
#include "frontend/readout/module_readout.h"
#include "frontend/recounter.h"
#include "protocol/mirror/catalog_mirror.h"
#include "protocol/mirror/verdict_queue.h"

namespace trainline {

// The node that reads out one module. It keeps each fragment until its train has a verdict, and
// sends it to any builder that asks. So if one builder fails, another can build the same train.
//
//   source -> ModuleReadout -> BlockCutter -> FragmentBuffer -> builders
//
// The Dispatcher decides which builder is offered each train. See docs/architecture/front-ends.md.
class Frontend : public Node {
 public:
  Frontend(Host& host, const Config& config, Feed feed);

  void on_message(NodeId from, const Message& message, const Bytes& payload) override;
  void on_link(NodeId peer, bool up) override;
  Duration on_tick() override;
  void on_roster() override { dispatcher_.set_builders(config_.hall.builders); }
  // A detector that sends series keeps the images that are not taken. No other does.
  void set_draining(bool draining) override { readout_.set_taking_images(!draining); }
  void describe(nlohmann::json& status) override;

 private:
  void receive(unsigned builder, const Claim& claim);
  void receive(unsigned builder, const Pull& pull);
  void receive(unsigned builder, const Closed& closed);
  void let_go_of_stored();
  void relay(unsigned builder, const Propose& propose);
  void on_readout(TrainKey train);
  void on_command(const Command& command);
  void forget_closed(CatalogChange change);
  [[nodiscard]] Duration until_tending() const;
  [[nodiscard]] Duration unsaved_for();
  void fill(Report& report);
  [[nodiscard]] bool overloaded();

  Host& host_;
  const Config& config_;
  CatalogMirror mirror_;
  ModuleRecipes recipes_;
  TrainLog log_;
  FragmentBuffer buffer_;
  BlockCutter cutter_;
  ModuleReadout readout_;
  Dispatcher dispatcher_;
  Recounter recounter_{host_, recipes_, buffer_,
                       std::bind_front(&Dispatcher::on_change, &dispatcher_)};
  VerdictQueue verdicts_{host_, mirror_, 0};  // That builders have passed on.
  Instant tended_{};
  bool owes_report_ = false;
  unsigned relayed_ = 0;
  std::uint64_t sent_bytes_ = 0;
};

}  // namespace trainline

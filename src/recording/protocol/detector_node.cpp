#include "protocol/detector_node.h"

#include <utility>

#include "protocol/node_wrapper.h"

namespace trainline {
namespace {

class DetectorHost final : public Host {
 public:
  explicit DetectorHost(Host& host) : host_(host), detector_(detector_of(host.self())) {}

  [[nodiscard]] NodeId self() const override { return within_detector(host_.self()); }
  [[nodiscard]] std::string name_of(NodeId node) const override { return node_name(real(node)); }
  Instant now() override { return host_.now(); }
  Instant steady() override { return host_.steady(); }
  WallTime wall() override { return host_.wall(); }
  std::uint64_t random() override { return host_.random(); }
  CpuUse take_cpu_use() override { return host_.take_cpu_use(); }
  void tick_within(Duration wait) override { host_.tick_within(wait); }
  void send(NodeId to, const Message& message, Bytes payload) override {
    host_.send(real(to), message, std::move(payload));
  }
  [[nodiscard]] bool linked(NodeId peer) const override { return host_.linked(real(peer)); }
  [[nodiscard]] Path path_from(NodeId peer) const override { return host_.path_from(real(peer)); }
  Duration lag_of(NodeId peer) override { return host_.lag_of(real(peer)); }
  Duration usual_lag() override { return host_.usual_lag(); }
  void limit_window(NodeId peer, std::size_t bytes) override {
    host_.limit_window(real(peer), bytes);
  }
  void offload(Pool pool, std::function<void()> work, Done done) override {
    host_.offload(pool, std::move(work), std::move(done));
  }

 private:
  [[nodiscard]] NodeId real(NodeId node) const { return within_hall(node, detector_); }

  Host& host_;
  unsigned detector_;
};

// It has no link to another detector's nodes (see `dials`).
class DetectorNode final : public NodeWrapper {
 public:
  DetectorNode(Host& host, const Config& hall, const MakeNode& make)
      : hall_(hall),
        view_(hall.view_of(detector_of(host.self()))),
        host_(host),
        node_(make(host_, view_)) {}

  void on_message(NodeId from, const Message& message, const Bytes& payload) override {
    node_->on_message(within_detector(from), message, payload);
  }
  void on_link(NodeId peer, bool up) override { node_->on_link(within_detector(peer), up); }
  Bytes landing(NodeId from, const Message& message, std::size_t size) override {
    return node_->landing(within_detector(from), message, size);
  }
  void on_roster() override {
    view_.follow(hall_);
    node_->on_roster();
  }

 private:
  Node& inner() override { return *node_; }

  const Config& hall_;
  Config view_;
  DetectorHost host_;
  std::unique_ptr<Node> node_;
};

}  // namespace

std::unique_ptr<Node> make_for_its_detector(Host& host, const Config& hall, const MakeNode& make) {
  if (detector_of(host.self()) == 0) return make(host, hall);
  return std::make_unique<DetectorNode>(host, hall, make);
}

}  // namespace trainline

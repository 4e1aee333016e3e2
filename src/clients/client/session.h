#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/error.h"
#include "client/watcher.h"
#include "config/config.h"
#include "protocol/mirror/catalog_mirror.h"
#include "protocol/survey/range_reader.h"
#include "protocol/transfer/piece_receiver.h"

namespace trainline {

// A client as the hall sees it: a node that mirrors the catalog and reads from storage, for the
// length of one call. The call is a list of steps, which it performs in order.
class Session final : public Node {
 public:
  // Called after every event until it returns true. It fails by throwing ClientError.
  using Step = std::function<bool()>;

  // A step from an object that must stay where it is.
  template <class T, class... Arguments>
  static Step make_step(Arguments&&... arguments) {
    return
        [step = std::make_shared<T>(std::forward<Arguments>(arguments)...)] { return (*step)(); };
  }

  Session(Host& host, const Config& config, Watcher watcher);

  void perform(std::vector<Step> steps, std::function<void()> on_done);

  void on_message(NodeId from, const Message& message, const Bytes& payload) override;
  void on_link(NodeId peer, bool up) override;
  Duration on_tick() override;
  Bytes landing(NodeId from, const Message& message, std::size_t size) override;

  // Ends when the catalog holds all that was agreed before the session began. The time in which
  // the catalog is arriving does not count against `patience`.
  Step sync(Duration patience);
  // Ends when the catalog holds all that was agreed before this step began.
  Step catch_up(Duration patience);
  // Ends when every storage node is linked or has refused, or once the session is `patience` old.
  Step link_storage(Duration patience);
  void on_dial_failed(NodeId peer, const std::string& cause);

  Host& host() { return host_; }
  CatalogMirror& mirror() { return mirror_; }
  PieceReceiver& receiver() { return receiver_; }
  RangeReader& reader() { return reader_; }
  [[nodiscard]] const Config& config() const { return config_; }
  [[nodiscard]] const Catalog& catalog() const { return mirror_.catalog(); }
  // Throws if there is no such run. The reference is good until the step returns.
  [[nodiscard]] const Run& run(RunId id) const;

  // How long no control node has been able to keep the catalog up to date.
  [[nodiscard]] Duration cut_off_for() { return host_.now() - in_contact_at_; }
  // The same, but only since one last said that it withholds the catalog although its log works.
  [[nodiscard]] Duration without_quorum_for();
  [[nodiscard]] bool is_too_late() const { return watcher_.is_too_late && watcher_.is_too_late(); }
  // By the hall's clocks, whatever this machine's says. Nothing until a control node has told it.
  [[nodiscard]] std::optional<WallTime> hall_time();
  [[nodiscard]] std::string why_cut_off() const;
  // A request may be on its way. If the session breaks off from now on, its outcome is unknown.
  void note_doubt(std::string doubt) { doubt_ = std::move(doubt); }
  std::optional<Reply> take_reply(std::uint64_t request);

  // When a read from storage that has failed `failures` times should be repeated, if at all.
  // Reads share their patience, so that a run with many lost files still fails in seconds.
  std::optional<Instant> retry_at(unsigned failures);
  // A read that had failed has worked.
  void recovered() { failing_since_.reset(); }

  void report(const Progress& progress);
  // Call with what the step is waiting for, or with nothing. The watcher hears of it if it lasts.
  void waiting_for(const std::string& what);

  // For a step that follows the catalog's changes.
  Catalog::Observer on_command;
  std::function<void()> on_replaced;
  // If set, it is called when the hall's catalog has lost changes that the session had seen, and
  // the session goes on. Otherwise that ends it.
  std::function<void()> on_forked;
  // For a step that has sent a StatusRequest.
  std::function<void(const StatusReply&)> on_status;
  // For a step that sends pieces. It gets the messages that nothing else has taken.
  std::function<void(NodeId from, const Message&)> on_other_message;

 private:
  void observe(const Command& command);
  void observe_jump();
  void advance();
  void throw_if_in_doubt(const std::string& cause) const;

  Host& host_;
  const Config& config_;
  Watcher watcher_;
  CatalogMirror mirror_;
  PieceReceiver receiver_;
  RangeReader reader_;

  std::deque<Step> steps_;
  std::function<void()> on_done_;
  std::map<std::uint64_t, Reply> replies_;
  std::optional<std::uint64_t> barrier_;  // Proposed, and not seen yet.
  HallId hall_{};                         // The first that it has seen.
  StorageSet refused_;
  std::string first_control_refusal_;
  std::string doubt_;
  Instant born_;
  Instant in_contact_at_;
  Instant withheld_at_{};
  std::optional<Duration> hall_ahead_;
  std::optional<Instant> failing_since_;
  Instant reported_at_{};
  std::string obstacle_;
  std::optional<Instant> tell_obstacle_at_;
};

}  // namespace trainline

#include "client/session.h"

#include <fmt/format.h>

#include "config/addresses.h"
#include "config/fingerprint.h"
#include "config/load.h"
#include "protocol/mirror/proposer.h"

namespace trainline {
namespace {

constexpr Duration kTick = 5ms;
constexpr Duration kReadPatience = 12s;  // Outlasts the reader's grudge against a silent node.
constexpr Duration kRetryPause = 250ms;
constexpr unsigned kFewestTries = 3;
constexpr Duration kReportEvery = 100ms;
constexpr Duration kLongWait = 3s;
constexpr Duration kLongestLoading = 5min;  // Then the catalog grows faster than it comes.

}  // namespace

Session::Session(Host& host, const Config& config, Watcher watcher)
    : host_(host),
      config_(config),
      watcher_(std::move(watcher)),
      mirror_(host, config.hall.control,
              {.on_command = [this](const Command& command) { observe(command); },
               .on_replaced = [this] { observe_jump(); }}),
      receiver_(host, config.network, /*memory_limit=*/UINT64_MAX),
      reader_(host, receiver_, config.hall.storage),
      born_(host.now()),
      in_contact_at_(born_) {}

void Session::perform(std::vector<Step> steps, std::function<void()> on_done) {
  steps_.assign(std::make_move_iterator(steps.begin()), std::make_move_iterator(steps.end()));
  on_done_ = std::move(on_done);
}

void Session::on_message(NodeId from, const Message& message, const Bytes& payload) {
  const auto* beat = std::get_if<ControlBeat>(&message);
  if (beat != nullptr && !beat->hindrance.empty()) withheld_at_ = host_.now();
  if (beat != nullptr && beat->writable && beat->hall_time) {
    // The greatest is of the message that was delayed least. It fades, as a clock may be set.
    if (hall_ahead_) *hall_ahead_ -= 10ms;
    hall_ahead_ = std::max(hall_ahead_, std::optional(*beat->hall_time - host_.wall()));
  }
  if (const auto* reply = std::get_if<Reply>(&message)) {
    replies_[reply->request] = *reply;
  } else if (const auto* status = std::get_if<StatusReply>(&message)) {
    if (on_status) on_status(*status);
  } else if (!mirror_.on_message(from, message, payload) && !reader_.on_message(from, message)) {
    const bool is_taken = receiver_.on_message(from, message, payload);
    if (!is_taken && on_other_message) on_other_message(from, message);
  }
  advance();
}

void Session::on_link(NodeId peer, bool up) {
  mirror_.on_link(peer, up);
  receiver_.on_link(peer, up);
  reader_.on_link(peer, up);
  advance();
}

Duration Session::on_tick() {
  if (watcher_.cancelled && watcher_.cancelled()) {
    throw ClientError(ClientError::Kind::unknown, "interrupted");
  }
  mirror_.on_tick();
  receiver_.on_tick();
  reader_.on_tick();
  if (mirror_.in_contact()) in_contact_at_ = host_.now();
  advance();
  return kTick;
}

Bytes Session::landing(NodeId from, const Message& message, std::size_t size) {
  return receiver_.landing(from, message, size);
}

void Session::observe(const Command& command) {
  const auto* barrier = std::get_if<Barrier>(&command);
  if (barrier != nullptr && barrier->token == barrier_) barrier_.reset();
  if (on_command) on_command(command);
}

void Session::observe_jump() {
  if (mirror_.forked() && on_forked) on_forked();
  if (on_replaced) on_replaced();
}

void Session::throw_if_in_doubt(const std::string& cause) const {
  if (doubt_.empty()) return;
  throw ClientError(ClientError::Kind::unknown, fmt::format("{}. So {}", cause, doubt_));
}

void Session::advance() {
  if (hall_ == HallId{}) hall_ = catalog().hall();
  if (mirror_.forked() && !(on_forked && catalog().hall() == hall_)) {
    const std::string cause =
        "the control nodes have lost part of the catalog that this command was "
        "using; see `trainline status`";
    throw_if_in_doubt(cause);
    throw ClientError(ClientError::Kind::failed, cause);
  }
  while (!steps_.empty() && steps_.front()()) {
    steps_.pop_front();
    waiting_for({});
    if (steps_.empty()) on_done_();
  }
}

Session::Step Session::sync(Duration patience) {
  return [this, patience] {
    if (mirror_.synced()) {
      if (!is_too_late()) return true;
      throw ClientError(ClientError::Kind::refused, "the control nodes did not answer in time");
    }
    if (host_.now() - std::max(born_, mirror_.loading_at()) >= patience)
      throw ClientError(ClientError::Kind::refused, why_cut_off());
    if (mirror_.loading_at() - born_ > kLongestLoading) {
      throw ClientError(ClientError::Kind::refused,
                        "the link to the control nodes is too slow to keep up with the catalog");
    }
    waiting_for("the control nodes");
    return false;
  };
}

Session::Step Session::catch_up(Duration patience) {
  return [this, patience, proposer = Proposer(host_, mirror_), began = Instant{}]() mutable {
    if (!proposer.has_begun()) {
      began = host_.now();
      barrier_ = host_.random();
    }
    if (!barrier_) return true;
    if (host_.now() - began >= patience)
      throw ClientError(ClientError::Kind::unknown, why_cut_off());
    proposer.pursue({Barrier{*barrier_}});
    return false;
  };
}

Session::Step Session::link_storage(Duration patience) {
  return [this, patience] {
    for (unsigned node = 0; node < config_.hall.storage; ++node) {
      if (host_.linked(storage_node(node)) || refused_.contains(node)) continue;
      return host_.now() - born_ >= patience;
    }
    return true;
  };
}

void Session::on_dial_failed(NodeId peer, const std::string& cause) {
  if (peer.role == Role::control && cause.starts_with(kAnotherHall)) {
    throw_if_in_doubt(cause);
    throw ConfigError(cause);
  }
  if (peer == control_node(0)) first_control_refusal_ = ": " + cause;
  if (peer.role == Role::storage) refused_.insert(peer.index);
}

std::optional<WallTime> Session::hall_time() {
  return hall_ahead_ ? std::optional(host_.wall() + *hall_ahead_) : std::nullopt;
}

const Run& Session::run(RunId id) const {
  const Run* run = catalog().find(id);
  if (run != nullptr && !run->deleted) return *run;
  id = main_of(id);
  const RunId newest = catalog().newest_run();
  if (id != RunId{} && id <= newest && run == nullptr && !catalog().deleted_runs().contains(id)) {
    throw ClientError(
        ClientError::Kind::failed,
        fmt::format("run {} has been deleted, or is from a catalog that was lost", raw(id)));
  }
  if (id != RunId{} && id <= newest) {
    throw ClientError(ClientError::Kind::failed, fmt::format("run {} has been deleted", raw(id)));
  }
  throw ClientError(ClientError::Kind::failed,
                    fmt::format("there is no run {}: {}", raw(id),
                                newest == RunId{} ? "none has been recorded yet"
                                                  : fmt::format("the newest is {}", raw(newest))));
}

Duration Session::without_quorum_for() {
  return host_.now() - std::max(in_contact_at_, withheld_at_);
}

std::string Session::why_cut_off() const {
  unsigned linked = 0;
  for (unsigned node = 0; node < config_.hall.control; ++node) {
    linked += host_.linked(control_node(node)) ? 1 : 0;
  }
  if (linked == 0) {
    const Address first = address_of(config_, control_node(0));
    return fmt::format(
        "no control node answers (control-0 is at {}:{}{}){}", first.host, first.port,
        first_control_refusal_,
        first_control_refusal_.find("hall.users") == std::string::npos ? "; is the hall up?" : "");
  }
  if (std::string hindrance = mirror_.hindrance(); !hindrance.empty()) return hindrance;
  return fmt::format(
      "the control nodes have no working majority ({} of {} can be reached); see `trainline "
      "status`",
      linked, config_.hall.control);
}

std::optional<Reply> Session::take_reply(std::uint64_t request) {
  auto entry = replies_.extract(request);
  return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
}

std::optional<Instant> Session::retry_at(unsigned failures) {
  const Instant now = host_.now();
  if (!failing_since_) failing_since_ = now;
  if (now - *failing_since_ < kReadPatience) return now + kRetryPause;
  return failures < kFewestTries ? std::optional(now) : std::nullopt;
}

void Session::report(const Progress& progress) {
  if (!watcher_.on_progress || host_.now() - reported_at_ < kReportEvery) return;
  reported_at_ = host_.now();
  watcher_.on_progress(progress);
}

void Session::waiting_for(const std::string& what) {
  if (what != obstacle_) {
    obstacle_ = what;
    tell_obstacle_at_ = host_.now() + kLongWait;
  }
  if (what.empty() || !tell_obstacle_at_ || host_.now() < *tell_obstacle_at_) return;
  tell_obstacle_at_.reset();
  if (watcher_.on_waiting) watcher_.on_waiting(what);
}

}  // namespace trainline

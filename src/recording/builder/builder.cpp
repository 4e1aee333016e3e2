#include "builder/builder.h"

#include <nlohmann/json.hpp>

#include <ranges>

#include "base/overloaded.h"
#include "protocol/train_spans.h"

namespace trainline {
namespace {

constexpr Duration kTick = 20ms;
constexpr Duration kProposeAgainAfter = 300ms;
constexpr Duration kStalledAfter = 3s;
constexpr unsigned kStalledAfterTrains = 3;
constexpr Duration kStalledFor = 10s;
constexpr Duration kSlowFor = 10s;   // Then a slow builder tries another train.
constexpr Duration kMostEarly = 5s;  // An offer from further ahead comes from a wrong clock.
constexpr std::size_t kMostOpenTrains = 20'000;
constexpr std::size_t kMostProposalsAtOnce = 500;

}  // namespace

Builder::Builder(Host& host, const Config& config, ConstantsCache& cache, StageRunner* stages)
    : host_(host),
      config_(config),
      mirror_(host, config.hall.control,
              {.on_command = [this](const Command& command) { on_command(command); },
               .on_replaced =
                   [this] {
                     if (mirror_.forked()) constants_.forget_all();
                     drop_closed();
                     follow_tuning();
                   },
               .report =
                   [this](Report& report) {
                     for (const TrainKey train : attempts_ | std::views::keys) {
                       add_train(report.trains, train.train, Reason::none);
                     }
                     report.constants = constants_.newest_loaded();
                     report.stalled = stalled();
                     if (draining_)
                       report.duty = attempts_.empty() ? Duty::drained : Duty::draining;
                   }}),
      receiver_(host, config.network, 0),
      reader_(host, receiver_, config.hall.storage),
      constants_(host, mirror_.catalog(), reader_, cache, config.detector.shape),
      desk_(host),
      analyst_(config, mirror_.catalog(), constants_, desk_, stages),
      sampler_(host, config, analyst_),
      sender_(host,
              [this](NodeId node, const PieceKey& key, bool accepted) {
                update({key.range.run, key.train}, [&](Attempt& attempt) {
                  attempt.on_transfer_ended(node.index, key, accepted);
                });
              }),
      storage_(host),
      grants_(host, config.network, config.detector.shape.frame_bytes()),
      queue_(host, {.assembled =
                        [this](const FrameQueue::Entry& entry) {
                          update(entry.assembly->recipe().train,
                                 [&](Attempt& attempt) { attempt.on_assembled(entry); });
                        },
                    .has_room = [this] { grant(); }}),
      heard_(config.detector.shape.modules),
      context_{config,   grants_, heard_, {host, sender_, storage_, config.recovery.takeover},
               analyst_, queue_} {}

template <class Event>
void Builder::update(TrainKey train, Event&& event) {
  const auto open = attempts_.find(train);
  if (open == attempts_.end()) return;
  event(open->second.attempt);
  review(open);
}

void Builder::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (from.role == Role::frontend && from.index < heard_.size()) {
    heard_[from.index] = host_.now();
    from_frontend(from.index, message, payload);
    grant();
    host_.is_near(from) ? queue_.run_here() : queue_.run_aside();
  } else if (from.role == Role::storage) {
    storage_.heard_from(from.index);
    if (const auto* drain = std::get_if<Drain>(&message)) {
      storage_.set_draining(from.index, drain->draining);
    } else if (!reader_.on_message(from, message) && !sender_.on_message(from, message)) {
      receiver_.on_message(from, message, payload);
    }
  } else if (from.role == Role::client) {
    desk_.on_message(from, message);
    if (desk_.wants_alignment()) host_.tick_within(kTick);
  } else {
    mirror_.on_message(from, message, payload);
  }
}

void Builder::on_link(NodeId peer, bool up) {
  if (peer.role == Role::storage) storage_.on_link(peer.index, up);
  mirror_.on_link(peer, up);
  receiver_.on_link(peer, up);
  reader_.on_link(peer, up);
  sender_.on_link(peer, up);
  if (peer.role == Role::client && !up) desk_.on_unlinked(peer);
  if (peer.role != Role::frontend || up) return;
  for (auto& [train, open] : attempts_) open.attempt.on_unlinked(peer.index);
}

Duration Builder::on_tick() {
  mirror_.on_tick();
  receiver_.on_tick();
  reader_.on_tick();
  constants_.on_tick();
  desk_.on_tick();
  sampler_.on_tick(desk_.wants_alignment() && mirror_.catalog().open_runs().empty());
  for (auto it = attempts_.begin(); it != attempts_.end();) {
    it->second.attempt.tend();
    review(it++);
  }
  queue_.flush();
  queue_.run_aside();
  if (attempts_.empty()) {
    return constants_.is_done() && !desk_.wants_alignment() ? mirror_.rest() : kTick;
  }
  if (host_.now() - claimed_ >= config_.recovery.takeover / 4) {
    claimed_ = host_.now();
    send_claims(attempts_.begin(), attempts_.end());
    repeat_proposals();
  }
  grant();
  return kTick;
}

void Builder::describe(nlohmann::json& status) {
  std::vector<std::string> warnings = analyst_.warnings();
  if (stalled()) {
    warnings.emplace_back("it does not finish its trains: it, storage or control has stalled");
  }
  status.update(
      {{"ready", mirror_.synced()},
       {"stalled", stalled()},
       {"warnings", warnings},
       {"drained", attempts_.empty()},
       {"open_trains", attempts_.size()},
       {"assembling_trains",
        std::ranges::count_if(attempts_, [](auto& it) { return it.second.attempt.assembling(); })},
       {"reserved_bytes", reserved_},
       {"memory_bytes", config_.hall.builder_memory_bytes},
       {"granted_bytes", grants_.bytes_in_flight()},
       {"transfers", sender_.transfers()},
       {"accepted_trains", accepted_},
       {"declined_offers", declined_},
       {"parkings", storage_.parkings()},
       {"received_bytes", received_bytes_},
       {"viewers", desk_.viewers()},
       {"dark_run", raw(constants_.newest_loaded())}});
}

void Builder::from_frontend(unsigned module, const Message& message, const Bytes& payload) {
  std::visit(
      Overloaded{[&](const FragmentData& data) {
                   received_bytes_ += payload.size();
                   update(data.train, [&](Attempt& it) { it.on_data(module, data, payload); });
                 },
                 [&](const Offer& offer) { receive(module, offer); },
                 [&](const Lack& lack) {
                   update(lack.train, [&](Attempt& it) { it.on_lack(module, lack.reason); });
                 },
                 [&](const Outbid& outbid) {
                   update(outbid.train, [&](Attempt& it) { it.on_outbid(outbid.stand_down); });
                 },
                 [&](const Closed& closed) { drop(attempts_.find(closed.train)); },
                 [&](const PeekData& data) { sampler_.on_data(module, data, payload); },
                 [](const auto& /*other*/) {}},
      message);
}

void Builder::receive(unsigned module, const Offer& offer) {
  auto open = attempts_.find(offer.train);
  const bool is_new = open == attempts_.end();
  if (is_new) {
    if (mirror_.catalog().is_closed(offer.train)) {
      host_.send(frontend_node(module), Closed{offer.train});
      return;
    }
    if (offer.answer) return;
    const Run* run = mirror_.catalog().find(offer.train.run);
    const bool full = draining_ || run == nullptr || !can_build(*run, offer.train.train);
    if (full || (!offer.insist && is_busy(*run))) {
      ++declined_;
      host_.send(frontend_node(module), Decline{offer.train});
      return;
    }
    open = begin_attempt(*run, offer.train.train);
    ++accepted_;
  }
  open->second.attempt.on_offer(module, offer);
  if (is_new) send_claims(open, std::next(open));
  review(open);
}

Builder::Attempts::iterator Builder::begin_attempt(const Run& run, TrainId train) {
  if (attempts_.empty()) claimed_ = host_.now();
  host_.tick_within(kTick);
  const auto open =
      attempts_
          .emplace(TrainKey{run.id, train}, Open{Attempt(context_, run, train), memory_for(run)})
          .first;
  reserved_ += open->second.reserved;
  return open;
}

void Builder::review(Attempts::iterator open) {
  auto& [train, state] = *open;
  if (const std::optional<Reason> reason = state.attempt.abandoned()) {
    for (unsigned module = 0; module < heard_.size(); ++module) {
      host_.send(frontend_node(module), Abandon{train, *reason});
    }
    drop(open);
    return;
  }
  if (!state.attempt.holds_memory()) reserved_ -= std::exchange(state.reserved, 0);
  if (const Verdict* verdict = state.attempt.proposal();
      verdict != nullptr && state.proposals == 0) {
    state.proposed = host_.now();
    mirror_.propose({Decide{train.run, *verdict}}, state.proposals++);
  }
}

void Builder::drop(Attempts::iterator open) {
  if (open == attempts_.end()) return;
  Attempt& attempt = open->second.attempt;
  if (!attempt.holds_memory()) {
    overdue_in_a_row_ = 0;
  } else if (attempt.stuck() || attempt.behind()) {
    ++overdue_in_a_row_;
    overdue_at_ = host_.now();
    // Only now, when another has done better. A hiccup of the whole hall makes every builder slow.
    const bool can_be_spared = config_.hall.builders > config_.detector.slots();
    if (attempt.slow() && can_be_spared) slow_until_ = host_.now() + kSlowFor;
  }
  attempt.release();
  reserved_ -= open->second.reserved;
  attempts_.erase(open);
}

void Builder::on_command(const Command& command) {
  if (const auto* decide = std::get_if<Decide>(&command)) {
    drop(attempts_.find({decide->run, decide->verdict.train}));
  } else if (std::holds_alternative<StopRun>(command)) {
    drop_closed();
  } else if (std::holds_alternative<Retune>(command)) {
    follow_tuning();
  }
}

// The catalog refuses what was made with an overtaken tuning, so such attempts start again. But
// front-ends may have let go of an old train, so that is saved as it is, without a result.
void Builder::follow_tuning() {
  std::vector<TrainKey> again;
  for (auto& [train, open] : attempts_) {
    const Run* run = mirror_.catalog().find(train.run);
    if (run == nullptr || was_made_with(open.attempt.id(), run->tuning_at(train.train))) continue;
    const Duration age = host_.wall() - run->settings.beat.trigger_of(train.train);
    if (age > config_.detector.buffer / 2) {
      open.attempt.disown_result();
    } else {
      again.push_back(train);
    }
  }
  for (const TrainKey train : again) {
    drop(attempts_.find(train));
    const Run& run = *mirror_.catalog().find(train.run);
    if (!can_build(run, train.train)) continue;
    const auto open = begin_attempt(run, train.train);
    send_claims(open, std::next(open));
  }
}

void Builder::drop_closed() {
  for (auto it = attempts_.begin(); it != attempts_.end();) {
    const auto open = it++;
    if (mirror_.catalog().is_closed(open->first)) drop(open);
  }
}

bool Builder::can_build(const Run& run, TrainId train) {
  const RunSettings& settings = run.settings;
  return settings.shape == config_.detector.shape &&
         (!settings.needs_constants() || constants_.find(settings.dark_run) != nullptr) &&
         train <= settings.beat.train_at(host_.wall() + kMostEarly) &&
         attempts_.size() < kMostOpenTrains &&
         (reserved_ == 0 || reserved_ + memory_for(run) <= config_.hall.builder_memory_bytes);
}

// Whether another builder is likely to do better. If all say so, front-ends insist.
bool Builder::is_busy(const Run& run) {
  return !mirror_.in_contact() || storage_.linked().size() < fewest_nodes(run.settings) ||
         host_.now() < slow_until_ ||
         std::ranges::any_of(attempts_ | std::views::values, [](const Open& open) {
           return open.attempt.stuck() || open.attempt.behind();
         });
}

// Enough for pixels that do not compress, and for the parity that one more lost node would need.
std::uint64_t Builder::memory_for(const Run& run) const {
  const unsigned modules = run.settings.shape.modules;
  const unsigned nodes = std::max(3U, storage_.linked().size());
  const unsigned rows = parity_rows(run.settings, nodes - 1);
  const unsigned copies = run.settings.keep == Keep::hits ? modules : 0;
  return std::uint64_t{modules + copies + rows} * max_piece_bytes(run.settings.shape);
}

// Others take over the trains of a builder that does no work, so that none of them waits for long.
bool Builder::stalled() const {
  if (overdue_in_a_row_ >= kStalledAfterTrains && host_.now() - overdue_at_ < kStalledFor) {
    return true;
  }
  return std::ranges::any_of(attempts_ | std::views::values, [](const Open& open) {
    return open.attempt.waited() > kStalledAfter;
  });
}

void Builder::send_claims(Attempts::iterator begin, Attempts::iterator end) {
  std::vector<Claims> by_module(heard_.size());
  for (auto it = begin; it != end; ++it) {
    const std::vector<Claim> claims = it->second.attempt.claims();
    for (unsigned module = 0; module < by_module.size(); ++module) {
      by_module[module].claims.push_back(claims[module]);
    }
  }
  for (unsigned module = 0; module < by_module.size(); ++module) {
    host_.send(frontend_node(module), std::move(by_module[module]));
  }
}

void Builder::repeat_proposals() {
  if (!mirror_.in_contact()) return;
  std::vector<Command> commands;
  unsigned retry = 0;
  for (auto& [train, open] : attempts_) {
    const Verdict* verdict = open.attempt.proposal();
    if (verdict == nullptr || host_.now() - open.proposed < kProposeAgainAfter) continue;
    commands.emplace_back(Decide{train.run, *verdict});
    open.proposed = host_.now();
    retry = std::max(retry, open.proposals++);
    if (commands.size() == kMostProposalsAtOnce) break;
  }
  if (!commands.empty()) mirror_.propose(std::move(commands), retry);
}

void Builder::grant() {
  if (queue_.full()) return;
  grants_.grant([this](const auto& grant) {
    host_.send(grant.sender, Pull{grant.key, grant.offset, grant.size});
  });
}

}  // namespace trainline

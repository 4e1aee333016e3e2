#include "builder/builder.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include <algorithm>
#include <ranges>

#include "base/overloaded.h"
#include "catalog/tracks.h"
#include "protocol/train_spans.h"

namespace trainline {
namespace {

constexpr Duration kTick = 20ms;
constexpr Duration kStalledAfter = 3s;
constexpr unsigned kStalledAfterTrains = 3;
constexpr Duration kStalledFor = 10s;
constexpr Duration kMostEarly = 5s;  // A clock that gives IDs from further ahead is wrong.

// The pieces on offer to one storage node. With more, a slow one spends its time on offers, which
// describe every train of their blocks, and is taken for silent.
std::size_t offer_window(const Config& config) {
  return std::max(64U, 512 / std::max(config.hall.block_trains, 1U));
}

// A front-end that cannot hear this builder goes on sending these, and serves no pull.
bool is_unprompted(const Message& message) {
  const auto* offer = std::get_if<Offer>(&message);
  return offer != nullptr ? offer->kind != Offer::Kind::answer
                          : std::holds_alternative<Assign>(message);
}

Claim stored_claim(TrainKey train, const Verdict& verdict, unsigned module) {
  const ModuleSet present = verdict.present();
  ModuleSet thinned;
  for (const BlockGap& gap : verdict.block.gaps) {
    if (was_let_go(gap)) thinned = thinned | gap.modules;
  }
  return {.train = train,
          .stage = Claim::Stage::stored,
          .need = present.contains(module) ? Claim::Need::held : Claim::Need::lacking,
          .whole = static_cast<std::uint8_t>((present - thinned).size())};
}

std::size_t trains_in(VerdictQueue& verdicts) {
  std::size_t trains = 0;
  verdicts.for_each(
      [&](TrainKey /*train*/, const Verdict& verdict) { trains += verdict.trains(); });
  return trains;
}

std::vector<TrainTimes> times_under_way(OpenAttempts& attempts) {
  constexpr std::size_t kMost = 2;
  std::vector<TrainTimes> times;
  for (const TrainKey train : attempts.heads()) {
    const Attempt& attempt = attempts.all().at(train).attempt;
    if (!attempt.is_standby() && times.size() < kMost) times.push_back(attempt.times());
  }
  return times;
}

}  // namespace

Builder::Builder(Host& host, const Config& config, ConstantsCache& cache, StageRunner* stages)
    : host_(host),
      config_(config),
      mirror_(host, config.hall.control,
              {.on_command = [this](const Command& command) { on_command(command); },
               .on_replaced =
                   [this] {
                     if (mirror_.forked()) constants_.forget_all();
                     drop_closed(CatalogChange::replaced);
                     attempts_.make_all_due();
                     follow_tuning();
                   },
               .report =
                   [this](Report& report) {
                     attempts_.report(report.trains);
                     verdicts_.report(report.trains);
                     report.builder.constants = constants_.newest_loaded();
                     report.stalled = stalled();
                     report.builder.storage_waits = take_storage_waits();
                     report.builder.under_way = times_under_way(attempts_);
                     if (admission_.is_draining())
                       report.duty = open_blocks() == 0 ? Duty::drained : Duty::draining;
                   }}),
      receiver_(host, config.network, 0),
      reader_(host, receiver_, config.hall.storage),
      constants_(host, mirror_.catalog(), reader_, &cache, config.detector.shape,
                 // Stages are given every frame, corrected.
                 ModuleSet::first(stages == nullptr ? 0 : config.detector.shape.modules),
                 &receiver_),
      desk_(host, constants_),
      recent_(host, config.hall.builder_memory_bytes / 4),
      analyst_(host, config, mirror_.catalog(), constants_, desk_, stages),
      sampler_(host, config, analyst_),
      log_(host, config.detector.beat.step),
      sender_(
          host,
          [this](NodeId node, const PieceKey& key, bool accepted) {
            on_transfer_ended(node.index, key, accepted);
          },
          offer_window(config)),
      meter_(host, config),
      timer_(host, sender_, meter_, ScheduleTimes(config).lease),
      storage_(host, config, mirror_.catalog()),
      grants_(host, config.network),
      context_{config,
               ScheduleTimes(config),
               grants_,
               meter_,
               frontends_,
               progress_,
               {host, timer_, storage_, log_, config},
               strain_,
               analyst_,
               desk_,
               compute_,
               recent_,
               [this] { return mirror_.in_contact(); },
               mirror_.catalog(),
               [this](TrainKey train, const auto& event) { update(train, event); }},
      verdicts_(host, mirror_, config.detector.shape.modules) {}

// A storage node would else be relieved for this builder's fault, and the extra row of parity that
// the others then need would add to the builder's work.
WaitsByNode Builder::take_storage_waits() {
  WaitsByNode waits = timer_.take_waits();
  if (admission_.is_loop_behind()) {
    for (Waits& its : waits | std::views::values) its.seconds = 0;
  }
  return waits;
}

template <class Event>
void Builder::update(TrainKey train, Event&& event) {
  Attempt* attempt = attempts_.change(train);
  if (attempt == nullptr) return;
  event(*attempt);
  review(train, *attempt);
}

void Builder::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (const auto* beat = std::get_if<ControlBeat>(&message);
      beat != nullptr && from.role == Role::control) {
    frontends_.on_beat(*beat);
  }
  if (mirror_.on_message(from, message, payload)) return;
  if (from.role == Role::frontend && from.index < modules()) {
    if (!is_unprompted(message) || !meter_.is_pulling(from.index)) meter_.heard_from(from.index);
    from_frontend(from.index, message, payload);
    grant();
  } else if (from.role == Role::storage) {
    storage_.heard_from(from.index);
    if (constants_.lender().on_message(from, message)) return;
    if (const auto* pull = std::get_if<PiecePull>(&message)) {
      progress_.note({pull->key.range.run, pull->key.train}, host_.now());
      timer_.on_pull(from.index, *pull);
    }
    timer_.heard_from(from.index);
    if (!storage_.on_message(from.index, message) && !reader_.on_message(from, message) &&
        !sender_.on_message(from, message)) {
      receiver_.on_message(from, message, payload);
    }
    tell_of_free_memory();
  } else if (from.role == Role::client) {
    if (!log_.on_message(from, message) && !recent_.on_message(from, message)) {
      desk_.on_message(from, message);
    }
    if (desk_.wants_pixels()) host_.tick_within(kTick);
  }
}

Bytes Builder::landing(NodeId from, const Message& message, std::size_t size) {
  const auto* data = std::get_if<FragmentData>(&message);
  if (data == nullptr) return receiver_.landing(from, message, size);
  if (from.role != Role::frontend || from.index >= modules()) return {};
  Attempt* attempt = attempts_.change(data->train);
  return attempt == nullptr ? Bytes{} : attempt->landing(from.index, *data, size);
}

void Builder::on_link(NodeId peer, bool up) {
  if (peer.role == Role::storage) storage_.on_link(peer.index, up);
  mirror_.on_link(peer, up);
  receiver_.on_link(peer, up);
  reader_.on_link(peer, up);
  constants_.lender().on_link(peer, up);
  sender_.on_link(peer, up);
  recent_.on_link(peer, up);
  if (peer.role == Role::client && !up) desk_.on_unlinked(peer);
  if (peer.role != Role::frontend || peer.index >= modules()) return;
  linked_at_[peer.index] = host_.wall();
  frontends_.on_link(peer.index, up);
  // A link's claims end with it, so this concerns every attempt.
  for (auto next = attempts_.all().begin(); next != attempts_.all().end();) {
    update((next++)->first, [&](Attempt& attempt) { attempt.on_link(peer.index, up); });
  }
  if (up) repeat_stored_claims(peer.index);
}

// They may have been lost with the old link, and the front-end would offer those trains as new.
// It kept only a buffer's worth, and no later train has its module.
void Builder::repeat_stored_claims(unsigned module) {
  std::vector<Claim> claims;
  verdicts_.for_each([&](TrainKey train, const Verdict& verdict) {
    if (verdict.present().contains(module)) claims.push_back(stored_claim(train, verdict, module));
  });
  if (claims.empty()) return;
  const auto kept = std::max(static_cast<std::ptrdiff_t>(config_.detector.most_slots()),
                             attempts_.keep() / config_.detector.beat.period);
  claims.erase(claims.begin(), claims.end() - std::min(kept, std::ssize(claims)));
  host_.send(frontend_node(module),
             Claims{admission_.quote(), std::move(claims), host_.now() - meter_.heard(module)});
}

Duration Builder::on_tick() {
  mirror_.on_tick();
  receiver_.on_tick();
  reader_.on_tick();
  constants_.keep_for_others(modules_kept_by(host_.self().index, config_.hall.builders, modules()));
  constants_.on_tick();
  desk_.on_tick();
  analyst_.on_tick();
  recent_.on_tick(desk_.groups(), recent_.is_in_use() && is_behind());
  sampler_.on_tick(mirror_.catalog(), config_.detector.beat.from(mirror_.newest_train()),
                   desk_.wants_alignment());
  meter_.on_tick();
  timer_.on_tick();
  verdicts_.on_tick();
  note_strain();
  tend_attempts();
  if (host_.now() - claimed_ >= context_.times.renewal) send_claims();
  if (mirror_.catalog().open_runs(config_.detector.shape.detector).empty()) analyst_.rest();
  if (open_blocks() == 0 && host_.now() >= quoted_busy_until_ && constants_.is_done() &&
      !desk_.wants_alignment()) {
    admission_.on_rest();
    return mirror_.rest();
  }
  admission_.on_tick(kTick);
  grant();
  return kTick;
}

void Builder::note_strain() {
  strain_.is_over_memory =
      attempts_.all().size() > 1 && attempts_.load().reserved > config_.hall.builder_memory_bytes;
  for (const TrainKey train : attempts_.heads()) {
    const Attempt& attempt = attempts_.all().at(train).attempt;
    if (attempt.is_standby() || attempt.waited() <= config_.detector.buffer / 2) continue;
    strain_.storage_lags_until = host_.now() + config_.detector.buffer;
  }
}

void Builder::tend_attempts() {
  for (const unsigned module : frontends_.on_tick().members()) {
    for (const TrainKey train : attempts_.awaiting(module)) {
      if (frontends_.lapsed_or_back().contains(module)) attempts_.change(train)->claim_again();
      attempts_.make_due(train);
    }
  }
  spare_silent_frontends();
  const std::array storage{storage_.linked(), storage_.with_room(), storage_.silent()};
  if (std::exchange(storage_seen_, storage) != storage) attempts_.make_all_due();
  attempts_.tend_due(host_.now(), [this](TrainKey train) {
    update(train, [](Attempt& attempt) { attempt.tend(); });
  });
}

// An attempt's first claim has asked them all the same, so one that is back is heard.
void Builder::spare_silent_frontends() {
  if (admission_.lacks_memory()) {
    const auto trains = static_cast<Duration::rep>(attempts_.trains() * config_.hall.builders);
    frontends_.on_full(trains * config_.detector.beat.period, attempts_.awaited());
  }
  for (const unsigned module : frontends_.spared().members()) {
    for (const TrainKey train : attempts_.awaiting(module)) {
      update(train, [module](Attempt& attempt) { attempt.spare(module); });
    }
  }
}

// Otherwise a builder with little memory would take only that much in each renewal.
void Builder::tell_of_free_memory() {
  if (admission_.has_regained_memory()) send_claims();
}

void Builder::describe(nlohmann::json& status) {
  std::vector<std::string> warnings = analyst_.warnings();
  const bool is_own_fault = compute_.busy_for() > kStalledAfter ||
                            (stalled() && compute_.lag() > context_.times.takeover);
  if (is_own_fault) {
    warnings.emplace_back("it is too slow at processing its trains");
  } else if (admission_.is_overworked()) {
    warnings.emplace_back(
        "its processor is too slow for so many trains, so add builders or give it more CPU");
  } else if (stalled()) {
    status["waits_for"] = verdicts_.waited() > kStalledAfter ? "control" : "storage";
    if (storage_.is_stalled()) warnings.emplace_back("most storage nodes do not answer it");
  }
  status.update({{"ready", mirror_.is_ready()},
                 {"stalled", is_own_fault},
                 {"warnings", warnings},
                 {"drained", open_blocks() == 0},
                 {"open_trains", attempts_.trains() + trains_in(verdicts_)},
                 {"assembling_trains", attempts_.assembling_trains()},
                 {"reserved_bytes", attempts_.load().reserved},
                 {"memory_bytes", config_.hall.builder_memory_bytes},
                 {"granted_bytes", grants_.bytes_in_flight()},
                 {"transfers", sender_.transfers()},
                 {"accepted_trains", accepted_},
                 {"train_time_s", to_seconds(meter_.train_time().value_or(0ns))},
                 {"declined_offers", declined_},
                 {"parkings", storage_.parkings()},
                 {"received_bytes", received_bytes_},
                 {"viewers", desk_.viewers()},
                 {"stream_bytes", recent_.bytes()},
                 {"streamed_pieces", recent_.sent_pieces()},
                 {"constants_bytes", constants_.bytes()},
                 {"dark_run", raw(constants_.newest_loaded())}});
}

void Builder::from_frontend(unsigned module, const Message& message, const Bytes& payload) {
  std::visit(
      Overloaded{
          [&](const FragmentData& data) {
            received_bytes_ += payload.size();
            update(data.train, [&](Attempt& it) { it.on_data(module, data, payload); });
          },
          [&](const Offer& offer) { receive(module, offer); },
          [&](const Lack& lack) {
            const Run* run = mirror_.catalog().find(lack.train.run);
            const bool is_new = run != nullptr && run->settings.beat.trigger_of(lack.train.train) <
                                                      linked_at_[module];
            update(lack.train, [&](Attempt& it) { it.on_lack(module, lack, is_new); });
          },
          [&](const Later& later) {
            update(later.train, [&](Attempt& it) { it.on_later(module); });
          },
          [&](const Outbid& outbid) {
            update(outbid.train, [&](Attempt& it) { it.on_outbid(outbid); });
          },
          [&](const Assign& assign) {
            update(assign.train, [&](Attempt& it) { it.on_assign(module, assign.assignment); });
          },
          [&](const Closed& closed) {
            // A late front-end would otherwise offer the train again and again.
            if (attempts_.all().contains(closed.train)) {
              for (unsigned other = 0; other < modules(); ++other) {
                if (other != module) host_.send(frontend_node(other), closed);
              }
            }
            close(closed.train);
          },
          [&](const PeekData& data) { sampler_.on_data(module, data, payload); },
          [](const auto& /*other*/) {}},
      message);
}

void Builder::receive(unsigned module, const Offer& offer) {
  if (!attempts_.all().contains(offer.train)) {
    if (mirror_.catalog().is_closed(offer.train)) {
      host_.send(frontend_node(module), Closed{offer.train});
      return;
    }
    if (offer.kind == Offer::Kind::answer) return;
    const Run* run = mirror_.catalog().find(offer.train.run);
    if (run != nullptr) admission_.note_offer(*run, offer.train);
    const Quote present = admission_.quote();
    if (run == nullptr || !can_build(*run, offer.train) || verdicts_.contains(offer.train) ||
        !admission_.can_promise(offer, present)) {
      ++declined_;
      host_.send(frontend_node(module), Decline{offer.train, present});
      quoted_.reset();
      return;
    }
    begin_attempt(*run, offer.train, offer.kind == Offer::Kind::copy);
    attempts_.note_keep(offer.keep);
    accepted_ += std::max(offer.train.count, 1U);
    log_.note_step(offer.train, offer.kind == Offer::Kind::copy ? "began to take a copy"
                                                                : "began to take it in");
    update(offer.train, [&](Attempt& attempt) { attempt.on_offer(module, offer); });
    send_claims(offer.train);
    spare_silent_frontends();
    return;
  }
  // The front-end has let this builder's claim lapse.
  if (offer.kind != Offer::Kind::answer) attempts_.change(offer.train)->claim_again();
  const auto is_overloaded = [&] {
    const auto open = attempts_.all().find(offer.train);
    return open != attempts_.all().end() && open->second.attempt.most_are_pressed();
  };
  const bool was_overloaded = is_overloaded();
  update(offer.train, [&](Attempt& attempt) { attempt.on_offer(module, offer); });
  // A block is not shed for a few gaps, and may be stored before its next claim. Unless they hear
  // of the overload, the front-ends would go on skipping different trains.
  if (offer.train.count != 0 && !was_overloaded && is_overloaded()) send_claims(offer.train);
}

void Builder::begin_attempt(const Run& run, TrainKey train, bool is_copy) {
  while (const std::optional<TrainKey> copy = admission_.copy_in_the_way(run, train)) {
    abandon(*copy, Reason::none);
  }
  if (attempts_.all().empty()) claimed_ = host_.now();
  host_.tick_within(kTick);
  frontends_.on_attempt(train, attempts_.awaited());
  const std::optional<unsigned> module = admission_.straggler();
  Attempt& attempt = attempts_.add(train, Attempt(context_, run, train, is_copy),
                                   admission_.memory_for(run, train));
  if (module) attempt.on_straggler(*module);
}

void Builder::on_transfer_ended(unsigned node, const PieceKey& key, bool accepted) {
  timer_.on_ended(node, key, accepted);
  const TrainKey train = attempts_.key_of(key);
  update(train, [&](Attempt& attempt) {
    if (!accepted && !attempt.is_refused()) attempts_.make_due(train);
    attempt.on_transfer_ended(node, key, accepted);
  });
}

void Builder::review(TrainKey train, const Attempt& attempt) {
  if (attempt.phase() == Attempt::Phase::abandoned) return abandon(train, attempt.why_abandoned());
  if (attempt.phase() != Attempt::Phase::stored) return;
  overdue_in_a_row_ = 0;
  if (const Verdict* verdict = attempt.proposal()) {
    verdicts_.add(train, *verdict, attempt.times());
    admission_.note_stored();
    attempts_.erase(train);
  }
}

void Builder::abandon(TrainKey train, Reason reason) {
  log_.note_incident(train, reason == Reason::none
                                ? "left it to another builder"
                                : fmt::format("gave it up: {}", explain(reason)));
  const bool is_shed = attempts_.all().at(train).attempt.is_shed();
  for (unsigned module = 0; module < modules(); ++module) {
    host_.send(frontend_node(module), Abandon{train, reason, is_shed});
  }
  drop(train);
}

void Builder::close(TrainKey train) {
  drop(train);
  verdicts_.remove(train);
}

void Builder::drop(TrainKey train) {
  Attempt* attempt = attempts_.change(train);
  if (attempt == nullptr) return;
  if (attempt->is_overdue() && !attempt->is_standby()) {
    ++overdue_in_a_row_;
    overdue_at_ = host_.now();
  }
  attempt->release();
  attempts_.erase(train);
}

void Builder::on_command(const Command& command) {
  constants_.on_command(command);
  if (const auto* decide = std::get_if<Decide>(&command)) {
    if (!is_of_detector(mirror_.catalog(), decide->run, config_.detector.shape.detector)) return;
    const TrainKey train{decide->run, decide->verdict.train};
    if (decide->verdict.saved()) progress_.note(train, host_.now());
    frontends_.on_saved(decide->verdict.train_key(decide->run), decide->verdict.present());
    for (const TrainKey closed : closed_by(*decide, attempts_.all(), mirror_.catalog())) {
      drop(closed);
    }
    verdicts_.remove_closed(*decide);
  } else if (std::holds_alternative<StartRun>(command)) {
    const Catalog& catalog = mirror_.catalog();
    const Run* run = part_for(catalog, catalog.newest_run(), config_.detector.shape.detector);
    if (run != nullptr && mirror_.synced()) analyst_.set_geometry(run->settings.geometry);
  } else if (std::holds_alternative<StopRun>(command)) {
    drop_closed(CatalogChange::command);
  } else if (std::holds_alternative<SetTable>(command)) {
    attempts_.make_all_due();
  } else if (std::holds_alternative<Retune>(command)) {
    follow_tuning();
  }
}

// The catalog refuses what was made with an overtaken tuning, so such attempts start again. But
// front-ends may have let go of an old train, so that is saved as it is, without a result.
void Builder::follow_tuning() {
  std::vector<TrainKey> again;
  const auto is_too_late = [&](TrainKey train, AttemptId attempt) {
    const Run* run = mirror_.catalog().find(train.run);
    if (run == nullptr || was_made_with(attempt, run->tuning_at(run->last_of(train)))) return false;
    const Duration age = host_.wall() - run->settings.beat.trigger_of(train.train);
    if (age > config_.detector.buffer / 2) return true;
    again.push_back(train);
    return false;
  };
  for (const auto& [train, open] : attempts_.all()) {
    if (is_too_late(train, open.attempt.id())) attempts_.change(train)->disown_result();
  }
  verdicts_.for_each([&](TrainKey train, Verdict& verdict) {
    if (!is_too_late(train, verdict.attempt)) return;
    verdict.result.reset();
    verdict.results.clear();
  });
  for (const TrainKey train : again) {
    close(train);
    const Run& run = *mirror_.catalog().find(train.run);
    if (!can_build(run, train) || admission_.quote().room == Quote::Room::none) continue;
    begin_attempt(run, train, false);
    send_claims(train);
  }
}

void Builder::drop_closed(CatalogChange change) {
  verdicts_.remove_closed(change);
  for (const TrainKey train : closed_among(attempts_.all(), mirror_.catalog(), change)) drop(train);
}

bool Builder::can_build(const Run& run, TrainKey train) {
  const RunSettings& settings = run.settings;
  return settings.shape == config_.detector.shape && run.contains(train.train) &&
         run.last_of(train) <= run.cell_last(train.train) &&
         (!settings.is_armed() || settings.series) &&
         (!settings.needs_constants() || constants_.find(settings.dark_run) != nullptr) &&
         (config_.detector.gives_train_ids() ||
          run.last_of(train) <= settings.beat.train_at(host_.wall() + kMostEarly));
}

// Others take over the trains of a builder that does no work, so that none of them waits for long.
bool Builder::stalled() {
  if (overdue_in_a_row_ >= kStalledAfterTrains && host_.now() - overdue_at_ < kStalledFor) {
    return true;
  }
  return verdicts_.waited() > kStalledAfter ||
         std::ranges::any_of(attempts_.heads(), [this](TrainKey train) {
           return attempts_.all().at(train).attempt.waited() > kStalledAfter;
         });
}

// It has bytes to move of a train that storage is slow to get, or that is old: over half of
// `buffer_s`, or where trains need longer than that to enter, twice their time.
bool Builder::is_behind() {
  const Duration usual = ScheduleTimes::kMargin * meter_.train_time().value_or(0ns);
  const Duration longest =
      std::max(config_.detector.buffer / 2, std::min(usual, attempts_.keep() / 2));
  return std::ranges::any_of(attempts_.heads(), [&](TrainKey train) {
    const OpenAttempts::Open& open = attempts_.all().at(train);
    const Run* run = mirror_.catalog().find(train.run);
    if (run == nullptr || open.attempt.unstored() <= 0) return false;
    const Duration age = host_.wall() - run->settings.beat.trigger_of(train.train);
    return open.attempt.waited() > context_.times.takeover || age > longest;
  });
}

void Builder::send_claims(std::optional<TrainKey> only) {
  const std::vector<TrainKey> due =
      only ? std::vector{*only} : attempts_.take_claims_due(host_.now());
  if (!only) {
    for (const TrainKey train : due) update(train, [](Attempt& attempt) { attempt.tend(); });
  }
  const Quote present = admission_.quote();
  const double train_s = to_seconds(present.train_time.value_or(0ns));
  std::vector<Claims> by_module(modules(), Claims{present});
  for (const TrainKey train : due) {
    if (!attempts_.all().contains(train)) continue;
    const std::vector<Claim> claims = attempts_.renew_claims(train, train_s);
    for (unsigned module = 0; module < modules(); ++module) {
      by_module[module].claims.push_back(claims[module]);
    }
  }
  for (const auto& [train, verdict] : verdicts_.take_news()) {
    for (unsigned module = 0; module < modules(); ++module) {
      by_module[module].claims.push_back(stored_claim(train, *verdict, module));
    }
  }
  const bool is_news = !quoted_ || quoted_->room != present.room ||
                       quoted_->blocked != present.blocked || host_.now() < quoted_busy_until_;
  if (attempts_.all().empty() && by_module.front().claims.empty() && !is_news) return;
  if (!only) claimed_ = host_.now();
  quoted_ = present;
  // Without a measurement, pressed front-ends take the backlog to last as long as their buffers.
  const Duration assumed =
      present.train_time.value_or(std::max(config_.detector.buffer, attempts_.keep()));
  quoted_busy_until_ = host_.now() + from_seconds(present.unstored * to_seconds(assumed));
  for (unsigned module = 0; module < modules(); ++module) {
    by_module[module].last_heard = host_.now() - meter_.heard(module);
    host_.send(frontend_node(module), std::move(by_module[module]));
  }
}

void Builder::grant() {
  grants_.grant([this](NodeId sender, const Grant<PullKey>& grant) {
    host_.send(sender, attempts_.all().at(grant.key.train).attempt.pull_for(sender.index, grant));
  });
}

}  // namespace trainline

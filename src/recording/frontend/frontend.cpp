#include "frontend/frontend.h"

#include <nlohmann/json.hpp>

#include "base/overloaded.h"
#include "catalog/tracks.h"
#include "frontend/dispatch/overlaps.h"
#include "frontend/pull_answer.h"
#include "protocol/train_spans.h"

namespace trainline {
namespace {

constexpr Duration kTick = 20ms;

using LetGo = BlockCutter::LetGo;

}  // namespace

Frontend::Frontend(Host& host, const Config& config, Feed feed)
    : host_(host),
      config_(config),
      mirror_(host, config.hall.control,
              {.on_command = [this](const Command& command) { on_command(command); },
               .on_replaced =
                   [this] {
                     if (mirror_.forked()) recipes_.constants().forget_all();
                     verdicts_.remove_out_of_tune();
                     forget_closed(CatalogChange::replaced);
                   },
               .report = [this](Report& report) { fill(report); }}),
      recipes_(host, config, mirror_.catalog()),
      log_(host, config.detector.beat.step),
      buffer_(host, config, log_),
      cutter_(host, config, mirror_.catalog(), buffer_,
              {.why_absent = [this](TrainKey train) { return readout_.why_passed(train); },
               .made = [this](TrainKey block) { on_readout(block); }}),
      readout_(host, config.detector, config.recovery.patience, std::move(feed), mirror_.catalog(),
               recipes_, buffer_, cutter_),
      dispatcher_(host, config, buffer_, log_) {}

void Frontend::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (const auto* beat = std::get_if<ControlBeat>(&message);
      beat != nullptr && from.role == Role::control) {
    readout_.on_beat(from.index, *beat);
  }
  if (mirror_.on_message(from, message, payload) || log_.on_message(from, message)) return;
  if (from.role == Role::storage) recipes_.on_message(from, message, payload);
  if (from.role != Role::builder || from.index >= config_.hall.builders) return;
  const unsigned builder = from.index;
  dispatcher_.heard_from(builder);
  std::visit(Overloaded{[&](const Pull& pull) { receive(builder, pull); },
                        [&](const Claims& claims) {
                          dispatcher_.on_claims(builder, claims);
                          for (const Claim& claim : claims.claims) receive(builder, claim);
                        },
                        [&](const Decline& decline) { dispatcher_.on_decline(builder, decline); },
                        [&](const Abandon& abandon) {
                          // A train may be shed before any claim has told of the overload.
                          if (abandon.is_shed) readout_.note_overload();
                          dispatcher_.on_abandon(builder, abandon);
                        },
                        [&](const Propose& propose) { relay(builder, propose); },
                        [&](const Closed& closed) { receive(builder, closed); },
                        [&](const Recount& recount) { recounter_.begin(recount.train); },
                        [&](const Peek& peek) { readout_.on_peek(from, peek); },
                        [&](const StepFinding& finding) { readout_.on_finding(finding); },
                        [](const auto& /*other*/) {}},
             message);
  host_.tick_within(until_tending());
}

void Frontend::on_link(NodeId peer, bool up) {
  mirror_.on_link(peer, up);
  recipes_.on_link(peer, up);
  if (peer.role != Role::builder) return;
  dispatcher_.on_link(peer.index, up);
  host_.tick_within(kTick / 2);
}

Duration Frontend::on_tick() {
  const Duration until_trigger = readout_.advance();
  const Duration until_cut = cutter_.advance();
  mirror_.on_tick();
  if (std::exchange(owes_report_, false)) mirror_.send_report();
  verdicts_.on_tick();
  if (host_.now() - tended_ >= kTick / 2) {
    tended_ = host_.now();
    let_go_of_stored();
    dispatcher_.on_tick(readout_.behind() || readout_.shedding(), mirror_.in_contact());
  }
  return std::min({mirror_.rest(), until_tending(), until_trigger, until_cut, recipes_.on_tick()});
}

Duration Frontend::until_tending() const { return std::max(dispatcher_.rest(), kTick); }

void Frontend::describe(nlohmann::json& status) {
  std::vector<std::string> warnings = readout_.warnings();
  if (overloaded())
    warnings.emplace_back("it cannot keep up with the beam, so trains are being shed");
  const auto is_unclaimed = [this](TrainKey train) { return buffer_.overlapping(train).empty(); };
  std::size_t open_trains = buffer_.all().size() + cutter_.uncut() +
                            std::ranges::count_if(readout_.on_their_way(), is_unclaimed);
  for (const TrainKey block : buffer_.blocks()) open_trains += block.count - 1;
  status.update({{"ready", mirror_.is_ready()},
                 {"stalled", readout_.stalled()},
                 {"warnings", warnings},
                 {"slots", buffer_.room()},
                 {"free_slots", buffer_.free_slots()},
                 {"open_trains", open_trains},
                 {"trains_read", readout_.trains_read()},
                 {"packed_bytes", readout_.encoded_bytes()},
                 {"unjudged_trains", readout_.unjudged_trains()},
                 {"dark_run", raw(recipes_.constants().newest_loaded())},
                 {"bad_readouts", readout_.bad_readouts()},
                 {"overflows", buffer_.overflows()},
                 {"takeovers", dispatcher_.takeovers()},
                 {"second_copies", dispatcher_.copies()},
                 {"sent_bytes", sent_bytes_},
                 {"source_cpu_s", readout_.source_cpu_seconds()}});
  status["source_keeps"] = config_.detector.keeps_trains_in_restart();
  if (!mirror_.catalog().open_runs(config_.detector.shape.detector).empty())
    status["unsaved_s"] = to_seconds(unsaved_for());
  for (const auto& [name, number] : readout_.source_figures().numbers) status[name] = number;
  if (const SeriesIntake* series = readout_.series()) {
    status["images_kept_out"] = series->images_kept_out();
  } else if (const std::optional<Sending> sending = readout_.sending()) {
    status["newest_train_id"] = raw(sending->newest.train);
    status["cells"] = sending->pattern.cells;
    status["high_gain"] = sending->mode.high_gain;
    status["exposure_us"] = sending->mode.exposure / kExposureStepsPerUs;
  }
}

// About how long ago its source got the oldest train that is not on storage.
Duration Frontend::unsaved_for() {
  Instant oldest = host_.now();
  for (const auto& [block, fragment] : buffer_.present()) {
    oldest = std::min(oldest, fragment->since);
  }
  const auto unbuffered = static_cast<Duration::rep>(readout_.on_their_way().size());
  return host_.now() - oldest + buffer_.period() * unbuffered +
         (cutter_.uncut() != 0 ? BlockCutter::kLongestWait : 0ns) +
         (readout_.has_backlog() ? config_.detector.buffer : 0ns);
}

// While the verdict of a stored train waits for the control nodes, a late front-end may begin
// another attempt. If this module has been let go, that would lack it, and could get its verdict in
// first.
void Frontend::receive(unsigned builder, const Claim& claim) {
  if (claim.train.count > kMostBlockTrains) return;
  const LetGo let_go =
      claim.need <= Claim::Need::unheard ? cutter_.let_go_of(claim.train) : LetGo::none;
  const Precedence precedence =
      precedence_among_overlaps(buffer_, config_, builder, claim, host_.now());
  if (let_go == LetGo::all || precedence == Precedence::superseded ||
      mirror_.catalog().is_closed(claim.train)) {
    if (claim.stage != Claim::Stage::stored) host_.send(builder_node(builder), Closed{claim.train});
    return;
  }
  if (precedence == Precedence::waits || let_go == LetGo::some) {
    host_.send(builder_node(builder), Outbid{claim.train});
  }
  // Its other trains must stay free for other blocks.
  if (let_go == LetGo::some) return host_.send(builder_node(builder), Later{claim.train});
  if (claim.overloaded) readout_.note_overload();
  readout_.on_claim(claim.train);
  dispatcher_.on_claim(builder, claim, cutter_.follow(claim.train));
}

// The builder may only be passing on that the train is stored. Until the verdict is seen, others
// may still ask for the fragment, and must not be told that it was never read out.
void Frontend::receive(unsigned builder, const Closed& closed) {
  buffer_.reach().note_answer();
  Fragment* fragment = buffer_.find(closed.train);
  if (fragment == nullptr) return;
  dispatcher_.on_closed(builder, *fragment);
  if (mirror_.catalog().is_closed(closed.train) || fragment->state == Fragment::State::expected) {
    return buffer_.forget(closed.train);
  }
  if (fragment->state == Fragment::State::present) buffer_.drop(closed.train, Reason::no_builder);
  fragment->claimants.clear();
  fragment->stored = true;
  buffer_.note_change(closed.train, *fragment);
}

// After a run's last train nothing pushes these out. Were one offered again, the other front-ends
// might no longer have theirs, and a partial attempt would take the place of the stored one.
void Frontend::let_go_of_stored() {
  const Instant too_old = host_.now() - buffer_.lifetime();
  while (const std::optional<TrainKey> train =
             buffer_.index().oldest(FragmentIndex::Group::only_stored)) {
    if (buffer_.find(*train)->since >= too_old) return;
    buffer_.drop(*train, Reason::no_builder);
  }
}

void Frontend::receive(unsigned builder, const Pull& pull) {
  if (pull.key.count > kMostBlockTrains) return;
  Fragment* fragment = buffer_.find(pull.key);
  if (fragment == nullptr || fragment->state != Fragment::State::present) {
    if (mirror_.catalog().is_closed(pull.key) || cutter_.let_go_of(pull.key) == LetGo::all) {
      host_.send(builder_node(builder), Closed{pull.key});
    } else if (fragment != nullptr) {
      dispatcher_.answer(builder, pull.key, *fragment);
    } else {
      host_.send(builder_node(builder),
                 Lack{pull.key, readout_.why_absent({pull.key.run, pull.key.train}).reason});
    }
    return;
  }
  const EncodedFragment& stream = fragment->contents.stream();
  const std::size_t sent = answer_pull(pull, stream, [&](std::uint32_t offset, const Bytes& bytes) {
    host_.send(builder_node(builder),
               FragmentData{pull.key, offset, dispatcher_.pressed(), dispatcher_.crowded()}, bytes);
  });
  sent_bytes_ += sent;
  dispatcher_.on_pull(builder, *fragment, pull, sent);
}

// The builder has had no verdict, and may be cut off from the control nodes.
void Frontend::relay(unsigned builder, const Propose& propose) {
  std::vector<Command> open;
  for (const Command& command : propose.commands) {
    const auto* decide = std::get_if<Decide>(&command);
    if (decide == nullptr) continue;
    const TrainKey train = decide->verdict.train_key(decide->run);
    if (mirror_.catalog().is_closed(train)) {
      host_.send(builder_node(builder), Closed{train});
    } else {
      open.push_back(command);
      const Run* run = mirror_.catalog().find(train.run);
      if (run != nullptr && run->is_in_tune(decide->verdict))
        verdicts_.keep(train, decide->verdict, decide->times);
    }
  }
  if (!open.empty()) mirror_.propose(std::move(open), relayed_++);
}

void Frontend::on_readout(TrainKey train) {
  if (mirror_.catalog().is_closed(train)) {
    buffer_.forget(train);
    return;
  }
  dispatcher_.on_readout(train, buffer_.expect(train));
  host_.tick_within(until_tending());
}

void Frontend::on_command(const Command& command) {
  recipes_.constants().on_command(command);
  if (const auto* decide = std::get_if<Decide>(&command)) {
    if (!is_of_detector(mirror_.catalog(), decide->run, config_.detector.shape.detector)) return;
    const TrainKey train = decide->verdict.train_key(decide->run);
    if (decide->verdict.saved()) dispatcher_.on_saved(train, decide->verdict);
    cutter_.forget_closed(train);
    verdicts_.remove_closed(*decide);
    readout_.on_verdict(decide->verdict);
  } else if (const auto* barrier = std::get_if<Barrier>(&command);
             barrier != nullptr && barrier->asks_frontends) {
    owes_report_ = true;
    host_.tick_within({});
  } else if (!is_routine(command)) {
    if (std::holds_alternative<Retune>(command)) verdicts_.remove_out_of_tune();
    forget_closed(CatalogChange::command);
  }
}

void Frontend::forget_closed(CatalogChange change) {
  verdicts_.remove_closed(change);
  cutter_.forget_closed();
  for (const TrainKey train : closed_among(buffer_.all(), mirror_.catalog(), change)) {
    buffer_.forget(train);
  }
}

void Frontend::fill(Report& report) {
  report.trains = readout_.unread();  // What it knows of single trains overrules this.
  for (const auto& [train, fault] : readout_.absent_trains()) {
    add_train(report.trains, train, fault.reason);
    if (fault.lost_packets != 0) report.frontend.lost_packets[train] = fault.lost_packets;
    report.frontend.details[train] = readout_.account_of(fault).detail;
  }
  const auto account_for = [&](TrainId first, TrainId last, const WhyGone& why) {
    report.trains.push_back({first, last, why.reason});
    if (why.reason != Reason::none) report.frontend.details[first] = why.detail;
    for (TrainId train = first; why.lost_packets != 0 && train <= last;
         train = train + config_.detector.beat.step) {
      report.frontend.lost_packets[train] = why.lost_packets;
    }
  };
  for (const auto& [first, stretch] : buffer_.index().accounts()) {
    account_for(first.train, stretch.last, stretch.value);
  }
  for (const auto& [first, last, why] : cutter_.accounts()) account_for(first, last, why);
  for (const TrainKey train : readout_.on_their_way()) {
    add_train(report.trains, train.train, Reason::none);
  }
  if (mirror_.in_contact()) verdicts_.report(report.trains);
  std::string previous;
  std::erase_if(report.frontend.details,
                [&](const auto& it) { return std::exchange(previous, it.second) == it.second; });
  report.frontend.complaint = readout_.complaint();
  report.frontend.sending = readout_.sending();
  report.frontend.progress = readout_.progress();
  if (const SeriesIntake* series = readout_.series()) report.frontend.series = series->offer();
  report.frontend.constants = recipes_.constants().newest_loaded();
  report.frontend.log_index = mirror_.catalog().index();
  report.frontend.read_through = readout_.read_through();
  report.overloaded = overloaded();
  report.stalled = readout_.stalled();
}

bool Frontend::overloaded() {
  return readout_.shedding() ||
         (dispatcher_.pressed() && host_.now() - buffer_.last_overflow() < config_.detector.buffer);
}

}  // namespace trainline

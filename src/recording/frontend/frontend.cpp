#include "frontend/frontend.h"

#include <nlohmann/json.hpp>

#include "base/overloaded.h"
#include "protocol/train_spans.h"

namespace trainline {
namespace {

constexpr Duration kTick = 20ms;
constexpr std::size_t kMessageBytes = 256 << 10;  // Fits the builder's cache.

}  // namespace

Frontend::Frontend(Host& host, const Config& config, Source& source)
    : host_(host),
      config_(config),
      source_(source),
      mirror_(host, config.hall.control,
              {.on_command = [this](const Command& command) { on_command(command); },
               .on_replaced = [this] { forget_closed(); },
               .report = [this](Report& report) { fill(report); }}),
      references_(host, config, mirror_.catalog()),
      buffer_(host, config),
      digitizer_(host, config.detector, source, mirror_.catalog(), references_, buffer_,
                 [this](TrainKey train) { on_readout(train); }),
      dispatcher_(host, config, buffer_),
      peephole_(host, config.detector.shape, source) {}

void Frontend::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (mirror_.on_message(from, message, payload)) return;
  if (from.role == Role::storage) references_.on_message(from, message, payload);
  if (from.role != Role::builder || from.index >= config_.hall.builders) return;
  const unsigned builder = from.index;
  dispatcher_.heard_from(builder);
  std::visit(Overloaded{[&](const Pull& pull) { receive(builder, pull); },
                        [&](const Claims& claims) {
                          for (const Claim& claim : claims.claims) receive(builder, claim);
                        },
                        [&](const Decline& decline) {
                          if (Fragment* fragment = buffer_.find(decline.train)) {
                            dispatcher_.declined(builder, decline.train, *fragment);
                          }
                        },
                        [&](const Abandon& abandon) { receive(builder, abandon); },
                        [&](const Closed& closed) { buffer_.forget(closed.train); },
                        [&](const Peek& peek) {
                          peephole_.receive(from, peek, !mirror_.catalog().open_runs().empty());
                        },
                        [](const auto& /*other*/) {}},
             message);
  host_.tick_within(until_tending());
}

void Frontend::on_link(NodeId peer, bool up) {
  mirror_.on_link(peer, up);
  references_.on_link(peer, up);
  // A builder that has restarted says nothing until it gets an offer.
  if (up && peer.role == Role::builder && peer.index < config_.hall.builders) {
    dispatcher_.heard_from(peer.index);
  }
  if (!up && peer.role == Role::builder) host_.tick_within(kTick / 2);
}

Duration Frontend::on_tick() {
  const Duration until_trigger = digitizer_.advance();
  mirror_.on_tick();
  if (host_.now() - tended_ >= kTick / 2) {
    tended_ = host_.now();
    dispatcher_.on_tick(digitizer_.behind() || digitizer_.shedding());
    give_up_on_old();
  }
  return std::min({mirror_.rest(), until_tending(), until_trigger, references_.on_tick()});
}

Duration Frontend::until_tending() const { return std::max(dispatcher_.rest(), kTick); }

void Frontend::describe(nlohmann::json& status) {
  std::vector<std::string> warnings = digitizer_.warnings();
  if (overloaded())
    warnings.emplace_back("it cannot keep up with the beam, so trains are being shed");
  status.update({{"ready", mirror_.synced()},
                 {"stalled", digitizer_.stalled()},
                 {"warnings", warnings},
                 {"slots", buffer_.slots()},
                 {"free_slots", buffer_.free_slots()},
                 {"open_trains", buffer_.all().size()},
                 {"trains_read", digitizer_.trains_read()},
                 {"packed_bytes", digitizer_.packed_bytes()},
                 {"dark_run", raw(references_.newest_loaded())},
                 {"bad_readouts", digitizer_.bad_readouts()},
                 {"overflows", buffer_.overflows()},
                 {"takeovers", dispatcher_.takeovers()},
                 {"sent_bytes", sent_bytes_},
                 {"source_cpu_s", source_.cpu_seconds()}});
}

void Frontend::receive(unsigned builder, const Claim& claim) {
  if (mirror_.catalog().is_closed(claim.train)) {
    host_.send(builder_node(builder), Closed{claim.train});
    return;
  }
  if (claim.overloaded) digitizer_.note_overload();
  Fragment& fragment = buffer_.expect(claim.train);
  if (fragment.state == Fragment::State::expected && digitizer_.has_passed(claim.train)) {
    buffer_.drop(claim.train, digitizer_.shedding() ? Reason::overload : Reason::not_read_out);
  }
  const Instant now = host_.now();
  const auto [entry, is_new] = fragment.claimants.try_emplace(builder, Claimant{.since = now});
  entry->second.claim = claim;
  entry->second.heard = now;
  const bool crossed_offer = fragment.search.offered_to == builder;
  if (crossed_offer) fragment.search.offered_to.reset();

  if (dispatcher_.is_outbid(builder, claim.train, fragment)) {
    host_.send(builder_node(builder), Outbid{claim.train});
  }
  if (const std::optional<unsigned> rival = dispatcher_.surplus_claimant(claim.train, fragment)) {
    host_.send(builder_node(*rival), Outbid{claim.train, true});
  }
  // A first claim needs no answer if an offer is on its way, or will be after the readout.
  const bool will_hear = is_new && (fragment.state == Fragment::State::expected ||
                                    (fragment.state == Fragment::State::present && crossed_offer));
  if (claim.asking && !will_hear) answer(builder, claim.train, fragment);
}

void Frontend::receive(unsigned builder, const Pull& pull) {
  Fragment* fragment = buffer_.find(pull.train);
  if (fragment == nullptr || fragment->state != Fragment::State::present) {
    if (fragment != nullptr) {
      answer(builder, pull.train, *fragment);
    } else if (mirror_.catalog().is_closed(pull.train)) {
      host_.send(builder_node(builder), Closed{pull.train});
    } else {
      host_.send(builder_node(builder), Lack{pull.train, Reason::not_read_out});
    }
    return;
  }
  const std::size_t end =
      std::min<std::size_t>(std::size_t{pull.offset} + pull.size, fragment->size());
  for (std::uint32_t offset = pull.offset; offset < end;) {
    const Bytes bytes = fragment->stream.slice(offset, std::min(kMessageBytes, end - offset));
    host_.send(builder_node(builder), FragmentData{pull.train, offset, dispatcher_.pressed()},
               bytes);
    offset += bytes.size();
    sent_bytes_ += bytes.size();
  }
  if (const auto entry = fragment->claimants.find(builder); entry != fragment->claimants.end()) {
    entry->second.heard = host_.now();
    entry->second.pulled = end;
  }
  if (end == fragment->size()) dispatcher_.pulled_to_end(*fragment);
}

void Frontend::receive(unsigned builder, const Abandon& abandon) {
  Fragment* fragment = buffer_.find(abandon.train);
  if (fragment == nullptr) return;
  fragment->claimants.erase(builder);
  if (abandon.reason == Reason::none) {
    // The other builder's claim may still be on its way.
    fragment->search.resume_at = host_.now() + config_.recovery.takeover;
  } else if (fragment->claimants.empty()) {
    buffer_.drop(abandon.train, abandon.reason);
  }
}

// Tells a builder that lacks the fragment what to expect.
void Frontend::answer(unsigned builder, TrainKey train, const Fragment& fragment) {
  const NodeId to = builder_node(builder);
  switch (fragment.state) {
    case Fragment::State::expected:
      host_.send(to, Later{train});
      break;
    case Fragment::State::present:
      host_.send(to, Offer{.train = train,
                           .pressed = dispatcher_.pressed(),
                           .answer = true,
                           .size = fragment.size()});
      break;
    case Fragment::State::gone:
      if (fragment.held_by_builder()) host_.send(to, Outbid{train});
      host_.send(to, Lack{train, fragment.why_gone});
      break;
  }
}

void Frontend::on_readout(TrainKey train) {
  if (mirror_.catalog().is_closed(train)) {
    buffer_.forget(train);
    return;
  }
  Fragment& fragment = buffer_.expect(train);
  for (auto& [builder, claimant] : fragment.claimants) {
    claimant.since = host_.now();
    answer(builder, train, fragment);
  }
  dispatcher_.tend(train, fragment);
  host_.tick_within(until_tending());
}

void Frontend::on_command(const Command& command) {
  if (const auto* decide = std::get_if<Decide>(&command)) {
    buffer_.forget({decide->run, decide->verdict.train});
  } else if (std::holds_alternative<StopRun>(command)) {
    forget_closed();
  }
}

void Frontend::forget_closed() {
  for (auto it = buffer_.all().begin(); it != buffer_.all().end();) {
    const TrainKey train = (it++)->first;
    if (mirror_.catalog().is_closed(train)) buffer_.forget(train);
  }
}

void Frontend::give_up_on_old() {
  const Instant now = host_.now();
  for (auto it = buffer_.all().begin(); it != buffer_.all().end();) {
    const auto& [train, fragment] = *it++;
    if (!fragment.claimants.empty() || now - fragment.since < config_.recovery.patience) continue;
    if (fragment.state == Fragment::State::present) {
      buffer_.drop(train, Reason::no_builder);
    } else {
      buffer_.forget(train);
    }
  }
}

void Frontend::fill(Report& report) {
  for (const auto& [train, fragment] : buffer_.all()) {
    if (fragment.state == Fragment::State::present || !fragment.claimants.empty()) {
      add_train(report.trains, train.train, Reason::none);
    } else if (fragment.state == Fragment::State::gone) {
      add_train(report.trains, train.train, fragment.why_gone);
    }
  }
  report.read_through = digitizer_.read_through();
  report.overloaded = overloaded();
  report.stalled = digitizer_.stalled();
}

bool Frontend::overloaded() {
  return digitizer_.shedding() ||
         (dispatcher_.pressed() && host_.now() - buffer_.last_overflow() < config_.detector.buffer);
}

}  // namespace trainline

#include "storage/rebuilder.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/transfer/bundle.h"

namespace trainline {
namespace {

constexpr std::size_t kMostJobs = 4096;
constexpr unsigned kTrainsAtOnce = 16;  // Or more, in a large hall.
constexpr unsigned kIdleHelpers = 8;    // So many are left out beside the beam.
constexpr Duration kFastPeriod = 10ms;
constexpr Duration kWorkUnderWay = 4s;
constexpr Duration kKeepReadyFor = 10s;
constexpr Duration kLongestJob = 60s;  // Its askers are then left to give up.

bool includes(const std::vector<Part>& parts, const std::vector<Part>& wanted) {
  return std::ranges::all_of(wanted, [&](Part it) { return std::ranges::count(parts, it) != 0; });
}

// Rebuilding any part yields every module that has no copy. The parity that has none is made too,
// or the node that is to keep it would have the train read again.
std::vector<Part> with_missing_parts(std::vector<Part> parts, const Survey& survey,
                                     const Verdict& verdict) {
  const Copies copies = survey.copies_of(verdict);
  const auto add = [&](Part part) {
    if (!copies.contains(part) && !includes(parts, {part})) parts.push_back(part);
  };
  for (const unsigned module : verdict.present().members()) add(module_part(module));
  for (unsigned row = 0; row < verdict.layout.parity.size(); ++row) add(parity_part(row));
  return parts;
}

}  // namespace

void Rebuilder::obtain(const std::shared_ptr<Survey>& survey, const Verdict& verdict,
                       const std::vector<Part>& wanted, const Done& done,
                       const IsNeeded& is_needed) {
  if (const unsigned size = bundle_size(survey->range, verdict); size != 0) {
    Bundle& bundle = bundles_[survey->range];
    bundle.size = size;
    bundle.waiting.emplace_back([=, this] {
      const auto ended = [=, this](std::optional<RangeReader::Pieces> got) {
        if (--bundles_.at(survey->range).under_way == 0) host_.tick_within(0s);
        done(std::move(got));
      };
      is_needed() ? reader_.gather(survey, verdict, wanted, ended) : ended(std::nullopt);
    });
    return host_.tick_within(0s);
  }
  const Done counted = [this, done](std::optional<RangeReader::Pieces> got) {
    if (got) obtained_at_.push_back(host_.now());
    if (obtained_at_.size() / 2 >= kTrainsAtOnce) obtained_at_.pop_front();
    done(std::move(got));
  };
  reader_.copy_parts(survey, verdict, wanted, [=, this](std::optional<RangeReader::Pieces> got) {
    if (got || !is_needed()) return counted(std::move(got));
    delegate(survey, verdict, wanted, counted, is_needed);
  });
}

unsigned Rebuilder::bundle_size(RangeKey range, const Verdict& verdict) const {
  const Run* run = catalog_.find(range.run);
  if (run == nullptr || run->settings.beat.period >= kFastPeriod ||
      std::ranges::max(verdict.pieces).size > kLargestBundledPiece) {
    return 0;
  }
  // Two passes may be at work, beside the rebuilds for other nodes.
  const std::uint64_t fit = memory_limit_ / 4 / std::max<std::uint64_t>(1, stored_bytes(verdict));
  return std::clamp<std::uint64_t>(fit, 1, kMostBundledPieces);
}

// A range's next bundle waits for the end of its last, and grows meanwhile.
void Rebuilder::send_bundles() {
  std::erase_if(bundles_, [](const auto& entry) {
    return entry.second.under_way == 0 && entry.second.waiting.empty();
  });
  for (Bundle& bundle : bundles_ | std::views::values) {
    if (bundle.under_way != 0) continue;
    bundle.under_way = bundle.waiting.size();
    reader_.bundle([asks = std::exchange(bundle.waiting, {})] {
      for (const auto& ask : asks) ask();
    });
  }
}

unsigned Rebuilder::helpers_for(RangeKey range) const {
  const Placement* placement = catalog_.placement(range);
  return placement == nullptr ? 0 : placement->nodes.size();
}

// With only one for each helper, a third of them would be waiting for their next.
unsigned Rebuilder::most_trains(RangeKey range) const {
  return std::max(kTrainsAtOnce, 2 * helpers_for(range));
}

// Two passes may be at work.
unsigned Rebuilder::trains_beside_beam(RangeKey range) const {
  if (const auto bundle = bundles_.find(range); bundle != bundles_.end())
    return bundle->second.size;
  const auto recent = std::ranges::lower_bound(obtained_at_, host_.now() - kWorkUnderWay);
  const unsigned helpers = helpers_for(range);
  return std::max(std::min<unsigned>(kTrainsAtOnce, 1 + (obtained_at_.end() - recent) / 2),
                  helpers - std::min(helpers, kIdleHelpers));
}

void Rebuilder::delegate(const std::shared_ptr<Survey>& survey, const Verdict& verdict,
                         const std::vector<Part>& wanted, const Done& done,
                         const IsNeeded& is_needed) {
  const Copies copies = survey->copies_of(verdict);
  if (!can_rebuild(verdict.present(), copies)) return done(std::nullopt);
  const auto do_it_here = [=, this] {
    accept(survey, verdict, {.from = host_.self(), .wanted = wanted, .done = done});
  };
  RebuildRequest request{.range = survey->range, .verdict = verdict, .wanted = wanted};
  StorageSet holders;
  for (const auto& [part, nodes] : copies) {
    request.sources.push_back(survey->pieces.at(verdict.key(survey->range, part)));
    holders = holders | nodes;
  }
  // Every asker picks the same node for a train, so they share one rebuild.
  const std::vector<unsigned> helpers = (holders & reader_.responsive()).members();
  if (helpers.size() < 2) return do_it_here();
  const unsigned helper = helpers[raw(verdict.train) % helpers.size()];
  if (helper == host_.self().index) return do_it_here();

  reader_.order(helper, std::move(request), [=, this](const std::shared_ptr<Survey>& rebuilt) {
    reader_.copy_parts(rebuilt, verdict, wanted, [=](std::optional<RangeReader::Pieces> got) {
      if (got || !is_needed()) return done(std::move(got));
      do_it_here();
    });
  });
}

std::optional<Piece> Rebuilder::take(const PieceKey& key) {
  const auto ready = ready_.extract(key);
  if (ready.empty()) return std::nullopt;
  ready_bytes_ -= ready.mapped().piece.bytes.size();
  return ready.mapped().piece;
}

bool Rebuilder::on_message(NodeId from, const Message& message) {
  const auto* request = std::get_if<RebuildRequest>(&message);
  if (request == nullptr) return false;
  Order order{from, request->token, request->wanted, {}};
  if (from.role == Role::storage && request->verdict.has(request->wanted)) {
    const auto survey = std::make_shared<Survey>(Survey{.range = request->range});
    for (const Holding& source : request->sources) survey->pieces[source.info.key] = source;
    accept(survey, request->verdict, std::move(order));
  } else {
    fail(order);
  }
  return true;
}

void Rebuilder::on_link(NodeId peer, bool up) {
  if (up) return;
  for (Job& job : jobs_) {
    std::erase_if(job.orders, [&](const Order& order) { return order.from == peer; });
  }
  jobs_.remove_if([](const Job& job) { return !job.started && job.orders.empty(); });
}

void Rebuilder::on_tick() {
  send_bundles();
  const Instant now = host_.now();
  if (now - reassured_ < Surveyor::kReassureEvery) return;
  reassured_ = now;
  for (const Job& job : jobs_) {
    for (const Order& order : job.orders) {
      if (order.done || now - job.queued > kLongestJob) continue;
      host_.send(order.from, HoldingsReply{.token = order.token, .pending = true});
    }
  }
  for (auto next = ready_.begin(); next != ready_.end();) {
    const auto& [key, ready] = *next++;
    if (now - ready.made > kKeepReadyFor) take(PieceKey(key));
  }
}

std::uint64_t Rebuilder::placement_of(RangeKey range) const {
  const Placement* placement = catalog_.placement(range);
  return placement == nullptr ? 0 : placement->version;
}

void Rebuilder::drop_outdated() {
  std::list<Job> dropped;
  for (auto next = jobs_.begin(); next != jobs_.end();) {
    const auto job = next++;
    if (job->placement == 0 || job->placement == placement_of(job->survey->range)) continue;
    if (job->started && !reader_.cancel(&*job)) continue;
    if (job->started) working_bytes_ -= stored_bytes(job->verdict);
    dropped.splice(dropped.end(), jobs_, job);
  }
  for (const Job& job : dropped) {
    for (const Order& order : job.orders) fail(order);
  }
  if (!dropped.empty()) start_jobs();
}

void Rebuilder::accept(std::shared_ptr<Survey> survey, const Verdict& verdict, Order order) {
  if (deliver(order, survey->range, verdict)) return;
  const auto same = std::ranges::find_if(jobs_, [&](const Job& job) {
    return job.verdict.key(job.survey->range, {}) == verdict.key(survey->range, {}) &&
           includes(job.parts, order.wanted);
  });
  if (same != jobs_.end()) return same->orders.push_back(std::move(order));
  if (jobs_.size() >= kMostJobs) return fail(order);
  std::vector<Part> parts = with_missing_parts(order.wanted, *survey, verdict);
  const std::uint64_t placement = placement_of(survey->range);
  jobs_.push_back({std::move(survey),
                   verdict,
                   std::move(parts),
                   {std::move(order)},
                   host_.now(),
                   /*started=*/false,
                   placement});
  start_jobs();
}

// The newest run goes first, since it may be waiting for its seal. A gathering may end at once and
// change the list, so each job is looked for afresh.
void Rebuilder::start_jobs() {
  for (;;) {
    const auto job = std::ranges::max_element(
        jobs_, {}, [](const Job& it) { return std::pair(!it.started, it.survey->range.run); });
    if (job == jobs_.end() || job->started) return;
    const std::uint64_t bytes = stored_bytes(job->verdict);
    if (working_bytes_ != 0 && working_bytes_ + bytes > memory_limit_ / 4 * 3) return;
    working_bytes_ += bytes;
    job->started = true;
    reader_.gather(
        job->survey, job->verdict, job->parts,
        [this, job](const auto& pieces) { finish(job, pieces); }, &*job);
  }
}

void Rebuilder::finish(std::list<Job>::iterator place,
                       const std::optional<RangeReader::Pieces>& pieces) {
  const Job job = std::move(*place);
  jobs_.erase(place);
  working_bytes_ -= stored_bytes(job.verdict);
  if (pieces) {
    while (ready_bytes_ > memory_limit_ / 4) drop_oldest();
    for (const Piece& piece : *pieces | std::views::values) {
      take(piece.info.key);
      ready_[piece.info.key] = {piece, host_.now()};
      ready_bytes_ += piece.bytes.size();
    }
  }
  for (const Order& order : job.orders) {
    if (!deliver(order, job.survey->range, job.verdict)) fail(order);
  }
  start_jobs();
}

bool Rebuilder::deliver(const Order& order, RangeKey range, const Verdict& verdict) {
  HoldingsReply reply{.token = order.token};
  for (const Part part : order.wanted) {
    const auto found = ready_.find(verdict.key(range, part));
    if (found == ready_.end()) return false;
    reply.pieces.push_back(found->second.piece.info);
  }
  if (order.done) {
    RangeReader::Pieces pieces;
    for (const PieceInfo& info : reply.pieces) pieces[info.key.part] = take(info.key).value();
    order.done(std::move(pieces));
  } else {
    host_.send(order.from, reply);
  }
  return true;
}

void Rebuilder::fail(const Order& order) {
  if (order.done) return order.done(std::nullopt);
  host_.send(order.from, HoldingsReply{.token = order.token});
}

void Rebuilder::drop_oldest() {
  const auto made = [](const auto& entry) { return entry.second.made; };
  take(PieceKey(std::ranges::min_element(ready_, {}, made)->first));
}

}  // namespace trainline

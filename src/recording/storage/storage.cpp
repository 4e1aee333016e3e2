#include "storage/storage.h"

#include "catalog/limping.h"
#include "storage/drain_count.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include "storage/retention.h"

namespace trainline {
namespace {

constexpr Duration kTick = 20ms;
constexpr Duration kBusyTick = 5ms;
constexpr Duration kStalledAfter = 3s;
constexpr Duration kMendedAfter = 1s;  // With no failure, if writes succeed again.
constexpr Duration kRefuseAfterFailure = 250ms;
constexpr Duration kWarnAfterFailure = 30s;
constexpr Duration kFailureRecursWithin = 12s;  // If it is what holds a repair pass up.
constexpr Duration kMeasureEvery = 500ms;
constexpr Duration kProbeEvery = 5s;
constexpr Duration kLongestProbe = 15s;  // It may have to wait for long reads.

std::size_t least_slice(const NetworkConfig& network) {
  return network.port_queue_bytes == 0 ? 128 << 10 : network.port_queue_bytes / 2;
}

// Other people's files can have the names of a range. It is enough that the last ones are sure.
std::vector<RangeKey> ranges_with_files(Shelf& shelf) {
  std::vector<RangeKey> ranges = shelf.ranges();
  while (!ranges.empty() && shelf.list(ranges.back(), /*audit=*/false).files.empty()) {
    ranges.pop_back();
  }
  return ranges;
}

}  // namespace

Storage::Storage(Host& host, const Config& config, LabelledShelf& disk)
    : host_(host),
      config_(config),
      disk_(disk),
      disks_(disk.disks()),
      shelf_(disk, host.self().index),
      mirror_(host, config.hall.control,
              {.on_command =
                   [this](const Command& command) {
                     ownership_.on_command(command);
                     const auto* set = std::get_if<SetTable>(&command);
                     if (set != nullptr && !is_on_trial(set->run)) store_.withdraw_trial();
                     guard_.on_command(command);
                     if (!must_check_everything_) reconciler_.on_command(command);
                   },
               .on_replaced =
                   [this] {
                     guard_.on_replaced();
                     review_everything();
                   },
               .report =
                   [this](Report& report) {
                     follow_disks();
                     report.storage.free_bytes = free_bytes_;
                     report.storage.room_bytes = room_.likely_for_trains();
                     report.storage.pace = meter_.pace();
                     report.storage.full = room_.is_full();
                     report.storage.device = disks_.has_none || is_unreadable_ ? 0 : device_;
                     report.stalled = stalled();
                     report.storage.failing = is_failing();
                     report.storage.wrong_folder = ownership_.is_wrong_folder() ||
                                                   guard_.is_written_off() || disks_.has_none ||
                                                   is_unreadable_;
                     report.storage.blocked = reconciler_.blocked();
                     report.storage.lacking_constants = reconciler_.lacking_constants();
                     report.storage.is_checking_constants =
                         must_check_everything_ || reconciler_.is_checking_constants();
                     report.duty = duty();
                     report.position = guard_.position();
                     report.storage.folder = folder_state();
                     report.storage.promised = guard_.copy().promised();
                     report.storage.copied = guard_.copy().on_disk().watermark();
                     report.storage.copied_change = guard_.copy().copied_change();
                     report.storage.has_builders = std::ranges::any_of(
                         senders_, [](NodeId it) { return it.role == Role::builder; });
                   },
               .on_entry = [this](std::string_view entry) { guard_.on_entry(entry); },
               .furthest = [this]() -> const Catalog& { return guard_.copy().furthest(); }}),
      guard_(host, mirror_, disk, shelf_),
      ownership_(host, mirror_, guard_, disk, shelf_,
                 {.is_busy = [this] { return reconciler_.is_working(); },
                  .on_changed =
                      [this] {
                        doubt_disks();
                        // So that no run starts once `status` has told of it.
                        if (ownership_.is_somebody_elses()) mirror_.send_report();
                      }}),
      receiver_(host, config.network, config.hall.storage_memory_bytes),
      reader_(host, receiver_, config.hall.storage),
      room_(config, host.self()),
      store_(host, shelf_, std::bind_front(&Storage::ration, this),
             [this](RangeKey range) {
               const Placement* placement = catalog().placement(range);
               return placement != nullptr && placement->sealed;
             }),
      spare_(host, least_slice(config.network), [this] { return store_.unwritten_bytes() != 0; }),
      rebuilder_(host, mirror_.catalog(), reader_, config.hall.storage_memory_bytes / 2),
      reconciler_(host, config, mirror_, guard_, shelf_, store_, reader_, borrower_, rebuilder_,
                  spare_),
      server_(
          host, mirror_.catalog(), shelf_, rebuilder_, spare_,
          [this](RangeKey range) { reconciler_.suspect(range); },
          [this](RunId run) { return guard_.has_forgotten(run); }),
      salvage_(
          host, reader_, rebuilder_, store_, [this](const PieceKey& key) { return may_store(key); },
          [this](const PieceKey& key) { on_stored(key); }) {
  receiver_.set_handler(
      Role::builder,
      borrower_.handler(
          {.wanted = [this](NodeId /*from*/, const PieceKey& key) { return wants(key); },
           .ended =
               [this](NodeId from, const PieceKey& key, std::optional<Piece> piece) {
                 piece ? take(from, std::move(*piece)) : store_.withdraw(key);
               }}));
  receiver_.set_handler(Role::frontend, borrower_.handler({}));
  receiver_.set_handler(Role::client,
                        {.wanted =
                             [this](NodeId /*from*/, const PieceKey& key) {
                               return is_track(key.range.run) ? wants(key) : wants_import(key);
                             },
                         .ended =
                             [this](NodeId from, const PieceKey& key, std::optional<Piece> piece) {
                               if (is_track(key.range.run)) {
                                 piece ? take(from, std::move(*piece)) : store_.withdraw(key);
                               } else if (piece) {
                                 take_import(from, std::move(*piece));
                               }
                             }});
}

void Storage::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (const auto* beat = std::get_if<ControlBeat>(&message); beat && from.role == Role::control) {
    reconciler_.on_beat(*beat);
  }
  if (mirror_.on_message(from, message, payload)) return;
  host_.tick_within(kTick);
  if (const auto* ask = std::get_if<CopyRequest>(&message)) return guard_.on_request(from, *ask);
  if (const auto* ask = std::get_if<PromiseRequest>(&message)) return guard_.on_request(*ask);
  if (reader_.on_message(from, message) || receiver_.on_message(from, message, payload) ||
      rebuilder_.on_message(from, message) || reconciler_.on_message(from, message) ||
      salvage_.on_message(from, message)) {
    return;
  }
  server_.on_message(from, message);
}

void Storage::on_link(NodeId peer, bool up) {
  mirror_.on_link(peer, up);
  receiver_.on_link(peer, up);
  reader_.on_link(peer, up);
  rebuilder_.on_link(peer, up);
  reconciler_.on_link(peer, up);
  server_.on_link(peer, up);
  if (peer.role != Role::builder && peer.role != Role::client) return;
  senders_.erase(peer);
  if (!up) return;
  senders_.insert(peer);
  if (is_draining()) host_.send(peer, Drain{});
  if (told_full_) host_.send(peer, StorageFull{});
}

// A node that is told so as it starts may have been called drained in its last life.
void Storage::set_draining(bool draining) {
  using enum Departure;
  const Departure first_step = may_act() ? standing_in : closed;
  reconciler_.set_departure(draining ? first_step : none);
  must_check_everything_ = true;
  ranges_left_.reset();
  has_handed_over_ = false;
  for (const NodeId sender : senders_) host_.send(sender, Drain{draining});
}

// Under beam it does not rest for long, so that it notices when it has been paused.
Duration Storage::on_tick() {
  meter_.sample(host_.wall(), slept_, {receiver_.take_busy_time(), receiver_.received_bytes()},
                {store_.unwritten_bytes() != 0 ? Duration::max() : 0ns, store_.written_bytes(),
                 store_.unwritten_bytes()});
  slept_ = std::min(tick(), spare_.beam_is_on() ? kTick : Duration::max());
  return slept_;
}

Duration Storage::tick() {
  measure_room();
  probe_disk();
  tell_senders_of_room();
  mirror_.on_tick();
  spare_.note_open_runs(!catalog().open_runs_and_tracks().empty());
  guard_.on_tick(ownership_.standing() == Standing::own);
  ownership_.on_tick();
  receiver_.on_tick();
  reader_.on_tick();
  borrower_.on_tick();
  rebuilder_.drop_outdated();
  rebuilder_.on_tick();
  server_.on_tick();
  if (!may_act()) {
    reconciler_.wind_down();
    must_check_everything_ = true;
    return kTick;
  }
  if (std::exchange(must_check_everything_, false)) {
    reconciler_.check_everything();
  }
  for (const RangeKey range : disk_.take_ranges_to_move()) reconciler_.suspect(range);
  reconciler_.advance();
  if (reconciler_.is_working()) return kBusyTick;
  if (!receiver_.is_idle() || !rebuilder_.is_idle() || !server_.is_idle()) return kTick;
  return std::min(mirror_.rest(), std::max(reconciler_.rest(), kTick));
}

void Storage::describe(nlohmann::json& status) {
  std::vector<std::string> warnings = ownership_.warnings();
  std::ranges::move(reconciler_.warnings(), std::back_inserter(warnings));
  if (guard_.is_written_off() && !ownership_.is_somebody_elses()) {
    warnings.push_back(fmt::format(
        "its folder was written off by `trainline recover --without`, so it is read but never "
        "changed. `trainline salvage` gives its trains. {}",
        may_have_last_copies(catalog(), host_.self().index)
            ? "Keep it as it is: it may have the last copies of trains"
            : "To use this node again, give it an empty folder"));
  } else if (guard_.alarmed() && !ownership_.is_somebody_elses()) {
    warnings.emplace_back(
        "the control nodes have lost their data or gone back in time, so this node stores and "
        "deletes nothing");
  }
  if (has_failed_within(kWarnAfterFailure)) {
    warnings.push_back("its disk failed: " + store_.last_failure());
  }
  follow_disks();
  if (disks_.has_none) {
    warnings.emplace_back("none of its disks can be used, so it stores nothing");
  } else if (room_.is_full()) {
    warnings.emplace_back("its disk is full, so it takes no new trains");
  }
  if (!disks_.warning.empty()) warnings.push_back(disks_.warning);
  status["disks"] = nlohmann::json::array();
  for (const DisksReport::Disk& disk : disks_.disks) {
    if (!disk.warning.empty()) warnings.push_back(disk.warning);
    status["disks"].push_back({{"path", disk.path},
                               {"state", disk.state},
                               {"ok", disk.state == "ok"},
                               {"in_use", disk.in_use},
                               {"free_bytes", disk.free_bytes},
                               {"written_bytes", disk.written_bytes}});
    if (disk.owner) status["disks"].back()["owner"] = node_name(storage_node(*disk.owner));
  }
  if (const std::string& failure = guard_.copy().failure(); !failure.empty()) {
    warnings.push_back("it cannot keep its copy of the catalog: " + failure);
  }
  if (disk_hangs()) warnings.emplace_back("its disk does not finish its reads or writes");
  const std::optional<Limp> limping = limp();
  if (limping) {
    warnings.push_back(fmt::format("it cannot take its share, because of a {}, so others take more",
                                   limp_name(*limping)));
  }
  // Until its folder has a copy of the catalog, it would pass for a blank one after a power cut.
  const bool is_witness = guard_.copy().exists() || !guard_.copy().failure().empty();
  // Like a full one, a node that waits only for a disk of its own is a witness, and serves.
  const bool awaits_disk =
      disks_.has_none && !is_unreadable_ &&
      std::ranges::any_of(disks_.disks, [](const auto& it) { return it.in_use && it.owner; });
  status.update({{"ready", ((may_act() && is_witness) || guard_.is_written_off() ||
                            ownership_.is_somebody_elses()) &&
                               free_bytes_ + device_ != 0},
                 {"stalled", stalled() && !awaits_disk},
                 {"slow_link", limping == Limp::link},
                 {"slow_disk", limping == Limp::disk},
                 {"pausing", limping == Limp::pauses},
                 {"wrong_folder", ownership_.is_wrong_folder()},
                 {"written_off", guard_.is_written_off()},
                 {"catalog_changes", guard_.copy().furthest().changes()},
                 {"warnings", warnings},
                 {"free_bytes", free_bytes_},
                 {"room_bytes", std::min(free_bytes_, room_.for_trains())},
                 {"reserved_bytes", receiver_.reserved_bytes()},
                 {"granted_bytes", receiver_.bytes_in_flight()},
                 {"disk_busy_s", meter_.disk_busy_s()},
                 {"write_backlog_s", to_seconds(store_.backlog())},
                 {"written_bytes", store_.written_bytes()},
                 {"repaired_bytes", reconciler_.repaired_bytes()},
                 {"scrubbed_bytes", reconciler_.scrubbed_bytes()},
                 {"exposed_runs", reconciler_.exposed_runs(must_check_everything_)},
                 {"ranges_on_shared_disks", disks_.shared_ranges},
                 {"ranges_to_check",
                  reconciler_.ranges_to_check() + (may_act() ? disks_.ranges_to_move : 0)}});
  if (const std::optional<DiskLabel>& label = ownership_.label()) {
    status["folder"] = {{"hall", in_hex(label->hall)},
                        {"node", node_name(storage_node(label->node))},
                        {"disk", in_hex(label->disk)}};
  }
  status["unlisted"] = nlohmann::json::array();
  for (const auto& [run, total] : reconciler_.unlisted().totals()) {
    status["unlisted"].push_back(
        {{"run", run_number(run)}, {"trains", total.trains}, {"bytes", total.bytes}});
  }
  if (const auto left = ranges_to_hand_over()) {
    status.update({{"ranges_to_hand_over", *left}, {"drained", *left == 0}});
    if (*left == 0 && !ownership_.say_unrecognised().empty()) {
      status.update({{"drained", false}, {"drain_leftover", ownership_.say_unrecognised()}});
    }
    if (has_failed_within(kFailureRecursWithin)) status["drain_failure"] = store_.last_failure();
  }
}

bool Storage::wants(const PieceKey& key) { return !room_.is_full() && may_store(key); }

// A node that starts while the control nodes are down cannot check the catalog, but goes on taking
// the pieces of a run that it was recording.
bool Storage::may_store(const PieceKey& key) {
  return is_of_train(key.part) && !is_closed() && ownership_.has_place_for(key) &&
         !guard_.alarmed() && (guard_.trusted() || guard_.goes_by_peers()) &&
         store_.since_failure() > kRefuseAfterFailure &&
         (key.attempt == kTrialAttempt ? is_on_trial(key.range.run) : is_open_for(key));
}

bool Storage::is_open_for(const PieceKey& key) {
  const CatalogCopy& copy = guard_.copy();
  const bool can_note_the_run =
      copy.has_start_of(key.range.run) || (copy.failure().empty() && !copy.is_ahead());
  return can_note_the_run && !is_surely_closed(mirror_.catalog(), key);
}

void Storage::take(NodeId builder, Piece piece) {
  const PieceKey key = piece.info.key;
  if (!wants(key)) {
    host_.send(builder, PieceAck{key, false});
    return;
  }
  spare_.note_beam(piece.bytes.size());
  store_.store(std::move(piece), [this, builder, key](bool fsynced) {
    // If every copy of the catalog lost the run's start, nothing could decide its trains again.
    guard_.copy().await_start_of(key.range.run, [this, builder, key, fsynced] {
      host_.send(builder, PieceAck{key, fsynced});
    });
    on_stored(key);
    server_.resume();
  });
}

bool Storage::wants_import(const PieceKey& key) const {
  const Run* run = mirror_.catalog().find(key.range.run);
  return run != nullptr && run->settings.imported && !run->deleted &&
         key.part.index < run->constants.size() && key == constants_key(run->id, key.part.index) &&
         may_act() && !is_closed() && ownership_.has_place_for(key) && !room_.is_full();
}

void Storage::take_import(NodeId client, Piece piece) {
  const PieceKey key = piece.info.key;
  if (!wants_import(key) ||
      piece.info.digest !=
          mirror_.catalog().find(key.range.run)->constants[key.part.index].digest) {
    host_.send(client, PieceAck{key, false});
    return;
  }
  store_.store(std::move(piece), [this, client, key](bool fsynced) {
    host_.send(client, PieceAck{key, fsynced});
    reconciler_.suspect(key.range);  // In case the run has been deleted meanwhile.
  });
}

// The range's repair pass may have come and gone while the piece was on its way.
void Storage::on_stored(const PieceKey& key) {
  if (is_surely_closed(mirror_.catalog(), key)) reconciler_.suspect(key.range);
}

void Storage::doubt_disks() {
  must_check_everything_ = true;
  reconciler_.doubt_disks();
}

void Storage::review_everything() {
  ownership_.on_replaced();
  doubt_disks();  // Another catalog may expect other pieces here.
}

FolderState Storage::folder_state() const {
  FolderState report = guard_.folder_state();
  report.highest_run = ownership_.is_somebody_elses()
                           ? RunId{}
                           : std::max(report.highest_run, ownership_.highest_run());
  report.is_checked = may_act();
  report.lacks_until = std::max(report.lacks_until, disks_.lacks_until);
  return report;
}

bool Storage::may_act() const { return guard_.trusted() && ownership_.standing() == Standing::own; }

bool Storage::ration(const PieceInfo& piece) {
  const RoomUse use = use_of(catalog(), piece.key, salvage_.is_at_work_on(piece.key));
  if (!is_yielding(use)) return room_.take(use, piece.digest.size);
  return room_.take(
      use, piece.digest.size,
      forecast_of(config_, catalog(), host_.self().index, reader_.responsive().size()));
}

void Storage::tell_senders_of_room() {
  if (room_.is_full()) full_at_ = host_.now();
  if (told_full_ == room_.is_full()) return;
  told_full_ = room_.is_full();
  for (const NodeId sender : senders_) host_.send(sender, StorageFull{told_full_});
}

// The passes find what a disk that has gone had, and the spare copies on one that has returned.
void Storage::follow_disks() {
  const std::uint64_t before = disks_.changes;
  disks_ = disk_.disks();
  if (disks_.changes == before) return;
  guard_.on_disks_changed();
  ownership_.on_disks_changed();
  doubt_disks();
  if (measured_) measured_ = Instant{};
  host_.tick_within({});
}

// An idle node would not otherwise learn that its disk has died, or that it works again.
void Storage::probe_disk() {
  const bool in_doubt = is_unreadable_ || store_.since_failure() < kStalledAfter;
  if (!probed_ || host_.now() - *probed_ < (in_doubt ? kMeasureEvery : kProbeEvery)) return;
  probed_.reset();
  probe_began_ = host_.now();
  host_.offload(
      Host::Pool::read, [disk = &disk_] { disk->probe(); },
      [this](const std::exception_ptr& error) {
        probed_ = host_.now();
        if (error) store_.note_failure(error);
        if (is_unreadable_ && !error) doubt_disks();
        is_unreadable_ = error != nullptr;
      });
}

void Storage::measure_room() {
  if (!measured_ || host_.now() - *measured_ < kMeasureEvery) return;
  follow_disks();
  measured_.reset();
  const auto room = std::make_shared<std::pair<std::uint64_t, std::uint64_t>>();
  const auto ranges = std::make_shared<std::optional<std::vector<RangeKey>>>();
  host_.offload(
      Host::Pool::source,
      [room, ranges, shelf = &shelf_, draining = is_draining() && may_act()] {
        *room = {shelf->free_bytes(), shelf->device()};
        if (draining) *ranges = ranges_with_files(*shelf);
      },
      [this, room, ranges, had_none = disks_.has_none,
       spent = room_.spent() - store_.unwritten_bytes()](const std::exception_ptr& error) {
        measured_ = host_.now();
        // Disks that are out of use are not full, and must not end a run.
        const bool is_void = had_none || disk_.disks().has_none;
        if (error) store_.note_failure(error);
        if (!error && !is_void) room_.measured(room->first, spent);
        std::tie(free_bytes_, device_) = *room;
        ranges_left_.reset();
        if (*ranges && is_draining() && may_act()) follow_drain(**ranges);
      });
}

// An empty shelf counts only if the node had closed before it looked, so that it stays empty.
void Storage::follow_drain(const std::vector<RangeKey>& on_shelf) {
  const unsigned self = host_.self().index;
  const std::size_t left = std::ranges::count_if(on_shelf, [this](RangeKey range) {
    return !reconciler_.unlisted().is_all_of(range) && !is_never_placed(catalog(), range);
  });
  if (left == 0 && is_closed()) {
    ranges_left_ = has_handed_over_ ? 0 : ranges_relying_on(catalog(), self);
    has_handed_over_ = ranges_left_ == 0;
  } else if (left != 0) {
    ranges_left_ = left;
    has_handed_over_ = false;
    if (ranges_held(catalog(), self) != 0) {
      reconciler_.set_departure(Departure::standing_in);
    }
  } else if (store_.unwritten_bytes() == 0 && !reconciler_.is_working()) {
    reconciler_.set_departure(Departure::closed);
    measured_ = Instant{};
  }
}

// A range leaves the shelf only once others have promised to keep all of it.
std::optional<std::size_t> Storage::ranges_to_hand_over() const {
  return is_draining() && may_act() ? ranges_left_ : std::nullopt;
}

Duty Storage::duty() const {
  if (!is_draining()) return Duty::serving;
  return ranges_to_hand_over() == 0 ? Duty::drained : Duty::draining;
}

bool Storage::is_on_trial(RunId id) const {
  const Run* run = mirror_.catalog().find(id);
  return run != nullptr && !run->all_decided() && !run->tables.empty() &&
         run->tables.back().trial_turns.contains(host_.self().index);
}

std::optional<Limp> Storage::limp() const {
  const auto all = limping_nodes(mirror_.catalog(), host_.wall());
  const auto own = all.find(host_.self().index);
  return own == all.end() ? std::nullopt : std::optional(own->second);
}

// After a run's last train, a repair may hang in a read, and the mark is then the only write.
// Between runs there is only the probe.
bool Storage::disk_hangs() const {
  return std::max(store_.standstill(), guard_.backlog()) > kStalledAfter ||
         (!probed_ && host_.now() - probe_began_ > kLongestProbe);
}

// Writes to a full disk fail too, but the node still serves and deletes, and keeps its placements.
bool Storage::has_failed_within(Duration span) const {
  return store_.since_failure() < std::min(span, host_.now() - full_at_) && !room_.is_full();
}

bool Storage::is_failing() const {
  return guard_.alarmed() || ownership_.is_somebody_elses() || disks_.has_none || is_unreadable_ ||
         disk_hangs() || has_failed_within(kMendedAfter);
}

bool Storage::stalled() const {
  return is_failing() || (!store_.has_written_since_failure() && has_failed_within(kStalledAfter));
}

}  // namespace trainline

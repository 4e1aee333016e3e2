#include "sources/packet_sorter.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <ranges>
#include <utility>

#include "sources/train_numbering.h"

namespace trainline {
namespace {

using jungfrau::Header;

constexpr Duration kSenderGoneAfter = 5s;
constexpr std::size_t kMostClosed = 64;
constexpr std::size_t kSpareOpenTrains = 8;

// Trains wait behind one that lacks a packet, and more do if the detector is faster than
// configured. Each new ID is looked for among them all.
std::size_t most_open(const DetectorConfig& detector) {
  constexpr std::size_t kQuickToSearch = 256;
  return std::clamp(kQuickToSearch, detector.slots(), detector.most_slots()) + kSpareOpenTrains;
}

}  // namespace

PacketSorter::PacketSorter(const DetectorConfig& detector, unsigned module, Sink sink)
    : detector_(detector),
      packets_per_port_(jungfrau::packets_per_frame(detector.shape) / detector.udp.ports()),
      sink_(std::move(sink)),
      cabling_(detector, module),
      cutter_(detector_, std::bind_front(&PacketSorter::sort, this)),
      length_(detector.shape.frames) {}

void PacketSorter::add(std::span<const std::byte> datagram, unsigned port, Instant arrived) {
  ++counts_.received;
  Header header;
  if (datagram.size() == jungfrau::kPacketBytes) {
    std::memcpy(static_cast<void*>(&header), datagram.data(), sizeof header);
  }
  if (datagram.size() != jungfrau::kPacketBytes || !header.is_jungfrau() ||
      port >= detector_.udp.ports()) {
    ++counts_.foreign;
    reject_ = {datagram.size(), header, arrived};
    return;
  }
  if (runs_.empty() && arrived - heard_ > kSenderGoneAfter + detector_.beat.period) {
    cabling_.forget_sender();
  }
  if (!cabling_.accepts(header, port)) return add_stranger(header, port, arrived);
  drops_.note_packet(port, header.frame);
  if (header.frame == 1 && arrived - heard_ > kMostReordering && !closed_.empty() &&
      closed_.back().frames.first > 1) {
    acquisition_began_ = arrived;
  }
  if (counts_frames() && !lacks_timestamps(header)) {
    heard_ = arrived;
    return cutter_.add(header, {datagram, port, arrived});
  }
  cutter_.forget_packets();
  const std::optional<TrainId> id =
      counts_frames() ? std::nullopt : facility_id_of(header, detector_.udp.train_id);
  if (!id) {
    ++counts_.without_id;
    reject_ = {datagram.size(), header, arrived};
    return;
  }
  heard_ = arrived;
  sort({datagram, port, arrived}, {id});
}

// A clock may begin at 0, but it does not stay there for more than a train.
bool PacketSorter::lacks_timestamps(const Header& header) {
  if (header.time != 0 || detector_.trust_frame_counter) {
    unstamped_from_.reset();
    return false;
  }
  const std::uint64_t from = std::min(unstamped_from_.value_or(header.frame), header.frame);
  unstamped_from_ = from;
  return header.frame - from >= detector_.shape.frames;
}

void PacketSorter::sort(const BurstCutter::Packet& packet, const BurstCutter::Cut& cut) {
  const auto [datagram, port, arrived] = packet;
  if (!cut.id) {
    ++counts_.surplus;
    return;
  }
  Header header;
  std::memcpy(static_cast<void*>(&header), datagram.data(), sizeof header);
  if (add_to_closed(*cut.id, header, port, arrived)) return;

  Open& train = open(*cut.id, header, port, arrived);
  Burst& burst = train.burst;
  burst.misfit = std::max(burst.misfit, cut.misfit);
  burst.is_astray |= cut.is_astray;
  if (port == 0) follow_numbering(train, header.packet);
  const std::optional<unsigned> place = note(burst, header, port, arrived);
  if (!place) {
    ++(burst.exceeds() ? counts_.surplus : counts_.foreign);
    return;
  }
  const auto [entry, is_new] = train.frames.try_emplace(header.frame);
  Frame& frame = entry->second;
  if (is_new) {
    frame = {std::vector<const std::byte*>(jungfrau::packets_per_frame(detector_.shape)),
             header.cell(), header.mode(), header.time};
  }
  const std::byte* pixels = datagram.data() + sizeof header;
  const std::byte*& known = frame.packets[*place];
  burst.contradictory |= frame.cell != header.cell() || frame.mode.code() != header.mode().code();
  if (known != nullptr) {
    ++counts_.repeated;
    burst.contradictory |= std::memcmp(known, pixels, jungfrau::kPixelBytes) != 0;
    return;
  }
  known = pixels;
  if (++burst.received == packets_of(burst)) close_ready(arrived);
}

void PacketSorter::close_ready(Instant now) {
  while (!open_.empty() && is_ready(open_.front().burst, now)) {
    Open train = std::move(open_.front());
    open_.pop_front();
    close(std::move(train));
  }
}

void PacketSorter::advance(Instant now) {
  cutter_.advance(now);
  close_ready(now);
  if (strangers_burst_ &&
      now - strangers_burst_->began > std::min(detector_.beat.period, detector_.buffer / 2)) {
    end_strangers_burst();
  }
}

void PacketSorter::forget_packets() {
  for (unsigned port = 0; port < detector_.udp.ports(); ++port) {
    drops_.note_drops_from(closed_.empty() ? 0 : closed_.back().frames.last, port, heard_);
  }
  open_.clear();
  cutter_.forget_packets();
  strangers_burst_.reset();
}

std::optional<Instant> PacketSorter::open_since() const {
  Instant since = cutter_.held_since();
  for (const Open& train : open_) since = std::min(since, train.burst.began);
  return since == Instant::max() ? std::nullopt : std::optional(since);
}

std::optional<ReadoutFault> PacketSorter::unusable(Instant now) const {
  const Duration period = detector_.beat.period;
  if (!reject_ || reject_->heard - heard_ < period / 2 || now - reject_->heard > 2 * period + 1s) {
    return std::nullopt;
  }
  const Header& header = reject_->header;
  std::string cause;
  if (reject_->bytes != jungfrau::kPacketBytes) {
    cause = fmt::format("sends packets of {} bytes, and a JUNGFRAU's have {}", reject_->bytes,
                        jungfrau::kPacketBytes);
  } else if (!header.is_jungfrau()) {
    cause = fmt::format("sends packets of type {} and version {}, and a JUNGFRAU's have 3 and 2",
                        header.detector_type, header.version);
  } else if (counts_frames()) {
    cause =
        "sends neither train IDs nor timestamps, so nothing shows which trigger a frame is of (to "
        "go by its frame numbers alone, set detector.trust_frame_counter = true)";
  } else {
    cause = why_no_facility_id(header);
  }
  return ReadoutFault{Reason::wrong_readout, cause};
}

// Its pixels are never used. But if it comes in the module's place, it tells which trains that
// costs, and why.
void PacketSorter::add_stranger(const Header& header, unsigned port, Instant now) {
  ++counts_.foreign;
  strangers_.at(port) = {header.sender(), now};
  const std::optional<TrainId> id = counts_frames()
                                        ? cutter_.guess_train(header.frame)
                                        : facility_id_of(header, detector_.udp.train_id);
  if (!id) {
    reject_ = {jungfrau::kPacketBytes, header, now};
    return;
  }
  if (strangers_burst_ && strangers_burst_->id != *id) end_strangers_burst();
  if (!strangers_burst_) strangers_burst_ = Burst{.id = *id, .length = length_, .began = now};
  ++strangers_burst_->placeless;
}

void PacketSorter::end_strangers_burst() {
  const Burst burst = std::exchange(strangers_burst_, std::nullopt).value_or(Burst{});
  // After a stall the ports are read in turns, so the second can repeat several IDs of the first.
  const bool is_repeat = std::ranges::any_of(closed_, [&](const Burst& it) {
    return it.id == burst.id &&
           (&it == &closed_.back() || burst.began - it.began < detector_.buffer);
  });
  if (heard_ > burst.began - detector_.beat.period / 4 || burst.placeless * 4 < packets_of(burst) ||
      is_repeat) {
    return;
  }
  open_.push_back({burst});
  while (!open_.empty()) {
    Open train = std::move(open_.front());
    open_.pop_front();
    close(std::move(train));
  }
}

// Frames that come with the same ID a trigger later are another burst: the timing system has
// repeated itself, or had given this ID to the last frames of the burst before. Sooner, they make
// the burst longer than a train.
bool PacketSorter::belongs(const Burst& burst, TrainId id, const Header& header,
                           Instant now) const {
  if (burst.id != id || burst.frames.size() == 0) return false;
  const bool has_only_owed = burst.frames.last == burst.owed_through;
  const std::uint64_t most = std::max<std::uint64_t>(burst.length, burst.frames.size());
  const std::uint64_t span = burst.frames.with(header.frame).size();
  if (span <= most && !(has_only_owed && header.frame > burst.owed_through)) return true;
  return span <= 2 * most && !burst.is_over(header, now, detector_.beat.period);
}

bool PacketSorter::add_to_closed(TrainId id, const Header& header, unsigned port, Instant now) {
  // Nearly every packet is of the newest open train.
  if (!open_.empty() && open_.back().burst.id == id &&
      header.frame >= open_.back().burst.frames.first) {
    return false;
  }
  const auto burst = std::ranges::find_if(closed_, [&](const Burst& it) {
    return belongs(it, id, header, now) && it.sender.can_have_sent(header, port) &&
           it.heard >= acquisition_began_ && now - it.heard < 2 * detector_.buffer;
  });
  if (burst == closed_.end()) return false;
  // If every burst has the same frame numbers, they do not tell a repeat from the next trigger.
  if (burst->stored && burst != closed_.begin() && std::prev(burst)->id != id &&
      std::prev(burst)->frames == burst->frames.with(header.frame)) {
    return false;
  }
  // Frames that are nearer to the beat than the stored ones may be the real trigger's.
  if (burst->stored && burst != closed_.begin() && header.frame > burst->frames.last) {
    const Duration period = detector_.beat.period;
    const auto off_beat = [&](std::uint64_t stamp) {
      return abs(jungfrau::time_of(stamp - std::prev(burst)->stamps.first) - period);
    };
    if (off_beat(header.time) + kMostReordering / 2 < off_beat(burst->stamps.first) &&
        off_beat(header.time) < period / 16) {
      return false;
    }
  }
  if (note(*burst, header, port, now)) {
    ++(burst->stored ? counts_.repeated : counts_.late);
  } else {
    ++(burst->exceeds() ? counts_.surplus : counts_.foreign);
  }
  return true;
}

PacketSorter::Open& PacketSorter::open(TrainId id, const Header& header, unsigned port,
                                       Instant now) {
  for (Open& train : open_ | std::views::reverse) {
    const Burst& burst = train.burst;
    if (belongs(burst, id, header, now) && burst.sender.can_have_sent(header, port)) {
      return train;
    }
  }
  if (open_.size() >= most_open(detector_)) {
    const auto smallest =
        std::ranges::min_element(open_, {}, [](const Open& it) { return it.burst.received; });
    counts_.foreign += smallest->burst.received;
    open_.erase(smallest);
  }
  const std::uint64_t most_overtaken =
      (kMostReordering / detector_.beat.period + 1) * detector_.beat.step;
  const auto earlier = std::find_if(open_.rbegin(), open_.rend(), [&](const Open& it) {
    return it.burst.id <= id || it.burst.id - id > most_overtaken ||
           it.burst.frames.first <= header.frame;
  });
  Burst burst{.id = id,
              .length = length_in_run(id).value_or(length_),
              .began = now,
              .first_packet = first_packet_};
  if (earlier != open_.rend() && !counts_frames()) {
    const Burst& before = earlier->burst;
    const std::uint64_t last = before.frames.first + before.length - 1;
    if (before.frames.last < header.frame && header.frame <= last) burst.owed_through = last;
  }
  return *open_.insert(earlier.base(), Open{burst});
}

// Returns the packet's place in its frame, if the train has one for it.
std::optional<unsigned> PacketSorter::note(Burst& burst, const Header& header, unsigned port,
                                           Instant now) const {
  const std::int64_t index = std::int64_t{header.packet} - (port == 0 ? burst.first_packet : 0);
  burst.began = std::min(burst.began, now);
  burst.heard = std::max(burst.heard, now);
  burst.stamps = burst.stamps.with(header.time);
  burst.has_several_cells |= burst.frames.size() != 0 && header.cell() != burst.first_cell;
  if (header.frame < burst.frames.first) burst.first_cell = header.cell();
  burst.sender.ports.at(port) = header.sender();
  const bool is_in_frame = index >= 0 && index < packets_per_port_;
  if (is_in_frame || burst.frames.size() == 0) burst.frames = burst.frames.with(header.frame);
  burst.packets.at(port) = burst.packets.at(port).with(header.packet);
  burst.overhangs |= index == -1 || index == packets_per_port_;
  if (is_in_frame && burst.frames.size() <= burst.length) {
    return port * packets_per_port_ + index;
  }
  ++burst.placeless;
  if (!is_in_frame) ++burst.outside;
  return std::nullopt;
}

// The oldest open burst has all its frames, but no header says that a frame is the last. Another
// burst must have the next one, or nothing more must come.
bool PacketSorter::has_ended(const Burst& burst, Instant now) const {
  // The cutter has seen to that, and a first frame would have shown any further rows.
  if (counts_frames() && burst.length > 1) return true;
  if (open_.size() > 1 && std::next(open_.begin())->burst.frames.first == burst.frames.last + 1) {
    return true;
  }
  const bool is_wary = closed_.empty() || closed_.back().exceeds();
  return now - burst.heard > std::max(kMostReordering, 3 * burst.duration() / burst.length) &&
         (!is_wary || now - burst.began > detector_.beat.period * 3 / 4);
}

// A burst that lacks packets and that no other has followed may only be slow, so it gets longer.
bool PacketSorter::is_ready(const Burst& burst, Instant now) const {
  const bool may_have_overtaken = !closed_.empty() &&
                                  burst.id > closed_.back().id + detector_.beat.step &&
                                  burst.frames.first > closed_.back().frames.last + 1;
  if (burst.received == packets_of(burst) && !burst.exceeds() && has_ended(burst, now) &&
      (!may_have_overtaken || now - burst.heard > kMostReordering)) {
    return true;
  }
  const Duration patience =
      open_.size() > 1 ? std::min(kMostReordering, detector_.buffer / 2) : detector_.buffer / 2;
  return now - burst.heard > patience || now - burst.began > detector_.buffer;
}

// A few stray packets with some other ID are not a train that has lost the rest.
bool PacketSorter::is_plausible(const Burst& burst) const {
  if (burst.frames.last == burst.owed_through && !open_.empty() &&
      open_.front().burst.id == burst.id) {
    return false;
  }
  const std::uint32_t packets = burst.received + burst.placeless;
  if (packets * 2 > packets_of(burst) || burst.frames.size() == 0) return true;
  if (closed_.empty()) return open_.empty() || packets * 2 > open_.front().burst.received;
  const Burst& last = closed_.back();
  if (packets * 2 > last.received + last.placeless) return true;
  // What a full socket kept is read all at once, so only the module's counter tells the time.
  if (burst.saw_drops && burst.id > last.id && burst.frames.first > last.frames.first) {
    const std::uint64_t trains = (burst.id - last.id) / detector_.beat.step;
    const std::uint64_t counted = (burst.frames.first - last.frames.first) / burst.length;
    if (trains == counted || trains == counted + 1) return true;
  }
  const std::uint64_t periods = (burst.began - last.began) / detector_.beat.period;
  return burst.id > last.id && (burst.id - last.id) / detector_.beat.step <= periods + 2;
}

std::optional<ReadoutFault> PacketSorter::fault_of(const Burst& burst) const {
  for (unsigned port = 0; port < detector_.udp.ports(); ++port) {
    const std::optional<Stranger>& stranger = strangers_.at(port);
    if (!burst.sender.ports.at(port) && stranger &&
        stranger->heard > burst.began - detector_.beat.period / 2) {
      return ReadoutFault{Reason::wrong_sender, cabling_.objection(stranger->sender, port)};
    }
  }
  if (burst.sender.has_swapped_ports()) {
    return ReadoutFault{Reason::wrong_sender, cabling_.objection_to_swapped_ports()};
  }
  const Burst* before = closed_.empty() ? nullptr : &closed_.back();
  const Burst* after = open_.empty() ? nullptr : &open_.front().burst;
  std::optional<ReadoutFault> fault = find_fault(detector_, burst, before, after);
  // After a longer burst, one that looks whole may only have lost its first frames or its last.
  if (!fault && before != nullptr && before->frames.size() > burst.length &&
      (burst.frames.first > before->frames.last + 1 ||
       (after != nullptr && after->frames.first > burst.frames.last + 1))) {
    fault = other_frame_count(detector_.shape, before->frames.size(), burst.length);
  }
  return fault;
}

std::uint32_t PacketSorter::packets_of(const Burst& burst) const {
  return jungfrau::packets_per_frame(detector_.shape) * burst.length;
}

// After a jump backwards two runs may have the same IDs, and they are then the newer run's.
std::optional<unsigned> PacketSorter::length_in_run(TrainId id) const {
  for (const Run& run : runs_ | std::views::reverse) {
    if (run.first <= id && id <= run.last) return run.frames;
  }
  return std::nullopt;
}

// Between runs, the detector may be set to another number of frames. False if the burst grew, and
// its further packets have been given up.
bool PacketSorter::follow_length(Burst& burst) {
  const std::uint64_t frames = burst.frames.size();
  if (counts_frames() || length_in_run(burst.id) || frames > detector_.shape.frames ||
      !has_other_length(burst, closed_.empty() ? nullptr : &closed_.back(),
                        open_.empty() ? nullptr : &open_.front().burst)) {
    return true;
  }
  length_ = frames;
  for (Open& later : open_) {
    if (!length_in_run(later.burst.id) && !later.burst.exceeds()) later.burst.length = length_;
  }
  if (frames > burst.length) return false;
  burst.length = length_;
  return true;
}

void PacketSorter::count_gap(const Burst& before, const Burst& burst, Sighting& sighting) {
  const std::uint64_t skipped = burst.frames.first - before.frames.last - 1;
  const std::uint64_t absent =
      burst.id > before.id ? (burst.id - before.id - 1) / detector_.beat.step : 0;
  const bool saw_drops = drops_.hit({before.frames.last + 1, burst.frames.first - 1});
  const bool was_stopped = skipped != 0 && detector_.shape.modules > 1 && !saw_drops &&
                           is_stop(detector_, skipped + 1, before.stamps.last, burst.stamps.first);
  // The facility's IDs show a loss by themselves, if just as many of them are missing.
  const bool is_loss = !was_stopped || (!counts_frames() && skipped == absent * burst.length);
  sighting.follows_stop = was_stopped && counts_frames();
  sighting.lost_before = is_loss || counts_frames() ? skipped / burst.length : 0;
  if (!is_loss) return;
  sighting.follows_drops = saw_drops && sighting.lost_before != 0;
  (saw_drops ? counts_.lost_here : counts_.lost_on_wire) +=
      std::min(skipped / burst.length, absent) * packets_of(burst);
}

void PacketSorter::close(Open train) {
  Burst& burst = train.burst;
  for (auto it = train.frames.begin(); it != train.frames.end(); ++it) {
    if (it == train.frames.begin()) continue;
    burst.spacings = burst.spacings.with(it->second.stamp - std::prev(it)->second.stamp);
  }
  burst.saw_drops = drops_.hit(burst.frames);
  Train result{.id = burst.id,
               .sighting = {.arrived = burst.began, .spread = burst.heard - burst.began}};
  result.fault = follow_length(burst) ? fault_of(burst) : ReadoutFault{Reason::wrong_readout};
  if (result.fault && !is_plausible(burst)) {
    counts_.foreign += burst.received;
    return;
  }
  if (!closed_.empty() && burst.frames.size() != 0 && closed_.back().frames.size() != 0 &&
      burst.frames.first > closed_.back().frames.last) {
    count_gap(closed_.back(), burst, result.sighting);
  }
  if (result.fault) {
    (burst.saw_drops ? counts_.lost_here : counts_.lost_on_wire) += result.fault->lost_packets;
  } else {
    burst.stored = true;
    first_packet_ = burst.first_packet;
    result.sighting.header = {burst.frames.first, jungfrau::time_of(burst.stamps.first)};
    result.sighting.span = jungfrau::time_of(burst.stamps.last - burst.stamps.first);
    if (length_in_run(burst.id)) length_ = burst.length;
    cabling_.settle_on(burst.sender);
    for (Frame& frame : train.frames | std::views::values) {
      result.frames.push_back(std::move(frame));
    }
  }
  drops_.forget_before(burst.began - detector_.buffer);
  closed_.push_back(burst);
  if (closed_.size() > kMostClosed) closed_.pop_front();
  sink_(result);
}

// Frames of fewer rows than a module's may be numbered from 0, or as its middle rows. While no
// train is being stored, a burst takes the numbering that all its packets fit.
void PacketSorter::follow_numbering(Open& train, std::uint32_t packet) const {
  if (!closed_.empty() && closed_.back().stored) return;
  Burst& burst = train.burst;
  const BurstExtent band = burst.packets[0].with(packet);
  const auto fits = [&](unsigned first) {
    return first <= band.first && band.last < first + packets_per_port_;
  };
  const unsigned other = burst.first_packet == 0 ? first_packet_of_middle_rows(detector_.shape) : 0;
  if (fits(burst.first_packet) || !fits(other)) return;
  for (Frame& frame : train.frames | std::views::values) {
    const std::span places = std::span(frame.packets).first(packets_per_port_);
    const std::size_t shift = (other + burst.first_packet) % packets_per_port_;
    std::ranges::rotate(places, other == 0 ? places.end() - shift : places.begin() + shift);
  }
  burst.first_packet = other;
}

}  // namespace trainline

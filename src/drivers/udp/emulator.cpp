#include "udp/emulator.h"

#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <thread>
#include <vector>

#include "base/descriptor.h"
#include "config/addresses.h"
#include "input/open_frames.h"
#include "security/local_users.h"
#include "sources/dice.h"
#include "sources/jungfrau_packet.h"
#include "udp/intake_process.h"
#include "udp/mode_signal.h"

namespace trainline {
namespace {

using jungfrau::kPacketBytes;
using jungfrau::kPixelBytes;

constexpr std::size_t kPacketsPerSend = 7;  // As many as fit into 64 KB.
constexpr std::size_t kFramingBytes = 66;   // UDP, IP and Ethernet.
constexpr Duration kShortestSleep = 200us;
constexpr Duration kLongestSleep = 100ms;
constexpr Duration kReadWithin = 10s;
constexpr Duration kLookedUpWithin = 20ms;     // Of being read.
constexpr unsigned kFurthestReordering = 200;  // Packets.

WallTime now() { return std::chrono::system_clock::now(); }

UdpConfig::Sender sender_for(const UdpConfig& udp, unsigned module) {
  if (!udp.senders.empty()) return udp.senders.at(module);
  return {static_cast<std::uint16_t>(module), static_cast<std::uint16_t>(module * udp.ports())};
}

struct Packet {
  jungfrau::Header header;
  const std::byte* pixels = nullptr;
  std::size_t pixel_bytes = kPixelBytes;
  unsigned port = 0;
};

class Emulator {
 public:
  Emulator(const Config& config, unsigned module, const Emulation& emulation)
      : detector_(config.detector),
        sender_(sender_for(detector_.udp, module)),
        emulation_(emulation),
        packets_per_frame_(jungfrau::packets_per_frame(detector_.shape)),
        socket_(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"),
        dice_{detector_.seed, module},
        offload_(emulation.offload) {
    detector_.source =
        emulation.replay ? DetectorConfig::Source::replay : DetectorConfig::Source::synthetic;
    maker_ = open_frame_maker(detector_, module);
    std::string host = emulation.host;
    if (host.empty() && detector_.udp.host != "0.0.0.0") host = detector_.udp.host;
    if (host.empty()) host = address_of(config, frontend_node(module)).host;
    for (const std::uint16_t port : IntakeSettings::of(config, module).ports) {
      addresses_.push_back(udp_address(host, port));
    }
    pixels_.resize(kPixelBytes * packets_per_frame_ * detector_.shape.frames);
  }

  Emulated run(Lockstep& lockstep, std::size_t member, const std::stop_token& stop) {
    const double period_s = to_seconds(detector_.beat.period) * (1 + emulation_.drift_ppm / 1e6);
    TrainId train = emulation_.first_train;
    double paused_s = 0;
    for (std::uint64_t count = 0; count != emulation_.trains;
         ++count, train = train + detector_.beat.step) {
      if (emulation_.pauses.contains(count)) paused_s += emulation_.pauses.at(count);
      if (emulation_.jumps.contains(count)) train = train + emulation_.jumps.at(count);
      const Duration since_start = from_seconds(period_s * static_cast<double>(count) + paused_s);
      std::vector<Packet> burst = make_burst(train, count, since_start);
      const WallTime trigger = emulation_.start + since_start;
      while (now() < trigger && !stop.stop_requested()) {
        std::this_thread::sleep_for(std::min(trigger - now(), kLongestSleep));
      }
      lockstep.begin(member, count, stop);
      if (stop.stop_requested()) break;
      const Duration late = now() - trigger;
      done_.most_late = std::max(done_.most_late, late);
      if (late > detector_.beat.period / 2) ++done_.late_trains;
      send(burst);
      ++done_.trains;
    }
    await_reader(stop);
    return done_;
  }

 private:
  // A front-end on this machine takes packets only while it can see whose socket sent them.
  void await_reader(const std::stop_token& stop) const {
    const WallTime until = now() + kReadWithin;
    for (bool is_unread = true; is_unread && now() < until && !stop.stop_requested();) {
      is_unread = std::ranges::any_of(addresses_, security::has_unread_datagrams);
      std::this_thread::sleep_for(kLookedUpWithin);
    }
  }

  std::vector<Packet> make_burst(TrainId train, std::uint64_t count, Duration since_start) {
    const Shape& shape = detector_.shape;
    const unsigned packets_per_port = packets_per_frame_ / addresses_.size();
    std::vector<Packet> overdue = std::exchange(delayed_, {});
    overdue_pixels_ = std::exchange(delayed_pixels_, {});
    std::vector<Packet> burst;
    const std::vector<std::uint16_t>& chosen = emulation_.positions;
    const unsigned frames = chosen.empty() ? shape.frames : chosen.size();
    for (unsigned at = 0; at < frames; ++at) {
      const unsigned position = chosen.empty() ? at : chosen[at];
      const std::byte* frame = make_frame(train, position, at);
      for (unsigned index = 0; index < packets_per_frame_; ++index) {
        const unsigned port = index / packets_per_port;
        add(burst, {{.frame = count * frames + at + 1,
                     .packet = index % packets_per_port,
                     .bunch_id = jungfrau::bunch_id_of(train, detector_.udp.train_id),
                     .time = static_cast<std::uint64_t>(since_start / 100ns),
                     .module = sender_.module_id,
                     .row = static_cast<std::uint16_t>(sender_.row + port),
                     .column = sender_.column,
                     .flags = jungfrau::flags_of(
                         (emulation_.first_cell + position) % emulation_.cells, emulation_.mode)},
                    frame + index * kPixelBytes,
                    kPixelBytes,
                    port});
      }
    }
    for (std::size_t i = 0; i < burst.size(); ++i) {
      if (!befalls(emulation_.reorder)) continue;
      std::swap(burst[i], burst[std::min(burst.size() - 1, i + dice_.below(kFurthestReordering))]);
    }
    burst.insert(burst.end(), overdue.begin(), overdue.end());
    return burst;
  }

  // Padded to whole packets. It is the burst's frame number `at`.
  const std::byte* make_frame(TrainId train, unsigned position, unsigned at) {
    const std::size_t padded = kPixelBytes * packets_per_frame_;
    if (const auto held = maker_->held(train, position); held.size() == padded) return held.data();
    const std::span frame = std::span(pixels_).subspan(padded * at, detector_.shape.frame_bytes());
    maker_->read(train, emulation_.dark, position, frame);
    if (!emulation_.replay && emulation_.mode != GainMode{}) {
      dark_.resize(frame.size());
      maker_->read(train, true, position, dark_);
      apply_mode(emulation_.mode, dark_, frame);
    }
    return frame.data();
  }

  void add(std::vector<Packet>& burst, Packet packet) {
    if (befalls(emulation_.foreign)) {
      Packet& stranger = burst.emplace_back(packet);
      stranger.header.module += 1000;
      stranger.pixels = junk_.data();
    }
    if (befalls(emulation_.lose)) {
      ++done_.withheld;
    } else if (befalls(emulation_.shorten)) {
      ++done_.withheld;
      burst.emplace_back(packet).pixel_bytes = dice_.below(kPixelBytes);
    } else if (befalls(emulation_.delay)) {
      packet.pixels =
          delayed_pixels_.emplace_back(packet.pixels, packet.pixels + kPixelBytes).data();
      delayed_.push_back(packet);
    } else {
      burst.push_back(packet);
      if (befalls(emulation_.repeat)) burst.push_back(packet);
    }
  }

  bool befalls(double share) {
    return share > 0 && static_cast<double>(dice_.next() >> 11U) < share * 0x1p53;
  }

  // It makes up for lost time only by a little, as a link cannot go faster than it does.
  void send(std::span<Packet> burst) {
    const Duration each =
        from_seconds((kPacketBytes + kFramingBytes) * 8 / (emulation_.gbit_per_s * 1e9));
    for (WallTime due = now(); !burst.empty();) {
      std::size_t count = 1;
      while (offload_ && count < std::min(burst.size(), kPacketsPerSend) &&
             burst[count].port == burst[0].port && burst[count - 1].pixel_bytes == kPixelBytes) {
        ++count;
      }
      if (!send_together(burst.first(count)) && count > 1) {
        offload_ = false;
        continue;
      }
      burst = burst.subspan(count);
      done_.packets += count;
      due = std::max<WallTime>(due + each * count, now() - 2 * kShortestSleep);
      if (due - now() > kShortestSleep) std::this_thread::sleep_until(due);
    }
  }

  bool send_together(std::span<Packet> packets) {
    std::array<iovec, 2 * kPacketsPerSend> parts{};
    std::size_t count = 0;
    for (Packet& packet : packets) {
      parts.at(count++) = {&packet.header, sizeof packet.header};
      parts.at(count++) = {const_cast<std::byte*>(packet.pixels), packet.pixel_bytes};
    }
    if (const int size = offload_ ? kPacketBytes : 0; std::exchange(segment_, size) != size) {
      ::setsockopt(socket_.get(), SOL_UDP, UDP_SEGMENT, &size, sizeof size);
    }
    const msghdr message{.msg_name = &addresses_[packets[0].port],
                         .msg_namelen = sizeof(sockaddr_in),
                         .msg_iov = parts.data(),
                         .msg_iovlen = count};
    return ::sendmsg(socket_.get(), &message, 0) >= 0;
  }

  DetectorConfig detector_;
  const UdpConfig::Sender sender_;
  const Emulation& emulation_;
  const unsigned packets_per_frame_;
  Descriptor socket_;
  Dice dice_;
  bool offload_;
  int segment_ = 0;
  std::unique_ptr<FrameMaker> maker_;
  std::vector<sockaddr_in> addresses_;
  std::vector<std::byte> pixels_;  // Of one train.
  std::vector<std::byte> dark_;    // One frame.
  const std::vector<std::byte> junk_ = std::vector(kPixelBytes, std::byte{0x55});
  std::vector<Packet> delayed_;
  std::vector<std::vector<std::byte>> delayed_pixels_;
  std::vector<std::vector<std::byte>> overdue_pixels_;
  Emulated done_;
};

}  // namespace

Emulated emulate_module(const Config& config, unsigned module, const Emulation& emulation,
                        Lockstep& lockstep, std::size_t member, const std::stop_token& stop) {
  return Emulator(config, module, emulation).run(lockstep, member, stop);
}

}  // namespace trainline

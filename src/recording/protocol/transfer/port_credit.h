#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

#include "protocol/node.h"

namespace trainline {

// Keeps senders from overfilling the switch's queue for this node's port, at no cost in wake-ups.
//
// The port's *window* is the most that may be on its way through the network. The kernel enforces
// it: each sender's share becomes the TCP window of its connection. Grants can therefore be far
// larger, and only say who has a turn. The window starts at what the queue holds, with two senders,
// so that one sends while the other's turn ends. It grows while it is used up and no packet is
// lost, and the number of senders grows with it. A loss sets it back for a long time.
//
// On a long path the queue holds too little of a round trip's bytes to be worth guarding, and one
// flow seldom fills the port. Then all senders go at once, under TCP's own congestion control.
class PortCredit {
 public:
  static constexpr unsigned kMostSenders = 16;

  // `queue_bytes` is what the switch can queue for the port. With 0, nothing is limited.
  PortCredit(Host& host, std::size_t queue_bytes);

  // How many may owe bytes at once.
  [[nodiscard]] unsigned senders() const;
  // The most that one sender may owe.
  [[nodiscard]] std::size_t bytes_per_sender() const;
  // Any number of senders may together owe this much, since it fits the queue if it comes at once,
  // and holds up no message for long.
  [[nodiscard]] std::size_t harmless_bytes() const;
  // After this much silence, a sender should lose its turn. All senders together owe `owed`.
  [[nodiscard]] Duration patience(std::uint64_t owed) const;
  // What the port can carry, as far as it has shown that lately. 0 at first.
  [[nodiscard]] double bytes_per_s() const;

  // A sender that owed nothing has been granted bytes.
  void turn_began(NodeId sender);
  // From now on, this many senders owe bytes.
  void set_debtors(unsigned count);
  void arrived(NodeId sender, std::size_t bytes);
  // For how long bytes have been owed since the last call.
  Duration take_busy_time();

 private:
  struct Sender {
    std::uint64_t out_of_order = 0;
    std::size_t bytes_since_look = 0;
  };
  // A stretch of time in which bytes were owed. Idle time does not count.
  struct Sample {
    Duration length{};
    double bytes = 0;
    unsigned arrivals = 0;
  };

  // Reads what the kernel knows of the sender's path, and gives that its share of the window.
  void look_at(NodeId node, Sender& sender);
  void note_loss();
  [[nodiscard]] bool is_long_path() const;
  [[nodiscard]] bool keeps_queue_short() const;
  void count_busy_time();
  void end_sample();

  Host& host_;
  std::size_t safe_window_;
  std::size_t window_;
  Duration round_trip_{};  // The shortest seen.
  Duration loaded_trip_{};
  std::map<NodeId, Sender> senders_;
  unsigned debtors_ = 0;

  // The intake, in bytes a second.
  double recent_ = 0;  // The best of the last few samples.
  double smooth_ = 0;  // Their mean.
  double peak_ = 0;    // The best mean of the last few hundred: what the port is known to carry.

  Sample sample_;
  Instant counted_{};
  Duration busy_{};
  std::uint64_t calm_;  // Samples since the last loss.
};

}  // namespace trainline

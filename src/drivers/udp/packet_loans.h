#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "base/lent_frame.h"
#include "sources/packet_sorter.h"
#include "udp/packet_log.h"

namespace trainline {

// Lends out frames that lie in a log, and rescues those that are still needed when their loan is
// due. While the encoders keep up, no frame is copied.
class PacketLoans {
 public:
  // A loan is due after this part of `buffer_s`. The log lasts that much longer, so that a lent
  // frame outlives as long a pause as one that has not been read.
  static constexpr unsigned kLoansInBuffer = 8;

  PacketLoans() = default;
  explicit PacketLoans(std::shared_ptr<const PacketLog> log) : log_(std::move(log)) {}

  // No packet lies before `position`, which never falls from one call to the next. A frame that
  // has been read late is rescued at once.
  std::shared_ptr<const LentFrame> lend(TrainId train, std::vector<const std::byte*> packets,
                                        std::size_t size, std::uint64_t position);
  // Between runs every frame is kept for `buffer_s`, in case word of a run comes late. The log
  // lasts as long, so it leaves alone those that are in none of `runs`.
  void rescue(std::span<const PacketSorter::Run> runs);

 private:
  struct Loan {
    std::weak_ptr<LentFrame> frame;
    TrainId train{};
    std::uint64_t position = 0;
  };

  [[nodiscard]] bool is_due(std::uint64_t position) const;

  std::shared_ptr<const PacketLog> log_;
  std::deque<Loan> loans_;
};

}  // namespace trainline

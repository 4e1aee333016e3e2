#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/time.h"

// One direction of one link between two processes of a machine. The sender lends each payload where
// it lies, and the receiver copies it from there straight to its place.
//
// The lender keeps a payload until the borrower has said, in a page that the two share, that it is
// done with it. If the lender dies or closes the link first, the copy fails, and so never gives
// memory that has been reused. See journal/shared-memory.md.
namespace trainline::net {

// Where the borrower finds the shared page. Only processes of the lender's user can open it.
struct LoanOffer {
  std::int32_t pid = 0;
  std::int32_t descriptor = 0;
};

class LoanPage;

class Lender {
 public:
  // `connection` names the link, so that the offer is of no use on another. Null if the system has
  // no shared memory to give.
  static std::unique_ptr<Lender> create(std::string_view connection);
  explicit Lender(Descriptor memory);
  ~Lender();

  [[nodiscard]] LoanOffer offer() const;
  [[nodiscard]] bool is_accepted() const;
  // Returns the address to tell the borrower.
  std::uint64_t lend(Bytes payload);
  // Lets go of the payloads that the borrower is done with.
  void collect();
  [[nodiscard]] std::size_t lent_bytes() const { return lent_bytes_; }

 private:
  std::optional<Descriptor> memory_;  // Until the borrower has it.
  std::unique_ptr<LoanPage> page_;
  std::deque<Bytes> lent_;  // Oldest first.
  std::size_t lent_bytes_ = 0;
  std::uint64_t collected_ = 0;
};

class Borrower {
 public:
  // Null unless the offer is for this connection, and this process may read the lender's memory.
  static std::unique_ptr<Borrower> accept(const LoanOffer& offer, std::string_view connection);
  Borrower(pid_t lender, std::unique_ptr<LoanPage> page);
  ~Borrower();

  // Copies the oldest loan, and returns it. False if the lender no longer vouches for it.
  [[nodiscard]] bool take(std::uint64_t address, std::span<std::byte> payload);

 private:
  [[nodiscard]] bool read(std::uint64_t address, std::span<std::byte> to) const;

  const pid_t lender_;
  std::unique_ptr<LoanPage> page_;
  const std::uint64_t token_;
};

// Times the way from a grant to the loan that answers it, which is long when either end waits for a
// core. Grants must last for that long, or a link that is short of CPU stands idle too.
class LoanTimer {
 public:
  void note_grant(Instant now);
  void note_loan(Instant now);
  // The longest of late. Loans that answer earlier grants make most others seem short.
  [[nodiscard]] Duration round_trip() const { return longest_; }

 private:
  std::optional<Instant> granted_;  // For the first time since the last loan.
  Duration longest_{};
  Instant longest_at_{};
};

}  // namespace trainline::net

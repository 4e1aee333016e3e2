#include "net/loans.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>

#include "may_borrow.h"
#include "test_peer.h"

namespace trainline::net {
namespace {

constexpr std::string_view kLink = "this link";

class Loans : public testing::Test {
 protected:
  void SetUp() override {
    if (!may_borrow()) GTEST_SKIP() << kMayNotBorrow;
  }

  std::unique_ptr<Lender> lender_ = Lender::create(kLink);
  const LoanOffer offer_ = lender_->offer();
  const Bytes payload_ = patterned(300'000);
  const Bytes place_ = Bytes::allocate(payload_.size());
};

TEST_F(Loans, APayloadIsKeptUntilItHasBeenTaken) {
  EXPECT_FALSE(lender_->is_accepted());
  const auto borrower = Borrower::accept(offer_, kLink);
  ASSERT_TRUE(lender_->is_accepted());
  const auto buffer = std::make_shared<std::array<std::byte, 100>>();
  const std::uint64_t first = lender_->lend(payload_);
  const std::uint64_t second = lender_->lend({{buffer, buffer->data()}, buffer->size()});

  ASSERT_TRUE(borrower->take(first, place_.span()));
  EXPECT_TRUE(place_.text() == payload_.text());
  lender_->collect();
  EXPECT_EQ(buffer.use_count(), 2);
  ASSERT_TRUE(borrower->take(second, place_.span().first(buffer->size())));
  lender_->collect();
  EXPECT_EQ(buffer.use_count(), 1);
  EXPECT_EQ(lender_->lent_bytes(), 0);
}

// The next lender's page is likely to lie where the last one's did.
TEST_F(Loans, NothingIsTakenOnceTheLenderHasClosedItsLink) {
  const auto borrower = Borrower::accept(offer_, kLink);
  const std::uint64_t address = lender_->lend(payload_);
  lender_.reset();
  EXPECT_FALSE(borrower->take(address, place_.span()));
  lender_ = Lender::create(kLink);
  EXPECT_FALSE(borrower->take(address, place_.span()));
}

TEST_F(Loans, APausedLenderCanBeReadAndADeadOneCannot) {
  // The child has the same descriptors and addresses.
  const pid_t child = ::fork();
  if (child == 0) ::_exit(::raise(SIGSTOP));
  ::waitpid(child, nullptr, WUNTRACED);
  const auto borrower = Borrower::accept({child, offer_.descriptor}, kLink);
  const std::uint64_t address = lender_->lend(payload_);
  EXPECT_TRUE(borrower && borrower->take(address, place_.span()));
  EXPECT_TRUE(place_.text() == payload_.text());
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
  EXPECT_FALSE(borrower && borrower->take(address, place_.span()));
}

TEST_F(Loans, AnOfferOfAnythingElseIsDeclined) {
  EXPECT_FALSE(Borrower::accept(offer_, "another link"));
  EXPECT_FALSE(Borrower::accept({-1, offer_.descriptor}, kLink));

  const Descriptor unsealed(::memfd_create("trainline-link this link", 0), "memfd_create");
  ASSERT_EQ(::ftruncate(unsealed.get(), 0), 0);
  EXPECT_FALSE(Borrower::accept({offer_.pid, unsealed.get()}, kLink));

  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const std::array pipe{Descriptor(ends[0], "pipe"), Descriptor(ends[1], "pipe")};
  EXPECT_FALSE(Borrower::accept({offer_.pid, pipe[0].get()}, kLink));
  EXPECT_FALSE(lender_->is_accepted());
}

TEST_F(Loans, NoneAreMadeBetweenTwoUsers) {
  if (::geteuid() != 0) GTEST_SKIP() << "needs root";
  constexpr uid_t kNobody = 65534;
  const pid_t child = ::fork();
  if (child == 0) ::_exit(::setuid(kNobody) == 0 && !Borrower::accept(offer_, kLink) ? 0 : 1);
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);

  ASSERT_EQ(::fchown(offer_.descriptor, kNobody, kNobody), 0);
  EXPECT_FALSE(Borrower::accept(offer_, kLink));
}

}  // namespace
}  // namespace trainline::net

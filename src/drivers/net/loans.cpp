#include "net/loans.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <random>
#include <system_error>
#include <utility>

namespace trainline::net {
namespace {

// Memory that could shrink would kill its user with SIGBUS.
constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;

constexpr Duration kRoundTripHolds = 1s;

static_assert(std::atomic<std::uint64_t>::is_always_lock_free, "two processes share it");

std::string name_for(std::string_view connection) {
  return fmt::format("trainline-link {}", connection);
}

void require(bool succeeded, const char* what) {
  if (!succeeded) throw std::system_error(errno, std::generic_category(), what);
}

// The peer chooses the path, so nothing is opened before its name has shown what it is.
Descriptor open_offered(const LoanOffer& offer, std::string_view connection) {
  const std::string theirs = fmt::format("/proc/{}/fd/{}", offer.pid, offer.descriptor);
  const Descriptor found(::open(theirs.c_str(), O_PATH | O_CLOEXEC), "open");
  const std::string ours = fmt::format("/proc/self/fd/{}", found.get());
  require(std::filesystem::read_symlink(ours) == "/memfd:" + name_for(connection) + " (deleted)",
          "name");
  Descriptor memory(::open(ours.c_str(), O_RDWR | O_CLOEXEC), "open");
  struct stat file {};
  const int seals = ::fcntl(memory.get(), F_GET_SEALS);
  require(seals >= 0 && (seals & kSeals) == kSeals && ::fstat(memory.get(), &file) == 0 &&
              std::cmp_equal(file.st_size, Bytes::kPage) && file.st_uid == ::geteuid(),
          "size and owner");
  return memory;
}

}  // namespace

class LoanPage {
 public:
  struct Content {
    std::atomic<std::uint64_t> token;     // Random, and 0 once the lender has ended its loans.
    std::atomic<std::uint64_t> token_at;  // Its address in the lender.
    std::atomic<std::uint64_t> is_accepted;
    std::atomic<std::uint64_t> returned;  // Loans, so far.
  };

  explicit LoanPage(int memory)
      : base_(::mmap(nullptr, Bytes::kPage, PROT_READ | PROT_WRITE, MAP_SHARED, memory, 0)) {
    require(base_ != MAP_FAILED, "mmap");
  }
  LoanPage(const LoanPage&) = delete;
  LoanPage& operator=(const LoanPage&) = delete;
  ~LoanPage() { ::munmap(base_, Bytes::kPage); }

  [[nodiscard]] Content& content() const { return *static_cast<Content*>(base_); }

 private:
  void* base_;
};

std::unique_ptr<Lender> Lender::create(std::string_view connection) try {
  Descriptor memory(::memfd_create(name_for(connection).c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING),
                    "memfd_create");
  require(::fchmod(memory.get(), S_IRUSR | S_IWUSR) == 0 &&
              ::posix_fallocate(memory.get(), 0, Bytes::kPage) == 0 &&
              ::fcntl(memory.get(), F_ADD_SEALS, kSeals) == 0,
          "shared memory");
  return std::make_unique<Lender>(std::move(memory));
} catch (const std::system_error&) {
  return nullptr;
}

Lender::Lender(Descriptor memory) : page_(std::make_unique<LoanPage>(memory.get())) {
  memory_.emplace(std::move(memory));
  std::random_device random;
  LoanPage::Content& page = page_->content();
  page.token = std::uint64_t{random()} << 32U | random() | 1U;
  page.token_at = reinterpret_cast<std::uintptr_t>(&page.token);
}

// Before any payload is let go.
Lender::~Lender() { page_->content().token = 0; }

LoanOffer Lender::offer() const { return {::getpid(), memory_ ? memory_->get() : -1}; }

bool Lender::is_accepted() const { return page_->content().is_accepted != 0; }

std::uint64_t Lender::lend(Bytes payload) {
  memory_.reset();
  collect();
  lent_bytes_ += payload.size();
  return reinterpret_cast<std::uintptr_t>(lent_.emplace_back(std::move(payload)).data());
}

void Lender::collect() {
  for (; !lent_.empty() && collected_ < page_->content().returned; ++collected_) {
    lent_bytes_ -= lent_.front().size();
    lent_.pop_front();
  }
}

std::unique_ptr<Borrower> Borrower::accept(const LoanOffer& offer,
                                           std::string_view connection) try {
  auto borrower = std::make_unique<Borrower>(
      offer.pid, std::make_unique<LoanPage>(open_offered(offer, connection).get()));
  if (!borrower->read(0, {})) return nullptr;
  borrower->page_->content().is_accepted = 1;
  return borrower;
} catch (const std::system_error&) {
  return nullptr;
}

Borrower::Borrower(pid_t lender, std::unique_ptr<LoanPage> page)
    : lender_(lender), page_(std::move(page)), token_(page_->content().token) {}

Borrower::~Borrower() = default;

bool Borrower::take(std::uint64_t address, std::span<std::byte> payload) {
  if (!read(address, payload)) return false;
  ++page_->content().returned;
  return true;
}

// One call reads from one process, so its token shows that the pid is still the lender's. The token
// in the shared page shows afterwards that the loan has lasted.
bool Borrower::read(std::uint64_t address, std::span<std::byte> to) const {
  const auto theirs = [](std::uint64_t at) {
    return reinterpret_cast<void*>(at);  // NOLINT(performance-no-int-to-ptr): it is not ours.
  };
  LoanPage::Content& page = page_->content();
  std::uint64_t token = 0;
  const std::array local{iovec{to.data(), to.size()}, iovec{&token, sizeof token}};
  const std::array remote{iovec{theirs(address), to.size()},
                          iovec{theirs(page.token_at), sizeof token}};
  const ssize_t size =
      ::process_vm_readv(lender_, local.data(), local.size(), remote.data(), remote.size(), 0);
  // The update changes nothing, but no earlier read can be moved past it.
  return std::cmp_equal(size, to.size() + sizeof token) && token != 0 && token == token_ &&
         page.token.fetch_add(0) == token_;
}

void LoanTimer::note_grant(Instant now) { granted_ = granted_.value_or(now); }

void LoanTimer::note_loan(Instant now) {
  const std::optional<Instant> granted = std::exchange(granted_, std::nullopt);
  if (!granted || (now - *granted < longest_ && now - longest_at_ < kRoundTripHolds)) return;
  longest_ = now - *granted;
  longest_at_ = now;
}

}  // namespace trainline::net

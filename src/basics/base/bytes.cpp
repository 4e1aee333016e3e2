#include "base/bytes.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <mutex>
#include <new>
#include <vector>

namespace trainline {
namespace {

constexpr std::size_t kRecycleFrom = 32 << 10;
constexpr std::size_t kHugePage = 2 << 20;
// Buffers are seldom full, and the unused end of a huge page costs as much as the rest.
constexpr std::size_t kHugeFrom = 4 * kHugePage;

std::byte* map_pages(std::size_t size, bool huge_pages) {
  void* mapped = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc();
  if (huge_pages) madvise(mapped, size, MADV_HUGEPAGE);
  return static_cast<std::byte*>(mapped);
}

// Free lists of mappings whose sizes are powers of two. Pages that are never touched cost nothing,
// and the most recently freed buffer, which is the likeliest to be in cache, goes out first.
class Recycler {
 public:
  explicit Recycler(bool huge_pages) : huge_pages_(huge_pages) {}

  // A free buffer, or else a new one. A large one may be of twice the size, since that costs
  // nothing and fresh pages do.
  std::span<std::byte> take(std::size_t size) {
    {
      const std::scoped_lock lock(mutex_);
      for (const std::size_t offered : {size, size >= kHugeFrom ? 2 * size : size}) {
        FreeList& list = list_for(offered);
        if (list.buffers.empty()) continue;
        std::byte* buffer = list.buffers.back();
        list.buffers.pop_back();
        list.unneeded = std::min(list.unneeded, list.buffers.size());
        return {buffer, offered};
      }
    }
    return {map_pages(size, huge_pages_), size};
  }

  [[nodiscard]] bool has_huge_pages() const { return huge_pages_; }

  void give(std::byte* buffer, std::size_t size) {
    const std::scoped_lock lock(mutex_);
    list_for(size).buffers.push_back(buffer);
  }

  void give_for_good(std::byte* buffer, std::size_t size) {
    const std::scoped_lock lock(mutex_);
    list_for(size).buffers.push_back(buffer);
    ++list_for(size).kept;
  }

  std::mutex& mutex() { return mutex_; }

  void trim() {
    std::vector<std::span<std::byte>> idle;
    {
      const std::scoped_lock lock(mutex_);
      for (std::size_t power = 0; power < lists_.size(); ++power) {
        auto& [buffers, unneeded, kept] = lists_[power];
        unneeded = std::min(unneeded, buffers.size() - std::min(buffers.size(), kept));
        for (std::size_t i = 0; i < unneeded; ++i) idle.emplace_back(buffers[i], 1ULL << power);
        buffers.erase(buffers.begin(), buffers.begin() + static_cast<std::ptrdiff_t>(unneeded));
        unneeded = buffers.size();
      }
    }
    for (const auto buffer : idle) munmap(buffer.data(), buffer.size());
  }

 private:
  struct FreeList {
    std::vector<std::byte*> buffers;
    std::size_t unneeded = 0;  // The shortest that the list has been since the last trim.
    std::size_t kept = 0;
  };
  FreeList& list_for(std::size_t size) { return lists_[std::countr_zero(size)]; }

  const bool huge_pages_;
  std::mutex mutex_;
  std::array<FreeList, 64> lists_;
};

Recycler& recycler(bool huge_pages) {
  // They outlive buffers that static objects hold.
  static auto* const small = new Recycler(false);
  static auto* const huge = new Recycler(true);
  return huge_pages ? *huge : *small;
}

// A forked child has none of the threads that would have released these.
void lock_recyclers() {
  for (const bool huge_pages : {false, true}) recycler(huge_pages).mutex().lock();
}
void unlock_recyclers() {
  for (const bool huge_pages : {false, true}) recycler(huge_pages).mutex().unlock();
}
[[maybe_unused]] const int kForkHandlers =
    pthread_atfork(lock_recyclers, unlock_recyclers, unlock_recyclers);

Recycler& recycler_for(std::size_t size, Bytes::Use use) {
  return recycler(size >= (use == Bytes::Use::direct_io ? kHugePage : kHugeFrom));
}

bool has_memory_to_spare() {
  struct sysinfo machine {};
  return sysinfo(&machine) == 0 && machine.freeram > machine.totalram / 4;
}

}  // namespace

Bytes Bytes::allocate(std::size_t size, Use use) {
  if (size == 0) return {};
  if (size < kRecycleFrom) {
    const std::align_val_t alignment{size < kPage ? 64 : kPage};
    return {{static_cast<std::byte*>(::operator new(size, alignment)),
             [alignment](std::byte* buffer) { ::operator delete(buffer, alignment); }},
            size};
  }
  const std::size_t rounded = std::bit_ceil(size);
  Recycler& home = recycler_for(rounded, use);
  const std::span<std::byte> taken = home.take(rounded);
  return {{taken.data(), [&home, taken](std::byte* buffer) { home.give(buffer, taken.size()); }},
          size};
}

Bytes Bytes::copy_of(std::span<const std::byte> bytes) {
  Bytes copy = allocate(bytes.size());
  std::ranges::copy(bytes, copy.data());
  return copy;
}

void keep_buffers_ready(std::size_t count, std::size_t size, std::size_t used, Bytes::Use use) {
  if (size < kRecycleFrom) return;
  const std::size_t rounded = std::bit_ceil(size);
  Recycler& home = recycler_for(rounded, use);
  // Full buffers waste nothing of huge pages, from which the kernel copies a quarter faster.
  const bool are_full = used == rounded;
  for (std::size_t left = count; left > 0 && has_memory_to_spare();) {
    const std::size_t together =
        are_full ? std::clamp<std::size_t>(kHugeFrom / rounded, 1, left) : 1;
    std::byte* const first = map_pages(together * rounded, are_full || home.has_huge_pages());
    // In short steps, because other threads cannot map memory during one.
    for (std::size_t done = 0; done < together * used; done += kHugePage) {
      madvise(first + done, std::min(kHugePage, together * used - done), MADV_POPULATE_WRITE);
    }
    for (std::size_t i = 0; i < together; ++i) home.give_for_good(first + i * rounded, rounded);
    left -= together;
  }
}

void trim_recycled_buffers() {
  for (const bool huge_pages : {false, true}) recycler(huge_pages).trim();
}

}  // namespace trainline

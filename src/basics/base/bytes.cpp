#include "base/bytes.h"

#include <sys/mman.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <chrono>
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

// Free lists of mappings whose sizes are powers of two. Pages that are never touched cost nothing,
// and the most recently freed buffer, which is the likeliest to be in cache, goes out first.
class Recycler {
 public:
  std::byte* take(std::size_t size) {
    {
      const std::scoped_lock lock(mutex_);
      FreeList& list = list_for(size);
      if (!list.buffers.empty()) {
        std::byte* buffer = list.buffers.back();
        list.buffers.pop_back();
        list.unneeded = std::min(list.unneeded, list.buffers.size());
        return buffer;
      }
    }
    void* mapped = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapped == MAP_FAILED) throw std::bad_alloc();
    if (size >= huge_from_) madvise(mapped, size, MADV_HUGEPAGE);
    return static_cast<std::byte*>(mapped);
  }

  void give(std::byte* buffer, std::size_t size) {
    const std::scoped_lock lock(mutex_);
    list_for(size).buffers.push_back(buffer);
  }

  void keep(std::size_t count, std::size_t size) {
    const std::scoped_lock lock(mutex_);
    list_for(size).kept += count;
  }

  void prefer_huge_pages() { huge_from_ = kHugePage; }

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

  std::atomic<std::size_t> huge_from_ = kHugeFrom;
  std::mutex mutex_;
  std::array<FreeList, 64> lists_;
};

Recycler& recycler() {
  static auto* const instance = new Recycler;  // Outlives buffers that static objects hold.
  return *instance;
}

}  // namespace

Bytes Bytes::allocate(std::size_t size) {
  if (size == 0) return {};
  if (size < kRecycleFrom) {
    const std::align_val_t alignment{size < kPage ? 64 : kPage};
    return {{static_cast<std::byte*>(::operator new(size, alignment)),
             [alignment](std::byte* buffer) { ::operator delete(buffer, alignment); }},
            size};
  }
  const std::size_t rounded = std::bit_ceil(size);
  return {{recycler().take(rounded),
           [rounded](std::byte* buffer) { recycler().give(buffer, rounded); }},
          size};
}

Bytes Bytes::copy_of(std::span<const std::byte> bytes) {
  Bytes copy = allocate(bytes.size());
  std::ranges::copy(bytes, copy.data());
  return copy;
}

void keep_buffers_ready(std::size_t count, std::size_t size, std::size_t used) {
  constexpr std::size_t kStep = 16 * kHugePage;
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(5);
  const auto may_go_on = [deadline] {
    struct sysinfo machine {};
    return std::chrono::steady_clock::now() < deadline && sysinfo(&machine) == 0 &&
           machine.freeram > machine.totalram / 4;
  };
  if (size < kRecycleFrom) return;
  std::vector<Bytes> buffers;
  while (buffers.size() < count && may_go_on()) {
    std::byte* data = buffers.emplace_back(Bytes::allocate(size)).data();
    for (std::size_t done = 0; done < used && may_go_on(); done += kStep) {
      madvise(data + done, std::min(kStep, used - done), MADV_POPULATE_WRITE);
    }
  }
  recycler().keep(count, std::bit_ceil(size));
}

void prefer_huge_pages() { recycler().prefer_huge_pages(); }

void trim_recycled_buffers() { recycler().trim(); }

}  // namespace trainline

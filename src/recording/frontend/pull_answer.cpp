#include "frontend/pull_answer.h"

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

namespace trainline {
namespace {

Bytes joined(const std::vector<Bytes>& parts, std::size_t size) {
  if (parts.size() == 1) return parts.front();
  Bytes all = Bytes::allocate(size);
  std::byte* next = all.data();
  for (const Bytes& part : parts) next = std::ranges::copy(part.span(), next).out;
  return all;
}

}  // namespace

std::size_t answer_pull(const Pull& pull, const EncodedFragment& fragment,
                        const std::function<void(std::uint32_t, const Bytes&)>& send) {
  std::size_t sent = 0;
  std::vector<Bytes> gathered;
  std::size_t gathered_bytes = 0;
  const auto flush = [&] {
    if (gathered.empty()) return;
    send(pull.offset + sent, joined(gathered, gathered_bytes));
    sent += std::exchange(gathered_bytes, 0);
    gathered.clear();
  };

  const ByteRange in_place{pull.offset, pull.size};
  for (const ByteRange& source : pull.sources.empty() ? std::span(&in_place, 1) : pull.sources) {
    const std::size_t left = pull.size - sent - gathered_bytes;
    const std::size_t end =
        std::min(source.offset + std::min<std::size_t>(source.size, left), fragment.size());
    for (std::size_t next = source.offset; next < end;) {
      Bytes part = fragment.slice(next, std::min(kMostDataBytes, end - next));
      const bool goes_alone =
          pull.sources.empty() || part.size() >= EncodedFragment::kWorthAMessage;
      if (goes_alone || gathered_bytes + part.size() > kMostDataBytes) flush();
      next += part.size();
      gathered_bytes += part.size();
      gathered.push_back(std::move(part));
      if (goes_alone) flush();
    }
    if (end != std::size_t{source.offset} + source.size) break;
  }
  flush();
  return sent;
}

}  // namespace trainline

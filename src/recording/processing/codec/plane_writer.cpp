#include "processing/codec/plane_writer.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace trainline {
namespace {

using enum Plan::Method;

constexpr std::size_t kLargestStoredBlock = 65535;
constexpr std::size_t kStoredBlockHeader = 5;

}  // namespace

void PlaneWriter::follow(const Plan& plan) {
  if (plan == plan_) return;
  if (plan_) end_block(false);
  plan_ = plan;
  is_all_stored_ &= plan.method == stored;
  block_start_ = out_;
  if (plan.method != literals) return;
  out_.put({0, 1});
  plan.literals->header.write(out_);
  end_of_block_ = plan.literals->code[kEndOfBlock];
}

bool PlaneWriter::reads_later() const {
  return plan_.value().method != stored && plan_.value().method != literals;
}

void PlaneWriter::put(Plane bytes, const Tile& ahead) {
  plane_bytes_ += bytes.size();
  if (reads_later()) {
    unread_ = unread_.empty() ? bytes : Plane(unread_.data(), unread_.size() + bytes.size());
  } else if (const LiteralCode* code = plan_.value().literals) {
    kernels_.put_symbols(out_, code->table, bytes, ahead);
  } else {
    store(bytes);
  }
}

void PlaneWriter::store(Plane bytes) {
  while (!bytes.empty()) {
    if (stored_ == kLargestStoredBlock) end_block(false);
    if (stored_ == 0) {
      block_start_ = out_;
      out_.put({0, 3});
      out_.pad_to_byte();
      out_.put({0, 32});  // For the size.
    }
    const std::size_t count = std::min(bytes.size(), kLargestStoredBlock - stored_);
    for (std::size_t at = 0; at < count; at += 64) __builtin_prefetch(out_.next + count + at, 1);
    out_.next = std::copy_n(bytes.data(), count, out_.next);
    stored_ += count;
    bytes = bytes.subspan(count);
  }
}

void PlaneWriter::end_block(bool ends_stream) {
  const Plan& plan = plan_.value();
  const Plane block = std::exchange(unread_, {});
  switch (plan.method) {
    case runs:
      return put_runs(out_, block, ends_stream, kernels_);
    case runs_of_signs:
      return put_runs_of_signs(out_, block, ends_stream, kernels_);
    case signs:
      return put_signs(out_, block, ends_stream, plan.commoner_sign, kernels_);
    case literals:
      out_.put(end_of_block_);
      break;
    case stored:
      const std::uint32_t size = stored_ | ~stored_ << 16U;
      std::memcpy(out_.next - std::exchange(stored_, 0) - sizeof size, &size, sizeof size);
  }
  if (ends_stream) *block_start_.next |= 1U << block_start_.pending.count;
}

bool PlaneWriter::finish(bool ends_stream) {
  end_block(ends_stream);
  if (is_all_stored_ || static_cast<std::size_t>(out_.next - start_.next) < plane_bytes_)
    return true;
  out_ = start_;
  return false;
}

void put_stored(BitWriter& out, Plane plane, bool ends_stream) {
  PlaneWriter writer(out, kPortableKernels);
  writer.follow({stored});
  writer.put(plane);
  std::ignore = writer.finish(ends_stream);
}

std::size_t stored_bytes(std::size_t plane_bytes) {
  return plane_bytes + (plane_bytes / kLargestStoredBlock + 1) * kStoredBlockHeader + 1;
}

}  // namespace trainline

#pragma once

#include <deque>
#include <functional>
#include <utility>
#include <vector>

#include "protocol/node.h"
#include "storage/shelf.h"

namespace trainline {

class SteppedHost final : public Host {
 public:
  Instant time{1h};
  std::vector<std::pair<NodeId, Message>> sent;

  [[nodiscard]] NodeId self() const override { return storage_node(0); }
  Instant now() override { return time; }
  WallTime wall() override { return {}; }
  std::uint64_t random() override { return 0; }
  void send(NodeId to, const Message& message, Bytes /*payload*/) override {
    sent.emplace_back(to, message);
  }
  void tick_within(Duration /*wait*/) override {}
  [[nodiscard]] bool linked(NodeId /*peer*/) const override { return true; }
  void offload(Pool /*pool*/, std::function<void()> work, Done done) override {
    jobs_.emplace_back(std::move(work), std::move(done));
  }
  void finish_jobs() {
    for (; !jobs_.empty(); jobs_.pop_front()) {
      jobs_.front().first();
      jobs_.front().second(nullptr);
    }
  }

 private:
  std::deque<std::pair<std::function<void()>, Done>> jobs_;
};

// It has whatever it is asked for.
class EndlessShelf final : public Shelf {
 public:
  std::optional<Piece> read(const PieceKey& key) override {
    const Bytes bytes = Bytes::copy_of("frames");
    return Piece{{key, digest_of(bytes)}, bytes};
  }
  std::vector<RangeKey> ranges() override { return {}; }
  void store(std::span<const Piece> /*pieces*/) override {}
  ShelfListing list(RangeKey /*range*/, bool /*audit*/) override { return {}; }
  void seal(FileKey /*file*/, std::span<const PieceKey> /*keep*/,
            const std::optional<FileContents>& /*contents*/) override {}
  void set_visible(FileKey /*file*/, bool /*visible*/) override {}
  void remove(FileKey /*file*/) override {}
  std::uint64_t free_bytes() override { return 0; }
  CatalogMark mark() override { return {}; }
  std::vector<std::string> read_catalog() override { return {}; }
  void replace_catalog(HallId /*hall*/, const std::string& /*snapshot*/) override {}
  void append_to_catalog(std::span<const std::string> /*entries*/) override {}
};

}  // namespace trainline

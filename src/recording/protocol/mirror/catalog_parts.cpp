#include "protocol/mirror/catalog_parts.h"

#include <algorithm>
#include <memory>

namespace trainline {
namespace {

constexpr std::size_t kPartBytes = 64 << 10;

PartReceiver::Whole whole_of(CatalogPart::Head head, Bytes bytes) {
  if (auto* entry = std::get_if<CatalogEntry>(&head)) {
    entry->entry = std::exchange(bytes, {}).text();
  }
  return {std::visit([](auto& it) { return Message(std::move(it)); }, head), std::move(bytes)};
}

}  // namespace

Bytes shared_bytes(std::string text) {
  const auto owner = std::make_shared<std::string>(std::move(text));
  return {{owner, reinterpret_cast<std::byte*>(owner->data())}, owner->size()};
}

std::size_t PartSender::send_next(Host& host, NodeId to) {
  const std::size_t size = std::min(kPartBytes, bytes_.size() - offset_);
  if (size == bytes_.size()) {
    const auto [message, payload] = whole_of(head_, bytes_);
    host.send(to, message, payload);
  } else {
    // A copy, so that a link that has stopped does not keep the whole alive.
    host.send(to, CatalogPart{head_, offset_, bytes_.size()},
              shared_bytes(std::string(bytes_.text().substr(offset_, size))));
  }
  offset_ += size;
  return size;
}

void send_snapshot(Host& host, NodeId to, CatalogPart::Head head, const Catalog& catalog) {
  for (PartSender sender(std::move(head), shared_bytes(catalog.snapshot())); !sender.is_done();) {
    sender.send_next(host, to);
  }
}

std::optional<PartReceiver::Whole> PartReceiver::add(NodeId from, const CatalogPart& part,
                                                     const Bytes& payload) {
  if (part.offset == 0) unfinished_[from].clear();
  const auto found = unfinished_.find(from);
  if (found == unfinished_.end() || found->second.size() != part.offset) return std::nullopt;
  if (found->second.append(payload.text()).size() < part.size) return std::nullopt;
  return whole_of(part.head, shared_bytes(std::move(unfinished_.extract(found).mapped())));
}

}  // namespace trainline

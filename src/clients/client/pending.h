#pragma once

#include <memory>
#include <optional>
#include <utility>

namespace trainline {

// The result of a callback, for code that polls. The callback may outlive it.
template <class T>
class Pending {
 public:
  // Forgets any earlier result, and returns the callback that delivers the next.
  auto expect() {
    slot_ = std::make_shared<std::optional<T>>();
    return [slot = slot_](T result) { slot->emplace(std::move(result)); };
  }
  [[nodiscard]] bool idle() const { return !slot_; }
  [[nodiscard]] bool ready() const { return slot_ && slot_->has_value(); }
  [[nodiscard]] bool waiting() const { return slot_ && !slot_->has_value(); }
  // Only when ready.
  [[nodiscard]] const T& peek() const { return **slot_; }
  T take() { return std::move(**std::exchange(slot_, nullptr)); }

 private:
  std::shared_ptr<std::optional<T>> slot_;
};

}  // namespace trainline

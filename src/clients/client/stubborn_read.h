#pragma once

#include <functional>
#include <optional>

#include "client/pending.h"
#include "client/session.h"

namespace trainline {

// A read from storage that is repeated for as long as the session thinks it worthwhile.
template <class T>
class StubbornRead {
 public:
  using Read = std::function<void(std::function<void(std::optional<T>)>)>;

  StubbornRead(Session& session, Read read) : session_(session), read_(std::move(read)) {}

  // True once it has worked or been given up.
  bool advance() {
    if (!retry_at_) return true;
    if (pending_.idle() && session_.host().now() >= *retry_at_) read_(pending_.expect());
    if (!pending_.ready()) return false;
    result_ = pending_.take();
    if (result_ && failures_ != 0) session_.recovered();
    retry_at_ = result_ ? std::nullopt : session_.retry_at(++failures_);
    return !retry_at_;
  }
  // Nothing if it was given up.
  std::optional<T> take() { return std::move(result_); }

 private:
  Session& session_;
  Read read_;
  Pending<std::optional<T>> pending_;
  std::optional<T> result_;
  std::optional<Instant> retry_at_ = Instant{};
  unsigned failures_ = 0;
};

}  // namespace trainline

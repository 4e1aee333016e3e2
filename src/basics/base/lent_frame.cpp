#include "base/lent_frame.h"

#include "base/stream_copy.h"

namespace trainline {

void LentFrame::rescue() {
  if (is_rescued_) return;
  own_ = gather();
  is_rescued_ = !own_.empty();
}

Bytes LentFrame::gather() const {
  if (is_rescued_) return own_;
  if (!is_there_()) return {};
  Bytes whole = Bytes::allocate(size_);
  stream_gather(parts_, FrameWords::kPartBytes, whole.span());
  return is_there_() ? whole : Bytes{};
}

}  // namespace trainline

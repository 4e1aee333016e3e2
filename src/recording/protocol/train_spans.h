#pragma once

#include <vector>

#include "protocol/messages.h"

namespace trainline {

// Appends a train to a report's list, extending the last span if it can.
inline void add_train(std::vector<TrainSpan>& spans, TrainId train, Reason dropped) {
  if (!spans.empty() && spans.back().last + 1 == train && spans.back().dropped == dropped) {
    spans.back().last = train;
  } else {
    spans.push_back({train, train, dropped});
  }
}

}  // namespace trainline

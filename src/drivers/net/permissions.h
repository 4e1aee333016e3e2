#pragma once

#include "protocol/messages.h"
#include "security/rank.h"

namespace trainline::net {

// The lowest rank that may send `message`. What is not listed for clients is for nodes alone.
security::Rank rank_needed_for(const Message& message);

// The answer to a request whose sender's rank is too low, if it is of a kind that has one.
std::optional<Reply> refusal_of(const Message& message);

}  // namespace trainline::net

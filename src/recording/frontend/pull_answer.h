#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "processing/module/fragment.h"
#include "protocol/messages/transfer_messages.h"

namespace trainline {

// Cuts the pulled bytes into messages, and returns how many they are. The answer ends early where
// the pull leaves the fragment.
std::size_t answer_pull(const Pull& pull, const EncodedFragment& fragment,
                        const std::function<void(std::uint32_t offset, const Bytes&)>& send);

}  // namespace trainline

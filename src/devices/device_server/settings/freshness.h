#pragma once

#include <cstdint>

namespace trainline::devices {

// How far a server's disk, or the control nodes' copy, has got. Both numbers only rise.
struct Watermark {
  std::int64_t round = 0;   // Of copying. Each life of the server begins one before it serves.
  std::int64_t change = 0;  // Of settings. The copy has the last for which the disk was late.
};

// Whether a setting may have had a later value than both of them have. Devices work without the
// control nodes, so the copy is known to be whole only if the server's last life said so as it
// ended.
bool may_be_outdated(Watermark disk, Watermark copy, bool copy_is_whole);

}  // namespace trainline::devices

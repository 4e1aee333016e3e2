#include "device_server/settings/freshness.h"

namespace trainline::devices {

bool may_be_outdated(Watermark disk, Watermark copy, bool copy_is_whole) {
  return !copy_is_whole && (disk.round < copy.round || disk.change < copy.change);
}

}  // namespace trainline::devices

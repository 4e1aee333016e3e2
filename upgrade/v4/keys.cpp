#include "v4/keys.h"

#include "base/crc.h"

namespace trainline::v4 {

Digest digest_of(const Bytes& bytes) {
  return {static_cast<std::uint32_t>(bytes.size()), crc32c(bytes.span())};
}

}  // namespace trainline::v4

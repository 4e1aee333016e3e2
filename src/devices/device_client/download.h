#pragma once

#include <string>
#include <system_error>

#include "base/time.h"
#include "security/tls.h"

namespace trainline::devices {

// Sends `request`, and reads `answer` until the server hangs up.
std::error_code download(const Address& server, const security::Tls& tls,
                         const std::string& request, Duration timeout, std::string& answer);

}  // namespace trainline::devices

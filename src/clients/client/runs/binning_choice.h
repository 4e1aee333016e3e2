#pragma once

#include "base/binning.h"
#include "client/client.h"

namespace trainline {

// Throws ClientError if the request makes no sense, or the configuration cannot place the pixels.
Binning choose_binning(const Config& config, const IntegrationRequest& request);

}  // namespace trainline

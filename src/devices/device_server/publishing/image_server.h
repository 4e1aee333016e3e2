#pragma once

#include <functional>
#include <memory>
#include <string>

#include "config/addresses.h"
#include "device_sdk/value.h"
#include "security/tls.h"

namespace trainline::security {
class StreamServer;
}

namespace trainline::devices {

// The direct channel for images. A client connects and sends a device's name and a newline; it gets
// that device's newest image (encode_image), and the connection closes. A slow client delays
// nobody.
class ImageServer {
 public:
  // Null if there is no such device, or it has no image.
  using Lookup = std::function<std::shared_ptr<const Image>(const std::string& device)>;

  // Throws std::runtime_error if it cannot listen.
  ImageServer(const Address& address, security::Guard guard, Lookup lookup);
  ~ImageServer();

 private:
  Lookup lookup_;
  std::unique_ptr<security::StreamServer> streams_;
};

}  // namespace trainline::devices

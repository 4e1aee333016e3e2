#pragma once

#include <memory>

#include "config/addresses.h"
#include "control/log/replicated_log.h"
#include "security/tls.h"

namespace boost::asio {
class io_context;
}

namespace trainline {

// The replicated log, kept in etcd and reached through one member's HTTP gateway.
// The member may be down, or come and go.
class EtcdLog final : public ReplicatedLog {
 public:
  // `on_damage` is called whenever the member gives a damaged value, which is not passed on.
  EtcdLog(boost::asio::io_context& context, const Address& member, security::Tls tls = {},
          std::function<void()> on_damage = {});
  ~EtcdLog() override;

  void start(Reader& reader) override;
  void append(std::string entry, std::function<void(bool committed)> done) override;
  void compact(std::uint64_t index, std::string snapshot) override;
  [[nodiscard]] std::size_t growth() const override;

 private:
  class Session;
  std::shared_ptr<Session> session_;
};

}  // namespace trainline

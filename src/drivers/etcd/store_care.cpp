#include "etcd/store_care.h"

#include <algorithm>

#include "etcd/wal_files.h"

namespace trainline::etcd {
namespace {

constexpr Duration kTimeout = 1s;

Json disarm_request(const Json& alarm) {
  return {{"action", "DEACTIVATE"},
          {"alarm", "NOSPACE"},
          {"memberID", std::to_string(number(alarm, "memberID"))}};
}
Json any_read() { return {{"key", to_base64("quorum")}}; }

// The read is linearizable.
Task<std::uint64_t> revision_at(Gateway& member) {
  const Json reply = co_await member.post("/v3/kv/range", any_read(), kTimeout);
  co_return number(field(reply, "header"), "revision");
}

Task<std::uint64_t> id_of(Gateway& member) {
  try {
    const Json status = co_await member.post("/v3/maintenance/status", Json::object(), kTimeout);
    co_return number(field(status, "header"), "member_id");
  } catch (const Error&) {
    co_return 0;
  }
}

}  // namespace

bool is_out_of_space(const Json& status) {
  return std::ranges::any_of(field(status, "errors"), [](const Json& error) {
    return error.dump().find("NOSPACE") != std::string::npos;
  });
}

Task<> clear_space_alarms(Gateway& member) {
  const Json raised = co_await member.post("/v3/maintenance/alarm", Json::object(), 5 * kTimeout);
  for (const Json& alarm : field(raised, "alarms")) {
    if (text(alarm, "alarm") != "NOSPACE") continue;
    co_await member.post("/v3/maintenance/alarm", disarm_request(alarm), 5 * kTimeout);
  }
}

Task<> remove_old_wal_files(Gateway& member, std::filesystem::path data_dir,
                            std::function<bool()> is_same_process) {
  const std::vector<std::filesystem::path> released = released_wal_files(data_dir);
  if (released.empty()) co_return;
  co_await revision_at(member);
  if (!is_same_process()) co_return;
  for (const std::filesystem::path& file : released) {
    std::error_code error;
    std::filesystem::remove(file, error);
    if (error) throw Error(error.message());  // The files that stay must have no gap.
  }
}

Task<bool> differs_from_leader(asio::io_context& context, const Config& config, Gateway& member,
                               std::uint64_t leader) {
  for (unsigned index = 0; index < config.hall.control; ++index) {
    Gateway other(context, etcd_address(config, control_node(index)), security::client_tls(config));
    const std::uint64_t id = co_await id_of(other);
    if (id != leader) continue;
    const std::uint64_t before = co_await revision_at(other);
    const std::uint64_t own = co_await revision_at(member);
    const std::uint64_t after = co_await revision_at(other);
    co_return own<before || own> after;
  }
  throw Error("the leader does not answer");
}

}  // namespace trainline::etcd

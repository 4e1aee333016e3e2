#include "console/ended_tickets.h"

#include <fmt/core.h>

#include <latch>
#include <memory>
#include <sstream>

#include "device_client/download.h"
#include "security/credentials.h"
#include "security/ticket.h"

namespace trainline::console {
namespace {

constexpr Duration kCopyEvery = 1s;
constexpr Duration kAnswerWithin = 2s;
constexpr Duration kStoreEvery = 100ms;

WallTime now() { return std::chrono::system_clock::now(); }

}  // namespace

EndedTickets::EndedTickets(const Config& config, NodeId self)
    : config_(config),
      file_(config.node_dir(self) / "ended-tickets"),
      tls_(security::client_tls(config)) {
  stored_ = security::read_private(file_);
  merge(stored_);

  const auto asked = std::make_shared<std::latch>(config.hall.control - 1);
  for (unsigned index = 0; index < config.hall.control; ++index) {
    if (control_node(index) == self) continue;
    threads_.emplace_back([this, asked, other = control_node(index)](const std::stop_token& stop) {
      copy_from(other);
      asked->count_down();
      while (!stop.stop_requested()) {
        std::this_thread::sleep_for(kCopyEvery);
        copy_from(other);
      }
    });
  }
  // No request waits for the disk.
  threads_.emplace_back([this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kStoreEvery)) store();
  });
  asked->wait();
}

void EndedTickets::end(const std::string& ticket) { merge(security::claim_of(ticket) + '\n'); }

bool EndedTickets::has(const std::string& ticket) const {
  const std::scoped_lock lock(mutex_);
  return claims_.contains(security::claim_of(ticket));
}

std::string EndedTickets::text() const {
  const std::scoped_lock lock(mutex_);
  std::string lines;
  for (const std::string& claim : claims_) lines += claim + '\n';
  return lines;
}

void EndedTickets::merge(const std::string& text) {
  const std::scoped_lock lock(mutex_);
  std::istringstream lines(text);
  // A last line with no end was cut short.
  for (std::string claim; std::getline(lines, claim) && !lines.eof();) claims_.insert(claim);
  std::erase_if(claims_, [](const std::string& it) { return security::has_expired(it, now()); });
}

void EndedTickets::copy_from(NodeId other) {
  std::string answer;
  try {
    const std::string request = fmt::format(
        "GET {} HTTP/1.0\r\nHost: localhost\r\nAuthorization: Bearer {}\r\n\r\n", kEndedTicketsPath,
        security::make_ticket(*security::credentials_of(config_), now()));
    devices::download(address_of(config_, other, Service::console), tls_, request, kAnswerWithin,
                      answer);
  } catch (const std::exception&) {
    return;  // It is out of descriptors or threads.
  }
  const std::size_t gap = answer.find("\r\n\r\n");
  if (answer.starts_with("HTTP/1.1 200") && gap != std::string::npos) merge(answer.substr(gap + 4));
}

void EndedTickets::store() {
  const std::string lines = text();
  if (lines == stored_) return;
  try {
    security::write_private(file_, lines);
    stored_ = lines;
  } catch (const std::system_error&) {
    std::this_thread::sleep_for(kCopyEvery);  // The other consoles have them meanwhile.
  }
}

}  // namespace trainline::console

#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "device_protocol/messages.h"
#include "security/rank.h"

namespace trainline::devices {

// A subject is "trainline.CHANNEL.NAME", where NAME is the receiving endpoint's. Device names never
// appear in one. The channel follows from what an envelope holds and whom it names as its sender:
//
//   question  from an observer, without a command     view  from a server to an observer
//   command   all else from a client                  data  all else from a server
//
// A receiver drops what is on the wrong channel. So an observer, whom the brokers keep to the first
// row, can neither command, nor pose as a server, nor have an answer sent to an operator.
//
// Observers can read each other's subjects, but not each other's questions. So on `view`, NAME is a
// digest of the name, and no observer learns a name under which it could speak for another.
std::string subject_of(const Envelope& envelope, std::string_view to);

std::string client_name(security::Rank rank, std::uint64_t id);
std::string client_subject(std::string_view name);
std::vector<std::string> server_subjects(std::string_view name);

struct AllowedSubjects {
  std::string publish;
  std::string subscribe;
};
AllowedSubjects subjects_allowed_to(security::Rank rank);

}  // namespace trainline::devices

#include "stages/stage_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <thread>

#include "base/archive.h"
#include "base/process.h"

namespace trainline::stages {
namespace {

void send_packet(int socket, const std::string& packet) {
  ::send(socket, packet.data(), packet.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
}

Descriptor above_fixed_ones(int descriptor) {
  return {::fcntl(descriptor, F_DUPFD_CLOEXEC, kFrames + 1), "cannot copy a descriptor"};
}

}  // namespace

// Unlike start_process, posix_spawn copies no page tables, which a builder has gigabytes' worth of.
StageProcess::StageProcess(const Briefing& briefing, int frames) {
  std::array ends{-1, -1};
  ::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data());
  socket_.emplace(ends[0], "cannot make a socket");
  const Descriptor far_end = above_fixed_ones(Descriptor(ends[1], "cannot make a socket").get());
  const Descriptor memory = above_fixed_ones(frames);
  send_packet(socket_->get(), to_archive(briefing));

  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, far_end.get(), kSocket);
  ::posix_spawn_file_actions_adddup2(&actions, memory.get(), kFrames);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, kFrames + 1);
  std::string program = this_program();
  std::string command = kWorkerCommand;
  const std::array<char*, 3> arguments{program.data(), command.data(), nullptr};
  // The link still leads to this version after an upgrade.
  const int error =
      ::posix_spawn(&pid_, "/proc/self/exe", &actions, nullptr, arguments.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start a process");
}

StageProcess::~StageProcess() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  std::thread([pid = pid_] { ::waitpid(pid, nullptr, 0); }).detach();
}

void StageProcess::send(const Job& job) { send_packet(socket_->get(), to_archive(job)); }

std::optional<Answer> StageProcess::poll() {
  std::array<char, kMostPacketBytes> packet;
  const ssize_t size = ::recv(socket_->get(), packet.data(), packet.size(), MSG_DONTWAIT);
  if (size <= 0) return std::nullopt;
  auto answer = from_archive<Answer>({packet.data(), static_cast<std::size_t>(size)});
  if (answer && answer->values.size() <= StageResult::kMostValues) return answer;
  return Answer{{}, "its answer is malformed"};
}

std::optional<std::string> StageProcess::end() {
  int status = 0;
  if (pid_ == 0 || ::waitpid(pid_, &status, WNOHANG) != pid_) return std::nullopt;
  pid_ = 0;
  return describe_end(status);
}

}  // namespace trainline::stages

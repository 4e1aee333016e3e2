#include "etcd/etcd_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <system_error>
#include <thread>

#include "base/time.h"

namespace trainline::etcd {

EtcdProcess::EtcdProcess(const std::filesystem::path& program, std::vector<std::string> arguments,
                         const std::filesystem::path& log) {
  arguments.insert(arguments.begin(), program.string());
  std::vector<char*> argv;
  for (std::string& argument : arguments) argv.push_back(argument.data());
  argv.push_back(nullptr);
  // etcd would take ETCD_* settings and an HTTP proxy from an inherited environment.
  std::string threads = "GOMAXPROCS=4";
  const std::array<char*, 2> environment{threads.data(), nullptr};

  if (access(program.c_str(), X_OK) != 0) {
    throw std::system_error(errno, std::generic_category(), program.string());
  }
  const pid_t parent = getpid();
  pid_ = fork();
  if (pid_ < 0) throw std::system_error(errno, std::generic_category(), "fork");
  if (pid_ > 0) return;

  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  const int output = open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
  closefrom(3);
  execve(argv[0], argv.data(), environment.data());
  _exit(127);
}

// A leader that is asked to stop first hands over, but it would wait long for peers that are gone.
EtcdProcess::~EtcdProcess() {
  if (is_running()) kill(pid_, SIGTERM);
  for (int i = 0; i < 30 && is_running(); ++i) std::this_thread::sleep_for(10ms);
  if (!is_running()) return;
  kill(pid_, SIGKILL);
  while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

bool EtcdProcess::is_running() {
  if (pid_ != 0 && waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = 0;
  return pid_ != 0;
}

}  // namespace trainline::etcd

#include "launch/logs.h"

#include <spdlog/async.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

namespace trainline {
namespace {

constexpr std::size_t kFileBytes = 10'000'000;
constexpr std::size_t kOlderFiles = 3;
constexpr std::size_t kQueuedLines = 2048;

}  // namespace

LogFile::LogFile(const std::filesystem::path& file) {
  std::vector<spdlog::sink_ptr> sinks{
      std::make_shared<spdlog::sinks::rotating_file_sink_mt>(file, kFileBytes, kOlderFiles)};
  if (::isatty(STDERR_FILENO) != 0) {
    sinks.push_back(std::make_shared<spdlog::sinks::stderr_color_sink_mt>());
  }
  spdlog::init_thread_pool(kQueuedLines, 1);
  spdlog::set_default_logger(
      std::make_shared<spdlog::async_logger>("", sinks.begin(), sinks.end(), spdlog::thread_pool(),
                                             spdlog::async_overflow_policy::overrun_oldest));
  spdlog::flush_on(spdlog::level::trace);
  spdlog::cfg::load_env_levels();
}

LogFile::~LogFile() {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "", std::make_shared<spdlog::sinks::stderr_color_sink_mt>()));
  // Ending the pool writes out what is queued.
  spdlog::details::registry::instance().set_tp(nullptr);
}

}  // namespace trainline

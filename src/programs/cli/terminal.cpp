#include "cli/terminal.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>
#include <cstdio>
#include <system_error>

#include "base/ids.h"

namespace trainline::cli {
namespace {

constexpr std::size_t kBarWidth = 20;

std::size_t terminal_width() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

}  // namespace

Watcher ProgressBar::watcher() {
  Watcher watcher{.on_waiting = [this](const std::string& what) {
    clear();
    fmt::print(stderr, "Waiting for {}...\n", what);
  }};
  if (isatty(STDERR_FILENO) != 0) {
    watcher.on_progress = [this](const Progress& progress) { draw(progress); };
  }
  return watcher;
}

void ProgressBar::clear() {
  if (std::exchange(drawn_, false)) fmt::print(stderr, "\r\x1b[K");
}

void ProgressBar::draw(const Progress& progress) {
  const Instant now = std::chrono::steady_clock::now();
  if (!start_ || start_->progress.stage != progress.stage) start_ = {now, progress};

  std::string line =
      std::array{"Recording ", "Fetching ", "Verifying ", "Draining ", "Exporting "}.at(
          raw(progress.stage));
  const std::uint64_t total = progress.total.value_or(0);
  if (total != 0) {
    const std::size_t filled = std::min(progress.trains, total) * kBarWidth / total;
    line += fmt::format("[{:<{}}] {}/{}", std::string(filled, '#'), kBarWidth, progress.trains,
                        count_text(total, "train"));
  } else {
    line += count_text(progress.trains, "train");
  }
  const double seconds = to_seconds(now - start_->time);
  const auto done = static_cast<double>(progress.trains - start_->progress.trains);
  if (seconds >= 0.5 && done > 0) {
    const auto bytes = static_cast<double>(progress.bytes - start_->progress.bytes);
    if (bytes > 0) line += fmt::format(", {}/s", bytes_text(bytes / seconds));
    if (total > progress.trains) {
      const double left = static_cast<double>(total - progress.trains) * seconds / done;
      line += fmt::format(", {} left", duration_text(from_seconds(left)));
    }
  }
  fmt::print(stderr, "\r{}\x1b[K", line.substr(0, terminal_width() - 1));
  drawn_ = true;
}

void print_now(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
  }
}

void print_json_line(const nlohmann::ordered_json& object) {
  // A path need not be UTF-8.
  print_now(object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
}

bool user_agrees(std::string_view question) {
  fmt::print(stderr, "{} [y/N] ", question);
  std::string answer;
  std::getline(std::cin, answer);
  boost::algorithm::trim(answer);
  return boost::algorithm::iequals(answer, "y") || boost::algorithm::iequals(answer, "yes");
}

std::string bytes_text(double bytes) {
  constexpr std::array kUnits{"bytes", "kB", "MB", "GB", "TB", "PB"};
  std::size_t unit = 0;
  for (; bytes >= 999.5 && unit + 1 < kUnits.size(); ++unit) bytes /= 1000;
  return fmt::format("{:.3g} {}", bytes, kUnits[unit]);
}

std::string duration_text(Duration span) {
  if (span < 100s) return fmt::format("{:.1f} s", to_seconds(span));
  if (span < 1h) return fmt::format("{} min {:02} s", span / 1min, span % 1min / 1s);
  return fmt::format("{} h {:02} min", span / 1h, span % 1h / 1min);
}

std::string local_time_text(WallTime time) {
  return fmt::format("{:%F %T}", fmt::localtime(std::time_t{time.time_since_epoch() / 1s}));
}

std::string count_text(std::uint64_t count, std::string_view thing) {
  return fmt::format("{} {}{}", count, thing, count == 1 ? "" : "s");
}

}  // namespace trainline::cli

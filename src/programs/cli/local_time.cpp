#include "cli/local_time.h"

#include <algorithm>
#include <chrono>
#include <ctime>
#include <utility>

namespace trainline::cli {

std::optional<NamedTime> parse_local_time(std::string text) {
  constexpr std::chrono::year kFirstYear{1970}, kLastYear{2200};
  std::ranges::replace(text, 'T', ' ');
  for (const auto& [form, last_field] : {std::pair("%F", &std::tm::tm_mday),
                                         {"%F %R", &std::tm::tm_min},
                                         {"%F %T", &std::tm::tm_sec}}) {
    std::tm begin{.tm_isdst = -1};
    const char* const rest = strptime(text.c_str(), form, &begin);
    if (rest == nullptr || *rest != 0) continue;
    const auto day = std::chrono::year{begin.tm_year + 1900} / (begin.tm_mon + 1) / begin.tm_mday;
    if (!day.ok() || day.year() < kFirstYear || day.year() > kLastYear) break;
    std::tm end = begin;
    ++(end.*last_field);
    return NamedTime{std::chrono::system_clock::from_time_t(std::mktime(&begin)),
                     std::chrono::system_clock::from_time_t(std::mktime(&end))};
  }
  return std::nullopt;
}

}  // namespace trainline::cli

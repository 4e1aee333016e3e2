#include "v4/pulses.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <functional>
#include <set>
#include <stdexcept>

namespace trainline::v4 {
namespace {

class ListReader {
 public:
  ListReader(std::string_view what, std::string_view text)
      : what_(what), text_(text), rest_(text) {}

  std::vector<std::uint16_t> read() {
    std::vector<std::uint16_t> numbers;
    do {
      const unsigned first = number();
      const bool is_range = take('-');
      const unsigned last = is_range ? number() : first;
      const unsigned step = is_range && take('/') ? number() : 1;
      if (last < first || step == 0) refuse();
      for (unsigned it = first; it <= last; it += step) numbers.push_back(it);
      if (numbers.size() > kMostPulses) {
        throw std::invalid_argument(fmt::format("{} has over {} numbers", what_, kMostPulses));
      }
    } while (take(','));
    if (!rest_.empty()) refuse();
    return numbers;
  }

 private:
  void skip_spaces() { rest_.remove_prefix(std::min(rest_.find_first_not_of(' '), rest_.size())); }

  bool take(char sign) {
    skip_spaces();
    if (!rest_.starts_with(sign)) return false;
    rest_.remove_prefix(1);
    return true;
  }

  unsigned number() {
    skip_spaces();
    unsigned value = 0;
    const auto [end, error] = std::from_chars(rest_.begin(), rest_.end(), value);
    if (error != std::errc{} || value >= kMostPulses) refuse();
    rest_.remove_prefix(end - rest_.begin());
    return value;
  }

  [[noreturn]] void refuse() const {
    throw std::invalid_argument(fmt::format(
        "{} must be numbers from 0 to {}, as in 0,5,10-19 or, for every fourth, 0-124/4; not "
        "\"{:.40}\"",
        what_, kMostPulses - 1, text_));
  }

  std::string_view what_;
  std::string_view text_;
  std::string_view rest_;
};

}  // namespace

std::string PulseRequest::flaw(unsigned frames_per_train) const {
  if (size() > frames_per_train) {
    return fmt::format("the run has {} pulses, and detector.frames_per_train is only {}", size(),
                       frames_per_train);
  }
  if (!cells.empty() && cells.size() != size()) {
    return fmt::format("each pulse needs one cell, but the lists have {} and {} numbers", size(),
                       cells.size());
  }
  const auto is_too_high = [](unsigned it) { return it >= kMostPulses; };
  if (std::ranges::any_of(ids, is_too_high) || std::ranges::any_of(cells, is_too_high)) {
    return fmt::format("pulse IDs and cells are from 0 to {}", kMostPulses - 1);
  }
  if (std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end()) {
    return "pulse IDs must rise";
  }
  if (std::set(cells.begin(), cells.end()).size() != cells.size()) {
    return "a cell holds only one frame of a train, so none may be listed twice";
  }
  return {};
}

std::vector<std::uint16_t> parse_pulse_list(std::string_view what, std::string_view text) {
  return ListReader(what, text).read();
}

std::string pulse_list_text(std::span<const std::uint16_t> numbers) {
  std::vector<std::string> parts;
  while (!numbers.empty()) {
    const int step = numbers.size() > 1 ? numbers[1] - numbers[0] : 0;
    std::size_t count = 1;
    while (step > 0 && count < numbers.size() && numbers[count] - numbers[count - 1] == step) {
      ++count;
    }
    if (count < 3) count = 1;
    std::string& part = parts.emplace_back(fmt::to_string(numbers[0]));
    if (count > 1) part += fmt::format("-{}", numbers[count - 1]);
    if (count > 1 && step > 1) part += fmt::format("/{}", step);
    numbers = numbers.subspan(count);
  }
  return fmt::to_string(fmt::join(parts, ","));
}

}  // namespace trainline::v4

#include "files/layout/array_spill.h"

#include <span>

namespace trainline {
namespace {

// The parts of a ticket.
constexpr std::size_t kFirst = 0;
constexpr std::size_t kLength = 1;
constexpr std::size_t kChecksum = 2;

}  // namespace

void ArraySpill::take_from(std::vector<Readings>& readings) {
  for (Readings& part : readings) {
    for (Series& series : part.series) {
      for (Series::Step& step : series.steps) {
        auto* array = std::get_if<std::vector<double>>(&step.reading.value);
        if (array == nullptr) continue;
        const Place place = add(std::as_bytes(std::span(*array)));
        *array = Ticket{static_cast<double>(place.offset), static_cast<double>(array->size()),
                        static_cast<double>(place.crc)};
      }
    }
  }
}

std::size_t ArraySpill::length_of(const Ticket& ticket) {
  return static_cast<std::size_t>(ticket.at(kLength));
}

void ArraySpill::copy(const Ticket& ticket, double* to) const {
  SpillFile::copy(
      {static_cast<std::uint64_t>(ticket.at(kFirst)), length_of(ticket) * sizeof(double),
       static_cast<std::uint32_t>(ticket.at(kChecksum))},
      reinterpret_cast<std::byte*>(to));
}

}  // namespace trainline

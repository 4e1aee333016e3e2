#include "launch/epoch_tap.h"

#include "base/fields.h"
#include "catalog/format.h"

namespace trainline {

void EpochTap::on_entry(std::uint64_t index, std::string_view entry) {
  const Epoch before = catalog_().epoch();
  reader_->on_entry(index, entry);
  if (catalog_().epoch() == before) return;
  const auto decoded = from_fields<LogEntry>(without_format_mark(entry).value_or(""));
  if (!decoded) return;
  for (const Command& command : decoded->commands) {
    if (const auto* begin = std::get_if<BeginEpoch>(&command)) on_begun_(*begin);
  }
}

}  // namespace trainline

#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "epics/pv.h"

namespace trainline::devices::epics {

// What the other fields of a writable PV's record say of a write, and Channel Access does not.
// A PV that lacks the field RTYP or SCAN is not from an IOC's database, and passes that check.
class Record {
 public:
  // `has_limits`: the configuration says which numbers the field takes.
  // `is_target`: a write is to move something.
  Record(Context& device, Pv& pv, bool has_limits, bool is_target);

  // Throws Refusal if the field would wrap or cut a number. Channel Access shows unsigned and
  // 64-bit integers as wider types, and both kinds of byte as one. Likewise if the record has no
  // such state, or if the PV is only a part of its array, or as Pv::check() does.
  void check_fits(const Value& value);
  // The value with which the record's OOPT compares the next. Nothing if it has no such condition.
  // Throws Refusal if that is out of reach.
  std::optional<double> last_processed();
  void on_write(std::optional<double> last_processed);
  // Whether the record has given the value that it holds to its hardware since then. False while
  // its scans may yet do so. Throws Unconfirmed if they will not, or if it has no scans.
  bool has_output(double tolerance);

 private:
  template <class Error>
  std::string kind();  // Empty if it has no RTYP.
  // Unknown if the record has no such field. Throws Error if that is only out of reach.
  template <class Error>
  Value optional_field(const char* field, Type type);
  void check_is_whole();
  void check_fits_any_type(const std::vector<double>& numbers, ca::Form form);
  bool has_state(const std::string& kind, double index, const std::vector<std::string>& labels);
  bool fits_its_bits(double number);
  template <class Error>
  bool leads_to_output();
  void confirm_enabled();
  const char* withholding_option(const std::string& kind);  // Null if there is none.
  bool selects_a_link();
  bool option_lets_out(const std::string& kind);
  bool was_scanned_anew();
  double number_after_write(const std::string& name);
  Pv& open(const std::string& name, Type type);
  Pv& connected(const std::string& name, Type type);
  template <class Error>
  Value require(const std::string& name, Type type);

  Context& device_;
  Pv& pv_;
  bool has_limits_;
  bool is_target_;
  std::string name_;
  std::map<std::string, Pv> others_;
  std::optional<double> processed_before_;
  std::optional<std::uint64_t> stamp_;  // As last seen since the write.
  Instant scanned_at_{};                // Or written, if that was later.
};

}  // namespace trainline::devices::epics

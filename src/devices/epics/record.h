#pragma once

#include <map>
#include <string>
#include <vector>

#include "epics/pv.h"

namespace trainline::devices::epics {

// What the other fields of a writable PV's record say of a write, and Channel Access does not.
// A PV that lacks the field RTYP or SCAN is not from an IOC's database, and passes that check.
class Record {
 public:
  // `has_limits`: the configuration says which numbers the field takes.
  Record(Context& device, Pv& pv, bool has_limits);

  // Throws Refusal if the field would wrap or cut a number. Channel Access shows unsigned and
  // 64-bit integers as wider types, and both kinds of byte as one. Likewise if the record has no
  // such state, or if the PV is only a part of its array, or as Pv::check() does.
  void check_fits(const Value& value);
  // After a write. Throws Unconfirmed if the record is scanned and disabled: the write has not
  // processed it, so its alarm does not show that yet. Likewise if its next scan will replace the
  // value.
  void confirm_enabled();

 private:
  std::string kind();  // Empty if it has no RTYP.
  void check_is_whole();
  void check_fits_any_type(const std::vector<double>& numbers, ca::Form form);
  bool has_state(const std::string& kind, double index);
  Pv& open(const std::string& name, Type type);
  Pv& connected(const std::string& name, Type type);
  template <class Error>
  Value require(const std::string& name, Type type);

  Context& device_;
  Pv& pv_;
  bool has_limits_;
  std::string name_;
  std::map<std::string, Pv> others_;
};

}  // namespace trainline::devices::epics

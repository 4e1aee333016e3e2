#include "epics/record.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdlib>

#include "device_protocol/values.h"

namespace trainline::devices::epics {
namespace {

struct IntegerType {
  std::string_view name;  // As the field FTVL gives it.
  double lowest;
  double too_high;
};

constexpr std::array<IntegerType, 6> kDisguisedTypes{{{"CHAR", -0x1p7, 0x1p7},
                                                      {"UCHAR", 0, 0x1p8},
                                                      {"USHORT", 0, 0x1p16},
                                                      {"ULONG", 0, 0x1p32},
                                                      {"INT64", -0x1p63, 0x1p63},
                                                      {"UINT64", 0, 0x1p64}}};
struct IntegerFields {
  const char* pattern;  // Of RTYP.FIELD.
  std::string_view type;
};
// Most records give such a field's range as its control limits. These of EPICS base's do not.
constexpr std::array<IntegerFields, 4> kFieldsWithoutLimits{
    {{"@(*.@(DISP|PROC|TPRO|UDF)|mbb[io]Direct.B?(1)[0-9A-F])", "UCHAR"},
     {"@(mbb[io]?(Direct).SHFT|mbbo.IVOV|fanout.SELN|permissive.@(VAL|WFLG))", "USHORT"},
     {"@(@(bi|mbb[io]?(Direct)).RVAL|?(mb)bi.SVAL|mbb[io].??VL|subArray.@(INDX|NELM))", "ULONG"},
     {"int64*.@(VAL|SVAL|HIHI|HIGH|LOW|LOLO)", "INT64"}}};
constexpr const char* kRecordsOfBase =
    "@(?(a)a[io]|b[io]|calc?(out)|compress|?(d)fanout|event|histogram|@(int64|long|string)@(in|out)"
    "|"
    "ls[io]|mbb[io]?(Direct)|permissive|printf|se[lq]|state|aSub|sub?(Array)|waveform)";
constexpr std::array<std::string_view, 4> kArrayRecords{"aai", "aao", "subArray", "waveform"};
constexpr std::array<std::string_view, 9> kLoopRecords{
    "ao", "bo", "dfanout", "int64out", "longout", "lso", "mbbo", "mbboDirect", "stringout"};
// EPICS base's slowest period is 10 s.
constexpr Duration kLongestScan = 15s;
constexpr unsigned kMostLinks = 16;  // Of a dfanout.
// How the fields of a multi-bit record's states begin.
constexpr std::array kStates{"ZR", "ON", "TW", "TH", "FR", "FV", "SX", "SV",
                             "EI", "NI", "TE", "EL", "TV", "TT", "FT", "FF"};

// Empty if the link is absent, a constant or in JSON.
std::string pv_in(const std::string& link) {
  const std::string word = link.substr(0, link.find(' '));
  char* after_number = nullptr;
  std::ignore = std::strtod(word.c_str(), &after_number);
  return *after_number == '\0' || word.starts_with('{') || word.starts_with('[') ? "" : word;
}

std::string_view type_of_field(const std::string& kind, const std::string& field) {
  const std::string name = kind + '.' + field;
  for (const auto& [pattern, type] : kFieldsWithoutLimits) {
    if (fnmatch(pattern, name.c_str(), FNM_EXTMATCH) == 0) return type;
  }
  return {};
}

// In older releases of EPICS base, a longout lacks the field.
bool may_have_output_option(const std::string& kind) {
  return kind == "longout" || kind == "calcout";
}

}  // namespace

Record::Record(Context& device, Pv& pv, bool has_limits, bool is_target)
    : device_(device),
      pv_(pv),
      has_limits_(has_limits),
      is_target_(is_target),
      name_(record_of(pv.name())) {
  open(name_ + ".RTYP", Type::text);
  open(name_ + ".SCAN", Type::number);
}

Pv& Record::open(const std::string& name, Type type) {
  return others_.try_emplace(name, device_, name, type, Pv::Use{.sibling = &pv_}).first->second;
}

// One that does not exist is waited for only once after each of the IOC's returns.
Pv& Record::connected(const std::string& name, Type type) {
  Pv& other = open(name, type);
  other.await_connection(std::max(other.reached_at(), pv_.reached_at()) + kPatience);
  return other;
}

template <class Error>
Value Record::require(const std::string& name, Type type) {
  Sample sample = connected(name, type).read();
  if (type_of(sample.value) == type) return std::move(sample.value);
  throw Error(fmt::format("a write to {} depends on {}, which {}", pv_.name(), name, sample.fault));
}

template <class Error>
Value Record::optional_field(const char* field, Type type) {
  Pv& other = connected(name_ + '.' + field, type);
  Sample sample = other.latest();
  if (sample.reached || (!other.was_ever_reached() && pv_.read().reached)) {
    return std::move(sample.value);
  }
  throw Error(
      fmt::format("a write to {} depends on {}, which {}", pv_.name(), other.name(), sample.fault));
}

template <class Error>
std::string Record::kind() {
  const Value value = optional_field<Error>("RTYP", Type::text);
  return type_of(value) == Type::text ? std::get<std::string>(value) : "";
}

// Device support masks the raw value, but the soft kinds that are not raw output VAL as it is.
bool Record::fits_its_bits(double number) {
  const double bits = std::get<double>(require<Refusal>(name_ + ".NOBT", Type::number));
  if (bits <= 0 || bits >= 32 || (number >= 0 && number < std::exp2(bits))) return true;
  const auto support = std::get<std::string>(require<Refusal>(name_ + ".DTYP", Type::text));
  return support == "Soft Channel" || support == "Async Soft Channel";
}

bool Record::has_state(const std::string& kind, double index,
                       const std::vector<std::string>& labels) {
  if (kind == "bo") return index == 0 || index == 1;
  if (kind == "mbboDirect") return fits_its_bits(index);
  if (kind != "mbbo") return true;
  if (index < 0 || index > UINT16_MAX) return false;
  // One that defines no states outputs the number itself.
  if (require<Refusal>(name_ + ".SDEF", Type::number) == Value{0.0}) return fits_its_bits(index);
  if (index >= kStates.size()) return false;
  const auto has_label = [this](std::size_t state) {
    return require<Refusal>(name_ + '.' + kStates.at(state) + "ST", Type::text) !=
           Value{std::string()};
  };
  const auto has_raw_value = [this](std::size_t state) {
    return require<Refusal>(name_ + '.' + kStates.at(state) + "VL", Type::number) != Value{0.0};
  };
  const auto wanted = static_cast<std::size_t>(index);
  if (has_label(wanted) || has_raw_value(wanted)) return true;
  // In a table without labels, the state that outputs 0 looks undefined.
  if (wanted == 0 && std::ranges::all_of(labels, &std::string::empty)) return true;
  for (std::size_t earlier = 0; earlier < wanted; ++earlier) {
    if (has_label(earlier) || !has_raw_value(earlier)) return wanted == 1 && has_limits_;
  }
  if (has_limits_) return true;
  throw Refusal(
      fmt::format("state {} of {} has no label and outputs 0, as one that does not exist would; if "
                  "it exists, give its entry in `pvs` the key `limits`",
                  wanted, pv_.name()));
}

// A filter, as in NAME.[2], acts only on reads.
void Record::check_is_whole() {
  const std::size_t filter = pv_.name().find_first_of("[{", name_.size());
  if (filter == std::string::npos) return;
  if (pv_.name()[filter] == '{' && pv_.name().find("arr", filter) == std::string::npos) return;
  const auto length_of = [this](const std::string& name) {
    return numbers_in(require<Refusal>(name, Type::numbers)).size();
  };
  // In an empty array, every part is as long as the whole.
  const bool begins_later = std::strtol(&pv_.name()[filter + 1], nullptr, 10) > 0;
  if (begins_later || length_of(pv_.name()) != length_of(pv_.name().substr(0, filter))) {
    throw Refusal(pv_.name() + " is a part of an array, and a write would replace all of that");
  }
}

void Record::check_fits_any_type(const std::vector<double>& numbers, ca::Form form) {
  const Range safe = form == ca::Form::byte      ? Range{0, 0x1p7 - 1}
                     : form == ca::Form::int32   ? Range{0, 0x1p16 - 1}
                     : form == ca::Form::float64 ? Range{0, 0x1p32 - 1}
                                                 : Range{};
  const auto risky = std::ranges::find_if(numbers, [&](double it) { return safe.excludes(it); });
  if (risky == numbers.end()) return;
  // An IOC prints no integer with a decimal point.
  const Value printed = connected(pv_.name(), Type::text).read().value;
  const auto* text = std::get_if<std::string>(&printed);
  if (form == ca::Form::float64 && text != nullptr && text->find('.') != std::string::npos) return;
  throw Refusal(fmt::format(
      "{} has no control limits, and its type may not hold {}; give its entry in `pvs` the key "
      "`limits`",
      pv_.name(), *risky));
}

void Record::check_fits(const Value& value) {
  const Limits limits = pv_.check(value);
  check_is_whole();
  const std::vector<double> numbers = numbers_meant(value, limits.labels);
  if (numbers.empty()) return;
  const std::string record = kind<Refusal>();
  const std::string field = field_of(pv_.name());
  if (field == "VAL" && !has_state(record, numbers.front(), limits.labels)) {
    throw Refusal(fmt::format("{} has no state {}", pv_.name(), numbers.front()));
  }
  std::string held(type_of_field(record, field));
  if (field == "VAL" && std::ranges::count(kArrayRecords, record) != 0) {
    held = std::get<std::string>(require<Refusal>(name_ + ".FTVL", Type::text));
  }
  const auto* type = std::ranges::find(kDisguisedTypes, held, &IntegerType::name);
  if (type == kDisguisedTypes.end()) {
    const bool is_known =
        record.empty() || fnmatch(kRecordsOfBase, record.c_str(), FNM_EXTMATCH) == 0;
    if (is_known || has_limits_ || limits.range != Range{}) return;
    return check_fits_any_type(numbers, limits.field.form);
  }
  for (const double number : numbers) {
    if (std::trunc(number) != number || number < type->lowest || number >= type->too_high) {
      throw Refusal(fmt::format("{} is of a type that cannot hold {}", pv_.name(), number));
    }
  }
}

std::optional<double> Record::last_processed() {
  if (!leads_to_output<Refusal>() || !may_have_output_option(kind<Refusal>())) return std::nullopt;
  if (Pv& option = open(name_ + ".OOPT", Type::number); !option.was_ever_reached()) {
    // The write must not wait for a field that does not exist. An IOC answers searches in order.
    connected(name_ + ".UDF", Type::number);
    if (!option.read().reached) return std::nullopt;
  }
  if (require<Refusal>(name_ + ".OOPT", Type::number) == Value{0.0}) return std::nullopt;
  return as_number(require<Refusal>(name_ + ".PVAL", Type::number));
}

void Record::on_write(std::optional<double> last_processed) {
  processed_before_ = last_processed;
  stamp_.reset();
  scanned_at_ = std::chrono::steady_clock::now();
}

double Record::number_after_write(const std::string& name) {
  return std::get<double>(require<Unconfirmed>(name, Type::number));
}

// Any other field is a parameter, which is in force once the record holds it.
template <class Error>
bool Record::leads_to_output() {
  const std::string field = field_of(pv_.name());
  const auto is = [&](const char* pattern, std::string_view record) {
    return fnmatch(pattern, field.c_str(), FNM_EXTMATCH) == 0 && kind<Error>() == record;
  };
  return field == "VAL" || is("B?(1)[0-9A-F]", "mbboDirect") ||
         (is_target_ && (is("[A-U]", "calcout") || is("DO[0-9A-F]", "seq")));
}

bool Record::has_output(double tolerance) {
  if (!leads_to_output<Unconfirmed>()) return true;
  const bool passive =
      as_number(optional_field<Unconfirmed>("SCAN", Type::number)).value_or(0) == 0;
  if (!passive) confirm_enabled();
  const std::string record = kind<Unconfirmed>();
  if (record == "seq" && field_of(pv_.name()) != "VAL") {
    throw Unconfirmed(pv_.name() + " was sent the value, but outputs it only when triggered");
  }
  const bool computes = record == "calcout" && field_of(pv_.name()) != "VAL";
  if (std::ranges::count(kLoopRecords, record) == 0 && record != "aao" && !computes) return true;
  if (!passive && !was_scanned_anew()) return false;
  if (record != "dfanout" && !computes && number_after_write(name_ + ".SIMM") != 0) {
    throw Unconfirmed(pv_.name() + " was sent the value, but is in simulation mode");
  }
  if (const char* option = withholding_option(record)) {
    throw Unconfirmed(fmt::format("{} was sent the value, but its {} may not have let it out",
                                  pv_.name(), option));
  }
  if (record != "ao" || number_after_write(name_ + ".OROC") == 0) return true;
  const double output = number_after_write(name_ + ".OVAL");
  if (std::abs(output - number_after_write(name_ + ".VAL")) <= tolerance) return true;
  if (!passive) return false;
  throw Unconfirmed(fmt::format("{} was sent the value, but its OROC has let it output only {}",
                                pv_.name(), output));
}

const char* Record::withholding_option(const std::string& kind) {
  if (kind == "dfanout") return selects_a_link() ? nullptr : "SELN";
  const bool has_option =
      may_have_output_option(kind) &&
      type_of(optional_field<Unconfirmed>("OOPT", Type::number)) != Type::unknown;
  return !has_option || option_lets_out(kind) ? nullptr : "OOPT";
}

bool Record::selects_a_link() {
  enum Mode : std::uint8_t { all, specified, mask };
  const auto mode = static_cast<int>(number_after_write(name_ + ".SELM"));
  if (mode == all) return true;
  const auto selection = static_cast<unsigned>(number_after_write(name_ + ".SELN"));
  for (unsigned index = 0; index < kMostLinks; ++index) {
    if (mode == specified ? selection != index + 1 : (selection >> index) % 2 == 0) continue;
    const std::string field = fmt::format("{}.OUT{:c}$", name_, 'A' + index);
    const auto link = std::get<std::string>(require<Unconfirmed>(field, Type::text));
    if (link.starts_with('{') || !pv_in(link).empty()) return true;
  }
  return false;
}

bool Record::option_lets_out(const std::string& kind) {
  enum Option : std::uint8_t { always, on_change, when_zero, when_not_zero, to_zero, to_not_zero };
  const auto option = static_cast<int>(number_after_write(name_ + ".OOPT"));
  if (option == always) return true;
  const double now = number_after_write(name_ + ".VAL");
  if (option == when_zero) return now == 0;
  if (option == when_not_zero) return now != 0;
  if (!processed_before_) return false;
  const double before = *processed_before_;
  if (option == to_zero) return before != 0 && now == 0;
  if (option == to_not_zero) return before == 0 && now != 0;
  const double deadband = kind == "calcout" ? number_after_write(name_ + ".MDEL") : 0;
  return option == on_change && std::abs(now - before) > deadband;
}

bool Record::was_scanned_anew() {
  const Instant now = std::chrono::steady_clock::now();
  // Processing that began before the write outputs the earlier value.
  if (stamp_ || number_after_write(name_ + ".PACT") == 0) {
    const Sample sample = pv_.read();
    if (!sample.fault.empty()) throw Unconfirmed(pv_.name() + ' ' + sample.fault);
    if (std::exchange(stamp_, sample.stamp).value_or(sample.stamp) != sample.stamp) {
      scanned_at_ = now;
      return true;
    }
  }
  if (now - scanned_at_ < kLongestScan) return false;
  throw Unconfirmed(fmt::format("{} was sent the value, but has not been scanned for {} s",
                                pv_.name(), to_seconds(kLongestScan)));
}

// The write has not processed a scanned record, so its alarm does not yet show that it is disabled.
// In closed loop, its next scan replaces the value.
void Record::confirm_enabled() {
  // The record copies this link's value to DISA only when it is next scanned.
  const std::string source =
      pv_in(std::get<std::string>(require<Unconfirmed>(name_ + ".SDIS$", Type::text)));
  const auto number = [this](const std::string& name) {
    return std::trunc(number_after_write(name));
  };
  if (number(source.empty() ? name_ + ".DISA" : source) == number(name_ + ".DISV")) {
    throw Unconfirmed(pv_.name() + " was sent the value, but is disabled");
  }
  if (std::ranges::count(kLoopRecords, kind<Unconfirmed>()) != 0 && number(name_ + ".OMSL") != 0 &&
      !pv_in(std::get<std::string>(require<Unconfirmed>(name_ + ".DOL$", Type::text))).empty()) {
    throw Unconfirmed(pv_.name() + " was sent the value, but is in closed loop");
  }
}

}  // namespace trainline::devices::epics

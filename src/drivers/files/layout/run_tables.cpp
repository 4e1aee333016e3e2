#include "files/layout/run_tables.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <limits>
#include <numeric>
#include <utility>

#include "base/overloaded.h"
#include "catalog/mode_names.h"
#include "catalog/tracks.h"
#include "catalog/unverified.h"
#include "files/hdf5.h"
#include "files/layout/exdf_index.h"
#include "files/layout/result_table.h"
#include "files/layout/slab.h"
#include "files/layout/step_table.h"
#include "files/names.h"
#include "files/whole_file.h"
#include "processing/calibration/constants.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using devices::Reading;
using devices::Type;
using hdf5::checked;
using hdf5::create_group;
using hdf5::Handle;
using hdf5::write_array;

constexpr double kUnknown = std::numeric_limits<double>::quiet_NaN();
constexpr std::int64_t kExactInFloat = std::int64_t{1} << std::numeric_limits<double>::digits;
// EXtra-data would repeat a single column across the width of a run that it is joined with.
constexpr std::size_t kLeastWidth = 2;
constexpr std::size_t kNumbersAtOnce = 1 << 17;
// Older releases gave no unit until they had asked for it, so in their runs a stretch with none
// counts as in the one that follows.
constexpr unsigned kFormatWithAllUnits = 5;
// Older runs are fetched as they always were, so that their manifests hold.
constexpr unsigned kFormatWithExact = 6;

std::uint64_t nanoseconds(WallTime time) { return time.time_since_epoch().count(); }

std::vector<std::uint64_t> count_up(std::uint64_t from, std::size_t size, std::uint64_t step = 1) {
  std::vector<std::uint64_t> numbers(size);
  for (std::size_t i = 0; i < size; ++i) numbers[i] = from + i * step;
  return numbers;
}

// Writes a file whose sources each have one entry for every train of the run.
using WriteRows = std::function<void(hid_t file, const LedgerRows&, Slab, bool are_last)>;
fs::path write_table(const fs::path& path, const Run& run, std::uint32_t sequence,
                     const LedgerSpill& ledger, std::vector<ExdfSource> sources,
                     const WriteRows& write_rows) {
  return write_hdf5_file(path, [&](hid_t file) {
    Slab slab{.total = run.trains_before(*run.last + 1)};
    ledger.read(run, [&](const LedgerRows& rows, bool are_last) {
      const std::size_t size = are_last ? slab.total - slab.first : rows.size();
      const std::vector<std::uint64_t> first = count_up(slab.first, size);
      const std::vector<std::uint64_t> count(size, 1);
      for (ExdfSource& it : sources) std::tie(it.first, it.count) = std::tie(first, count);
      TriggerTimes times;
      for (const LedgerRow& row : rows) {
        if (row.time_quality == TimeQuality::scheduled) continue;
        times.emplace_hint(times.end(), row.train, row.triggered_at);
      }
      write_exdf_index(file, {run.id, sequence}, run.settings, run.settings.labels,
                       count_up(raw(run.train_number(slab.first)), size, run.step()), times,
                       sources, slab);
      write_rows(file, rows, slab, are_last);
      slab.first += size;
    });
  });
}

class OutOfStepTable {
 public:
  void add(const LedgerRows& rows) {
    for (const LedgerRow& row : rows) {
      for (const auto& [module, header] : row.out_of_step) {
        trains_.push_back(raw(row.train));
        modules_.push_back(module);
        numbers_.push_back(header.number);
        stamps_.push_back(header.stamp.value_or(-1ns).count());
      }
    }
  }

  void write(hid_t file) const {
    if (trains_.empty()) return;
    const Handle group = create_group(file, "OUT_OF_STEP");
    write_array(group, "trainId", trains_);
    write_array(group, "module", modules_);
    write_array(group, "frameNumber", numbers_);
    write_array(group, "timestamp", H5T_NATIVE_INT64, stamps_.data(), stamps_.size());
  }

 private:
  std::vector<std::uint64_t> trains_, numbers_;
  std::vector<std::uint32_t> modules_;
  std::vector<std::int64_t> stamps_;
};

void write_outcomes(hid_t group, const Run& run, const LedgerRows& rows, Slab slab) {
  std::vector<std::uint64_t> trains, decided;
  std::vector<std::uint32_t> frames;
  std::vector<std::uint8_t> unverified;
  std::vector<std::string> outcomes, reasons, qualities;
  for (const LedgerRow& row : rows) {
    trains.push_back(raw(row.train));
    decided.push_back(nanoseconds(row.decided_at));
    frames.push_back(row.frames);
    unverified.push_back(is_unverified(run.settings, row) ? 1 : 0);
    outcomes.emplace_back(run.settings.source ? outcome_in_track(row.saved()) : outcome_name(row));
    qualities.emplace_back(name_of(row.time_quality));
    reasons.emplace_back(explain(row));
  }
  slab.write(group, "trainId", trains);
  if (!run.settings.source) write_missing_modules(group, run, rows, slab, &LedgerRow::good);
  slab.write(group, "decidedAt", decided);
  if (!run.settings.source) slab.write(group, "frames", frames);
  slab.write_texts(group, "outcome", outcomes);
  slab.write_texts(group, "reason", reasons);
  if (run.settings.source) return;
  slab.write_texts(group, "timeQuality", qualities);
  if (has_unverified_trains(run.settings)) slab.write(group, "unverified", unverified);
}

// One property for each train: null where it is unknown.
using Column = std::vector<const Reading*>;

struct Stretch {
  const Series* series;
  TrainId first;
  TrainId last;
};

Column spread(const Run& run, const std::vector<Stretch>& stretches) {
  Column column(run.trains_before(*run.last + 1));
  const Reading* in_force = nullptr;
  for (const auto& [series, first, last] : stretches) {
    auto step = series->steps.begin();
    for (TrainId train = first; train <= std::min(last, *run.last); train = train + run.step()) {
      for (; step != series->steps.end() && step->from <= train; ++step) {
        const bool known = devices::type_of(step->reading.value) != Type::unknown;
        in_force = known ? &step->reading : nullptr;
      }
      if (train >= run.first) column[run.trains_before(train)] = in_force;
    }
  }
  return column;
}

using Form = TableForm::Values;

// A property's values in one unit, and of types that one dataset can hold.
struct Measure {
  Form form;
  Column column;
};

bool needs_64_bits(const Reading* reading) {
  const auto* whole = reading != nullptr ? std::get_if<std::int64_t>(&reading->value) : nullptr;
  return whole != nullptr && (*whole > kExactInFloat || *whole < -kExactInFloat);
}

// The last comes first. They include the forms that the folder's other files have.
std::vector<Measure> split_by_form(const Run& run, const std::vector<Stretch>& stretches,
                                   const std::vector<Form>& others) {
  const Column whole = spread(run, stretches);
  const bool keeps_integers = std::ranges::any_of(whole, needs_64_bits) ||
                              std::ranges::any_of(others, &Form::needs_64_bits);
  std::vector<Measure> measures;
  const auto column_for = [&](const Form& form) -> Column& {
    auto found = std::ranges::find_if(measures, [&](const Measure& it) {
      return it.form ==
             Form{form.unit, form.is_text, form.needs_64_bits, it.form.width, it.form.has_exact};
    });
    if (found == measures.end()) found = measures.insert(found, {form, Column(whole.size())});
    found->form.width = std::max(found->form.width, form.width);
    found->form.has_exact = found->form.has_exact || form.has_exact;
    return found->column;
  };
  std::string unit;
  std::string last_unit;
  for (auto stretch = stretches.rbegin(); stretch != stretches.rend(); ++stretch) {
    if (!stretch->series->unit.empty() || run.settings.ledger_format >= kFormatWithAllUnits) {
      unit = stretch->series->unit;
    }
    if (last_unit.empty()) last_unit = unit;
    const TrainId last = std::min(stretch->last, *run.last);
    const TrainId first = std::max(stretch->first, run.first);
    if (first > last) continue;
    for (auto row = run.trains_before(last + 1); row-- > run.trains_before(first);) {
      if (whole[row] == nullptr) continue;
      const devices::Value& value = whole[row]->value;
      const auto* text = std::get_if<std::string>(&value);
      if (text != nullptr && text->find('\0') != std::string::npos) continue;  // HDF5 would cut it.
      const auto* array = std::get_if<ArraySpill::Ticket>(&value);
      const std::size_t width =
          array != nullptr ? std::max(ArraySpill::length_of(*array), kLeastWidth) : 0;
      const bool is_integer = devices::type_of(value) == Type::integer;
      column_for({unit, text != nullptr, keeps_integers && is_integer, width,
                  is_integer && run.settings.ledger_format >= kFormatWithExact})[row] = whole[row];
    }
  }
  for (const Form& form : others) column_for(form);
  if (measures.empty()) column_for({last_unit});
  return measures;
}

// Integers and booleans are stored as floats too, so that an unknown one can be NaN.
std::vector<double> as_rows(std::span<const Reading* const> column, std::size_t stride,
                            const ArraySpill& arrays) {
  std::vector<double> numbers(column.size() * stride, kUnknown);
  for (std::size_t row = 0; row < column.size(); ++row) {
    if (column[row] == nullptr) continue;
    double* cell = &numbers[row * stride];
    std::visit(Overloaded{[](std::monostate) {}, [](const std::string&) {},
                          [&](const ArraySpill::Ticket& array) { arrays.copy(array, cell); },
                          [&](auto number) { *cell = static_cast<double>(number); }},
               column[row]->value);
  }
  return numbers;
}

void write_numbers(hid_t group, std::span<const Reading* const> column, std::size_t width,
                   const ArraySpill& arrays) {
  const std::size_t stride = std::max<std::size_t>(width, 1);
  const std::array<hsize_t, 2> shape = {column.size(), width};
  Handle dataset =
      hdf5::create_dataset(group, "value", H5T_IEEE_F64LE, {shape.data(), width == 0 ? 1U : 2U},
                           hdf5::timeless(H5P_DATASET_CREATE));
  const Handle in_file(H5Dget_space(dataset));
  const std::size_t most_rows = kNumbersAtOnce / stride + 1;
  for (std::size_t row = 0; row < column.size(); row += most_rows) {
    const std::array<hsize_t, 2> start = {row, 0};
    const std::array<hsize_t, 2> count = {std::min(most_rows, column.size() - row), width};
    checked(
        H5Sselect_hyperslab(in_file, H5S_SELECT_SET, start.data(), nullptr, count.data(), nullptr));
    const Handle in_memory(H5Screate_simple(width == 0 ? 1 : 2, count.data(), nullptr));
    checked(H5Dwrite(dataset, H5T_NATIVE_DOUBLE, in_memory, in_file, H5P_DEFAULT,
                     as_rows(column.subspan(row, count[0]), stride, arrays).data()));
  }
  dataset.close();
}

// NumPy's int64, in h5py's way of storing a type that HDF5 must not convert. EXtra-data reads
// joined runs as the first one's type, and so fails where it would otherwise round.
Handle unconvertible_int64() {
  Handle type(H5Tcreate(H5T_OPAQUE, sizeof(std::int64_t)));
  checked(H5Tset_tag(type, "NUMPY:<i8"));
  return type;
}

void write_integers(hid_t group, const char* name, hid_t type,
                    std::span<const Reading* const> column) {
  std::vector<std::int64_t> integers;
  for (const Reading* reading : column) {
    const auto* whole = reading != nullptr ? std::get_if<std::int64_t>(&reading->value) : nullptr;
    integers.push_back(whole != nullptr ? *whole : std::numeric_limits<std::int64_t>::min());
  }
  write_array(group, name, type, integers.data(), integers.size());
}

void write_property(hid_t group, std::span<const Reading* const> column, const Form& form,
                    WallTime first_time, const ArraySpill& arrays) {
  std::vector<std::uint8_t> known;
  std::vector<std::uint64_t> timestamps;
  std::vector<std::string> texts;
  WallTime time = first_time;  // Readers need times that never fall, also where unknown.
  for (const Reading* reading : column) {
    known.push_back(reading != nullptr ? 1 : 0);
    if (reading != nullptr) time = std::max(time, reading->time);
    timestamps.push_back(nanoseconds(time));
    const auto* text = reading != nullptr ? std::get_if<std::string>(&reading->value) : nullptr;
    if (form.is_text) texts.push_back(text != nullptr ? *text : "");
  }
  write_array(group, "known", known);
  write_array(group, "timestamp", timestamps);
  if (form.has_exact) write_integers(group, "exact", H5T_NATIVE_INT64, column);
  if (form.needs_64_bits && form.has_exact) {
    return write_integers(group, "value", unconvertible_int64(), column);
  }
  if (form.needs_64_bits) return write_integers(group, "value", H5T_NATIVE_INT64, column);
  form.is_text ? Slab{.total = texts.size()}.write_texts(group, "value", texts)
               : write_numbers(group, column, form.width, arrays);
}

void write_measure(hid_t file, const std::string& path, const Run& run, const Measure& measure,
                   const ArraySpill& arrays) {
  const Column& column = measure.column;
  WallTime first_time = run.settings.beat.trigger_of(run.first);
  for (const Reading* reading : column) {
    if (reading != nullptr) first_time = std::min(first_time, reading->time);
  }
  for (const auto& [root, rows] : {std::pair("CONTROL", column.size()), {"RUN", 1}}) {
    const Handle group = create_group(file, fmt::format("{}/{}", root, path));
    write_property(group, {column.data(), rows}, measure.form, first_time, arrays);
    if (measure.form.unit.empty()) continue;
    hdf5::set_attribute(group, "unitSymbol", measure.form.unit.c_str());
    hdf5::set_attribute(group, "metricPrefixSymbol", "");
  }
}

void write_measures(hid_t file, const std::string& path, const Run& run,
                    const std::vector<Stretch>& stretches, const ArraySpill& arrays,
                    std::vector<Form>& forms) {
  for (const Measure& measure : split_by_form(run, stretches, std::exchange(forms, {}))) {
    const std::string suffix = forms.empty() ? "" : fmt::format("-{}", forms.size());
    forms.push_back(measure.form);
    write_measure(file, path + suffix, run, measure, arrays);
  }
}

}  // namespace

std::string ledger_source_of(std::string_view further) {
  return further.empty() ? kLedgerSource
                         : fmt::format("HLS_DAQ/LEDGER_OF/{}:output/ledger", further);
}
std::string results_source_of(std::string_view further) {
  return further.empty() ? kResultsSource
                         : fmt::format("HLS_DAQ/RESULTS_OF/{}:output/results", further);
}

std::string readings_file_name(RangeKey sequence, Processing processing) {
  return exdf_name(sequence, processing, "DA01");
}
std::string ledger_file_name(RangeKey sequence, Processing processing) {
  return exdf_name(sequence, processing,
                   is_track(sequence.run) ? track_tag(sequence.run, "LEDGER") : "DA02");
}

fs::path export_readings(const fs::path& folder, const Run& run,
                         const std::vector<Readings>& readings, const ArraySpill& arrays,
                         std::uint32_t sequence, TableForm& form, const LedgerSpill& ledger) {
  std::map<std::string, std::map<std::string, std::vector<Stretch>>> devices;
  for (const Readings& part : readings) {
    for (const Series& series : part.series) {
      devices[series.device][series.property].push_back({&series, part.first, part.last});
      form.devices[series.device].try_emplace(series.property);
    }
  }
  std::vector<ExdfSource> sources;
  for (const auto& [device, properties] : form.devices) sources.push_back({"CONTROL", device});
  const fs::path path = folder / readings_file_name({run.id, sequence}, run.settings.processing);
  return write_table(path, run, sequence, ledger, sources,
                     [&](hid_t file, auto&, Slab, bool are_last) {
                       if (!are_last) return;
                       for (auto& [device, properties] : form.devices) {
                         for (auto& [property, forms] : properties) {
                           write_measures(file, fmt::format("{}/{}", device, property), run,
                                          devices[device][property], arrays, forms);
                         }
                       }
                     });
}

fs::path export_ledger(const fs::path& folder, const Run& run, const LedgerSpill& ledger,
                       std::uint32_t sequence, TableForm& form,
                       const std::vector<ListedStep>& steps, const CurveTable& curves) {
  const std::string further = is_track(run.id) ? run.settings.detector_name : "";
  std::vector<ExdfSource> sources{{"INSTRUMENT", ledger_source_of(further)},
                                  {"INSTRUMENT", results_source_of(further)}};
  if (const auto& source = run.settings.source) {
    sources = {{"INSTRUMENT", fmt::format("HLS_DAQ/LEDGER_OF/{}/ledger", source->name)}};
  }
  if (!run.settings.source) {
    ledger.read_verdicts([&](const Verdict& verdict) { widen_for_results(form, run, verdict); });
  }
  OutOfStepTable out_of_step;
  const auto write_rows = [&](hid_t file, const LedgerRows& rows, Slab slab, bool are_last) {
    const Handle group = create_group(file, "INSTRUMENT/" + sources.front().name);
    write_outcomes(group, run, rows, slab);
    if (run.settings.source) return;
    out_of_step.add(rows);
    if (are_last) {
      out_of_step.write(file);
      hdf5::set_attribute(file, "processing",
                          std::string(processing_name(run.settings.processing)).c_str());
      if (!is_track(run.id)) write_steps(file, steps);
    }
    write_results(create_group(file, "INSTRUMENT/" + sources.back().name), run, rows, slab, form);
    if (are_last && run.settings.integration) curves.write(file, run);
  };
  return write_table(folder / ledger_file_name({run.id, sequence}, run.settings.processing), run,
                     sequence, ledger, sources, write_rows);
}

fs::path export_pixel_maps(const fs::path& folder, const RunSettings& settings,
                           const std::vector<Bytes>& constants, RunId owner) {
  const Shape& shape = settings.shape;
  std::vector<float> gain, noise;
  std::vector<std::uint32_t> mask;
  for (const Bytes& module : constants) {
    const PixelMaps maps = pixel_maps_in(shape, module);
    gain.insert(gain.end(), maps.gain.begin(), maps.gain.end());
    noise.insert(noise.end(), maps.noise.begin(), maps.noise.end());
    mask.insert(mask.end(), maps.mask.begin(), maps.mask.end());
  }
  return write_hdf5_file(folder / constants_folder_name(owner) / "pixels.h5", [&](hid_t file) {
    const std::vector<hsize_t> extent{shape.modules, shape.rows, shape.cols};
    hdf5::set_attribute(file, "dark_run", run_number(settings.dark_run));
    hdf5::write_shaped(file, "gain", gain, extent);
    hdf5::write_shaped(file, "noise", noise, extent);
    hdf5::write_shaped(file, "mask", mask, extent);
    const Handle supplements = create_group(file, "supplement");
    hdf5::set_attribute(supplements, "gain_stages", std::uint32_t{raw(shape.gain_stages)});
    for (unsigned module = 0; module < constants.size(); ++module) {
      const auto bytes = constants[module].span().subspan(constants_bytes(shape));
      write_array(supplements, std::to_string(module).c_str(), H5T_STD_U8LE, bytes.data(),
                  bytes.size());
    }
  });
}

}  // namespace trainline

#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "catalog/run.h"
#include "files/layout/array_spill.h"
#include "files/layout/curve_table.h"
#include "files/layout/ledger_spill.h"
#include "files/layout/table_form.h"

namespace trainline {

// The two files of a fetched run that list every one of its trains, lost ones too (docs/files.md).

inline constexpr const char* kLedgerSource = "HLS_DAQ/LEDGER/0:output/ledger";
inline constexpr const char* kResultsSource = "HLS_DAQ/RESULTS/0:output/results";
// Those two, or for a further detector of this name its own.
std::string ledger_source_of(std::string_view further);
std::string results_source_of(std::string_view further);

std::string readings_file_name(RangeKey sequence, Processing processing);  // …-DA01-S00000.h5
std::string ledger_file_name(RangeKey sequence, Processing processing);    // …-DA02-S00000.h5

// Both cover the trains from `run.first` to `run.last`, which a caller may narrow. Both
// have all that `form` has, and widen it where their trains need more.
// `readings` are in train order, and `arrays` has taken theirs. Trains that they do not cover get
// unknown values. `ledger` gives the trains' times, where those were measured.
std::filesystem::path export_readings(const std::filesystem::path& folder, const Run& run,
                                      const std::vector<Readings>& readings,
                                      const ArraySpill& arrays, std::uint32_t sequence,
                                      TableForm& form, const LedgerSpill& ledger);
// `ledger` has a row for each of those trains.
std::filesystem::path export_ledger(const std::filesystem::path& folder, const Run& run,
                                    const LedgerSpill& ledger, std::uint32_t sequence,
                                    TableForm& form, const std::vector<ListedStep>& steps = {},
                                    const CurveTable& curves = {});

// Writes folder/calibration/pixels.h5, from each module's constants.
std::filesystem::path export_pixel_maps(const std::filesystem::path& folder,
                                        const RunSettings& settings,
                                        const std::vector<Bytes>& constants, RunId owner);

}  // namespace trainline

#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/geometry.h"
#include "base/shape.h"
#include "catalog/keys.h"
#include "catalog/run_folder_name.h"

namespace trainline {

// A file's name says its state, so that one rename changes the state.

std::string open_name(FileKey key);    // module07-S00002.log
std::string sealed_name(FileKey key);  // module07-S00002.sealed
// RAW-R0001-AGIPD07-S00002.h5, or CORR-… unless `processing` is raw. For a module's file. The
// detector's name decides what stands in the place of AGIPD. If the module's trains of the range
// are in several segments, the later ones end in S00002b.h5, S00002c.h5 and so on. A track's
// file has its tag in that place: RAW-R0001-DA03M07-S00002.h5, or with no `detector`, as for a
// program, RAW-R0001-DA03-S00002.h5.
std::string visible_name(FileKey key, Processing processing,
                         std::string_view detector = kDefaultDetectorName, unsigned segment = 0);
// Of a fetched run or track, within its folder: calibration, or calibration-DA03.
inline std::string constants_folder_name(RunId id) { return "calibration" + track_suffix(id); }
// HLS_DET_AGIPD1M-1/DET/7CH0:xtdf
std::string source_name(std::string_view detector, unsigned module);
// All of those, the open name first.
std::vector<std::string> possible_names(FileKey key);

// As visible_name, with any source in the place of AGIPD07.
std::string exdf_name(RangeKey range, Processing processing, std::string_view source);
// The run or track that a name of those two functions belongs to.
RunId owner_in(std::string_view name);
// Whether readers would take a file of this name for part of some run.
bool is_exdf_name(std::string_view name);

// Nothing unless the functions above give exactly this name.
std::optional<RunId> parse_run_folder_name(std::string_view name);
std::optional<FileKey> parse_file_name(RunId run, std::string_view name);

// The index that parse_file_name would give, if any. Much quicker.
std::uint32_t range_index_in(std::string_view name);

}  // namespace trainline

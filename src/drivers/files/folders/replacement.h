#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "files/folders/manifest.h"

// Replaces files in a fetched folder. Only what is proved to be as it was written is ever deleted:
// anything else may be a user's work. The folder may have the only copy of its trains, so that
// takes a successor that has been read back, and has them all. Failures throw std::runtime_error.
namespace trainline {

// Sentences for the user.
using Notes = std::vector<std::string>;

// Where files are written before they take others' places. Readers do not look there. A run and
// each of its tracks have their own, as they are written independently.
std::filesystem::path drafts_folder(const std::filesystem::path& folder, RunId id);

// Moves a file into the folder's `changed/`, under a name that is free, and says so.
std::string set_aside(const std::filesystem::path& folder, const std::string& name);

// Gives these drafts their names in the folder. `listed` is what the manifest has for their batch.
Notes publish_drafts(const std::filesystem::path& folder, RunId id,
                     const std::vector<FileSum>& drafts, const std::vector<FileSum>& listed);

// Takes `old` files out of the folder, lists `batch`, and publishes its files. No train is ever
// there twice, and a file that keeps its name is never missing. `is_listed` says that the manifest
// has a batch of this number and these trains already.
Notes replace_files(const std::filesystem::path& folder, RunId id, const std::vector<FileSum>& old,
                    const Manifest::Batch& batch, bool is_listed, ManifestWriter& writer);
// True while that makes the folder differ from its manifest, and after a crash in that moment.
bool is_replacing_files(const std::filesystem::path& folder, RunId id);

// Whether `clear_drafts` has a file of that name to put back.
bool has_draft(const std::filesystem::path& folder, RunId id, const std::string& name);
// Puts back the listed files that a failed replacement has left among the drafts, and only then
// removes the other drafts. Files that no fetch writes stay. The caller holds the ManifestWriter.
void clear_drafts(const std::filesystem::path& folder, const Manifest& manifest);

enum class Edits : std::uint8_t { stay, are_set_aside };

// Moves the drafts that describe the frames to crystallography programs into the folder, and
// returns their sums. `listed` are the sums of those that were written before. A file that the user
// has edited is set aside in any case if it is out of date. Without drafts, all are.
std::vector<FileSum> renew_descriptions(const std::filesystem::path& folder,
                                        const std::vector<std::filesystem::path>& drafts,
                                        const std::vector<FileSum>& listed, Edits edits,
                                        Notes& notes);

}  // namespace trainline

#pragma once

#include <vector>

#include "client/error.h"
#include "client/session.h"
#include "files/import/import_file.h"

namespace trainline {

// The constants that an import is to store.
struct RenewedModules {
  RunId renewed{};  // The dark run that was in use, if any.
  std::vector<Bytes> constants;
  std::vector<ModuleConstants> records;
};

// Throws ClientError if the files do not suit the detector.
std::vector<std::vector<ImportedFile>> read_files_to_import(const Config& config,
                                                            const ImportRequest& request);

// Reads the constants in use, and replaces in them what the files give. With gain stages, new
// offsets are for the mode and cells that the front-ends are getting, so it first asks those.
Session::Step renewal_step(Session& session, std::vector<std::vector<ImportedFile>> files,
                           RenewedModules& result);

// Another import, or a choice, came first. The files can be imported again on top of its constants.
struct RenewalOvertaken : ClientError {
  RenewalOvertaken()
      : ClientError(Kind::refused, "other constants were put in use meanwhile; import again") {}
};

// Throws ClientError if other constants than `renewed` are in use, or are about to be.
void require_still_in_use(const Session& session, RunId renewed);

}  // namespace trainline

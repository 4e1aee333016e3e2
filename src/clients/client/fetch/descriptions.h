#pragma once

#include "client/fetch/batch_fetch.h"

namespace trainline {

// Reads the constants that a folder has into the context, unless that has them or the run has none.
class FolderConstants {
 public:
  // True once they are there.
  bool load(FetchContext& context);

 private:
  DiskWork<std::map<unsigned, Bytes>> read_;
};

// The files for crystallography programs, in a folder that has all its frames.
class Descriptions {
 public:
  // True once they are written, if the folder gets any.
  bool write(FetchContext& context, FetchReport& report);

 private:
  DiskWork<std::pair<std::vector<FileSum>, Notes>> written_;
  bool has_ended_ = false;
};

}  // namespace trainline

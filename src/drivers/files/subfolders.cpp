#include "files/subfolders.h"

#include "files/names.h"

namespace trainline {

void make_subfolders(const std::filesystem::path& path) {
  if (std::filesystem::is_directory(path)) return;
  const std::filesystem::path parent = path.parent_path();
  if (!parent.empty() && !parse_run_folder_name(parent.filename().native())) {
    make_subfolders(parent);
  }
  std::filesystem::create_directory(path);
}

}  // namespace trainline

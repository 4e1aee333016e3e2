#include "disks/aliases.h"

#include <algorithm>
#include <set>

#include "disks/disk_call.h"

namespace trainline {
namespace {

using Member = DiskSet::Member;

template <class Key>
DiskSet::View each_once(DiskSet& disks, DiskSet::View view, Key key) {
  if (view.members.size() < 2) return view;
  DiskSet::View own_first = view;
  std::ranges::stable_sort(own_first.members, {}, [](const Member& it) {
    return std::pair(it.duty != DiskSet::Duty::listed, it.duty == DiskSet::Duty::keeping);
  });
  std::set<std::uint64_t> seen;
  std::set<VolumePtr> aliases;
  for (const auto& [volume, identity] :
       call_all(disks, own_first, [key](DiskShelf& shelf) { return shelf.identity(key); })) {
    if (identity && !seen.insert(*identity).second) aliases.insert(volume);
  }
  std::erase_if(view.members, [&](const Member& it) { return aliases.contains(it.volume); });
  return view;
}

}  // namespace

DiskSet::View without_aliases(DiskSet& disks, DiskSet::View view, RunId run) {
  return each_once(disks, std::move(view), run);
}

DiskSet::View without_aliases(DiskSet& disks, DiskSet::View view, FileKey file) {
  return each_once(disks, std::move(view), file);
}

void remove_spare(DiskSet& disks, FileKey file, const VolumePtr& spare, const VolumePtr& kept) {
  const std::optional<std::uint64_t> other =
      DiskCall(disks, kept, [file](DiskShelf& shelf) { return shelf.identity(file); }).get();
  DiskCall(disks, spare, [file, other, is_home = !spare->label_stamp](DiskShelf& shelf) {
    if (!other || shelf.identity(file) == other) {
      throw Unrecognised("a file that was to move to another disk has no copy there");
    }
    try {
      shelf.remove(file);
    } catch (const std::system_error& error) {
      // A run in the node's own folder may be write-protected. Its copy is all that is needed.
      const bool is_protected =
          is_refusal(error.code()) || error.code() == std::errc::read_only_file_system;
      if (!is_home || !is_protected) throw;
    }
  }).get();
}

}  // namespace trainline

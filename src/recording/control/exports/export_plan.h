#pragma once

#include <map>
#include <set>
#include <vector>

#include "catalog/catalog.h"
#include "protocol/messages/export_messages.h"

// Who exports what, and what is freed. Both are only advice: the catalog checks each outcome.
namespace trainline {

using JobsByNode = std::map<unsigned, std::vector<ExportJob>>;

// The nodes that do not see an archive. The others take their part of what is ordered into it.
struct OutOfReach {
  ArchiveId archive{};
  StorageSet nodes;
};

// A module's file is written by the node that has most of it, so its bytes cross no link twice.
// `archive` is none for the exports that operators have ordered. The nodes that are `able`
// have exporters that answer, and may take these jobs. The exports that are `stuck` come last.
JobsByNode plan_exports(const Catalog& catalog, ArchiveId archive, StorageSet able,
                        const std::vector<RangeKey>& to_free, const std::set<ExportId>& stuck,
                        const OutOfReach& out_of_reach = {});

// The runs that have frames on the hall, or will have, and no export to this archive in `dir`.
std::vector<Command> exports_to_begin(const Catalog& catalog, ArchiveId archive,
                                      const std::string& dir, std::uint64_t random);

// How many seconds of beam the disks should have room for, if they have room for `room_s` and
// hold frames worth `held_s`. It is what an outage of the archive may last.
double wanted_room_s(double room_s, double held_s);
// What the hall's frames take on its disks.
double held_bytes(const Catalog& catalog);
// The oldest ranges that are in the archive, as many as take these bytes. Those of exports that are
// `stuck` are tried, but others are chosen as if they will fail. After them come ranges with
// leftovers, in an order that goes by `turn`.
std::vector<RangeKey> ranges_to_free(const Catalog& catalog, ArchiveId archive, const Shape& shape,
                                     double bytes, const std::set<ExportId>& stuck,
                                     std::uint64_t turn);

}  // namespace trainline

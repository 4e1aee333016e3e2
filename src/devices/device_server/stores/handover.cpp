#include "device_server/stores/handover.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "device_server/settings/kept_values.h"
#include "device_server/settings/tenure.h"

namespace trainline::devices {
namespace {

using Values = SettingsStore::Values;

// What one server has of a device.
struct Record {
  const Values* values;
  Tenure tenure;
  std::uint64_t revision;  // Of its tenure's copy. Numbers are equal only if copies have been lost.
};

Values first_values_for(const Values& stored, const Group& group) {
  Values values;
  for (const auto& [name, value] : stored) {
    const auto property = group.find(name);
    const bool has_first = property && !group.is_measured(*property);
    values[name] = has_first ? group.properties()[*property].initial : Value{};
  }
  return values;
}

// What to store over `own`. `records` include that, if it has a tenure.
Values changes_for(const Group& group, const Values& own, std::vector<Record> records,
                   bool disk_wins) {
  std::ranges::sort(records, {},
                    [](const Record& it) { return std::pair(it.tenure.number, it.revision); });
  const Tenure next{records.back().tenure.number + 1, group.kind};
  std::erase_if(records, [&](const Record& it) { return it.tenure.kind != group.kind; });
  if (!records.empty() && records.back().values == &own) return {};
  Values changes;
  if (!records.empty() && !disk_wins) {
    changes = first_values_for(own, group);
    // The newest copy may have been cut short.
    for (const Record& record : records) {
      for (const auto& [name, value] : *record.values) changes[name] = value;
    }
    changes[KeptValues::kMaybeOutdated] = true;
  } else if (const auto tenure = Tenure::of(own); tenure && tenure->kind != group.kind) {
    changes[KeptValues::kMaybeOutdated] = true;
  } else if (records.empty()) {
    return {};
  }
  changes[Tenure::kName] = next.as_value();
  return changes;
}

}  // namespace

void Handover::receive(const std::map<std::string, const Group*>& devices, Stored& stored,
                       bool disk_wins) {
  const std::string suffix = std::string("/") + Tenure::kName;
  std::map<std::string, std::map<std::string, std::uint64_t>> revisions;  // By server and device.
  registry_.for_each_copy([&](const std::string& server, const std::string& name, auto revision) {
    if (!name.ends_with(suffix)) return;
    const std::string device = name.substr(0, name.size() - suffix.size());
    if (devices.contains(device)) revisions[server][device] = revision;
  });
  std::map<std::string, Stored> copies;  // By server.
  for (const auto& [server, its_devices] : revisions) {
    if (server != server_) copies[server] = copy_.read_values(registry_, server);
  }

  std::size_t changed = 0;
  for (const auto& [device, group] : devices) {
    std::vector<Record> records;
    const auto consider = [&, &name = device](const std::string& server, const Stored& all) {
      const auto found = all.find(name);
      const auto tenure = found == all.end() ? std::nullopt : Tenure::of(found->second);
      if (tenure) records.push_back({&found->second, *tenure, revisions[server][name]});
    };
    consider(server_, stored);
    for (const auto& [server, all] : copies) consider(server, all);
    if (records.empty()) continue;
    Values& own = stored[device];
    const Values changes = changes_for(*group, own, std::move(records), disk_wins);
    if (changes.empty()) continue;
    ++changed;
    copy_.store(device, changes);
    for (const auto& [name, value] : changes) copy_.note(device, name, own[name] = value);
  }
  if (changed != 0) spdlog::warn("{} device(s) last had another server or class", changed);
}

}  // namespace trainline::devices

#include "files/store/label_file.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "files/checked_archive.h"
#include "files/part_file.h"

namespace trainline {
namespace {

using Json = nlohmann::json;

constexpr unsigned kFormat = 1;

constexpr std::array<char, 8> kOwnerMagic{'T', 'L', 'O', 'W', 'N', 'E', 'R', '1'};
constexpr std::size_t kOwnerBytes = 28;
constexpr std::size_t kOwnerOffset = kPage - kOwnerBytes;

struct Owner {
  std::array<char, 8> magic = kOwnerMagic;
  HallId hall{};
  RunUid run{};
};

std::string mark_of(const RunLabel& owner) {
  return to_checked_archive(Owner{.hall = owner.hall, .run = owner.run});
}

bool is_of_another(std::string_view mark, const RunLabel& owner) {
  const auto named = from_checked_archive<Owner>(mark);
  return named && named->magic == kOwnerMagic &&
         (named->hall != owner.hall || named->run != owner.run);
}

template <class Identity>
Identity identity_in(const Json& json, const char* key) {
  return Identity{std::stoull(json.at(key).get<std::string>(), nullptr, 16)};
}

Json to_fields(const DiskLabel& label) {
  Json fields{{"format", kFormat},
              {"hall", in_hex(label.hall)},
              {"node", node_name(storage_node(label.node))},
              {"disk", in_hex(label.disk)}};
  if (label.blank_until != BlankUntil{}) {
    fields["blank_until_run"] = raw(label.blank_until.run);
    fields["blank_until_ns"] = label.blank_until.time.time_since_epoch() / 1ns;
  }
  return fields;
}

Json to_fields(const RunLabel& label) {
  return {{"format", kFormat},
          {"hall", in_hex(label.hall)},
          {"run", in_hex(label.run)},
          {"first_train", raw(label.first)},
          {"trains_per_file", label.trains_per_file}};
}

void from_fields(const Json& json, DiskLabel& label) {
  label = {identity_in<HallId>(json, "hall"),
           parse_node_name(json.at("node").get<std::string>()).value_or(NodeId{}).index,
           identity_in<DiskId>(json, "disk"),
           {RunId{json.value("blank_until_run", 0U)},
            WallTime{json.value("blank_until_ns", std::int64_t{}) * 1ns}}};
}

void from_fields(const Json& json, RunLabel& label) {
  label = {identity_in<HallId>(json, "hall"), identity_in<RunUid>(json, "run"),
           TrainId{json.at("first_train").get<std::uint64_t>()},
           json.at("trains_per_file").get<std::uint32_t>()};
}

// Of the fields, so that a changed bit cannot give a folder to a hall that does not exist.
std::uint32_t checksum_of(const Json& fields) {
  const std::string text = fields.dump();
  return crc32c(std::as_bytes(std::span(text)));
}

template <class Label>
std::optional<Label> read_label(const std::filesystem::path& path, std::uint64_t size) {
  const Bytes text = DiskFile(path, DiskFile::Mode::read_only).read(0, std::min(size, kPage));
  Json json = Json::parse(text.text(), nullptr, false);
  if (!json.is_object()) json = Json::object();
  const Json checksum = json["crc32c"];
  json.erase("crc32c");
  if (checksum != checksum_of(json)) {
    spdlog::warn("{} is damaged, and counts as absent", path.string());
    return std::nullopt;
  }
  if (json["format"] != kFormat) {
    throw std::runtime_error(fmt::format("{} has format {}, but this program reads format {}",
                                         path.string(), json["format"].dump(), kFormat));
  }
  Label label;
  from_fields(json, label);
  return label;
}

}  // namespace

template <class Label>
auto LabelFile<Label>::get() -> Found {
  const std::scoped_lock lock(reading_);
  const std::optional<FileStamp> stamp = stamp_of(path_);
  if (stamp != found_.stamp) {
    found_ = {stamp ? read_label<Label>(path_, stamp->size) : std::nullopt, stamp};
  }
  return found_;
}

template <class Label>
void LabelFile<Label>::set(const Label& label) {
  const std::scoped_lock lock(writing_);
  if (const std::optional<Label> present = get().label) {
    if (present == label) return;
    throw Unrecognised(path_.string() + " names another owner");
  }
  Json json = to_fields(label);
  json["crc32c"] = checksum_of(to_fields(label));
  write_text_file(path_, json.dump(2) + "\n");
}

template class LabelFile<DiskLabel>;
template class LabelFile<RunLabel>;

void mark_first_page(const Bytes& page, const RunLabel& owner) {
  const std::string mark = mark_of(owner);
  check(mark.size() == kOwnerBytes && page.size() == kPage, "the owner's name ends the first page");
  std::ranges::copy(std::as_bytes(std::span(mark)), page.data() + kOwnerOffset);
}

bool names_run(const DiskFile& file, const RunLabel& owner) {
  return file.read(kOwnerOffset, kOwnerBytes).text() == mark_of(owner);
}

bool names_another_run(const DiskFile& file, const RunLabel& owner) {
  return is_of_another(file.read(kOwnerOffset, kOwnerBytes).text(), owner);
}

bool names_another_run(const std::filesystem::path& file, const RunLabel& owner) {
  std::string mark(kOwnerBytes, '\0');
  std::ifstream(file, std::ios::binary).seekg(kOwnerOffset).read(mark.data(), kOwnerBytes);
  return is_of_another(mark, owner);
}

}  // namespace trainline

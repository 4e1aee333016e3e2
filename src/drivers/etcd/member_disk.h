#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <optional>
#include <set>
#include <string>

namespace trainline::etcd {

// A sole survivor keeps its cluster's ID but abandons the other members' logs, and so begins a new
// generation. A log of an earlier one must never meet its logs: etcd would splice the two.
struct Generation {
  std::uint64_t cluster = 0;
  std::uint64_t number = 0;  // 0 until the first survival.

  [[nodiscard]] bool supersedes(const Generation& other) const {
    return cluster == other.cluster && number > other.number;
  }
};

// etcd's data folder, and the notes that are kept in it beside etcd's own files.
class MemberDisk {
 public:
  explicit MemberDisk(std::filesystem::path folder);

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  // Random, and new whenever the disk becomes blank.
  [[nodiscard]] const std::string& ticket() const { return ticket_; }

  [[nodiscard]] bool has_log() const;
  // etcd keeps exiting on this data, because it is damaged or the others have removed its member.
  [[nodiscard]] bool is_unusable() const { return failed_starts_ >= kMostFailedStarts; }
  void note_start(bool failed) { failed_starts_ = failed ? failed_starts_ + 1 : 0; }
  // As far as this disk knows, the node has never been in a cluster.
  [[nodiscard]] bool is_blank() const { return !has_log() && cluster_ == 0; }
  void note_cluster(std::uint64_t cluster);
  [[nodiscard]] Generation generation() const { return {cluster_, generation_}; }
  // Throws if another folder has been mounted or moved to the path since this object was made.
  void require_same_folder() const;
  // Roughly how far etcd's log has got, by its Raft index. 0 if that is not known.
  [[nodiscard]] std::uint64_t progress() const;
  // Call while the member votes. Once it is as far as the data that was set aside, that goes.
  void note_progress(std::uint64_t index);
  // The peer URL that the log has for this member, or has had. Empty if that is not known.
  [[nodiscard]] std::string address() const;
  [[nodiscard]] bool is_from_elsewhere(const std::string& peer_url) const;
  void note_address(const std::string& peer_url);
  // How many members of its cluster have a vote. 0 if that is not known.
  [[nodiscard]] unsigned voters() const;
  void note_voters(unsigned count);
  [[nodiscard]] std::uint64_t store_bytes() const;

  // Makes room for a new member of `cluster`. The old member's data is only set aside.
  void clear_for(std::uint64_t cluster, std::uint64_t generation = 0);
  // Sets the log aside for good. The disk is then blank.
  void give_up_log();

  // An operator has declared this disk to be all that is left of the cluster.
  [[nodiscard]] std::filesystem::path sole_survivor_mark() const {
    return folder_ / "sole-survivor";
  }
  // Call before etcd starts as the sole survivor. Begins a new generation.
  void prepare_to_be_copied();
  void remove_sole_survivor_mark();

 private:
  static constexpr unsigned kMostFailedStarts = 3;

  [[nodiscard]] bool is_same_folder() const;
  [[nodiscard]] std::set<std::string> addresses() const;
  void draw_ticket();
  // Returns its new path: `name`, with as many "+" as make that new.
  std::filesystem::path keep_data_as(const std::string& name);
  void note_generation(std::uint64_t number);

  std::filesystem::path folder_;
  std::string ticket_;
  std::uint64_t cluster_ = 0;
  std::uint64_t generation_ = 0;
  std::set<std::string>
      unnoted_addresses_;       // Of the data that was found, if it has no note of one.
  unsigned failed_starts_ = 0;  // In a row.
  std::ofstream progress_;  // Kept open, so that a folder that is mounted over this one is spared.
  std::optional<std::uint64_t> set_aside_;  // The progress of that data.
};

}  // namespace trainline::etcd

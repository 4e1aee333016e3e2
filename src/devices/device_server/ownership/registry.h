#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "config/config.h"

namespace trainline::devices {

// The claims of all servers, and the copies of their settings, in etcd. Every call is linearizable,
// and gives a control node a second. A call that throws std::runtime_error may still take effect.
// The next asks another control node. Any thread may call it, and calls take turns.
class Registry {
 public:
  struct Entry {
    std::string key;          // Begins with the server's name and a slash.
    std::uint64_t order = 0;  // Higher for a key that was added later.
    std::string claim;
  };

  explicit Registry(const Config& config);
  ~Registry();

  std::vector<Entry> list();
  std::size_t count(const std::string& prefix);
  // A key that is there already keeps its order.
  void add(const std::string& key, const std::string& claim);
  // Whether any control node answers a read.
  bool is_in_reach();
  // Tries each control node in turn. Returns how many keys went.
  std::size_t remove(const std::string& prefix);
  // Adds these claims, by key, unless that has been done for this loss of claims or a later one.
  // `loss` is the catalog's epoch that followed it.
  void make_up_for(std::uint64_t loss, const std::map<std::string, std::string>& claims);
  struct Standing {
    bool has_all_claims = false;  // Or stand-ins. Only known in a hall of several hosts.
    std::uint64_t times_disowned = 0;
  };
  Standing standing_of(const std::string& server);
  void note_disowned(const std::string& server);
  // The token of that server's folder (folder_owner.h). If there is none yet, it becomes `offered`.
  std::string folder_token(const std::string& server, const std::string& offered);

  // A server's copies, by name. One call takes up to 100, and 180 kB. A change that takes effect
  // late undoes no later put, and does nothing once the copy named kLife has been put anew.
  using Copies = std::map<std::string, std::string>;
  static constexpr const char* kLife = "*";
  void put_copies(const std::string& server, const Copies& copies);
  void remove_copies(const std::string& server);
  // The first few whose names come after that one.
  Copies copies_after(const std::string& server, const std::string& name, std::size_t most);
  // Of all servers. The revision is higher for a copy that was put later.
  using CopyVisitor = std::function<void(const std::string& server, const std::string& name,
                                         std::uint64_t revision)>;
  void for_each_copy(const CopyVisitor& visit);

 private:
  class Members;
  std::unique_ptr<Members> members_;
};

}  // namespace trainline::devices

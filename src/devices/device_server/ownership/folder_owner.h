#pragma once

#include <filesystem>
#include <string>

namespace trainline::devices {

// The file `owner` in a server's folder. It names the server, and holds a random token that the
// hall's registry keeps for that server too. So no server takes another's settings for its own, or
// overwrites them, also if the other belongs to another hall.
class FolderOwner {
 public:
  // Throws std::runtime_error, naming the true owner, if the folder is another server's, and
  // also if the file is there but does not tell.
  FolderOwner(const std::filesystem::path& folder, std::string server);

  // Empty if the folder has no owner yet.
  [[nodiscard]] const std::string& token() const { return token_; }
  // Makes a folder with no owner this server's. Throws std::runtime_error.
  void adopt(const std::string& token);
  // What to tell an operator if the registry has another token.
  [[nodiscard]] std::string foreign_cause() const;

 private:
  [[nodiscard]] std::string remedy() const;

  std::filesystem::path file_;
  std::string server_;
  std::string token_;
};

}  // namespace trainline::devices

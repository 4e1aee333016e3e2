#include "security/credentials.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <future>

#include "config/load.h"
#include "security/ticket.h"

namespace trainline::security {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

class SecretsTest : public testing::Test {
 protected:
  SecretsTest() {
    config.hosts[control_node(0)] = "daq01";
    config.hall.secrets_dir = folder / "secrets";
  }
  ~SecretsTest() override { fs::remove_all(folder); }

  const fs::path folder = fs::temp_directory_path() / ("secrets-" + std::to_string(getpid()));
  Config config;
};

TEST_F(SecretsTest, OnlyAHallOnLoopbackNeedsNone) {
  for (const char* host : {"localhost", "127.0.3.4"}) {
    config.hosts[control_node(0)] = host;
    EXPECT_EQ(credentials_of(config), nullptr);
  }
  config.hosts[control_node(0)] = "127.daq.example";
  EXPECT_THAT([&] { credentials_of(config); },
              ThrowsMessage<ConfigError>(HasSubstr("trainline init --secrets")));
}

TEST_F(SecretsTest, OneOfManyMakersWins) {
  std::vector<std::future<bool>> makers(8);
  for (auto& maker : makers) maker = std::async(std::launch::async, make_secrets, config);
  unsigned made = 0;
  for (auto& maker : makers) made += maker.get() ? 1 : 0;
  EXPECT_EQ(made, 1);
  EXPECT_EQ(std::distance(fs::directory_iterator(folder), {}), 1);
  EXPECT_EQ(own_rank(config), Rank::node);
}

TEST_F(SecretsTest, RenamingAFolderGivesNoHigherRank) {
  make_secrets(config);
  fs::remove_all(folder / "secrets/node");
  EXPECT_EQ(own_rank(config), Rank::operator_);
  fs::rename(folder / "secrets/observer", folder / "secrets/node");
  EXPECT_THAT([&] { own_rank(config); },
              ThrowsMessage<ConfigError>(HasSubstr("is not the key of node.crt")));
}

TEST_F(SecretsTest, AKeyMayHaveWindowsLineEnds) {
  make_secrets(config);
  const std::string pem = to_pem(credentials_of(config)->key);
  write_private(folder / "secrets/node/key.pem", boost::replace_all_copy(pem, "\n", "\r\n"));
  EXPECT_EQ(to_pem(credentials_of(config)->key), pem);
}

TEST_F(SecretsTest, ATicketHoldsUnchangedUntilItExpires) {
  make_secrets(config);
  const Credentials node = *credentials_of(config);
  fs::remove_all(folder / "secrets/node");
  const WallTime now{1'000'000s};
  const std::string ticket = make_ticket(*credentials_of(config), now);
  EXPECT_EQ(rank_of_ticket(ticket, node, now + kTicketLife), Rank::operator_);
  EXPECT_EQ(rank_of_ticket(ticket, node, now + kTicketLife + 1s), std::nullopt);
  for (const std::string& changed :
       {boost::replace_first_copy(ticket, "operator", "node"),
        boost::replace_first_copy(ticket, ".1", ".9"), ticket + "0", ticket + "\r\n", ticket + ".",
        std::string("operator.9999999."), std::string()}) {
    EXPECT_EQ(rank_of_ticket(changed, node, now), std::nullopt) << changed;
  }
}

}  // namespace
}  // namespace trainline::security

#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "config/config.h"
#include "security/pki.h"

namespace trainline::security {

// What one folder under `hall.secrets_dir` holds: a rank's key, and every rank's certificate.
struct Credentials {
  std::filesystem::path folder;
  Rank rank{};
  Key key;
  std::array<Certificate, kRanks.size()> certificates;
  std::uint32_t hall = 0;  // Tells one hall's secrets from another's. It is public.

  [[nodiscard]] const Certificate& certificate(Rank of) const { return certificates.at(raw(of)); }
  [[nodiscard]] Identity identity() const { return {key, certificate(rank)}; }
};

// Those of the highest rank that this process can read, or null if the hall needs none. While any
// part of the process holds them, it is given the same again. Throws ConfigError, which says what
// to copy, if there are none of rank `least`.
std::shared_ptr<const Credentials> credentials_of(const Config& config,
                                                  Rank least = Rank::observer);

// The rank that this process has. A hall without credentials lets anyone do anything.
Rank own_rank(const Config& config);

// Makes `hall.secrets_dir`, whole or not at all. False if it was there, or another process was
// first.
bool make_secrets(const Config& config);
// Whether this machine has those of any rank.
bool has_secrets(const Config& config);

// A sentence that says what to copy where.
std::string how_to_copy(const Config& config, Rank rank);

// Empty if it cannot be read.
std::string read_private(const std::filesystem::path& file);
// Replaces `file` with one that only its owner can read.
void write_private(const std::filesystem::path& file, std::string_view text);

}  // namespace trainline::security

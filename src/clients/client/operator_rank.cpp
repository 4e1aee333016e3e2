#include "client/operator_rank.h"

#include "client/error.h"
#include "security/credentials.h"

namespace trainline {

void require_operator(const Config& config) {
  if (security::own_rank(config) >= security::Rank::operator_) return;
  throw ClientError(ClientError::Kind::failed, security::kOnlyOperators);
}

}  // namespace trainline

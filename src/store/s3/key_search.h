// Looks for keys where AWS's own tools do, and in their order:
//
//   1. AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN
//   2. a web identity, in AWS_WEB_IDENTITY_TOKEN_FILE and AWS_ROLE_ARN
//   3. the profile in AWS_PROFILE, or the default one
//   4. a container's role
//   5. an instance's role
//
// The first of these that is set up decides. If it fails, the next is not tried, since that would
// silently change who the node is. See journal/finding-keys.md.
#pragma once

#include <chrono>
#include <optional>

#include "net/aws_signature.h"

namespace patchcensus {

struct KeySearch {
  std::string profile;  // If not empty, nothing else is tried.
  std::string sts_endpoint;
  std::string ca_file;
  std::string region;
  // Only Amazon takes an instance's keys. For any other server the instance is not asked, unless
  // AWS_EC2_METADATA_SERVICE_ENDPOINT says where.
  bool is_for_amazon = false;

  auto operator<=>(const KeySearch&) const = default;
};

struct FoundKeys {
  AwsKeys keys;
  std::string origin;  // Such as "the profile 'survey'".
  std::optional<std::chrono::sys_seconds> expiry;
};

// May take a minute. Problem::not_found if none of those places is set up.
[[nodiscard]] Result<FoundKeys> find_keys(const KeySearch& search);

// Where the instance would be asked for its role. Empty if it would not.
[[nodiscard]] std::string metadata_endpoint(const KeySearch& search);

}  // namespace patchcensus

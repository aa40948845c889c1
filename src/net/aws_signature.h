// AWS Signature Version 4, for S3 and STS. libcurl can sign too, but 8.14 to 8.16 get the signature
// wrong for a query that holds a plus sign, as the token for the next page of a listing often does.
#pragma once

#include <ctime>
#include <string>

#include "net/http_client.h"

namespace patchcensus {

struct AwsKeys {
  std::string access_key;
  std::string secret_key;
  std::string session_token;  // Only temporary keys have one.

  bool operator==(const AwsKeys&) const = default;
};

// Adds headers. Requires: the URL is in canonical form, so all but letters, digits, "-._~" and the
// path's slashes are percent-encoded, and the query's parameters are in order. Of the request's own
// headers, those in lower case are signed, and must have no space after the colon.
void sign(HttpRequest& request, const AwsKeys& keys, std::string_view region,
          std::string_view service, std::time_t now);

}  // namespace patchcensus

// AWS Signature Version 4, for S3. libcurl can sign too, but 8.14 to 8.16 get the signature wrong
// for a query that holds a plus sign, as the token for the next page of a listing often does.
#pragma once

#include <ctime>
#include <string>
#include <vector>

#include "net/http_client.h"

namespace patchcensus {

// The headers to add. Requires: the URL is in canonical form, so all but letters, digits, "-._~"
// and the path's slashes are percent-encoded, and the query's parameters are in order. Those of the
// request's own headers that begin with "x-amz-" must be in lower case, with no space after the
// colon.
[[nodiscard]] std::vector<std::string> aws_headers(const HttpRequest& request, std::time_t now);

}  // namespace patchcensus

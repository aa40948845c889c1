// Requests through GDAL's HTTP client, which knows the user's GDAL_HTTP_* settings.
#pragma once

#include <string>
#include <vector>

#include "net/http_client.h"

namespace patchcensus {

// A GET for a range of `asked_bytes`. Of the request, it uses `url`, `headers` and `on_body`.
[[nodiscard]] Result<HttpResponse> call_through_gdal(const HttpRequest& request,
                                                     uint64_t asked_bytes);

// A value for GDAL_HTTP_HEADERS that adds to the user's own.
[[nodiscard]] std::string with_users_headers(const std::vector<std::string>& ours);

}  // namespace patchcensus

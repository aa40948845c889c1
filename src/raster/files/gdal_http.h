// Requests through GDAL's HTTP client, which knows the user's GDAL_HTTP_* settings.
#pragma once

#include "net/http_client.h"

namespace patchcensus {

// A GET. Of the request, it uses `url`, `headers` and `on_body`.
[[nodiscard]] Result<HttpResponse> call_through_gdal(const HttpRequest& request);

}  // namespace patchcensus

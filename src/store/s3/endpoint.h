// What follows from the address of an S3 server. No address is ever assumed: a host of Amazon's is
// contacted only if the operator has named one of Amazon's endpoints.
#pragma once

#include <string>

#include "store/store.h"

namespace patchcensus {

// Problem::bad_input if no request could be made with these.
[[nodiscard]] Result<> check_s3_address(const StoreSettings& settings);

// Also if they are incomplete as to keys.
[[nodiscard]] Result<> check_s3_settings(const StoreSettings& settings);

// Requires: `url` begins with s3://.
[[nodiscard]] std::pair<std::string, std::string> bucket_and_key(const std::string& url);

[[nodiscard]] bool is_region_name(const std::string& text);
[[nodiscard]] bool is_amazons(const std::string& endpoint);

// The one that Amazon's endpoint names, or else that of the settings.
[[nodiscard]] std::string region_of(const StoreSettings& settings);

// Without a slash at its end. Amazon serves a bucket only from its own region's endpoint, so that
// takes the place of the global one or of another region's, unless `region` is empty.
[[nodiscard]] std::string bucket_url(const StoreSettings& settings, const std::string& bucket,
                                     const std::string& region);

// Where temporary keys for that server are given out. Ceph and MinIO do that themselves.
[[nodiscard]] std::string sts_endpoint_for(const StoreSettings& settings);

}  // namespace patchcensus

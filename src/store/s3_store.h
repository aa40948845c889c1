// A store in an S3 bucket, on any server that speaks S3.
//
// A request that gets no answer, stalls or is told to slow down is tried a few more times, and is
// then Problem::unavailable. Only the answer NoSuchKey is Problem::not_found: a missing bucket is
// unavailable, and refused keys are Problem::denied.
#pragma once

#include <memory>

#include "store/store.h"

namespace patchcensus {

// Checks the settings and sends nothing, so a process can start while the store is down.
[[nodiscard]] Result<std::shared_ptr<Store>> open_s3_store(const StoreSettings& settings);

// The same for a folder that is imported. Nobody will mend a wrong address while the import waits,
// so a redirect or a missing bucket is Problem::bad_input.
[[nodiscard]] Result<std::shared_ptr<Store>> open_s3_source(const StoreSettings& settings);

// With `url` as the location.
[[nodiscard]] Result<StoreSettings> settings_for(const std::string& url, const S3Sources& sources);

// Whether the bucket has given that as its reason.
[[nodiscard]] bool says_bucket_is_full(const Error& error);

// Whether it has asked for fewer requests, with 429 or 503.
[[nodiscard]] bool says_bucket_is_busy(const Error& error);

// Whether the server has taken the bucket's name for a key.
[[nodiscard]] bool says_endpoint_names_bucket(const Error& error);

// Whether the object must first be fetched back from cold storage.
[[nodiscard]] bool says_object_is_archived(const Error& error);

}  // namespace patchcensus

// A store in an S3 bucket, addressed by path so that any S3-compatible server will do.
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

// Whether the bucket has given that as its reason.
[[nodiscard]] bool says_bucket_is_full(const Error& error);

// Whether it has asked for fewer requests, with 429 or 503.
[[nodiscard]] bool says_bucket_is_busy(const Error& error);

// Whether the object must first be fetched back from cold storage.
[[nodiscard]] bool says_object_is_archived(const Error& error);

}  // namespace patchcensus

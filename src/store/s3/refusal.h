// What a bucket means when it refuses a request. The store and the sources of imports both ask
// here.
//
// S3's error code decides, and the status only where the code is unknown. A gateway without its
// route also says 404, and AWS throttles reads of encrypted objects with 400.
#pragma once

#include "store/s3/bucket.h"

namespace patchcensus {

enum class Refusal {
  absent,         // The bucket is there, and has no such object.
  denied,         // To those who may not list a bucket, it says so for an absent object too.
  try_again,      // Also whatever is not understood, so that no job fails for it at once.
  not_supported,  // Such as a copy, by a Ceph that encrypts.
  wrong_address,
};

// Requires: the status is 300 or more.
[[nodiscard]] Refusal refusal_in(const HttpRequest& request, const HttpResponse& response);

// A source's wrong address is its user's mistake. The store's is an outage, until it is corrected.
enum class BucketUse { store, source };

// The same as an error, with advice. The request's URL is as for Bucket::call.
[[nodiscard]] Error error_of_refusal(const Bucket& bucket, BucketUse use,
                                     const HttpRequest& request, const HttpResponse& response);

inline constexpr std::string_view advice_if_full = "free some space in it";
inline constexpr std::string_view advice_if_named_twice =
    "if the endpoint names the bucket, leave that out";
inline constexpr std::string_view advice_if_busy =
    "try again when it is less busy or has recovered";

}  // namespace patchcensus

#include "store/s3/refusal.h"

#include "store/s3_xml.h"

namespace patchcensus {
namespace {

struct Verdict {
  Refusal refusal;
  std::string_view advice;  // Empty if it depends on the keys.
};

Verdict judge(const HttpRequest& request, const HttpResponse& response) {
  constexpr std::string_view check_address = "check the endpoint, the region and the bucket's name";
  const std::string code = s3_error_code(response.body);
  const int status = response.status;
  if (code == "NoSuchKey") {
    return request.url.starts_with('?') ? Verdict{Refusal::wrong_address, advice_if_named_twice}
                                        : Verdict{Refusal::absent, "it has no such object"};
  }
  // Of Ceph, Amazon and MinIO.
  if (code == "InvalidObjectName" || code == "KeyTooLongError" || code == "XMinioInvalidObjectName")
    return {Refusal::absent, "no object can have that name"};
  if (code == "QuotaExceeded" || status == 507) return {Refusal::try_again, advice_if_full};
  if (code == "RequestTimeTooSkewed") return {Refusal::try_again, "set this machine's clock"};
  if (code == "NotImplemented" || code == "MethodNotAllowed" || status == 501 || status == 405)
    return {Refusal::not_supported, "check that the server offers that part of S3"};
  if (status == 401 || status == 403) return {Refusal::denied, ""};
  if (status == 429 || status == 503 || code.find("Throttl") != std::string::npos)
    return {Refusal::try_again, advice_if_busy};
  if (status / 100 == 3)
    return {Refusal::wrong_address,
            "redirects are not followed, so give the bucket's own endpoint"};
  if (status >= 500 || code == "RequestTimeout")
    return {Refusal::try_again, "try again when it has recovered"};
  const bool is_final = code == "NoSuchBucket" || code == "InvalidBucketName";
  return {is_final ? Refusal::wrong_address : Refusal::try_again, check_address};
}

Problem problem_of(Refusal refusal, BucketUse use) {
  if (refusal == Refusal::absent) return Problem::not_found;
  if (refusal == Refusal::denied) return Problem::denied;
  const bool is_users_mistake = refusal != Refusal::try_again && use == BucketUse::source;
  return is_users_mistake ? Problem::bad_input : Problem::unavailable;
}

std::string advice_on_keys(const Bucket& bucket) {
  const std::string keys = bucket.describe_keys();
  return keys.empty() ? "no keys were sent, so configure some"
                      : "check that " + keys + " are valid and have that right";
}

}  // namespace

Refusal refusal_in(const HttpRequest& request, const HttpResponse& response) {
  return judge(request, response).refusal;
}

Error error_of_refusal(const Bucket& bucket, BucketUse use, const HttpRequest& request,
                       const HttpResponse& response) {
  const auto [refusal, advice] = judge(request, response);
  return {problem_of(refusal, use),
          fmt::format("The {} answered {} {}{} with {}; {}.",
                      use == BucketUse::store ? "store" : "source", request.method, bucket.url(),
                      request.url, describe_refusal(response),
                      advice.empty() ? advice_on_keys(bucket) : std::string(advice))};
}

}  // namespace patchcensus

// Calls to a bucket, with their timeouts and their further attempts.
#pragma once

#include <span>

#include "net/http_pool.h"
#include "store/s3/read_policy.h"
#include "store/s3/refusal.h"

namespace patchcensus {

// May be used from many threads.
class BucketCalls {
 public:
  struct Read {
    HttpRequest request;
    uint64_t size_bytes = UINT64_MAX;  // If it is known.
    bool is_paced = true;
  };

  BucketCalls(Bucket bucket, BucketUse use) : bucket_(std::move(bucket)), use_(use) {}

  [[nodiscard]] const Bucket& bucket() const { return bucket_; }

  // `target` is as the URL for Bucket::call.
  [[nodiscard]] static HttpRequest request(std::string method, std::string target,
                                           std::string header, std::string_view body = {});

  // Returns the body of the answer. It uses this thread's own connection.
  [[nodiscard]] Result<std::string> call(const HttpRequest& request);

  // The same for many reads at once, on shared connections, as ReadPolicy allows.
  [[nodiscard]] std::vector<Result<std::string>> read(std::span<const Read> reads);

 private:
  class Batch;

  [[nodiscard]] Result<std::string> body_of(const HttpRequest& request,
                                            Result<HttpResponse> response);

  // How long to wait before the next attempt. Nothing if there is to be none.
  [[nodiscard]] std::optional<Duration> pause_after(const Result<std::string>& outcome,
                                                    int attempts, Instant start);

  const Bucket bucket_;
  const BucketUse use_;
  ReadPolicy policy_;
  HttpPool pool_;
};

}  // namespace patchcensus

// Sends a request to one bucket, for the store and for imports alike: to the right address, signed
// with keys that are valid, and once more if the server's refusal says how to do better.
#pragma once

#include <memory>

#include "net/http_client.h"
#include "store/s3/key_cache.h"
#include "store/store.h"

namespace patchcensus {

// May be used from many threads.
class Bucket {
 public:
  // What refusals have taught this process about the bucket.
  struct Demands {
    std::string region;  // Empty until the server names one.
    bool needs_md5 = false;

    bool operator==(const Demands&) const = default;
  };

  struct Signing {
    FoundKeys used;
    Demands met;
  };

  // Sends nothing. The location in `settings` is not used.
  Bucket(StoreSettings settings, std::string name);

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] std::string url() const;

  // Such as "the keys from the environment". Empty if requests are anonymous.
  [[nodiscard]] std::string describe_keys() const;

  // The request's URL is only what follows the bucket's, such as "/key" or "?list-type=2".
  //
  // As http_call, but keys that are missing, or that the server does not know, are an error that
  // says where they came from. So a 403 in an answer is about the object, and not about the keys.
  [[nodiscard]] Result<HttpResponse> call(const HttpRequest& request) const;

  // The same in three steps, for a caller who sends the signed request itself.
  [[nodiscard]] Result<Signing> signing() const;
  [[nodiscard]] HttpRequest signed_request(HttpRequest request, const Signing& signing) const;
  [[nodiscard]] Result<HttpResponse> conclude(const HttpRequest& request, Signing signing,
                                              Result<HttpResponse> first) const;

 private:
  [[nodiscard]] Demands demands(const std::optional<Demands>& learnt = {}) const;
  [[nodiscard]] Demands demands_in(const HttpResponse& refusal, Demands before) const;
  [[nodiscard]] Result<FoundKeys> keys() const;

  // Of the object that this process last read from the bucket with the keys that it finds.
  [[nodiscard]] std::string last_path_read(const std::string& learnt = "") const;
  [[nodiscard]] bool still_reads(const AwsKeys& keys, HttpRequest like,
                                 const Demands& demands) const;
  [[nodiscard]] Result<HttpResponse> send(const HttpRequest& request, const AwsKeys& keys,
                                          const Demands& demands) const;

  StoreSettings settings_;
  std::string name_;
  std::shared_ptr<KeyCache> found_keys_;  // Null unless the settings say to look for keys.
};

}  // namespace patchcensus

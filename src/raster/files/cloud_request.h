// One attempt at a call to one of GDAL's clients for clouds, with every answer checked.
//
// GDAL puts whatever a server sends into a cache that all threads share. So an answer with another
// range, or of another version than the file last had, empties that cache. It also voids every
// call that ran meanwhile, since any of them may have taken those bytes.
#pragma once

#include <optional>
#include <string>

#include "raster/files/http_watch.h"
#include "raster/files/snapshot.h"

namespace patchcensus {

// While it lives, GDAL's client reads its own configuration files and does not retry. Its errors go
// no further, since a later attempt may succeed.
class CloudRequest {
 public:
  explicit CloudRequest(std::string path);
  ~CloudRequest();
  CloudRequest(const CloudRequest&) = delete;
  CloudRequest& operator=(const CloudRequest&) = delete;

  // Whether what GDAL returned may be used. `has_worked` is what GDAL says.
  [[nodiscard]] Result<> outcome(bool has_worked) const;

  // The version that the last answer states, which may be a HEAD's. Empty if it states none.
  [[nodiscard]] std::string stated_version();

  // The version of the bytes in GDAL's cache. Empty if no answer has stated one.
  [[nodiscard]] std::string cached_version() const;

  [[nodiscard]] bool has_seen_nothing() const { return watch_.exchanges().empty(); }

 private:
  void check(const HttpExchange& answer);
  void note_version(const std::string& version);
  void doubt_cache();
  [[nodiscard]] tl::unexpected<Error> gdals_error() const;

  std::string path_;
  uint64_t doubts_settled_before_;
  bool has_doubt_ = false;
  std::optional<Error> wrong_answer_;

  Snapshot::Scope outside_{nullptr};
  ThreadSetting no_retries_{"GDAL_HTTP_MAX_RETRY", "0"};
  KeptErrorState state_;
  ErrorTrap trap_;
  HttpWatch watch_;
};

}  // namespace patchcensus

#include "client/upload_store.h"

#include "net/url.h"

namespace patchcensus {

Result<> UploadStore::put(const std::string& key, std::string_view bytes) {
  using namespace std::chrono_literals;
  constexpr uint64_t slowest_bytes_per_ms = 20;  // Many threads may share one poor line.
  TRY(client_.ask({.method = "PUT",
                   .path = path_ + percent_encode(key),
                   .body = bytes,
                   .takes = 3s + 1ms * (bytes.size() / slowest_bytes_per_ms),
                   .persistence = 60s}));
  return {};
}

}  // namespace patchcensus

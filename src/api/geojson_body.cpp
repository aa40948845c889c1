#include "api/geojson_body.h"

#include "regions/geojson.h"

namespace patchcensus {
namespace {

// For a body that comes in chunks, and so does not say how long it is.
constexpr uint64_t max_chunked_bytes = uint64_t{64} << 20;

}  // namespace

void with_geojson_body(const Call& call, uint64_t most_bytes, const UseText& use) {
  if (call.text) return call.run_quick([call, use] { use(call, *call.text); });
  if (!call.exchange->head().content_bytes) most_bytes = std::min(most_bytes, max_chunked_bytes);
  call.read_body(most_bytes, memory_per_geojson_byte, [call, use](std::string text) {
    call.run_bulk([call, use, text = std::move(text)]() mutable { use(call, std::move(text)); });
  });
}

}  // namespace patchcensus

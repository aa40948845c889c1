#include "api/geojson_body.h"

namespace patchcensus {
namespace {

constexpr uint64_t memory_per_byte = 6;  // Of the text and of what it is parsed into.

// For a body that comes in chunks, and so does not say how long it is.
constexpr uint64_t max_chunked_bytes = uint64_t{64} << 20;

Error no_room() {
  return {Problem::unavailable, "This node is taking all that it can; try again."};
}

// Text of few bytes and many values needs more memory than was set aside for its length.
void use_if_there_is_room(Call call, const std::string& text, const UseText& use) {
  const uint64_t needed = bytes_when_parsed(text);
  const uint64_t held = memory_per_byte * text.size();
  if (needed > max_geojson_memory_bytes) {
    return call.exchange->respond(problem_response(
        413, "The regions hold more values than a node can; simplify or split them."));
  }
  const auto more = call.services.geojson_memory.take(needed - std::min(needed, held));
  if (!more) return call.refuse(no_room());
  call.share = std::make_shared<std::array<std::shared_ptr<void>, 2>>(std::array{call.share, more});
  use(call, text);
}

}  // namespace

void with_geojson_body(Call call, uint64_t most_bytes, const UseText& use) {
  const uint64_t bytes = call.text
                             ? call.text->size()
                             : call.exchange->head().content_bytes.value_or(max_chunked_bytes);
  call.share = call.services.geojson_memory.take(memory_per_byte * std::min(bytes, most_bytes));
  if (!call.share) return call.refuse(no_room());
  if (call.text) {
    return call.services.run_quick([call, use] { use_if_there_is_room(call, *call.text, use); });
  }
  call.exchange->read_body(std::min(bytes, most_bytes), [call, use](std::string text) {
    call.services.run_bulk(
        [call, use, text = std::move(text)] { use_if_there_is_room(call, text, use); });
  });
}

}  // namespace patchcensus

// Reads a legend or a table of rules for a client that has no program to do so.
#include "api/routes.h"
#include "census/class_options.h"

namespace patchcensus {

void read_class_table(const Call& call) {
  constexpr uint64_t most_bytes = 1 << 20;
  constexpr uint64_t memory_per_byte = 64;
  call.read_body(most_bytes, memory_per_byte, [call](std::string text) {
    call.run_bulk([call, text = std::move(text)] {
      const Result<Json> value =
          option_in_table(call.target.text("as"), call.target.text("name"), text);
      if (!value) return call.refuse(value.error());
      call.exchange->respond(json_response({{"value", *value}}));
    });
  });
}

}  // namespace patchcensus

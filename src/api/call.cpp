#include "api/call.h"

namespace patchcensus {

void Call::read_body(uint64_t most_bytes, uint64_t memory_per_byte,
                     std::function<void(std::string)> then) const {
  // A body that comes in chunks does not say how long it is. One that is too long is never read.
  const uint64_t bytes = exchange->head().content_bytes.value_or(most_bytes);
  const auto reserved = reserve(bytes <= most_bytes ? memory_per_byte * bytes : 0);
  reserved ? exchange->read_body(most_bytes, std::move(then)) : refuse(reserved.error());
}

void Call::run_on(UserPool& pool, std::function<void()> work) const {
  exchange->end_turn();
  pool.post(caller.user, std::move(work));
}

void Call::run_in_turn(Throttle& throttle, std::function<void()> work) const {
  exchange->end_turn();
  throttle.post(caller.user, [exchange = exchange, work = std::move(work)](Throttle::Turn turn) {
    if (exchange->is_closed()) return;
    exchange->hold_turn(std::move(turn));
    work();
  });
}

}  // namespace patchcensus

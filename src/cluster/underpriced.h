// A query's price is only an estimate, since its time also depends on the cells. So a worker stops
// a small query's task that computes for long, and the control node queues it with the large ones.
#pragma once

#include "base/loop.h"
#include "base/result.h"

namespace patchcensus {

// Of the processor, so that a busy machine or a slow store moves no query. The costliest small
// piece is priced at about a quarter of this.
inline constexpr Duration longest_step_of_small_query = std::chrono::seconds(1);

[[nodiscard]] inline Error underpriced() {
  return {Problem::overloaded, "This query takes longer than a small one may; try again."};
}

[[nodiscard]] inline bool is_underpriced(const Error& error) {
  return error.message == underpriced().message;
}

}  // namespace patchcensus

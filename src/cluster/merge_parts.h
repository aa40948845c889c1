// Puts a lead's parts together in the order that the plan gives.
#pragma once

#include <vector>

#include "base/result.h"
#include "cluster/plan.h"

namespace patchcensus {

// `summary_of(i)` is called once for each part, in order, and `join(first, second)` for each seam.
template <class Summary, class SummaryOf, class Join>
[[nodiscard]] Result<Summary> merge_parts(const std::vector<Part>& parts, SummaryOf summary_of,
                                          Join join) {
  std::vector<Summary> stack;
  for (size_t i = 0; i < parts.size(); ++i) {
    TRY_ASSIGN(stack.emplace_back(), summary_of(i));
    for (uint32_t left = parts[i].merges_after; left > 0; --left) {
      TRY_ASSIGN(stack.end()[-2], join(std::move(stack.end()[-2]), std::move(stack.back())));
      stack.pop_back();
    }
  }
  return std::move(stack.back());
}

}  // namespace patchcensus

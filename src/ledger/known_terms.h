// What the store knows of Raft's terms, and what follows from that.
//
// Raft prefers the log with the later term. An old disk may have forgotten elections that the store
// never heard of, and a node that took part in them would win over whatever is confirmed in an
// earlier term. So the terms beyond the latest one that the store knows are set apart:
//
//     latest       1/4 step     1/2 step        3/4 step     1 step
//       | may be marked |          | unnoted skip   | ceiling    | noted skip
//
//   - No member goes on beyond the ceiling, so a noted skip passes every forgotten term.
//   - A start without a quorum skips. If the store takes no note of that, the ledger still works,
//     so that a full store can be emptied. But those terms are never marked, so nothing is
//     confirmed until some node has made a noted skip.
//
// node/term_skipper.h makes the skips, and witnessed.h holds back the marks.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/result.h"

namespace patchcensus {

// More elections than a ledger can see, since a member without a quorum does not raise its term.
inline constexpr uint64_t terms_per_generation = 1'000'000;

// It shrinks as the generation's terms are used up, but always leaves room for some elections.
[[nodiscard]] constexpr uint64_t step_from(uint64_t term) {
  constexpr uint64_t terms_for_long_steps = terms_per_generation / 10 * 9;
  constexpr uint64_t parts_of_the_rest = 2'000;
  constexpr uint64_t shortest_step = 40;
  const uint64_t used = std::min(terms_for_long_steps, term % terms_per_generation);
  return std::max(shortest_step, (terms_for_long_steps - used) / parts_of_the_rest);
}

// After some 9,000 skips, the next would come too close to the next generation.
[[nodiscard]] inline Result<> check_room_to_skip_from(uint64_t term) {
  if (term % terms_per_generation < terms_per_generation / 100 * 99) return {};
  return fail(Problem::unavailable,
              "Thousands of starts without a quorum have used up the ledger's terms; renew them "
              "with `patchcensus ledger restore --from-disk` and `take-over`.");
}

struct KnownTerms {
  uint64_t marked = 0;   // The highest in any mark.
  uint64_t skipped = 0;  // The highest that a node has noted a skip to.

  [[nodiscard]] uint64_t latest() const { return std::max(marked, skipped); }
  [[nodiscard]] uint64_t quarter_step() const { return step_from(latest()) / 4; }
  [[nodiscard]] uint64_t unnoted_skip() const { return latest() + 2 * quarter_step(); }
  [[nodiscard]] uint64_t ceiling() const { return latest() + 3 * quarter_step(); }

  // The rules above say nothing about another generation.
  [[nodiscard]] bool governs(uint64_t term) const {
    return term / terms_per_generation == latest() / terms_per_generation;
  }

  // For a member whose present mark is in the term `own_mark`.
  [[nodiscard]] bool may_mark(uint64_t term, uint64_t own_mark) const {
    const auto follows = [&](uint64_t known) {
      return known <= term && term < known + quarter_step();
    };
    return !governs(term) || term < own_mark || follows(own_mark) || follows(marked) ||
           follows(skipped);
  }
};

}  // namespace patchcensus

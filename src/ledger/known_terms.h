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

namespace patchcensus {

// More elections than a ledger can see, since a member without a quorum does not raise its term.
inline constexpr uint64_t terms_per_generation = 1'000'000;

// It shrinks as the generation's terms are used up.
[[nodiscard]] constexpr uint64_t step_from(uint64_t term) {
  constexpr uint64_t terms_for_skipping = terms_per_generation / 10 * 9;
  constexpr uint64_t parts_of_the_rest = 2'000;
  return (terms_for_skipping - std::min(terms_for_skipping, term % terms_per_generation)) /
         parts_of_the_rest;
}

struct KnownTerms {
  uint64_t marked = 0;   // The highest in any mark.
  uint64_t skipped = 0;  // The highest that a node has noted a skip to.

  [[nodiscard]] uint64_t latest() const { return std::max(marked, skipped); }
  [[nodiscard]] uint64_t quarter_step() const { return step_from(latest()) / 4; }
  [[nodiscard]] uint64_t unnoted_skip() const { return latest() + 2 * quarter_step(); }
  [[nodiscard]] uint64_t ceiling() const { return latest() + 3 * quarter_step(); }

  // Whether the rules above hold for that term. With shorter steps, a few elections would be enough
  // to stop the ledger.
  [[nodiscard]] bool governs(uint64_t term) const {
    constexpr uint64_t least_quarter_step = 10;
    return term / terms_per_generation == latest() / terms_per_generation &&
           quarter_step() >= least_quarter_step;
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

// The merge tree, backwards: from facts about whole patches to the parts that hold their pieces.
//
//     F F | F .     A rectangle knows a fact of each patch on its rim, such as its final name.
//     . g | g .     It merges the summaries of its parts once more. F reaches the rim and inherits
//     . . | . .     its fact, while g closes here, so its fact is worked out here.
#pragma once

#include <functional>
#include <span>

#include "base/result.h"
#include "merge/merge.h"

namespace patchcensus {

// The parts of a rectangle. To put them together, push each on a stack, and then merge the top two
// as often as `merges_after` says.
struct Cutting {
  std::vector<Rect> parts;
  std::vector<uint32_t> merges_after;
};

// Two summaries that are merged, or at the antimeridian the one.
using Halves = std::span<const Summary* const>;

[[nodiscard]] inline Joined join_halves(Halves halves, const Frame& frame, Findings& findings) {
  return halves.size() == 1 ? join_antimeridian(*halves[0], frame, findings)
                            : join_pieces(*halves[0], *halves[1], frame, findings);
}

// Told of each merge. It returns the fact of each patch that the merge has closed.
template <class Fact>
using FactsOfClosed =
    std::function<Result<std::vector<Fact>>(Halves, std::span<const Patch> closed, Joined&)>;

// For a later pass that does not find what an earlier one did.
[[nodiscard]] inline tl::unexpected<Error> patches_changed(const Rect& rect) {
  return fail(Problem::failed,
              "The region {} has other patches than it had a moment ago; leave the map unchanged "
              "while the job runs.",
              to_string(rect));
}

// From the facts of a rectangle's open patches to those of each part's. For the whole landscape it
// works out `rim` itself. Time and memory follow the parts' rims.
template <class Fact>
[[nodiscard]] Result<std::vector<std::vector<Fact>>> hand_down(
    std::vector<Fact> rim, std::vector<Summary> parts, const std::vector<uint32_t>& merges_after,
    const Frame& frame, const FactsOfClosed<Fact>& facts_of_closed) {
  struct Merge {
    std::vector<uint32_t> patch_of_piece;
    size_t pieces_of_first = 0;
    std::vector<Fact> closed;
  };
  std::vector<Merge> merges;
  size_t rim_size = parts.front().open.size();  // That the last merge has left.
  const auto merge_again = [&](Halves halves) -> Result<Summary> {
    Findings findings;
    Joined joined = join_halves(halves, frame, findings);
    TRY_ASSIGN(auto closed, facts_of_closed(halves, findings.closed, joined));
    merges.push_back({std::move(joined.patch_of_piece),
                      halves[0]->open.size() + joined.groups_of_first, std::move(closed)});
    rim_size = joined.summary.open.size() + joined.open_groups;
    return std::move(joined.summary);
  };
  // Replaces the top of the stack with the facts of the last merge's two halves.
  std::vector<std::vector<Fact>> falling{std::move(rim)};
  const auto unmerge = [&] {
    const Merge& merge = merges.back();
    std::vector<Fact> facts = std::exchange(falling.back(), {});
    facts.insert(facts.end(), merge.closed.begin(), merge.closed.end());
    falling.emplace_back();
    for (size_t piece = 0; piece < merge.patch_of_piece.size(); ++piece) {
      falling.end()[piece < merge.pieces_of_first ? -2 : -1].push_back(
          facts[merge.patch_of_piece[piece]]);
    }
    merges.pop_back();
  };

  std::vector<Summary> rising;
  for (size_t i = 0; i < parts.size(); ++i) {
    rising.push_back(std::move(parts[i]));
    for (uint32_t left = merges_after[i]; left > 0; --left) {
      TRY_ASSIGN(rising.end()[-2], merge_again({{&rising.end()[-2], &rising.back()}}));
      rising.pop_back();
    }
  }
  const Summary& whole = rising.back();
  if (frame.wraps && whole.rect == frame.bounds) {
    TRY(merge_again({{&whole}}));
    falling.back().clear();
    unmerge();
    falling.pop_back();
  } else if (merges.empty() ? falling.back().size() < rim_size
                            : falling.back().size() != rim_size) {
    return patches_changed(whole.rect);
  }

  std::vector<std::vector<Fact>> of_parts(parts.size());
  for (size_t i = parts.size(); i-- > 0;) {
    for (uint32_t left = merges_after[i]; left > 0; --left) unmerge();
    of_parts[i] = std::move(falling.back());
    falling.pop_back();
  }
  return of_parts;
}

}  // namespace patchcensus

// Puts the summaries of a lead's parts together, along the tree that cut them apart.
#pragma once

#include <optional>

#include "base/check.h"
#include "base/result.h"
#include "exec/plan.h"

namespace patchcensus {

// The parts may come in any order. Two neighbours are joined as soon as both are there.
template <class Summary>
class PartTree {
 public:
  explicit PartTree(const std::vector<Part>& parts) : nodes_(parts.size()) {
    std::vector<size_t> stack;
    for (size_t part = 0; part < parts.size(); ++part) {
      stack.push_back(part);
      for (uint32_t left = parts[part].merges_after; left > 0; --left) {
        const size_t parent = nodes_.size();
        nodes_.push_back({.first = stack.end()[-2], .second = stack.back()});
        nodes_[stack.end()[-2]].parent = nodes_[stack.back()].parent = parent;
        stack.pop_back();
        stack.back() = parent;
      }
    }
  }

  template <class Join>
  [[nodiscard]] Result<> add(size_t part, Summary summary, Join join) {
    nodes_[part].summary = std::move(summary);
    for (auto at = nodes_[part].parent; at; at = nodes_[*at].parent) {
      auto& first = nodes_[nodes_[*at].first].summary;
      auto& second = nodes_[nodes_[*at].second].summary;
      if (!first || !second) break;
      TRY_ASSIGN(nodes_[*at].summary, join(std::move(*first), std::move(*second)));
      first.reset();
      second.reset();
    }
    return {};
  }

  // Requires: every part has been added.
  [[nodiscard]] Summary take_whole() {
    std::optional<Summary>& whole = nodes_.back().summary;
    CHECK(whole.has_value(), "a part is missing from a merge");
    return std::move(*whole);
  }

 private:
  struct Node {
    size_t first = 0;
    size_t second = 0;
    std::optional<size_t> parent;
    std::optional<Summary> summary;
  };

  std::vector<Node> nodes_;  // The parts, then the merges, and last the root.
};

// In order, so that few summaries are held at once.
template <class Summary, class SummaryOf, class Join>
[[nodiscard]] Result<Summary> merge_parts(const std::vector<Part>& parts, SummaryOf summary_of,
                                          Join join) {
  PartTree<Summary> tree(parts);
  for (size_t part = 0; part < parts.size(); ++part) {
    TRY_ASSIGN(Summary summary, summary_of(part));
    TRY(tree.add(part, std::move(summary), join));
  }
  return tree.take_whole();
}

}  // namespace patchcensus

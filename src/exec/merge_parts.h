// Puts the summaries of parts together, along the tree that cut them apart. Leads and the threads
// of `run` both use this one tree.
#pragma once

#include <atomic>
#include <memory>

#include "base/check.h"
#include "base/result.h"
#include "exec/plan.h"

namespace patchcensus {

// The parts may come in any order, and from many threads at once. Whoever brings the second of two
// neighbours joins them and climbs on, so no thread ever waits for another.
template <class Summary>
class PartTree {
 public:
  explicit PartTree(const std::vector<Part>& parts) : nodes_(2 * parts.size() - 1) {
    std::vector<size_t> stack;
    size_t parent = parts.size();
    for (size_t part = 0; part < parts.size(); ++part) {
      stack.push_back(part);
      for (uint32_t left = parts[part].merges_after; left > 0; --left, ++parent) {
        Node& node = nodes_.at(parent);
        node.first = stack.end()[-2];
        node.second = stack.back();
        nodes_[node.first].parent = nodes_[node.second].parent = parent;
        stack.pop_back();
        stack.back() = parent;
      }
    }
  }

  template <class Join>
  [[nodiscard]] Result<> add(size_t part, Summary summary, Join join) {
    for (size_t at = part;; at = nodes_[at].parent) {
      CHECK(!std::exchange(nodes_[at].is_done, true), "a part came twice to a merge");
      nodes_[at].summary = std::make_unique<Summary>(std::move(summary));
      if (at + 1 == nodes_.size()) return {};
      Node& parent = nodes_[nodes_[at].parent];
      if (--parent.halves_missing > 0) return {};
      TRY_ASSIGN(summary, join(take(parent.first), take(parent.second)));
    }
  }

  // Requires: every part has been added.
  [[nodiscard]] Summary take_whole() { return take(nodes_.size() - 1); }

 private:
  struct Node {
    size_t first = 0;
    size_t second = 0;
    size_t parent = 0;
    std::atomic<int> halves_missing = 2;
    bool is_done = false;
    std::unique_ptr<Summary> summary;
  };

  Summary take(size_t node) {
    const std::unique_ptr<Summary> summary = std::move(nodes_[node].summary);
    CHECK(summary != nullptr, "a part is missing from a merge");
    return std::move(*summary);
  }

  std::vector<Node> nodes_;  // The parts, then the merges, and last the root.
};

}  // namespace patchcensus

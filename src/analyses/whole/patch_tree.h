// The merge tree of a whole landscape, kept in the store so that a later pass can walk it.
//
//         root          One pass stores the summary and the totals of each leaf and each merge.
//        /    \         From those, any task can work out the whole patch at a cell, by going down.
//       a      b*       Or the census after an edit, by merging again along one path (*). Below a
//      / \    / \       leaf, the tree is made from the map when it is needed, down to small tiles.
//     .   .  .   *
#pragma once

#include <deque>

#include "analyses/analysis.h"
#include "grid/chunk_cache.h"

namespace patchcensus {

// Its Outcome::next_pass is `name`, which tells a job's trees apart. The tree is that of the job's
// window, whatever its regions. Requires: the job has one pass.
[[nodiscard]] PassPointer patch_tree_pass(Inputs inputs, const std::string& name);

// For one thread.
class PatchTree {
 public:
  // The inputs and the name are those of that pass.
  PatchTree(const Inputs& inputs, std::string name);
  PatchTree(const PatchTree&) = delete;
  PatchTree& operator=(const PatchTree&) = delete;
  ~PatchTree();

  // Says where the next questions will be. That only saves time.
  void expect(std::vector<Rect> places) { expected_ = std::move(places); }

  // Its code is no_data if there is none. Requires: the cell lies in the window.
  [[nodiscard]] Result<Patch> patch_at(int64_t col, int64_t row);

  // Of the whole landscape of `changed`, which is the same as the map outside `box`.
  [[nodiscard]] Result<Totals> totals_of(const CellSource& changed, const Rect& box);

 private:
  struct Node;

  Result<Node*> root();
  Result<> expand(Node& node, const Rect& towards, bool is_in_pack);
  Result<> build(Node& node, const Rect& rect, std::vector<Rect> wanted, bool is_in_pack);
  Result<> label(Node& tile);
  void note_use(Node& pack);
  Result<Summary> change(Node& node, const Rect& box, bool is_in_pack, Summarizer& summarizer,
                         Totals& unchanged);

  Inputs inputs_;
  std::string name_;
  Frame frame_;
  MeasureSet measures_;
  ChunkCache chunks_;
  const CellSource& source_;
  Summarizer summarizer_;
  std::vector<Rect> expected_;
  std::unique_ptr<Node> root_;
  std::deque<Node*> open_packs_;  // The latest first. Older ones lose their children.
  Node* last_tile_ = nullptr;
};

}  // namespace patchcensus

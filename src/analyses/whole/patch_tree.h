// The merge tree of a whole landscape, kept in the store so that a later pass can walk it.
//
//         root          One pass stores the summary and the totals of each leaf and each merge.
//        /    \         From those, any task can learn the whole patches on a pack's rim, going
//        down.
//       a      b*       Or the census after an edit, by merging again along one path (*). Below a
//      / \    / \       leaf, the tree is made from the map when it is needed, down to small tiles.
//     .   .  .   *
#pragma once

#include <deque>
#include <mutex>

#include "analyses/analysis.h"
#include "grid/chunk_cache.h"

namespace patchcensus {

inline constexpr Shape tree_tile_shape{256, 256};

// Its Outcome::next_pass is `name`, which tells a job's trees apart. The tree is that of the job's
// window, whatever its regions. Requires: the job has one pass.
[[nodiscard]] PassPointer patch_tree_pass(Inputs inputs, const std::string& name);

// For one thread.
class PatchTree {
  struct Node;

 public:
  // The nodes that have been read. Trees that are asked only pack_at may share them.
  struct Top {
    std::mutex mutex;
    std::shared_ptr<Node> root;
  };

  // The inputs and the name are those of that pass.
  PatchTree(const Inputs& inputs, std::string name, std::shared_ptr<Top> shared = nullptr);
  PatchTree(const PatchTree&) = delete;
  PatchTree& operator=(const PatchTree&) = delete;
  ~PatchTree();

  // Says where the next questions will be. That only saves time.
  void expect(std::vector<Rect> places) { expected_ = std::move(places); }

  [[nodiscard]] const Inputs& inputs() const { return inputs_; }
  [[nodiscard]] const CellSource& source() const { return source_; }

  // A pack, or what a leaf has of it. It lasts as long as the tree.
  struct Pack {
    const Summary* summary = nullptr;
    std::span<const Patch> wholes;  // Of its open patches.
  };

  // The caller may be in the middle of labeling. Requires: the cell lies in the window.
  [[nodiscard]] Result<Pack> pack_at(int64_t col, int64_t row);

  // Of the whole landscape of `changed`, which is the same as the map outside `box`.
  [[nodiscard]] Result<Totals> totals_of(const CellSource& changed, const Rect& box);

 private:
  struct Outside;

  Result<Node*> root();
  Result<> expand(Node& node, const Rect& towards, bool is_in_pack);
  Result<> build(Node& node, const Rect& rect, std::vector<Rect> wanted, bool is_in_pack);
  Result<> hand_down_wholes(Node& node, const Rect& towards);
  Result<Outside> outside_of(Node& child, const Outside& of_parent);
  Result<Totals> totals_within(const Outside& outside, const Rect& box, Summarizer& summarizer);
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
  std::shared_ptr<Top> top_;
  std::deque<Node*> open_packs_;  // The latest first. Older ones lose their children.
  std::vector<Outside> path_;     // From the root to the node of the last change.
};

}  // namespace patchcensus

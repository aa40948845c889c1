#include "analyses/whole/patch_tree.h"

#include <future>
#include <unordered_set>

#include "analyses/census/census_workload.h"
#include "analyses/regions/region_workload.h"
#include "analyses/tile_pass.h"
#include "base/shortcuts.h"
#include "census/descent.h"
#include "census/halve.h"
#include "merge/summary_bytes.h"
#include "metrics/totals_bytes.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag tree_tag = "PCtre001";
constexpr Shape pack_shape{pack_side, pack_side};
constexpr size_t most_open_packs = 9;
constexpr uint64_t most_packs_built_unasked = 32;
constexpr size_t most_inline_bytes = 128 << 10;

// One machine holds all of the tree in memory.
constexpr uint64_t most_local_leaves = 256;

// A node as it is stored. Its two children are inline, or in the object that `below` names.
struct Kept {
  Summary summary;
  Totals totals;  // Of all that is closed within it.
  bool is_inline = false;
  std::string below;  // Empty for a leaf.
};

void write_kept(Writer& out, const Kept& kept, const MeasureSet& measures) {
  write(out, kept.summary, measures);
  write(out, kept.totals, kept.summary.rect);
  out.number(kept.is_inline ? 1 : 0);
  out.text(kept.below);
}

Kept read_kept(Reader& in, const Frame& frame, const MeasureSet& measures) {
  Kept kept{read_summary(in, frame, measures)};
  kept.totals = read_totals(in, kept.summary.rect);
  kept.is_inline = in.number() == 1;
  kept.below = in.text();
  in.require(in.ok() && is_conserved(kept.summary, kept.totals));
  return kept;
}

Result<std::string> load(const Inputs& inputs, const std::string& name) {
  return read_promised(*inputs.store, inputs.scratch + name, submit_again, [](auto bytes) {
    return unseal(tree_tag, bytes).map([](std::string_view body) { return std::string(body); });
  });
}

struct TreeAnswer {
  Kept summary;
};

class TreeReducer final : public Reducer<TreeAnswer> {
 public:
  TreeReducer(const Inputs& inputs, LeafWatch& watch)
      : inputs_(inputs),
        measures_(inputs.measure_set()),
        summarizer_(*inputs.map, inputs.job,
                    {.progress = [&watch](uint64_t cells) { watch.add_progress(cells); },
                     .abandoned = [&watch] { return watch.should_stop(); }}) {}

  Result<Kept> leaf(const Rect& rect) override {
    TRY_ASSIGN(auto summary, summarizer_.summarize(rect));
    return Kept{std::move(summary), summarizer_.take_totals()};
  }

  Result<Kept> join(Kept first, Kept second) override {
    Writer out;
    for (const Kept* half : {&first, &second}) write_kept(out, *half, measures_);
    TRY_ASSIGN(auto summary, summarizer_.join(first.summary, second.summary));
    Kept both{std::move(summary), summarizer_.take_totals(), out.size() <= most_inline_bytes,
              out.take()};
    both.totals += first.totals;
    both.totals += second.totals;
    if (both.totals.classes.size() > max_classes) return too_many_classes();
    if (both.is_inline) return both;
    note_taken(Shortcut::stored_node_of_tree);
    const std::string sealed = seal(tree_tag, both.below);
    both.below = fmt::format("{:016x}.tree", seal_of(sealed));
    TRY(inputs_.store->put(inputs_.scratch + both.below, sealed));
    return both;
  }

  Result<> add(TreeAnswer /*other*/) override { return {}; }
  Result<TreeAnswer> take(Kept kept) override { return TreeAnswer{std::move(kept)}; }
  [[nodiscard]] uint64_t tiles_labeled() const override { return summarizer_.tiles_labeled(); }

 private:
  const Inputs& inputs_;
  MeasureSet measures_;
  Summarizer summarizer_;
};

class TreePass final : public Pass<TreeAnswer> {
 public:
  TreePass(Inputs inputs, std::string name)
      : inputs_(std::move(inputs)), name_(std::move(name)), census_(inputs_, std::nullopt) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    return census_.work_area(plan);
  }
  [[nodiscard]] LocalCuts local_cuts(int threads) const override {
    LocalCuts cuts = census_.local_cuts(threads);
    cuts.leaf_cells = std::max(cuts.leaf_cells, bounds().cell_count() / most_local_leaves);
    return cuts;
  }
  [[nodiscard]] double share_of_the_rest() const override { return 0.2; }

  // A worker cannot open a task of a job with regions without them.
  Result<std::vector<std::string>> attachments(const std::vector<Part>& parts) const override {
    return inputs_.regions ? polygons_for_parts(inputs_, parts) : std::vector<std::string>();
  }

 private:
  [[nodiscard]] Rect bounds() const override { return inputs_.frame().bounds; }
  std::unique_ptr<Reducer<TreeAnswer>> make_reducer(LeafWatch& watch) const override {
    return std::make_unique<TreeReducer>(inputs_, watch);
  }

  [[nodiscard]] std::string encode(const TreeAnswer& answer) const override {
    Writer out;
    write_kept(out, answer.summary, inputs_.measure_set());
    return out.take();
  }

  Result<TreeAnswer> decode(const Rect& rect, std::string_view bytes) const override {
    Reader in(bytes);
    TreeAnswer answer{read_kept(in, inputs_.frame(), inputs_.measure_set())};
    if (in.finished() && answer.summary.summary.rect == rect) return answer;
    return malformed_answer();
  }

  Result<Outcome> finish(TreeAnswer whole) const override {
    TRY(inputs_.store->put(inputs_.scratch + name_ + ".tree", seal(tree_tag, encode(whole))));
    return Outcome{.next_pass = name_};
  }

  Inputs inputs_;
  std::string name_;
  CensusPass census_;  // Only for its cuts.
};

bool meets(const Rect& a, const Rect& b) {
  return !intersect(a, b).empty();
}

}  // namespace

PassPointer patch_tree_pass(Inputs inputs, const std::string& name) {
  return std::make_shared<TreePass>(std::move(inputs), name);
}

struct PatchTree::Node {
  Kept kept;
  std::vector<Node> children;                // None, or two.
  std::optional<std::vector<Patch>> wholes;  // Of its open patches, once they are known.
  Findings on_seam;                          // Between its children, once theirs are.
  std::unique_ptr<std::mutex> mutex = std::make_unique<std::mutex>();  // For making those.

  [[nodiscard]] const Rect& rect() const { return kept.summary.rect; }
  [[nodiscard]] bool is_tile() const {
    return kept.below.empty() && !halve(rect(), tree_tile_shape);
  }
  [[nodiscard]] bool is_in_pack() const { return kept.below.empty() && !halve(rect(), pack_shape); }
};

// What the rest of the landscape adds to a node, whatever becomes of the cells within its rim.
// Only the patches on that rim can change, so all others are counted already.
struct PatchTree::Outside {
  struct Sibling {
    Summary summary;           // With only the pieces of those patches,
    std::vector<Place> names;  // and the first cell of each one's whole patch.
  };

  Node* node = nullptr;
  Totals totals;
  std::vector<Sibling> siblings;  // Its own, and then those of its ancestors.
};

PatchTree::PatchTree(const Inputs& inputs, std::string name, std::shared_ptr<Top> shared)
    : inputs_{.job = inputs.job,
              .map = inputs.map,
              .store = inputs.store,
              .scratch = inputs.scratch},
      name_(std::move(name)),
      frame_(inputs_.frame()),
      measures_(inputs_.measure_set()),
      chunks_(*inputs_.map),
      source_(inputs_.map->index() != nullptr ? *inputs_.map : chunks_),
      summarizer_(source_, inputs_.job, {.progress = [](uint64_t /*cells*/) { show_life(); }}),
      expected_{frame_.bounds},
      top_(shared ? std::move(shared) : std::make_shared<Top>()) {}

PatchTree::~PatchTree() = default;

Result<PatchTree::Node*> PatchTree::root() {
  const std::lock_guard lock(top_->mutex);
  if (top_->root) return top_->root.get();
  TRY_ASSIGN(const std::string bytes, load(inputs_, name_ + ".tree"));
  Reader in(bytes);
  Node top{.kept = read_kept(in, frame_, measures_), .wholes = std::vector<Patch>()};
  if (!in.finished() || top.rect() != frame_.bounds) return patches_changed(frame_.bounds);
  if (frame_.wraps) {
    Findings findings;
    const Joined joined = join_antimeridian(top.kept.summary, frame_, findings);
    for (const uint32_t patch : joined.patch_of_piece)
      top.wholes->push_back(findings.closed[patch]);
  }
  top_->root = std::make_shared<Node>(std::move(top));
  return top_->root.get();
}

void PatchTree::note_use(Node& pack) {
  std::erase(open_packs_, &pack);
  open_packs_.push_front(&pack);
  if (open_packs_.size() <= most_open_packs) return;
  note_taken(Shortcut::dropped_pack_of_tree);
  open_packs_.back()->children.clear();
  open_packs_.pop_back();
}

// Only the parts that are wanted keep their children, so the rest can come from an index. A pack
// gets children only in a call of its own.
Result<> PatchTree::build(Node& node, const Rect& rect, std::vector<Rect> wanted, bool is_in_pack) {
  std::erase_if(wanted, [near = frame_.neighbourhood_of(rect)](const Rect& each) {
    return !meets(each, near);
  });
  const bool has_packs = halve(rect, pack_shape).has_value();
  const bool is_new_pack = !has_packs && !is_in_pack && node.rect() != rect;
  const bool is_few_packs =
      has_packs && rect.cell_count() <= most_packs_built_unasked * pack_side * pack_side;
  const auto halves = is_new_pack || (wanted.empty() && !is_few_packs)
                          ? std::nullopt
                          : halve(rect, tree_tile_shape);
  if (!halves) {
    TRY_ASSIGN(node.kept.summary, summarizer_.summarize(rect));
    node.kept.totals = summarizer_.take_totals();
    return {};
  }
  const bool is_pack = !is_in_pack && !has_packs;
  if (is_pack) {
    note_use(node);
    wanted.insert(wanted.end(), expected_.begin(), expected_.end());
  }
  node.children.resize(2);
  TRY(build(node.children[0], halves->first, wanted, is_in_pack || is_pack));
  TRY(build(node.children[1], halves->second, std::move(wanted), is_in_pack || is_pack));
  TRY_ASSIGN(Summary summary,
             summarizer_.join(node.children[0].kept.summary, node.children[1].kept.summary));
  Totals totals = summarizer_.take_totals();
  if (node.rect() == rect) {
    return summary.open == node.kept.summary.open ? Result<>() : patches_changed(rect);
  }
  node.kept = {std::move(summary), std::move(totals)};
  for (const Node& child : node.children) node.kept.totals += child.kept.totals;
  return {};
}

Result<> PatchTree::expand(Node& node, const Rect& towards, bool is_in_pack) {
  if (!is_in_pack && node.is_in_pack()) note_use(node);
  if (!node.children.empty() || node.is_tile()) return {};
  if (node.kept.below.empty()) return build(node, Rect(node.rect()), {towards}, is_in_pack);
  TRY_ASSIGN(const std::string bytes,
             node.kept.is_inline ? node.kept.below : load(inputs_, node.kept.below));
  Reader in(bytes);
  node.children.resize(2);
  for (Node& child : node.children) child.kept = read_kept(in, frame_, measures_);
  return in.finished() ? Result<>() : patches_changed(node.rect());
}

// Requires: the node has several packs.
Result<> PatchTree::hand_down_wholes(Node& node, const Rect& towards) {
  TRY(expand(node, towards, /*is_in_pack=*/false));
  std::vector<Node>& halves = node.children;
  if (halves[0].wholes) return {};
  const Joined joined =
      join_pieces(halves[0].kept.summary, halves[1].kept.summary, frame_, node.on_seam);
  const std::vector<Patch>& open = node.wholes.value();
  for (auto piece = joined.patch_of_piece.begin(); Node & half : halves) {
    for (Patch& whole : half.wholes.emplace(half.kept.summary.open.size())) {
      whole = *piece < open.size() ? open[*piece] : node.on_seam.closed[*piece - open.size()];
      ++piece;
    }
  }
  return {};
}

// Labeling uses memory that belongs to its thread, so new nodes are made on a thread of their own.
Result<PatchTree::Pack> PatchTree::pack_at(int64_t col, int64_t row) {
  const Rect cell{col, row, 1, 1};
  TRY_ASSIGN(Node * node, root());
  const auto hand_down = [&, pulse = Pulse::of_this_thread()] {
    const Pulse::Scope same_pulse(pulse);
    Result<> done = hand_down_wholes(*node, cell);
    if (!done) node->children.clear();
    return done;
  };
  while (!node->is_in_pack()) {
    const std::lock_guard lock(*node->mutex);
    if (node->children.empty() || !node->children[0].wholes) {
      TRY(std::async(std::launch::async, hand_down).get());
    }
    node = &node->children[node->children[0].rect().contains(cell) ? 0 : 1];
  }
  return Pack{&node->kept.summary, node->wholes.value()};
}

Result<PatchTree::Outside> PatchTree::outside_of(Node& child, const Outside& of_parent) {
  const Node& parent = *of_parent.node;
  const Node& sibling = parent.children[&child == parent.children.data() ? 1 : 0];
  std::unordered_set<Place> on_rim;
  for (const Patch& whole : child.wholes.value()) on_rim.insert(whole.first);

  Outside outside{&child, of_parent.totals};
  const auto add_sibling = [&](const Summary& all, const auto& name_of) {
    auto& [summary, names] = outside.siblings.emplace_back(Outside::Sibling{{all.rect}});
    std::vector<uint32_t> numbers(all.open.size(), no_patch);
    for (size_t piece = 0; piece < all.open.size(); ++piece) {
      if (!on_rim.contains(name_of(piece))) continue;
      numbers[piece] = static_cast<uint32_t>(names.size());
      names.push_back(name_of(piece));
      summary.open.push_back(all.open[piece]);
    }
    for (const Side side : all_sides) {
      for (const auto [cells, piece] : all.rims[side]) {
        extend(summary.rims[side], {cells, piece == no_patch ? no_patch : numbers[piece]});
      }
    }
  };
  add_sibling(sibling.kept.summary, [&](size_t i) { return sibling.wholes.value()[i].first; });
  for (const Outside::Sibling& each : of_parent.siblings) {
    add_sibling(each.summary, [&](size_t i) { return each.names[i]; });
  }

  Findings settled{.edges = parent.on_seam.edges};
  for (const auto* wholes : {&parent.wholes.value(), &parent.on_seam.closed}) {
    std::ranges::copy_if(*wholes, std::back_inserter(settled.closed),
                         [&](const Patch& whole) { return on_rim.insert(whole.first).second; });
  }
  TRY(summarizer_.settle(settled));
  outside.totals += summarizer_.take_totals();
  outside.totals += sibling.kept.totals;
  return outside;
}

// The edges on the seams outside are counted already. Here, many would seem to face no-data.
Result<Totals> PatchTree::totals_within(const Outside& outside, const Rect& box,
                                        Summarizer& summarizer) {
  Totals totals = outside.totals;
  TRY_ASSIGN(Summary known, change(*outside.node, box, false, summarizer, totals));
  Findings findings;
  for (const auto& [other, names] : outside.siblings) {
    const bool is_first = other.rect.col < known.rect.col || other.rect.row < known.rect.row;
    known = merge(is_first ? other : known, is_first ? known : other, frame_, findings);
  }
  findings.edges.clear();
  TRY(summarizer.settle(findings));
  TRY_ASSIGN(known, summarizer.finish(known));
  totals += summarizer.take_totals();
  if (totals.classes.size() > max_classes) return too_many_classes();
  if (!known.open.empty() || !is_conserved(known, totals)) return patches_changed(box);
  return totals;
}

Result<Summary> PatchTree::change(Node& node, const Rect& box, bool is_in_pack,
                                  Summarizer& summarizer, Totals& unchanged) {
  if (!meets(frame_.neighbourhood_of(node.rect()), box)) {
    unchanged += node.kept.totals;
    return node.kept.summary;
  }
  if (node.is_tile()) return summarizer.summarize(node.rect());
  TRY(expand(node, box, is_in_pack));
  std::array<Summary, 2> halves;
  for (const size_t i : {0, 1}) {
    TRY_ASSIGN(halves[i], change(node.children[i], box, node.is_in_pack(), summarizer, unchanged));
  }
  return summarizer.join(halves[0], halves[1]);
}

Result<Totals> PatchTree::totals_of(const CellSource& changed, const Rect& box) {
  TRY_ASSIGN(Node * top, root());
  Summarizer summarizer(changed, inputs_.job,
                        {.progress = [](uint64_t /*cells*/) { show_life(); }});
  const Rect within_rim = grown(box, 1);
  while (!path_.empty() && !path_.back().node->rect().contains(within_rim)) path_.pop_back();
  if (path_.empty()) path_.push_back({top});
  const bool has_plain_patches =
      !frame_.wraps && frame_.edge_depth == 0 && !inputs_.job.measures.needs.cells;
  while (has_plain_patches && !box.empty() && !path_.back().node->is_in_pack()) {
    Node& node = *path_.back().node;
    TRY(hand_down_wholes(node, box));
    Node& child = node.children[node.children[0].rect().contains(within_rim) ? 0 : 1];
    if (!child.rect().contains(within_rim)) break;
    TRY_ASSIGN(Outside outside, outside_of(child, path_.back()));
    note_taken(Shortcut::settled_outside_of_node);
    path_.push_back(std::move(outside));
  }
  return totals_within(path_.back(), box, summarizer);
}

}  // namespace patchcensus

#include "merge/merge.h"

#include <span>

#include "base/check.h"
#include "grid/disjoint_sets.h"
#include "grid/seam_walk.h"

namespace patchcensus {
namespace {

struct Sizes {
  uint64_t cells = 0;
  uint64_t faces = 0;

  void add(std::span<const Patch> patches) {
    for (const Patch& patch : patches) {
      cells += patch.area_cells;
      faces += patch.perimeter_faces;
    }
  }
};

// The pieces are the open patches of both rectangles, the first's and then the second's. Most of a
// merge's time goes into copying them, so they are united and numbered where they lie, and each is
// then copied once, to its final place.
//
// At the antimeridian, `first` and `second` are the same object, and its patches are listed once.
class Join {
 public:
  Join(const Summary& first, const Summary& second, const Frame& frame, Findings& findings)
      : first_(first),
        second_(second),
        frame_(frame),
        near_(first.rect.row == second.rect.row ? east : south),
        far_(near_ == east ? west : north),
        offset_(&first == &second ? 0 : static_cast<uint32_t>(first.open.size())),
        findings_(findings),
        first_closed_(findings.closed.size()),
        patch_of_piece_(offset_ + second.open.size(), no_patch) {
    const Rect& a = first.rect;
    const Rect& b = second.rect;
    merged_.rect = {a.col, a.row, b.end_col() - a.col, b.end_row() - a.row};
    merged_.open.reserve(patch_of_piece_.size());
    sets_.reset(patch_of_piece_.size());
    join_seam();
    if (&first != &second) {
      for (const Side side : all_sides) carry_rims(side);
    }
    add_up_patches();
    heal();
    check_sizes();
  }

  // Each piece of a core has been counted in its patch. Takes back the count of every piece that
  // `cores` has joined to an earlier one. All of those lie on the seam.
  void uncount_joined(const Join& cores) {
    std::vector<bool> done(cores.patch_of_piece_.size());
    const auto along = [&](const Rim& patch_rim, const Rim& core_rim, bool of_second) {
      auto patch = patch_rim.begin();
      uint64_t patch_end = patch->length_cells;
      uint64_t at = 0;
      for (const RimRun& run : core_rim) {
        while (patch_end <= at) patch_end += (++patch)->length_cells;
        at += run.length_cells;
        if (run.patch == no_patch || patch->patch == no_patch) continue;
        const uint32_t core = of_second ? cores.in_second(run.patch) : run.patch;
        if (cores.sets_.parent(core) == core || done[core]) continue;
        done[core] = true;
        patch_of(of_second ? in_second(patch->patch) : patch->patch).cores -= 1;
      }
    };
    along(first_.rims[near_], cores.first_.rims[near_], false);
    along(second_.rims[far_], cores.second_.rims[far_], true);
  }

  Joined take() { return {std::move(merged_), std::move(patch_of_piece_)}; }

 private:
  // Faces of the seam that have the same patch on both sides.
  struct Contact {
    uint32_t piece;
    uint32_t faces;
    int64_t row;
  };

  void join_seam() {
    const Rim& near = first_.rims[near_];
    const Rim& far = second_.rims[far_];
    contacts_.reserve(near.size() + far.size());
    int64_t row = second_.rect.row;
    const auto along = [&](uint32_t a, uint32_t b, uint32_t faces) {
      meet(a, in_second(b), faces, row);
      if (is_upright(near_)) row += faces;
    };
    const auto corner = [&](uint32_t a, uint32_t b, uint32_t next_a, uint32_t next_b) {
      if (frame_.rule != Connectivity::eight) return;
      touch(a, in_second(next_b));
      touch(next_a, in_second(b));
    };
    walk_seam(near, far, along, corner);
  }

  // Numbers the open patches in the order in which the rims meet them, as a tile does.
  void carry_rims(Side side) {
    Rim& to = merged_.rims[side];
    const auto carry = [&](const Rim& from, uint32_t offset) {
      for (RimRun run : from) {
        if (run.patch != no_patch) run.patch = open_number_of(sets_.find(run.patch + offset));
        extend(to, run);
      }
    };
    to.reserve((side != near_ ? first_.rims[side].size() : 0) +
               (side != far_ ? second_.rims[side].size() : 0));
    if (side != near_) carry(first_.rims[side], 0);
    if (side != far_) carry(second_.rims[side], offset_);
  }

  uint32_t open_number_of(uint32_t root) {
    if (patch_of_piece_[root] == no_patch) {
      patch_of_piece_[root] = static_cast<uint32_t>(merged_.open.size());
      merged_.open.push_back(piece(root));
    }
    return patch_of_piece_[root];
  }

  // A root that no rim has met is a closed patch.
  void add_up_patches() {
    auto next = static_cast<uint32_t>(merged_.open.size());
    for (uint32_t i = 0; i < patch_of_piece_.size(); ++i) {
      if (sets_.parent(i) != i) {
        patch_of_piece_[i] = patch_of_piece_[sets_.parent(i)];
        add_piece(piece(i), patch_of(i));
      } else if (patch_of_piece_[i] == no_patch) {
        patch_of_piece_[i] = next++;
        findings_.closed.push_back(piece(i));
      }
    }
  }

  // Both sides had counted these faces.
  void heal() {
    const bool upright = is_upright(near_);
    for (const Contact& contact : contacts_) {
      const uint64_t faces = 2 * uint64_t{contact.faces};
      Patch& patch = patch_of(contact.piece);
      patch.perimeter_faces -= faces;
      if (upright) patch.upright_faces -= faces;
      patch.ground_length -= 2 * frame_.length(contact.row, contact.faces, upright);
      healed_faces_ += faces;
    }
  }

  void check_sizes() const {
    Sizes before;
    before.add(std::span(first_.open).first(offset_));
    before.add(second_.open);
    Sizes after;
    after.add(merged_.open);
    after.add(std::span(findings_.closed).subspan(first_closed_));
    CHECK(before.cells == after.cells && before.faces == after.faces + healed_faces_,
          "the merge of {} lost or repeated cells or faces", to_string(merged_.rect));
  }

  [[nodiscard]] const Patch& piece(uint32_t i) const {
    return i < offset_ ? first_.open[i] : second_.open[i - offset_];
  }
  Patch& patch_of(uint32_t piece) {
    const size_t number = patch_of_piece_[piece];
    const size_t open = merged_.open.size();
    return number < open ? merged_.open[number] : findings_.closed[first_closed_ + number - open];
  }
  [[nodiscard]] uint32_t in_second(uint32_t patch) const {
    return patch == no_patch ? no_patch : patch + offset_;
  }
  [[nodiscard]] Code code_of(uint32_t i) const { return i == no_patch ? no_data : piece(i).code; }

  bool touch(uint32_t a, uint32_t b) {
    const bool same = a != no_patch && code_of(a) == code_of(b);
    if (same) sets_.unite(a, b);
    return same;
  }

  void meet(uint32_t a, uint32_t b, uint32_t faces, int64_t row) {
    if (touch(a, b)) return contacts_.push_back({a, faces, row});
    const bool upright = is_upright(near_);
    findings_.add_edge(code_of(a), code_of(b), faces, upright, frame_.length(row, faces, upright));
  }

  const Summary& first_;
  const Summary& second_;
  const Frame& frame_;
  Side near_;
  Side far_;
  uint32_t offset_;
  Findings& findings_;
  size_t first_closed_;  // Of the findings.
  std::vector<uint32_t> patch_of_piece_;
  DisjointSets sets_;
  std::vector<Contact> contacts_;
  Summary merged_;
  uint64_t healed_faces_ = 0;
};

// A rectangle without open cores leaves that layer out.
Summary cores_of(const Summary& summary) {
  if (!summary.cores.empty()) return summary.cores.front();
  Summary blank{.rect = summary.rect};
  for (const Side side : all_sides) {
    if (summary.rims[side].empty()) continue;
    blank.rims[side] = {{static_cast<uint32_t>(length_of(side, summary.rect)), no_patch}};
  }
  return blank;
}

Summary merge_cores(const Summary& first, const Summary& second, const Frame& frame, Join& patches,
                    std::vector<Patch>& closed_cores) {
  Findings findings;  // The edges of cores are of no use.
  Join cores(first, second, frame, findings);
  patches.uncount_joined(cores);
  closed_cores.insert(closed_cores.end(), findings.closed.begin(), findings.closed.end());
  return cores.take().summary;
}

}  // namespace

void add_piece(const Patch& piece, Patch& patch) {
  patch.first = std::min(patch.first, piece.first);
  patch.area_cells += piece.area_cells;
  patch.perimeter_faces += piece.perimeter_faces;
  patch.upright_faces += piece.upright_faces;
  patch.ground_area += piece.ground_area;
  patch.ground_length += piece.ground_length;
  patch.core_size += piece.core_size;
  patch.cores += piece.cores;
}

Summary merge(const Summary& first, const Summary& second, const Frame& frame, Findings& findings) {
  return join_pieces(first, second, frame, findings).summary;
}

Joined join_antimeridian(const Summary& whole, const Frame& frame, Findings& findings) {
  CHECK(whole.rect == frame.bounds, "{} is not the whole landscape", to_string(whole.rect));
  if (!frame.wraps) return {whole};
  Join join(whole, whole, frame, findings);
  for (const Summary& cores : whole.cores) {
    merge_cores(cores, cores, frame, join, findings.closed_cores);
  }
  return join.take();
}

Joined join_pieces(const Summary& first, const Summary& second, const Frame& frame,
                   Findings& findings) {
  const Rect& a = first.rect;
  const Rect& b = second.rect;
  const bool beside = a.end_col() == b.col && a.row == b.row && a.rows == b.rows;
  const bool below = a.end_row() == b.row && a.col == b.col && a.cols == b.cols;
  const Side near = beside ? east : south;
  const Side far = beside ? west : north;
  CHECK((beside || below) && !first.rims[near].empty() && !second.rims[far].empty(),
        "{} and {} share no seam", to_string(a), to_string(b));

  Join join(first, second, frame, findings);
  if (first.cores.empty() && second.cores.empty()) return join.take();
  Summary cores =
      merge_cores(cores_of(first), cores_of(second), frame, join, findings.closed_cores);
  Joined joined = join.take();
  if (!cores.open.empty()) joined.summary.cores.push_back(std::move(cores));
  return joined;
}

}  // namespace patchcensus

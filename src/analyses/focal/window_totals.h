// The cells and faces in one window, as they come and go.
#pragma once

#include "analyses/focal/focal.h"

namespace patchcensus {

// Some cells of one class, or some faces between cells of two classes, which may be the same.
// To take them away, add their negative: unsigned sums come out right again.
struct FocalSums {
  uint64_t count = 0;
  uint64_t upright_faces = 0;
  uint64_t ground_length = 0;  // Of cells, this is that of all their four sides.
  uint64_t size = 0;           // Of cells, as Patch::size counts it.

  void operator+=(const FocalSums& other) {
    count += other.count;
    upright_faces += other.upright_faces;
    ground_length += other.ground_length;
    size += other.size;
  }
  FocalSums operator-() const { return {-count, -upright_faces, -ground_length, -size}; }
};

class WindowTotals {
 public:
  WindowTotals(const Inputs& inputs, Counts counts, std::vector<Code> codes);

  void add_cells(Rank rank, const FocalSums& cells) { classes_[rank].cells += cells; }

  // Requires: `low` is not above `high`.
  void add_faces(Rank low, Rank high, const FocalSums& faces) {
    if (low == high) return classes_[low].like += faces;
    classes_[low].unlike += faces;
    classes_[high].unlike += faces;
    if (!pairs_.empty()) pairs_[low * codes_.size() + high] += faces;
  }

  void clear();

  // As far as the counts go. It lasts until the next call. Null if there are too many classes.
  [[nodiscard]] const Landscape* landscape();

 private:
  struct OfClass {
    FocalSums cells;
    FocalSums like;
    FocalSums unlike;
  };

  void set_edges();
  void set_pairs();

  Counts counts_;
  std::vector<Code> codes_;  // By rank.
  std::vector<OfClass> classes_;
  std::vector<FocalSums> pairs_;
  std::vector<size_t> present_;  // The ranks of the landscape's classes.
  Landscape landscape_;          // Kept, because making one takes longer than any formula.
};

}  // namespace patchcensus

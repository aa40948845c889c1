// Unites the members whose runs lie within the job's gap of each other.
//
// The runs are halved by place, only as far as a question needs. Two halves are passed over if they
// are far apart, or if both are known to be of one group. So dense land and empty land are both
// cheap, and a wider gap costs less.
#pragma once

#include "grid/disjoint_sets.h"
#include "metrics/measure.h"

namespace patchcensus {

struct GroupRun : CellRun {
  uint32_t member = 0;

  auto fields() { return std::tie(row, col, end_col, member); }
};
using GroupRuns = std::vector<GroupRun>;

// All runs of one call are of one class.
class NearRuns {
 public:
  // Requires: both outlive it.
  NearRuns(const MeasureContext& job, DisjointSets& sets);

  // `all` are in row-major order, and lie in `tile`.
  void unite_within(const GroupRuns& all, const Rect& tile);

  // Only the pairs that have a run in each list.
  void unite_between(const GroupRuns& first, const GroupRuns& second);

 private:
  struct Node {
    CellRun top;  // The box's first row, and its columns.
    int32_t last_row = 0;
    int32_t last_start = 0;  // The last column in which a run begins.
    uint32_t begin = 0;
    uint32_t end = 0;
    uint32_t halves = 0;  // The first of two, or zero until it is halved.
    bool is_one_group = false;
  };

  [[nodiscard]] Shape square_in(const Rect& tile) const;
  void unite_by_squares(const GroupRuns& all, const Rect& tile);
  uint32_t add_node(uint32_t begin, uint32_t end);
  uint32_t halves_of(uint32_t node);
  void note_if_one_group(uint32_t node);
  [[nodiscard]] bool are_near(const CellRun& a, const CellRun& b) const;
  [[nodiscard]] bool are_far(const Node& a, const Node& b) const;
  void search(uint32_t node);
  void search(uint32_t a, uint32_t b);

  const Ruler& ruler_;
  double squared_;
  double far_;  // No lower bound of a distance within the gap exceeds this.
  DisjointSets& sets_;
  std::optional<Shape> square_;
  GroupRuns runs_;
  std::vector<Node> nodes_;
};

}  // namespace patchcensus

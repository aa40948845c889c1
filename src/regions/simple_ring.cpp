#include "regions/simple_ring.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "regions/box.h"

namespace patchcensus {
namespace {

// Far more than a real border takes, but not enough for a spiral or a comb of long edges.
constexpr int64_t max_comparisons_per_edge = 60;

constexpr size_t max_vertices = 1 << 17;  // The tree then takes 8 MiB.
constexpr size_t max_rings = 64;          // Each is compared with each other.

// On which side of the line from a to b the point c lies, or zero if rounding leaves that open. The
// bound is three times Shewchuk's for this determinant, with a floor against underflow.
int side_of(Vertex a, Vertex b, Vertex c) {
  const double left = (a.x - c.x) * (b.y - c.y);
  const double right = (a.y - c.y) * (b.x - c.x);
  const double doubt = 1e-15 * (std::abs(left) + std::abs(right)) + 1e-290;
  return static_cast<int>(left - right > doubt) - static_cast<int>(right - left > doubt);
}

// Two edges in a row share more than their common vertex only if the second turns straight back.
bool may_turn_back(Vertex a, Vertex b, Vertex c) {
  const bool goes_on = (b.x - a.x) * (c.x - b.x) + (b.y - a.y) * (c.y - b.y) > 0;
  return !goes_on && side_of(a, b, c) == 0;
}

bool are_surely_apart(Vertex a, Vertex b, Vertex c, Vertex d) {
  return side_of(a, b, c) * side_of(a, b, d) > 0 || side_of(c, d, a) * side_of(c, d, b) > 0;
}

// Nothing if rounding leaves that open.
std::optional<bool> surrounds(const Ring& ring, Vertex point) {
  bool is_inside = false;
  for (size_t i = 1; i < ring.size(); ++i) {
    const bool goes_up = ring[i].y > point.y;
    if ((ring[i - 1].y > point.y) == goes_up) continue;
    const int side = side_of(ring[i - 1], ring[i], point);
    if (side == 0) return std::nullopt;
    is_inside ^= (side > 0) == goes_up;
  }
  return is_inside;
}

// The tree is a binary heap: node N has the children 2N and 2N + 1, and the leaves are the edges.
class EdgeTree {
 public:
  explicit EdgeTree(const Ring& ring)
      : ring_(ring),
        edges_(ring.size() - 1),
        first_leaf_(std::bit_ceil(edges_)),
        boxes_(2 * first_leaf_),
        comparisons_left_(max_comparisons_per_edge * std::ssize(ring)) {
    for (size_t i = 0; i < edges_; ++i) {
      boxes_[first_leaf_ + i] = {ring[i], ring[i]};
      boxes_[first_leaf_ + i].add({ring[i + 1], ring[i + 1]});
    }
    for (size_t node = first_leaf_ - 1; node > 0; --node) {
      boxes_[node] = boxes_[2 * node];
      boxes_[node].add(boxes_[2 * node + 1]);
    }
  }

  bool is_simple() {
    for (size_t node = 1; node < first_leaf_; ++node) {
      if (!are_apart(2 * node, 2 * node + 1)) return false;
    }
    return true;
  }

  // Whether no edge below `node` meets one below the other ring's `other_node`.
  bool is_apart_from(const EdgeTree& other, size_t node = 1, size_t other_node = 1) {
    if (!boxes_[node].meets(other.boxes_[other_node])) return true;
    if (--comparisons_left_ < 0) return false;
    const bool is_other_an_edge = other_node >= other.first_leaf_;
    if (node < first_leaf_ && (is_other_an_edge || node <= other_node)) {
      return is_apart_from(other, 2 * node, other_node) &&
             is_apart_from(other, 2 * node + 1, other_node);
    }
    if (!is_other_an_edge) {
      return is_apart_from(other, node, 2 * other_node) &&
             is_apart_from(other, node, 2 * other_node + 1);
    }
    const Vertex* own = &ring_[node - first_leaf_];
    const Vertex* theirs = &other.ring_[other_node - other.first_leaf_];
    return are_surely_apart(own[0], own[1], theirs[0], theirs[1]);
  }

 private:
  // The two nodes are on one level, and `first` is the earlier.
  bool are_apart(size_t first, size_t second) {
    return !boxes_[first].meets(boxes_[second]) || look_closer(first, second);
  }

  bool look_closer(size_t first, size_t second) {
    if (--comparisons_left_ < 0) return false;
    if (first >= first_leaf_) return are_edges_apart(first - first_leaf_, second - first_leaf_);
    return are_apart(2 * first, 2 * second) && are_apart(2 * first, 2 * second + 1) &&
           are_apart(2 * first + 1, 2 * second) && are_apart(2 * first + 1, 2 * second + 1);
  }

  [[nodiscard]] bool are_edges_apart(size_t first, size_t second) const {
    const Vertex a = ring_[first];
    const Vertex b = ring_[first + 1];
    const Vertex c = ring_[second];
    const Vertex d = ring_[second + 1];
    if (second == first + 1) return !may_turn_back(a, b, d);
    if (second - first == edges_ - 1) return !may_turn_back(c, a, b);
    return are_surely_apart(a, b, c, d);
  }

  const Ring& ring_;
  size_t edges_;
  size_t first_leaf_;
  std::vector<Box> boxes_;  // Those past the last edge are empty.
  int64_t comparisons_left_;
};

}  // namespace

bool is_surely_simple(const Ring& ring) {
  if (ring.size() > max_vertices) return false;
  if (std::ranges::adjacent_find(ring) == ring.end()) return EdgeTree(ring).is_simple();
  Ring distinct = ring;
  distinct.erase(std::unique(distinct.begin(), distinct.end()), distinct.end());
  return distinct.size() >= 4 && EdgeTree(distinct).is_simple();
}

bool is_surely_valid(const Polygon& polygon) {
  if (polygon.size() > max_rings || count_vertices(polygon) > max_vertices) return false;
  if (!std::ranges::all_of(polygon, is_surely_simple)) return false;
  if (polygon.size() == 1) return true;
  std::vector<EdgeTree> trees(polygon.begin(), polygon.end());
  for (size_t hole = 1; hole < polygon.size(); ++hole) {
    for (size_t other = 0; other < hole; ++other) {
      const bool is_in_order = trees[other].is_apart_from(trees[hole]) &&
                               surrounds(polygon[other], polygon[hole][0]) == (other == 0) &&
                               !surrounds(polygon[hole], polygon[other][0]).value_or(true);
      if (!is_in_order) return false;
    }
  }
  return true;
}

}  // namespace patchcensus

#include "graph/unite.h"

#include "base/column.h"
#include "base/room.h"

// Compiled once for each instruction set, so that its plain loops use the widest vectors there are.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "graph/unite.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {
namespace {

bool expand_nodes(const LoadedGraph& graph, Code code, UnitedNodes& nodes) {
  const auto& classes = graph.directory.classes;
  nodes.size = 0;
  for (size_t i = 0; i < classes.size(); ++i) {
    nodes.first_node[i] = static_cast<uint32_t>(nodes.size);
    if (graph.code_of_class[i] == code) nodes.size += classes[i].nodes;
  }
  for (auto* list : {&nodes.first, &nodes.cells, &nodes.half_faces, &nodes.half_upright_faces,
                     &nodes.parent, &nodes.absorbed}) {
    make_room(*list, nodes.size + 1);
  }
  for (size_t i = 0; i < classes.size(); ++i) {
    if (graph.code_of_class[i] != code) continue;
    Reader in(graph.bytes_of(classes[i].section));
    const size_t count = classes[i].nodes;
    const size_t at = nodes.first_node[i];
    Column(in, count).expand(count, 0, &nodes.first[at]);
    Column(in, count).expand(count, 1, &nodes.cells[at]);
    Column(in, count).expand(count, 2, &nodes.half_faces[at]);
    Column(in, count).expand(count, 1, &nodes.half_upright_faces[at]);
    if (!in.finished()) return false;
  }
  uint32_t* const parent = nodes.parent.data();
  for (uint32_t i = 0, size = nodes.size; i < size; ++i) parent[i] = i;
  return true;
}

bool expand_links(const LoadedGraph& graph, const LinkGroup& group, UnitedNodes& nodes) {
  Reader in(graph.bytes_of(group.section));
  const std::array<uint32_t, 4> add{nodes.first_node[group.low], nodes.first_node[group.high], 0,
                                    0};
  for (size_t i = 0; i < add.size(); ++i) {
    make_room(nodes.link_columns[i], group.links);
    Column(in, SIZE_MAX)
        .expand(i < 2 ? group.links : group.face_links, add[i], nodes.link_columns[i].data());
  }
  const uint32_t* const a = nodes.link_columns[0].data();
  const uint32_t* const b = nodes.link_columns[1].data();
  uint32_t highest = 0;
  for (size_t i = 0; i < group.links; ++i) highest = std::max(highest, std::max(a[i], b[i]));
  return in.finished() && highest < nodes.size;
}

// Two steps without a branch reach nearly every root, as nodes hang from larger ones.
HWY_INLINE uint32_t find(uint32_t* parent, uint32_t node) {
  uint32_t root = parent[parent[node]];
  while (HWY_UNLIKELY(parent[root] != root)) root = parent[root] = parent[parent[root]];
  return root;
}

// Returns the new number of absorbed nodes. Requires: no link has touched this class yet.
size_t adopt_stars(const LinkGroup& group, size_t absorbed_count, UnitedNodes& nodes) {
  const uint32_t* const root = nodes.link_columns[0].data();
  const uint32_t* const node = nodes.link_columns[1].data();
  uint32_t* const parent = nodes.parent.data();
  for (size_t i = 0, count = group.links; i < count; ++i)
    parent[node[i]] = std::min(root[i], node[i]);
  std::copy_n(node, group.links, &nodes.absorbed[absorbed_count]);
  return absorbed_count + group.links;
}

// Returns the new number of absorbed nodes.
size_t follow_links(const LinkGroup& group, size_t absorbed_count, UnitedNodes& nodes) {
  const uint32_t* const a = nodes.link_columns[0].data();
  const uint32_t* const b = nodes.link_columns[1].data();
  const uint32_t* const faces = nodes.link_columns[2].data();
  const uint32_t* const upright_faces = nodes.link_columns[3].data();
  uint32_t* const half_faces = nodes.half_faces.data();
  uint32_t* const half_upright_faces = nodes.half_upright_faces.data();
  uint32_t* const parent = nodes.parent.data();
  uint32_t* const absorbed = nodes.absorbed.data();

  // Both nodes had counted these faces. One node's sum may wrap around, but its patch's does not.
  for (size_t i = 0, count = group.face_links; i < count; ++i) {
    half_faces[b[i]] -= faces[i];
    half_upright_faces[b[i]] -= upright_faces[i];
  }
  for (size_t i = 0, count = group.links; i < count; ++i) {
    const uint32_t x = find(parent, a[i]);
    const uint32_t y = find(parent, b[i]);
    const uint32_t root = x < y ? x : y;
    const uint32_t other = x ^ y ^ root;
    parent[other] = parent[a[i]] = parent[b[i]] = root;
    absorbed[absorbed_count] = other;
    absorbed_count += x != y;
  }
  return absorbed_count;
}

// Latest first: a node's parent is then a root, or has just been pointed at one.
void add_up_patches(size_t absorbed_count, UnitedNodes& nodes) {
  uint32_t* const first = nodes.first.data();
  uint32_t* const cells = nodes.cells.data();
  uint32_t* const half_faces = nodes.half_faces.data();
  uint32_t* const half_upright_faces = nodes.half_upright_faces.data();
  uint32_t* const parent = nodes.parent.data();
  const uint32_t* const absorbed = nodes.absorbed.data();
  for (size_t i = absorbed_count; i-- > 0;) {
    const uint32_t node = absorbed[i];
    const uint32_t root = parent[node] = parent[parent[node]];
    first[root] = std::min(first[root], first[node]);
    cells[root] += cells[node];
    half_faces[root] += half_faces[node];
    half_upright_faces[root] += half_upright_faces[node];
    cells[node] = 0;
  }
}

// A patch has from one pair of faces each way to a pair for each cell. The metrics rely on that.
bool are_possible(const UnitedNodes& nodes) {
  const uint32_t* const cells = nodes.cells.data();
  const uint32_t* const half_faces = nodes.half_faces.data();
  const uint32_t* const half_upright_faces = nodes.half_upright_faces.data();
  uint32_t flaws = 0;
  for (size_t i = 0, size = nodes.size; i < size; ++i) {
    const uint32_t most =
        std::max(half_upright_faces[i] - 1, half_faces[i] - half_upright_faces[i] - 1);
    flaws |= (most >= cells[i] ? cells[i] : 0) | (cells[i] > 1U << 2 * batch_side_bits ? 1 : 0);
  }
  return flaws == 0;
}

}  // namespace

bool unite_on_target(const LoadedGraph& graph, Code code, UnitedNodes& nodes) {
  if (!expand_nodes(graph, code, nodes)) return false;
  size_t absorbed_count = 0;
  for (const bool stars : {true, false}) {
    for (const LinkGroup& group : graph.links) {
      if (graph.code_of_class[group.low] != code || stars != (group.low == group.high)) continue;
      if (!expand_links(graph, group, nodes)) return false;
      make_room(nodes.absorbed, absorbed_count + group.links + 1);
      absorbed_count = (stars ? adopt_stars : follow_links)(group, absorbed_count, nodes);
    }
  }
  add_up_patches(absorbed_count, nodes);
  return are_possible(nodes);
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(unite_on_target);  // NOLINT(readability-identifier-naming)

bool unite_nodes(const LoadedGraph& graph, Code code, UnitedNodes& nodes) {
  return HWY_DYNAMIC_DISPATCH(unite_on_target)(graph, code, nodes);
}

}  // namespace patchcensus
#endif

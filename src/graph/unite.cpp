#include "graph/unite.h"

#include <utility>

#include "base/column.h"
#include "base/room.h"

// Compiled once for each instruction set, so that its plain loops use the widest vectors there are.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "graph/unite.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/chosen_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {
namespace {

constexpr size_t most_lanes = 16;

bool expand_nodes(const LoadedGraph& graph, Code code, UnitedNodes& nodes) {
  const auto& classes = graph.directory.classes;
  nodes.size = 0;
  for (size_t i = 0; i < classes.size(); ++i) {
    nodes.first_node[i] = static_cast<uint32_t>(nodes.size);
    if (graph.code_of_class[i] == code) nodes.size += classes[i].nodes;
  }
  for (auto* list : {&nodes.first, &nodes.cells, &nodes.half_faces, &nodes.half_upright_faces,
                     &nodes.absorbed}) {
    make_room(*list, nodes.size + most_lanes);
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
  nodes.patches.reset(nodes.size + most_lanes);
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

// Requires: no link has touched this class yet.
void adopt_stars(const LinkGroup& group, UnitedNodes& nodes) {
  const uint32_t* const root = nodes.link_columns[0].data();
  const uint32_t* const node = nodes.link_columns[1].data();
  uint32_t* const parent = nodes.patches.parents();
  for (size_t i = 0, count = group.links; i < count; ++i) {
    parent[node[i]] = std::min(root[i], node[i]);
  }
}

// Both nodes had counted a link's faces. One node's sum may wrap around, but its patch's does not.
void heal_faces(const LinkGroup& group, UnitedNodes& nodes) {
  const uint32_t* const b = nodes.link_columns[1].data();
  const uint32_t* const faces = nodes.link_columns[2].data();
  const uint32_t* const upright_faces = nodes.link_columns[3].data();
  uint32_t* const half_faces = nodes.half_faces.data();
  uint32_t* const half_upright_faces = nodes.half_upright_faces.data();
  const auto heal = [&](size_t link) {
    const uint32_t node = b[link];
    half_faces[node] -= faces[link];
    half_upright_faces[node] -= upright_faces[link];
  };
  const size_t quarter = group.face_links / 4;
  for (size_t i = 0; i < quarter; ++i) {
    for (const size_t link : {i, quarter + i, 2 * quarter + i, 3 * quarter + i}) heal(link);
  }
  for (size_t i = 4 * quarter, count = group.face_links; i < count; ++i) heal(i);
}

// Neighbouring links share a node, so each would wait for what the last has stored. Links from
// four quarters of the list seldom meet, and are looked up side by side.
void follow_links(const LinkGroup& group, UnitedNodes& nodes) {
  const uint32_t* const a = nodes.link_columns[0].data();
  const uint32_t* const b = nodes.link_columns[1].data();
  DisjointSets& patches = nodes.patches;
  const auto look_up = [&](size_t i) { return patches.look_up(a[i], b[i]); };
  const size_t quarter = group.links / 4;
  for (size_t i = 0; i < quarter; ++i) {
    const DisjointSets::Pair first = look_up(i);
    const DisjointSets::Pair second = look_up(quarter + i);
    const DisjointSets::Pair third = look_up(2 * quarter + i);
    const DisjointSets::Pair fourth = look_up(3 * quarter + i);
    patches.unite(first);
    patches.unite(second);
    patches.unite(third);
    patches.unite(fourth);
  }
  for (size_t i = 4 * quarter; i < group.links; ++i) patches.unite(look_up(i));
}

// Lists the nodes that are not roots, in order, and returns their number.
size_t list_absorbed(UnitedNodes& nodes) {
  const hn::CappedTag<uint32_t, most_lanes> d;
  uint32_t* const parent = nodes.patches.parents();
  uint32_t* const absorbed = nodes.absorbed.data();
  size_t count = 0;
  for (uint32_t at = 0, size = nodes.size; at < size; at += hn::Lanes(d)) {
    const auto node = hn::Add(hn::Iota(d, 0), hn::Set(d, at));
    const auto is_absorbed = hn::Ne(hn::LoadU(d, parent + at), node);
    store_chosen(d, node, is_absorbed, absorbed + count);
    count += hn::CountTrue(d, is_absorbed);
  }
  return count;
}

// GCC would take a plain minimum through a vector register, which makes each wait longer for the
// last.
HWY_INLINE uint32_t least_of(uint32_t a, uint32_t b) {
  asm("" : "+r"(a), "+r"(b));
  return a < b ? a : b;
}

void add_up_patches(UnitedNodes& nodes) {
  const size_t count = list_absorbed(nodes);
  uint32_t* const first = nodes.first.data();
  uint32_t* const cells = nodes.cells.data();
  uint32_t* const half_faces = nodes.half_faces.data();
  uint32_t* const half_upright_faces = nodes.half_upright_faces.data();
  uint32_t* const parent = nodes.patches.parents();
  const uint32_t* const absorbed = nodes.absorbed.data();

  // A node's parent comes before it, and so is a root or has just been pointed at one.
  for (size_t i = 0; i < count; ++i) parent[absorbed[i]] = parent[parent[absorbed[i]]];
  for (size_t i = 0; i < count; ++i) {
    const uint32_t node = absorbed[i];
    const uint32_t root = parent[node];
    first[root] = least_of(first[root], first[node]);
    cells[root] += std::exchange(cells[node], 0);
    half_faces[root] += half_faces[node];
    half_upright_faces[root] += half_upright_faces[node];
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
  for (const bool stars : {true, false}) {
    for (const LinkGroup& group : graph.links) {
      if (graph.code_of_class[group.low] != code || stars != (group.low == group.high)) continue;
      if (!expand_links(graph, group, nodes)) return false;
      if (stars) {
        adopt_stars(group, nodes);
      } else {
        heal_faces(group, nodes);
        follow_links(group, nodes);
      }
    }
  }
  add_up_patches(nodes);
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

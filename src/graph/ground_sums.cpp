#include "graph/ground_sums.h"

#include "base/column.h"
#include "base/room.h"

namespace patchcensus {
namespace {

template <class T>
T* room_for(size_t size, std::vector<T>& list) {
  make_room(list, size);
  return list.data();
}

}  // namespace

bool GroundSums::add_up(const LoadedGraph& graph, const UnitedNodes& nodes, PatchBatch& batch) {
  uint64_t* const area = room_for(nodes.size, area_);
  uint64_t* const length = room_for(nodes.size, length_);
  const auto& classes = graph.directory.classes;
  for (size_t i = 0; i < classes.size(); ++i) {
    if (graph.code_of_class[i] != batch.code) continue;
    Reader in(graph.bytes_of(classes[i].ground));
    read_wide_column(in, classes[i].nodes, area + nodes.first_node[i]);
    read_wide_column(in, classes[i].nodes, length + nodes.first_node[i]);
    if (!in.finished()) return false;
  }
  for (const LinkGroup& group : graph.links) {
    if (graph.code_of_class[group.low] == batch.code && !heal_links(graph, group, nodes)) {
      return false;
    }
  }
  for (uint32_t node = 0; node < nodes.size; ++node) {
    const uint32_t root = nodes.patches.root_of(node);
    if (root == node) continue;
    area[root] += area[node];
    length[root] += length[node];
  }
  batch.ground_area = area;
  batch.ground_length = length;
  return true;
}

void GroundSums::read_wide_column(Reader& in, size_t count, uint64_t* values) {
  uint32_t* const half = room_for(count, column_);
  Column(in, count).expand(count, 0, half);
  std::copy_n(half, count, values);
  Column(in, count).expand(count, 0, half);
  for (size_t i = 0; i < count; ++i) values[i] |= uint64_t{half[i]} << 32;
}

// Both nodes had counted a link's length. One node's sum may wrap around, but its patch's does not.
bool GroundSums::heal_links(const LoadedGraph& graph, const LinkGroup& group,
                            const UnitedNodes& nodes) {
  const size_t count = group.face_links;
  Reader in(graph.bytes_of(group.ground));
  read_wide_column(in, count, room_for(count, link_length_));
  Reader links(graph.bytes_of(group.section));
  Column(links, SIZE_MAX).expand(count, nodes.first_node[group.low], column_.data());
  for (size_t i = 0; i < count; ++i) length_[column_[i]] -= 2 * link_length_[i];
  return in.finished();
}

}  // namespace patchcensus

#include "index/build/graph.h"

#include "index/build/sort_by_key.h"

namespace patchcensus::fold {
namespace {

// A pack with more runs or nodes than these limits gets no fold. For a job that merges its classes
// into one habitat, labeling such cells is quicker than reading their fold. The limits are at least
// a few thousand, since so few cost little either way.
uint64_t most_runs(const Rect& pack) {
  return std::max<uint64_t>(1 << 12, pack.cell_count() * 3 / 8);
}
uint64_t most_nodes(const Rect& pack) {
  return std::max<uint64_t>(1 << 12, pack.cell_count() / 8);
}

uint64_t count_runs(const Cells& cells) {
  const Rect& rect = cells.rect();
  uint64_t runs = 0;
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    const uint8_t* const bytes = cells.at(rect.col, row);
    uint16_t changes = 0;
    for (int64_t i = 1; i < rect.cols; ++i) changes += bytes[i] != bytes[i - 1] ? 1 : 0;
    runs += changes + 1;
  }
  return runs;
}

// Leaves each node's byte as its class.
void list_nodes(std::span<const Patch> patches, const Cells& cells, Graph& graph) {
  graph.nodes.reserve(patches.size());
  for (const Patch& patch : patches) {
    const int64_t col = col_of(patch.first);
    const int64_t row = row_of(patch.first);
    const int64_t first = (row - cells.rect().row) << batch_side_bits | (col - cells.rect().col);
    graph.nodes.push_back({static_cast<uint32_t>(first), static_cast<uint32_t>(patch.area_cells),
                           static_cast<uint32_t>(patch.perimeter_faces / 2),
                           static_cast<uint32_t>(patch.upright_faces / 2),
                           static_cast<uint64_t>(patch.ground_area),
                           static_cast<uint64_t>(patch.ground_length)});
    graph.class_of.push_back(*cells.at(col, row));
  }
}

void number_classes(const Palette& palette, Graph& graph) {
  std::array<uint32_t, 256> nodes_of_byte{};
  for (const uint8_t byte : graph.class_of) ++nodes_of_byte[byte];
  std::array<uint8_t, 256> bytes{};
  std::iota(bytes.begin(), bytes.end(), 0);
  std::ranges::stable_sort(bytes, std::greater(),
                           [&](uint8_t byte) { return nodes_of_byte[byte]; });
  std::array<uint8_t, 256> class_of_byte{};
  for (const uint8_t byte : bytes) {
    class_of_byte[byte] = static_cast<uint8_t>(graph.codes.size());
    if (nodes_of_byte[byte] > 0) graph.codes.push_back(palette[byte]);
  }
  for (uint8_t& byte : graph.class_of) byte = class_of_byte[byte];
}

// False if there are too many nodes. This is a function of its own so that the labels and patches,
// which take 100 MB for a city, are freed before the next step.
bool find_nodes_and_links(const Cells& cells, const Ground* ground, Graph& graph) {
  Labeler labeler;
  const Frame frame{graph.pack, Connectivity::four, ground};
  Summary all = labeler.find_patches(cells, graph.pack, frame, graph.findings);
  if (all.open.size() > most_nodes(graph.pack)) return false;
  list_nodes(std::exchange(all.open, {}), cells, graph);
  graph.rims = std::move(all.rims);
  number_classes(cells.palette, graph);
  graph.links = find_links(labeler, cells, ground, graph.nodes.size());
  return true;
}

// A counting sort. While it fills, `first_arc[node + 1]` is where the node's next arc goes.
void list_arcs(Graph& graph) {
  auto& first_arc = graph.first_arc;
  first_arc.resize(graph.nodes.size() + 2);
  for (const Link& link : graph.links) {
    ++first_arc[link.a + 2];
    ++first_arc[link.b + 2];
  }
  std::partial_sum(first_arc.begin(), first_arc.end(), first_arc.begin());
  graph.arcs.resize(2 * graph.links.size());
  for (uint32_t i = 0; const Link& link : graph.links) {
    graph.arcs[first_arc[link.a + 1]++] = {link.b, i};
    graph.arcs[first_arc[link.b + 1]++] = {link.a, i++};
  }
}

// Above 2,048 neighbours the order is only rough, which keeps the sort's keys few.
void rank_nodes(Graph& graph) {
  constexpr size_t keys = 4096;
  graph.by_rank.resize(graph.nodes.size());
  std::iota(graph.by_rank.begin(), graph.by_rank.end(), 0);
  sort_by_key(graph.by_rank, keys, [&](uint32_t node) {
    const size_t count = graph.arcs_of(node).size();
    return std::min({count, keys / 2 + count / 32, keys - 1});
  });
  graph.rank_of.resize(graph.nodes.size());
  for (uint32_t rank = 0; const uint32_t node : graph.by_rank) graph.rank_of[node] = rank++;
}

}  // namespace

bool has_too_many_runs(const Cells& cells) {
  return count_runs(cells) > most_runs(cells.rect());
}

std::optional<Graph> graph_of(const Cells& cells, const Ground* ground) {
  if (has_too_many_runs(cells)) return std::nullopt;
  Graph graph{cells.rect()};
  if (!find_nodes_and_links(cells, ground, graph)) return std::nullopt;
  list_arcs(graph);
  rank_nodes(graph);
  return graph;
}

}  // namespace patchcensus::fold

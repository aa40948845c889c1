#include "index/build/graph.h"

#include <numeric>

#include "index/build/links.h"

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

// Leaves the node's byte as its class.
void add_node(const Patch& patch, const Cells& cells, Graph& graph) {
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

// Nothing if there are too many nodes. This is a function of its own so that the labels are freed
// before the next step.
std::optional<Links> find_nodes_and_links(const Cells& cells, const Ground* ground, uint64_t most,
                                          Graph& graph) {
  Labeler labeler;
  graph.rims = labeler.visit_patches(cells, graph.pack, {graph.pack, Connectivity::four, ground},
                                     graph.findings, [&](const Patch& patch) {
                                       if (graph.size() <= most) add_node(patch, cells, graph);
                                     });
  if (graph.size() > most) return std::nullopt;
  number_classes(cells.palette, graph);
  return find_links(labeler, cells, ground);
}

// A counting sort. While it fills, `first_arc[node + 1]` is where the node's next arc goes.
void list_arcs(const Links& links, Graph& graph) {
  auto& first_arc = graph.first_arc;
  first_arc.resize(graph.size() + 2);
  for (size_t i = 0; i < links.all.size(); ++i) {
    ++first_arc[links.all[i].a + 2];
    ++first_arc[links.all[i].b + 2];
  }
  std::partial_sum(first_arc.begin(), first_arc.end(), first_arc.begin());
  graph.arcs = std::make_unique_for_overwrite<Arc[]>(2 * links.all.size());
  graph.lengths = std::make_unique_for_overwrite<uint64_t[]>(2 * links.lengths.size());
  for (size_t i = 0; i < links.all.size(); ++i) {
    const auto [a, b, faces, upright_faces] = links.all[i];
    const uint32_t from_a = first_arc[a + 1]++;
    const uint32_t from_b = first_arc[b + 1]++;
    graph.arcs[from_a] = {b, faces, upright_faces};
    graph.arcs[from_b] = {a, faces, upright_faces};
    if (graph.on_ground) graph.lengths[from_a] = graph.lengths[from_b] = links.lengths[i];
  }
}

}  // namespace

bool has_too_many_runs(const Cells& cells) {
  return count_runs(cells) > most_runs(cells.rect());
}

std::optional<Graph> graph_of(Cells cells, const Ground* ground, bool takes_noise) {
  if (!takes_noise && has_too_many_runs(cells)) return std::nullopt;
  Graph graph{cells.rect(), ground != nullptr};
  const auto links =
      find_nodes_and_links(cells, ground, takes_noise ? UINT32_MAX : most_nodes(graph.pack), graph);
  if (!links) return std::nullopt;
  cells = {};
  list_arcs(*links, graph);
  return graph;
}

}  // namespace patchcensus::fold

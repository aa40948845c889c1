#include "graph/label_graph.h"

#include <numeric>
#include <set>
#include <utility>

#include "base/column.h"
#include "graph/ground_sums.h"

namespace patchcensus {
namespace {

constexpr uint32_t no_run = UINT32_MAX;

// The runs of all four sides in turn.
struct StoredRim {
  std::vector<uint32_t> length;
  std::vector<uint32_t> class_number;  // The index plus one, or zero for no-data.
  std::vector<uint32_t> node;
  std::vector<uint32_t> patch;  // Filled in class by class.

  // The runs of each class number are a chain, from the first by way of the next, to no_run.
  std::vector<uint32_t> first_of_class;
  std::vector<uint32_t> next_of_class;
};

std::optional<StoredRim> read_rim(const LoadedGraph& graph) {
  const GraphDirectory& directory = graph.directory;
  const size_t runs = std::accumulate(directory.rim_runs.begin(), directory.rim_runs.end(), 0U);
  Reader in(graph.bytes_of(directory.rim));
  StoredRim rim{.patch = std::vector<uint32_t>(runs, no_patch)};
  for (auto* column : {&rim.length, &rim.class_number, &rim.node}) {
    column->resize(runs);
    Column(in, runs).expand(runs, 0, column->data());
  }
  for (size_t i = 0; i < runs; ++i) {
    const size_t number = rim.class_number[i];
    in.require(rim.length[i] > 0 && number <= directory.classes.size() &&
               (number == 0 || rim.node[i] < directory.classes[number - 1].nodes));
  }
  if (!in.finished()) return std::nullopt;
  rim.first_of_class.assign(directory.classes.size() + 1, no_run);
  rim.next_of_class.resize(runs);
  for (uint32_t i = runs; i-- > 0;) {
    rim.next_of_class[i] = std::exchange(rim.first_of_class[rim.class_number[i]], i);
  }
  return rim;
}

// Moves this class's patches that reach the rim out of the batch, and into the summary.
void open_rim_patches(const LoadedGraph& graph, const PatchBatch& batch, UnitedNodes& nodes,
                      StoredRim& rim, Summary& summary) {
  std::vector<uint32_t>& patch_of_root = nodes.absorbed;  // Its own use is over.
  for (size_t index = 0; index < graph.code_of_class.size(); ++index) {
    if (graph.code_of_class[index] != batch.code) continue;
    for (uint32_t i = rim.first_of_class[index + 1]; i != no_run; i = rim.next_of_class[i]) {
      const uint32_t root = nodes.patches.root_of(nodes.first_node[index] + rim.node[i]);
      if (nodes.cells[root] != 0) {
        patch_of_root[root] = static_cast<uint32_t>(summary.open.size());
        summary.open.push_back(batch.at(root));
        nodes.cells[root] = 0;
      }
      rim.patch[i] = patch_of_root[root];
    }
  }
}

bool lay_rims(const LoadedGraph& graph, const StoredRim& rim, Summary& summary) {
  size_t i = 0;
  for (const Side side : all_sides) {
    int64_t length = 0;
    summary.rims[side].reserve(graph.directory.rim_runs[side]);
    for (const size_t end = i + graph.directory.rim_runs[side]; i < end; ++i) {
      if (rim.patch[i] != no_patch && rim.patch[i] >= summary.open.size()) return false;
      extend(summary.rims[side], {rim.length[i], rim.patch[i]});
      length += rim.length[i];
    }
    if (length != length_of(side, summary.rect)) return false;
  }
  return true;
}

void note_edges_and_no_data(const LoadedGraph& graph, const Reclass& reclass, Findings& findings) {
  for (const Edge& edge : graph.directory.edges) {
    const Code a = reclassed(reclass, edge.low);
    const Code b = reclassed(reclass, edge.high);
    if (a != b) {
      findings.edges.push_back(
          {std::min(a, b), std::max(a, b), edge.faces, edge.upright_faces, edge.ground_length});
    }
  }
  findings.no_data_cells += graph.directory.no_data_cells;
  for (size_t i = 0; i < graph.code_of_class.size(); ++i) {
    if (graph.code_of_class[i] == no_data) {
      findings.no_data_cells += graph.directory.classes[i].cells;
    }
  }
}

}  // namespace

std::optional<Summary> label_graph(const LoadedGraph& graph, const Rect& rect, const Frame& frame,
                                   const Reclass& reclass, Findings& findings,
                                   const BatchSink& enclosed) {
  thread_local UnitedNodes nodes;
  thread_local GroundSums ground_sums;
  auto rim = read_rim(graph);
  if (!rim || graph.directory.on_ground != (frame.ground != nullptr)) return std::nullopt;
  Summary summary{.rect = rect};
  summary.open.reserve(rim->patch.size());
  for (const Code code : std::set(graph.code_of_class.begin(), graph.code_of_class.end())) {
    if (code == no_data) continue;
    if (!unite_nodes(graph, code, nodes)) return std::nullopt;
    PatchBatch batch{code,
                     place_of(rect.col, rect.row),
                     nodes.size,
                     nodes.first.data(),
                     nodes.cells.data(),
                     nodes.half_faces.data(),
                     nodes.half_upright_faces.data()};
    if (frame.ground != nullptr && !ground_sums.add_up(graph, nodes, batch)) return std::nullopt;
    open_rim_patches(graph, batch, nodes, *rim, summary);
    enclosed(batch);
  }
  if (!lay_rims(graph, *rim, summary)) return std::nullopt;
  note_edges_and_no_data(graph, reclass, findings);
  drop_outer_rims(summary, frame, findings);
  close_enclosed_patches(summary, findings);
  return summary;
}

}  // namespace patchcensus

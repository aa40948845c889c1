// How a fold is built. Each step has a file of its own in this folder.
//
//     graph      Label the pack, and find which of its nodes touch.
//     pockets    Choose the nodes to fold. The rest are hubs.
//     pieces     For each pocket of folded nodes, list the ways in which a job can join them,
//     fates      and file what then becomes of each piece.
//     thin       Add up and drop the records that links between hubs make needless.
//     write      Sort the records into groups, and prepare sums for the large ones.
#include "index/build/fates.h"
#include "index/build/write.h"
#include "index/fold.h"

namespace patchcensus {
namespace {

using namespace fold;

// Filing and thinning take turns, which bounds the memory.
constexpr size_t most_unthinned_records = 1 << 17;

// Files the links from `hub` to the hubs among the nodes below `end`.
void link_to_hubs(const Graph& graph, const Hubs& hubs, uint32_t hub, uint32_t end,
                  HubRecords& records) {
  const uint32_t rank = hubs.rank_of[hub];
  for (const Arc& arc : graph.arcs_of(hub)) {
    if (arc.to >= end || hubs.rank_of[arc.to] == Hubs::folded) continue;
    const Mask in = mask_of(graph.class_of[hub], graph.class_of[arc.to]);
    records.add_link(arc.faces > 0 ? in : in | corners, {rank, hubs.rank_of[arc.to]});
    if (arc.faces > 0) records.add_term(in, graph.joining(arc).with_key(rank));
  }
}

}  // namespace

// The nodes of a pocket with too many pieces become hubs after all. No other pocket touches them.
void fold::file_records(const Graph& graph, Pockets& pockets, Thinner& thinner,
                        ClosedPatches& closed) {
  Hubs& hubs = pockets.hubs;
  HubRecords records(graph.on_ground);
  for (uint32_t node = 0; node < graph.size(); ++node) {
    if (hubs.rank_of[node] == Hubs::folded) continue;
    link_to_hubs(graph, hubs, node, node, records);
    if (records.size() > most_unthinned_records) thinner.thin(records);
  }
  PocketPieces pocket(graph, hubs);
  FateFiler filer(pocket, records, closed);
  for (const uint32_t* next = pockets.nodes.data(); const size_t size : pockets.sizes) {
    const std::span nodes(std::exchange(next, next + size), size);
    if (pocket.list(nodes)) {
      filer.file();
    } else {
      for (const uint32_t node : nodes) {
        hubs.add(graph, node);
        link_to_hubs(graph, hubs, node, UINT32_MAX, records);
      }
    }
    if (records.size() > most_unthinned_records) thinner.thin(records);
  }
  thinner.thin(records);
}

std::string build_fold(Cells cells, const MapInfo& map, uint64_t identity) {
  auto graph = graph_of(std::move(cells), map.ground.get());
  if (!graph) return write_no_fold(identity);
  Pockets pockets = choose_pockets(*graph);
  Thinner thinner(pockets.hubs, graph->on_ground);
  ClosedPatches closed(graph->on_ground);
  file_records(*graph, pockets, thinner, closed);
  FoldWriter writer(*graph, pockets.hubs, map);
  const Rect pack = graph->pack;
  graph.reset();
  writer.write_records_of_hubs(std::move(thinner));
  writer.write_closed(closed);
  writer.write_totals(pack);
  return writer.file(identity);
}

}  // namespace patchcensus

// How a fold is built. Each step has a file of its own in this folder.
//
//     graph      Label the pack, and find which of its nodes touch.
//     pockets    Choose the nodes to fold. The rest are hubs.
//     pieces     For each pocket of folded nodes, list the ways in which a job can join them,
//     fates      and file what then becomes of each piece.
//     thin       Add up and drop the records that links between hubs make needless.
//     write      Sort the records into groups, and prepare sums for the large ones.
#include "index/build/fates.h"
#include "index/build/sort_by_key.h"
#include "index/build/thin.h"
#include "index/build/write.h"
#include "index/fold.h"

namespace patchcensus {
namespace {

using namespace fold;

// Filing and thinning take turns, which bounds the memory.
constexpr size_t most_unthinned_records = 1 << 18;

// Files the links from `hub` to the hubs that are below `end`.
void link_to_hubs(const Graph& graph, const std::vector<uint32_t>& pocket_of, uint32_t hub,
                  uint32_t end, Records& records) {
  for (const Graph::Arc& arc : graph.arcs_of(hub)) {
    if (arc.to >= end || pocket_of[arc.to] != no_pocket) continue;
    const Link& link = graph.links[arc.link];
    const Mask in = mask_of(graph.class_of[hub], graph.class_of[arc.to]);
    records.add_link(link.faces > 0 ? in : in | corners,
                     {graph.rank_of[hub], graph.rank_of[arc.to]});
    if (link.faces == 0) continue;
    Row term{graph.rank_of[hub]};
    term.remove_faces_of(link);
    records.add_term(in, term);
  }
}

// The nodes of a pocket with too many pieces become hubs after all. No other pocket touches them.
Records file_records(const Graph& graph, std::vector<uint32_t>& pocket_of) {
  Records records;
  Thinner thinner(graph);
  std::vector<uint32_t> folded;
  for (uint32_t node = 0; node < pocket_of.size(); ++node) {
    if (pocket_of[node] == no_pocket) {
      link_to_hubs(graph, pocket_of, node, node, records);
    } else {
      folded.push_back(node);
    }
    if (records.unthinned > most_unthinned_records) thinner.thin(records);
  }
  const auto ends =
      sort_by_key(folded, pocket_of.size(), [&](uint32_t node) { return pocket_of[node]; });
  PocketPieces pocket(graph, pocket_of);
  FateFiler filer(pocket, records);
  for (size_t begin = 0; begin < folded.size(); begin = ends[folded[begin]]) {
    const std::span nodes(&folded[begin], ends[folded[begin]] - begin);
    if (pocket.list(nodes)) {
      filer.file();
    } else {
      for (const uint32_t node : nodes) {
        pocket_of[node] = no_pocket;
        link_to_hubs(graph, pocket_of, node, UINT32_MAX, records);
      }
    }
    if (records.unthinned > most_unthinned_records) thinner.thin(records);
  }
  thinner.finish(records);
  return records;
}

}  // namespace

std::string build_fold(const Cells& cells, const MapInfo& map, uint64_t identity) {
  const auto graph = graph_of(cells, map.ground.get());
  if (!graph) return write_no_fold(identity);
  std::vector<uint32_t> pocket_of = choose_pockets(*graph);
  Records records = file_records(*graph, pocket_of);
  return write_fold(*graph, pocket_of, std::move(records), map, identity);
}

}  // namespace patchcensus

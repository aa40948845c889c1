#include "graph/load.h"

#include <algorithm>

#include "base/room.h"

namespace patchcensus {
namespace {

void plan(const Reclass& reclass, Connectivity rule, LoadedGraph& graph) {
  graph.code_of_class.clear();
  for (const NodeGroup& group : graph.directory.classes) {
    graph.code_of_class.push_back(reclassed(reclass, group.code));
  }
  graph.links.clear();
  for (LinkGroup group : graph.directory.links) {
    if (rule == Connectivity::four) group.links = group.face_links;
    const Code code = graph.code_of_class[group.low];
    if (group.links == 0 || code == no_data || code != graph.code_of_class[group.high]) continue;
    graph.links.push_back(group);
  }
}

// In their stored order.
std::vector<Section*> needed_sections(LoadedGraph& graph) {
  std::vector<Section*> sections{&graph.directory.rim};
  const auto need = [&](auto& group) {
    sections.push_back(&group.section);
    if (graph.directory.on_ground) sections.push_back(&group.ground);
  };
  for (size_t i = 0; i < graph.code_of_class.size(); ++i) {
    if (graph.code_of_class[i] != no_data) need(graph.directory.classes[i]);
  }
  std::ranges::for_each(graph.links, need);
  return sections;
}

uint64_t end_of(const Section& section) {
  return section.offset + section.size_bytes;
}

// Neighbours become one read.
std::vector<Section> stretches_of(const std::vector<Section*>& sections) {
  std::vector<Section> stretches;
  for (const Section* section : sections) {
    if (stretches.empty() || end_of(stretches.back()) != section->offset) {
      stretches.push_back({.offset = section->offset});
    }
    stretches.back().size_bytes += section->size_bytes;
  }
  return stretches;
}

}  // namespace

Result<> load_graph(const ReadAt& read_at, const GraphEntry& entry, const Reclass& reclass,
                    Connectivity rule, LoadedGraph& graph) {
  TRY_ASSIGN(const std::string sealed, read_directory(read_at, entry));
  TRY_ASSIGN(graph.directory, decode_graph_directory(sealed));

  plan(reclass, rule, graph);
  const std::vector<Section*> sections = needed_sections(graph);
  if (end_of(*sections.back()) > entry.size_bytes) return fail(Problem::damaged, "is cut short");
  const std::vector<Section> stretches = stretches_of(sections);
  uint64_t size_bytes = 0;
  for (Section* section : sections) {
    section->offset = size_bytes;
    size_bytes += section->size_bytes;
  }
  make_room(graph.sections, size_bytes);

  char* into = graph.sections.data();
  for (const Section& stretch : stretches) {
    TRY(read_stretch(read_at, entry.directory_bytes + stretch.offset, {into, stretch.size_bytes}));
    into += stretch.size_bytes;
  }
  for (const Section* section : sections) TRY(check_section(*section, graph.bytes_of(*section)));
  return {};
}

}  // namespace patchcensus

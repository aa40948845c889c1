// Reads as much of a stored graph as one job needs, and checks all that it reads.
#pragma once

#include <vector>

#include "graph/format.h"
#include "grid/reclass.h"

namespace patchcensus {

// Keeps its memory from pack to pack.
struct LoadedGraph {
  GraphDirectory directory;
  std::vector<Code> code_of_class;  // After the reclass.
  std::vector<LinkGroup> links;     // Those that unite nodes; `links` counts only these.

  // Those that were needed, side by side. Their offsets have been changed to point in here.
  std::vector<char> sections;

  [[nodiscard]] std::string_view bytes_of(const Section& section) const {
    return {sections.data() + section.offset, section.size_bytes};
  }
};

// An error's message is a phrase that can follow the object's name.
[[nodiscard]] Result<> load_graph(const ReadAt& read_at, const GraphEntry& entry,
                                  const Reclass& reclass, Connectivity rule, LoadedGraph& graph);

}  // namespace patchcensus

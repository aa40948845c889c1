// Numbers the hubs, sorts the records into groups, and lays out the file.
#pragma once

#include "grid/map_info.h"
#include "index/build/group_writer.h"
#include "index/build/thin.h"

namespace patchcensus::fold {

// Its steps are called in this order. What each was given can then be freed.
class FoldWriter {
 public:
  // Writes the hubs and the rim. Requires: `map` outlives this.
  FoldWriter(const Graph& graph, const Hubs& hubs, const MapInfo& map);

  void write_records_of_hubs(Thinner thinner);
  void write_closed(const ClosedPatches& closed);
  void write_totals(const Rect& pack);
  [[nodiscard]] std::string file(uint64_t identity) const;

 private:
  void write_hubs(const Graph& graph, const Hubs& hubs);
  void write_rim(const Graph& graph, const Hubs& hubs);
  void write_summed(JobCondition condition, std::span<Row> rows);
  [[nodiscard]] std::string whole_directory() const;

  const MapInfo& map_;
  Writer directory_;
  GroupWriter out_;
  std::vector<uint32_t> number_of_;  // Of each hub in the file, by its rank.
};

// The file of a pack that has no fold.
[[nodiscard]] std::string write_no_fold(uint64_t identity);

}  // namespace patchcensus::fold

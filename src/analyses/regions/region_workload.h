// A census of regions as tasks, on the same plan as any other census of the map. A task's answer
// holds the regions that reach beyond its rectangle, and the index of the entries of those
// finished within it.
#pragma once

#include "analyses/census/median_pass.h"
#include "analyses/inputs.h"
#include "analyses/tables/look_up.h"
#include "census/whole_sizes.h"
#include "exec/pass.h"
#include "packed/packed_map.h"

namespace patchcensus {

struct RegionAnswer {
  RegionSummary summary;
  OutputParts outputs;
  RegionEntries entries;
  std::vector<Unsettled> unsettled;
};

[[nodiscard]] std::string encode(const RegionAnswer& answer, const MeasureSet& measures);

// Fails unless it is well formed, is for `rect`, and each open region's cells and faces are
// conserved.
[[nodiscard]] Result<RegionAnswer> decode_region_answer(std::string_view bytes, const Rect& rect,
                                                        const RegionSet& set,
                                                        const MeasureSet& measures);

// Those of one task, or without a scope all of the job's. `kept` is those, if they are at hand.
[[nodiscard]] Result<std::shared_ptr<const RegionSet>> load_regions(
    const Order& order, const TaskScope* scope, std::shared_ptr<const RegionSet> kept,
    const Job& job, const PackedMap& map, Store& store);

// The `attachments` of any pass with regions.
[[nodiscard]] Result<std::vector<std::string>> polygons_for_parts(const Inputs& inputs,
                                                                  const std::vector<Part>& parts);

// For clients to draw. Requires: the job has polygons.
[[nodiscard]] Result<> store_outlines(const Inputs& inputs);

// For any analysis with regions but the census.
void add_warnings_and_run_of_regions(const Inputs& inputs, Json& result);

// The result, less its "regions". Requires: the map has been read.
[[nodiscard]] Result<Json> document_without_regions(const Inputs& inputs);

// `sums` are those across borders, if an earlier pass has found them.
[[nodiscard]] std::shared_ptr<const LocalWorkload> regions_pass(
    Inputs inputs, std::optional<MedianPass> medians = {}, WholeSums sums = {},
    tables::AnsweredRegions stored = {});

}  // namespace patchcensus

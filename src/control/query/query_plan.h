// Cuts a query into pieces, each of which is one order.
//
//     A farm in 40 years       one piece, which one worker does whole
//     A town in 40 years       whole pieces of a few years each, which run side by side
//     A state in 40 years      a piece for each year, which is cut by place as a job is
//
// Costs are counted in cells of a plain census. docs/reference/limits.md gives the limits.
#pragma once

#include "control/admission/placer.h"

namespace patchcensus {

// About what a core labels in a second, on an imported map.
inline constexpr uint64_t cells_per_core_second = 500'000'000;

// Opening a map and writing its report take as long as this many cells.
inline constexpr uint64_t cost_of_a_layer = 250'000;

struct QueryPiece {
  Order order;  // It lacks its id and its user.
  uint64_t cost = 0;
};

struct QueryPlan {
  std::vector<QueryPiece> pieces;  // Their layers, in turn, are the query's.
  uint64_t cost = 0;
  bool is_small = false;  // Its tasks pass those of larger work.
};

// Refuses a job that only the store could answer, because it has outputs.
[[nodiscard]] Result<> check_is_a_query(const Job& job);

// Refuses a query that costs too much. `tiny_cells` is ControlSettings::tiny_job_cells.
[[nodiscard]] Result<QueryPlan> plan_query(const Resolved& resolved,
                                           std::span<const PlacedMap> placed, uint64_t tiny_cells);

}  // namespace patchcensus

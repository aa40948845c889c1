// Estimates what a query's layers cost, and cuts them into pieces, each of which is one order.
//
//     A farm in 40 years       a piece or a few, each of which one worker does whole
//     A town in 40 years       whole pieces of a few years each, which run side by side
//     A town with a history    fewer and longer pieces, since each reads the blocks of all years
//     A county with a history  one piece for all years, which is cut by place
//     A state in 40 years      a piece for each year, which is cut by place as a job is
//     mesh_cbc of a farm       the same, for the years whose landmarks are not known
//
// Costs are counted in cells of a plain census. docs/reference/api.md gives the limits.
#pragma once

#include "control/admission/placer.h"

namespace patchcensus {

// About what a core labels in a second, on an imported map.
inline constexpr uint64_t cells_per_core_second = 500'000'000;

// Opening a map and writing its report take as long as this many cells.
inline constexpr uint64_t cost_of_a_layer = 250'000;

struct LayerPlan {
  uint64_t cost = 0;
  uint64_t guessed_cost = 0;  // The part that depends on the cells. No query is refused for it.
  bool is_large = false;

  // It lacks its id and its maps. Layers that share it can go in one piece.
  std::shared_ptr<const Order> order;

  // Layers with equal keys have equal results. Empty if the job forbids reuse.
  std::string key;

  // Empty, or the landscape whose landmarks (census/landmarks.h) its order must carry.
  Rect landscape;
  bool can_be_cut = false;  // By place. It then needs no landmarks.

  // The folder of the history that its cells can come from, if there is one.
  std::string history;
  bool suits_history = false;
};

struct QueryPiece {
  std::vector<size_t> layers;
  uint64_t cost = 0;
};

struct QueryPlan {
  std::shared_ptr<const Placing> placing;
  std::vector<LayerPlan> layers;
  bool is_small = false;              // Its tasks pass those of larger work.
  bool has_outrun_its_price = false;  // It was small until then.
  uint64_t memory_bytes = 0;          // Of its orders and polygons.

  // Layers are added to a whole piece while it costs no more than `usual_cost`. Those of one
  // history stay together up to a higher cost, and also if they are cut by place.
  [[nodiscard]] std::vector<QueryPiece> pieces_of(std::span<const size_t> some_layers,
                                                  uint64_t usual_cost, bool is_store_remote) const;
  [[nodiscard]] Order order_of(const QueryPiece& piece) const;

  // A query of its own, which finds the landmarks that these layers need.
  [[nodiscard]] QueryPlan for_landmarks(std::span<const size_t> some_layers) const;

  // The same query, with these layers cut by place. Requires: they can be.
  [[nodiscard]] QueryPlan without_landmarks(std::span<const size_t> some_layers) const;
};

// What is copied whenever it is started or sent.
[[nodiscard]] uint64_t memory_bytes_of(const Order& order);

// Refuses a job that only the store could answer, because it has outputs.
[[nodiscard]] Result<> check_is_a_query(const Job& job);

// A job's tasks get only their own polygons. A query's first task gets all, and decodes them.
[[nodiscard]] Result<> check_polygons_fit_a_task(std::span<const PlacedMap> placed,
                                                 uint64_t task_bytes);

// Refuses a query that costs too much. `tiny_cells` is ControlSettings::tiny_job_cells.
[[nodiscard]] Result<QueryPlan> plan_query(const std::string& account,
                                           const std::shared_ptr<const Placing>& placing,
                                           std::span<const PlacedMap> placed, uint64_t tiny_cells,
                                           const Reserve& reserve);

}  // namespace patchcensus

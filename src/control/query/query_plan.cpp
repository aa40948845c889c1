#include "control/query/query_plan.h"

namespace patchcensus {
namespace {

constexpr uint64_t cost_of_a_tile = 1'500;

// Within a large place most packs have an index, which is read this many times faster than cells.
constexpr uint64_t cells_over_index = 16;

// In units of tiny jobs. A layer that costs more is worth cutting by place. One that is spread
// wider lies in several workers' caches.
constexpr uint64_t most_cost_of_whole_layer = 32;
constexpr uint64_t most_bounds_of_whole_layer = 256;

// Layers are added to a whole piece until it would take about 30 ms.
constexpr uint64_t most_cost_of_piece = uint64_t{1} << 24;

constexpr uint64_t most_cost_of_small_query = uint64_t{1} << 30;
constexpr uint64_t most_cost_of_small_layer = uint64_t{1} << 27;

constexpr uint64_t max_cost_on_one_worker = uint64_t{1} << 31;
constexpr uint64_t max_cost = uint64_t{1} << 38;

struct LayerPlan {
  Rect place;
  uint64_t cost = 0;
  bool is_whole = false;
};

tl::unexpected<Error> too_costly(uint64_t cost, uint64_t most, std::string_view which) {
  return fail(Problem::bad_input,
              "This costs as much as a census of {} million cells, and {} may cost {} million; "
              "submit it as a job, with `patchcensus submit` or POST /v1/jobs.",
              cost / 1'000'000, which, most / 1'000'000);
}

Result<LayerPlan> plan_layer(Job job, std::span<const PlacedMap> placed, uint64_t tiny_cells) {
  std::vector<MapInfo> maps;
  for (const PlacedMap& each : placed) maps.push_back(each.facts->info);
  const RegionSet* const regions = placed.front().regions.get();
  std::optional<PolygonCount> polygons;
  if (regions) polygons = {regions->size(), static_cast<uint64_t>(regions->covered_cells())};
  TRY_ASSIGN(const Extent extent, fit_and_measure(job, maps, polygons));

  // The patches that cross a region's border are followed through the whole landscape.
  const Rect bounds =
      regions && !job.crosses_borders() ? regions->bounds() : job.frame(maps.front()).bounds;
  const uint64_t cells = std::min(extent.cells, max_cost * cells_over_index);
  const uint64_t of_cells =
      cells * extent.cost.per_cell + (job.crosses_borders() ? bounds.cell_count() : 0);
  const uint64_t fixed = cost_of_a_layer + cost_of_a_tile * tiles_of_work(extent);

  const bool is_worth_cutting =
      of_cells + fixed - cost_of_a_layer > most_cost_of_whole_layer * tiny_cells ||
      bounds.cell_count() > most_bounds_of_whole_layer * tiny_cells;
  const auto& has_one_pass = analysis_of(job).has_one_pass;
  if (is_worth_cutting && has_one_pass && has_one_pass(job)) {
    const uint64_t at_borders = std::min(of_cells, most_cost_of_whole_layer * tiny_cells);
    const bool is_indexed = extent.cost.per_cell == 1 && job.uses_index() && !job.grid;
    return LayerPlan{bounds, fixed + (is_indexed ? std::max(at_borders, of_cells / cells_over_index)
                                                 : of_cells)};
  }
  if (of_cells + fixed > max_cost_on_one_worker) {
    return too_costly(of_cells + fixed, max_cost_on_one_worker,
                      "a query that takes several passes");
  }
  return LayerPlan{bounds, of_cells + fixed, /*is_whole=*/true};
}

void add_layer(const Resolved& resolved, size_t layer, Order& order) {
  for (const auto& map : std::span(resolved.maps).subspan(layer, resolved.maps_per_layer())) {
    order.map_folders.push_back(map.record.folder);
    if (resolved.maps_per_layer() == 1) order.layers.push_back({map.record.name});
  }
}

}  // namespace

Result<> check_is_a_query(const Job& job) {
  const auto outputs = outputs_asked_for(job);
  if (outputs.empty()) return {};
  return fail(Problem::bad_input,
              "A query stores nothing, so it cannot have the output '{}'; submit it as a job, with "
              "`patchcensus submit` or POST /v1/jobs.",
              outputs.begin()->first);
}

Result<QueryPlan> plan_query(const Resolved& resolved, std::span<const PlacedMap> placed,
                             uint64_t tiny_cells) {
  QueryPlan plan{.is_small = true};
  LayerPlan each;
  for (size_t layer = 0; layer < resolved.layer_count(); ++layer) {
    const bool is_like_last =
        layer > 0 && placed[layer].facts->grid_key == placed[layer - 1].facts->grid_key;
    if (!is_like_last) {
      auto own =
          plan_layer(resolved.job, placed.subspan(layer, resolved.maps_per_layer()), tiny_cells);
      if (!own) return fail(about_layer(resolved, layer, std::move(own.error())));
      each = *own;
    }
    if (!is_like_last || !each.is_whole ||
        plan.pieces.back().cost + each.cost > most_cost_of_piece) {
      plan.pieces.push_back(
          {{.kind = analysis_of(resolved.job).name,
            .request = resolved.request,
            .needs_usual_leaves = true,
            .form = each.is_whole ? OrderForm::whole_query : OrderForm::query_in_parts,
            .regions = placed[layer].regions,
            .map_rect = placed[layer].facts->info.rect(),
            .place = each.place}});
    }
    add_layer(resolved, layer, plan.pieces.back().order);
    plan.pieces.back().cost += each.cost;
    plan.cost += std::min(each.cost, 64 * max_cost);
    plan.is_small &= each.cost <= most_cost_of_small_layer;
  }
  if (plan.cost > max_cost) return too_costly(plan.cost, max_cost, "a query");
  plan.is_small &= plan.cost <= most_cost_of_small_query;
  for (QueryPiece& piece : plan.pieces) piece.order.urgent = plan.is_small;
  return plan;
}

}  // namespace patchcensus

#include "control/query/query_plan.h"

#include "analyses/layer_orders.h"
#include "analyses/request_tail.h"
#include "census/reuse.h"
#include "cluster/messages.h"
#include "net/sha256.h"

namespace patchcensus {
namespace {

constexpr uint64_t cost_of_a_tile = 1'500;

// Within a large place most packs have an index, which is read this many times faster than cells.
constexpr uint64_t cells_over_index = 16;

// In units of tiny jobs. A layer that costs more is worth cutting by place. One that is spread
// wider lies in several workers' caches.
constexpr uint64_t most_cost_of_whole_layer = 32;
constexpr uint64_t most_bounds_of_whole_layer = 256;

// A query is small if it is about a place up to a town, or costs little wherever it is.
constexpr uint64_t most_cells_of_small_layer = uint64_t{1} << 26;
constexpr uint64_t most_cost_of_small_layer = uint64_t{1} << 27;
constexpr uint64_t most_cost_of_small_query = uint64_t{1} << 31;
constexpr uint64_t little_cost = uint64_t{1} << 26;

constexpr uint64_t max_cost_on_one_worker = uint64_t{1} << 31;
constexpr uint64_t max_cost = uint64_t{1} << 38;

tl::unexpected<Error> too_costly(uint64_t cost, uint64_t most, std::string_view which) {
  return fail(Problem::bad_input,
              "This costs as much as a census of {} million cells, and {} may cost {} million; "
              "submit it as a job, with `patchcensus submit` or POST /v1/jobs.",
              cost / 1'000'000, which, most / 1'000'000);
}

Result<LayerPlan> plan_layer(const std::string& account, const Resolved& resolved,
                             std::span<const PlacedMap> placed, uint64_t tiny_cells) {
  Job job = resolved.job;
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

  Order order{.kind = analysis_of(job).name,
              .request = with_tail(resolved.request, placed.front().request_tail),
              .user = account,
              .needs_usual_leaves = true,
              .form = OrderForm::whole_query,
              .regions = placed.front().regions,
              .map_rect = maps.front().rect(),
              .place = bounds};
  uint64_t cost = of_cells + fixed;
  const bool is_worth_cutting = cost - cost_of_a_layer > most_cost_of_whole_layer * tiny_cells ||
                                bounds.cell_count() > most_bounds_of_whole_layer * tiny_cells;
  const auto& has_one_pass = analysis_of(job).has_one_pass;
  if (is_worth_cutting && !job.patches && has_one_pass && has_one_pass(job)) {
    order.form = OrderForm::query_in_parts;
    const uint64_t at_borders = std::min(of_cells, most_cost_of_whole_layer * tiny_cells);
    const bool is_indexed = extent.cost.per_cell == 1 && job.uses_index() && !job.grid &&
                            !job.request.contains("barriers") && !job.request.contains("mask") &&
                            !job.request.contains("mmu");
    if (is_indexed) cost = fixed + std::max(at_borders, of_cells / cells_over_index);
  } else if (cost > max_cost_on_one_worker) {
    return too_costly(cost, max_cost_on_one_worker,
                      "a query that lists patches or takes several passes");
  }
  return LayerPlan{cost, cells > most_cells_of_small_layer || cost > most_cost_of_small_layer,
                   std::make_shared<const Order>(std::move(order))};
}

// A worker computes a layer from its order, its polygons and the folders of its maps, which never
// change. So the key is all of those as the worker gets them, and no option can be forgotten.
void add_keys(QueryPlan& plan) {
  const auto& maps = plan.placing->resolved.maps;
  std::map<const RegionSet*, std::string> of_regions{{nullptr, ""}};
  std::string hash;
  for (size_t layer = 0; layer < plan.layers.size(); ++layer) {
    if (layer == 0 || plan.layers[layer].order != plan.layers[layer - 1].order ||
        maps[layer].record.legend != maps[layer - 1].record.legend) {
      Order order = plan.order_of({.layers = {layer}});
      if (!order.layers.empty()) order = order_of_layer(order, 0);
      order.map_folders.front().clear();
      const auto [polygons, is_new] = of_regions.try_emplace(order.regions.get());
      if (is_new) polygons->second = sha256_of(encode(*order.regions));
      hash = sha256_of(encode(Task{.order = std::move(order)}) + polygons->second);
    }
    plan.layers[layer].key = hash + maps[layer].record.folder;
  }
}

}  // namespace

Result<> check_is_a_query(const Job& job) {
  auto outputs = outputs_asked_for(job);
  outputs.erase(patches_output);  // See analyses/inline_patches.h.
  if (outputs.empty()) return {};
  return fail(Problem::bad_input,
              "A query stores nothing, so it cannot have the output '{}'; submit it as a job, with "
              "`patchcensus submit` or POST /v1/jobs.",
              outputs.begin()->first);
}

Result<QueryPlan> plan_query(const std::string& account,
                             const std::shared_ptr<const Placing>& placing,
                             std::span<const PlacedMap> placed, uint64_t tiny_cells) {
  const Resolved& resolved = placing->resolved;
  if (const auto& tail = placed.front().request_tail;
      tail && tail->size() > max_tail_of_query_bytes) {
    return fail(Problem::bad_input,
                "A query's edits, barriers and points may take {} MiB, or about 400,000 vertices; "
                "submit it as a job.",
                max_tail_of_query_bytes >> 20);
  }
  QueryPlan plan{placing};
  uint64_t cost = 0;
  for (size_t layer = 0; layer < resolved.layer_count(); ++layer) {
    if (layer > 0 && placed[layer].facts->grid_key == placed[layer - 1].facts->grid_key) {
      plan.layers.push_back(plan.layers.back());
    } else {
      auto own = plan_layer(account, resolved, placed.subspan(layer, resolved.maps_per_layer()),
                            tiny_cells);
      if (!own) return fail(about_layer(resolved, layer, std::move(own.error())));
      plan.layers.push_back(std::move(*own));
    }
    cost += std::min(plan.layers.back().cost, 64 * max_cost);
  }
  if (cost > max_cost) return too_costly(cost, max_cost, "a query");
  plan.is_small =
      cost <= (std::ranges::any_of(plan.layers, &LayerPlan::is_large) ? little_cost
                                                                      : most_cost_of_small_query);
  if (may_reuse(resolved.job)) add_keys(plan);
  return plan;
}

std::vector<QueryPiece> QueryPlan::pieces_of(std::span<const size_t> some_layers,
                                             uint64_t most_cost) const {
  std::vector<QueryPiece> pieces;
  for (const size_t number : some_layers) {
    const LayerPlan& layer = layers[number];
    if (pieces.empty() || layers[pieces.back().layers.back()].order != layer.order ||
        layer.order->form != OrderForm::whole_query ||
        pieces.back().cost + layer.cost > most_cost) {
      pieces.emplace_back();
    }
    pieces.back().layers.push_back(number);
    pieces.back().cost += layer.cost;
  }
  return pieces;
}

Order QueryPlan::order_of(const QueryPiece& piece) const {
  const Resolved& resolved = placing->resolved;
  Order order = *layers[piece.layers.front()].order;
  for (const size_t layer : piece.layers) {
    for (const auto& map : std::span(resolved.maps).subspan(layer, resolved.maps_per_layer())) {
      order.map_folders.push_back(map.record.folder);
      if (resolved.maps_per_layer() == 1) order.layers.push_back({map.record.name});
    }
  }
  return order;
}

}  // namespace patchcensus

#include "control/query/query_plan.h"

#include "analyses/history/years_of_query.h"
#include "analyses/layer_orders.h"
#include "analyses/regions/across_borders.h"
#include "analyses/request_tail.h"
#include "analyses/tables/look_up.h"
#include "analyses/tables/stored_sizes.h"
#include "base/called_off.h"
#include "census/edit_options.h"
#include "census/landmarks.h"
#include "census/measured_map.h"
#include "census/reuse.h"
#include "cluster/messages.h"
#include "net/sha256.h"

namespace patchcensus {
namespace {

constexpr uint64_t cost_of_a_tile = 1'500;

// Of a map or a region that stored tables answer.
constexpr uint64_t cost_of_a_table = 4 * cost_of_a_layer;

// Within a large place most packs have an index, which is read this many times faster than cells.
constexpr uint64_t cells_over_index = 16;
constexpr uint64_t cells_over_rims = 128;  // Where only the patches on their rims matter.

// In units of tiny jobs. A layer that costs more is worth cutting by place. One that is spread
// wider lies in several workers' caches.
constexpr uint64_t most_cost_of_whole_layer = 32;
constexpr uint64_t most_bounds_of_whole_layer = 256;
constexpr uint64_t most_cells_without_landmarks = 16;

// A query is small if it is about a place up to a town, or costs little wherever it is.
constexpr uint64_t most_cells_of_small_layer = uint64_t{1} << 26;
constexpr uint64_t most_cost_of_small_layer = uint64_t{1} << 27;
constexpr uint64_t most_cost_of_small_query = uint64_t{1} << 31;
constexpr uint64_t little_cost = uint64_t{1} << 26;

constexpr uint64_t max_cost_on_one_worker = uint64_t{1} << 31;
constexpr uint64_t max_cost = uint64_t{1} << 38;

// Each further piece reads the same part of a history again. So a piece of one may cost this many
// times the usual. From a bucket, that holds a circle of 10 km in nine years
// (journal/histories.md).
constexpr uint64_t longer_piece_from_a_bucket = 5;
constexpr uint64_t longer_piece_from_a_folder = 2;

// The root of a piece that is cut by place holds the results of all its layers.
constexpr uint64_t most_entries_of_layers_together = 4096;

// The sums of so many regions across their borders can travel with every task.
constexpr uint64_t most_regions_weighed_in_parts = 500;

// A small region's patches are usually followed for about this many cells.
constexpr int64_t reach_of_patches = 2 * 256;

// Landmarks are found for squares of so many packs across. One holds a country, at 30 m.
constexpr int64_t packs_of_focus = 48;

tl::unexpected<Error> too_costly(uint64_t cost, uint64_t most, std::string_view which) {
  return fail(Problem::bad_input,
              "This costs as much as a census of {} million cells, and {} may cost {} million; "
              "submit it as a job, with `patchcensus submit` or POST /v1/jobs.",
              cost / 1'000'000, which, most / 1'000'000);
}

bool keeps_most_folds(const Job& job) {
  return std::ranges::none_of(std::array{"barriers", "mask", "mmu", "burn", "loss_year"},
                              [&](const char* name) { return job.request.contains(name); });
}

uint64_t cost_of_rims(const Rect& landscape, const Job& job) {
  return std::min(landscape.cell_count() / (keeps_most_folds(job) ? cells_over_rims : 1),
                  2 * max_cost);
}

// For each cell. The pairs of patches within a radius grow with its square. This is for a map with
// a patch in every hundred cells, and a finer one is caught by cluster/underpriced.h.
double cost_of_neighbours(const Job& job, const MapInfo& map, const Rect& bounds) {
  if (!job.measures.needs.neighbours) return 0;
  const double radius = job.metric_options.radius_in_metres(map.cell) / map.cell.width_m;
  return std::min(static_cast<double>(bounds.cell_count()), radius * radius) / 1000;
}

// A buffer's ends are searched for in each of its rows.
double cost_of_buffers(const RegionSet* regions) {
  constexpr double cost_of_a_row = 25;
  if (regions == nullptr) return 0;
  int64_t rows = 0;
  for (const PlacedPolygon& each : regions->placed_polygons())
    rows += each.polygon ? 0 : each.box.rows;
  return cost_of_a_row * static_cast<double>(rows);
}

Result<double> cost_of_shapes(const PlacedMap& placed, const MapRecord& map,
                              const MapInfo& measured, const Rect& bounds, uint64_t cells) {
  const double of_buffers = cost_of_buffers(placed.regions.get());
  if (!placed.request_tail) return of_buffers;
  TRY_ASSIGN(const double of_all, cost_of_tail(*placed.request_tail, map.folder, measured, bounds));
  // Nothing is drawn between scattered regions.
  return of_buffers + of_all * std::min(1.0, static_cast<double>(cells) /
                                                 static_cast<double>(bounds.cell_count()));
}

bool fits_layers_together(const Extent& extent, size_t layers) {
  return extent.cells <= most_cells_from_a_history &&
         extent.regions * layers <= most_entries_of_layers_together;
}

Result<LayerPlan> plan_layer(const std::string& account, const Resolved& resolved, size_t layer,
                             std::span<const PlacedMap> placed, uint64_t tiny_cells) {
  Job job = resolved.job;
  // A query has its own ways to the whole sizes of patches, whose cost is added last.
  const bool crosses_borders = job.crosses_borders() && analysis_of(job).name == census_kind;
  if (crosses_borders) job.names_mesh_cbc = false;
  std::vector<MapInfo> maps;
  for (const PlacedMap& each : placed) maps.push_back(each.facts->info);
  const RegionSet* const regions = placed.front().regions.get();
  std::optional<PolygonCount> polygons;
  if (regions) polygons = {regions->size(), static_cast<uint64_t>(regions->covered_cells())};
  TRY_ASSIGN(const Extent extent, fit_and_measure(job, maps, polygons));

  const Rect landscape = job.frame(maps.front()).bounds;
  const Rect bounds = regions ? regions->bounds() : landscape;
  const uint64_t cells = std::min(extent.cells, max_cost * cells_over_index);
  const uint64_t of_cells = cells * extent.cost.per_cell;
  const MapInfo measured = as_measured_by(job, maps.front());
  const auto guessed = static_cast<uint64_t>(
      std::min<double>(static_cast<double>(cells) * cost_of_neighbours(job, measured, bounds),
                       max_cost_on_one_worker));
  TRY_ASSIGN(const double of_shapes,
             cost_of_shapes(placed.front(), resolved.maps[layer].record, measured, bounds, cells));
  const uint64_t fixed = cost_of_a_layer + cost_of_a_tile * tiles_of_work(extent) + guessed +
                         static_cast<uint64_t>(std::min<double>(of_shapes, 64 * max_cost));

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
  const bool can_be_cut = !job.patches && has_one_pass && has_one_pass(job) &&
                          (!crosses_borders || extent.regions <= most_regions_weighed_in_parts);
  if (is_worth_cutting && can_be_cut) {
    order.form = OrderForm::query_in_parts;
    const uint64_t at_borders = std::min(of_cells, most_cost_of_whole_layer * tiny_cells);
    const bool is_indexed =
        extent.cost.per_cell == 1 && job.uses_index() && !job.grid && keeps_most_folds(job);
    if (is_indexed) cost = fixed + std::max(at_borders, of_cells / cells_over_index);
    if (crosses_borders) cost = 2 * cost + cost_of_rims(landscape, job);
  } else {
    if (crosses_borders) cost += intersect(grown(bounds, reach_of_patches), landscape).cell_count();
    if (cost - guessed > max_cost_on_one_worker) {
      return too_costly(cost - guessed, max_cost_on_one_worker,
                        "a query that lists patches or takes several passes");
    }
  }
  // Those two take a pass of their own over the landscape first, which only one worker can do.
  const bool is_whole = order.form == OrderForm::whole_query;
  const bool needs_landmarks = crosses_borders && !sieve_of(job) && !wants_whole_areas(job) &&
                               is_whole &&
                               landscape.cell_count() > most_cells_without_landmarks * tiny_cells;
  return LayerPlan{
      .cost = cost,
      .guessed_cost = guessed,
      .is_large = cells > most_cells_of_small_layer || cost > most_cost_of_small_layer,
      .order = std::make_shared<const Order>(std::move(order)),
      .landscape = needs_landmarks ? landscape : Rect(),
      .can_be_cut = can_be_cut,
      .suits_history = suits_a_history(resolved.job) &&
                       (is_whole || fits_layers_together(extent, resolved.layer_count()))};
}

std::string listed_history(const MapRecord& map) {
  const auto found = std::ranges::find(map.indexing.listed, history_kind, &ListedIndex::kind);
  return found == map.indexing.listed.end() ? "" : found->folder;
}

bool can_join_piece(const LayerPlan& layer, const LayerPlan& last, uint64_t cost_of_piece,
                    uint64_t most_cost) {
  if (layer.order != last.order || layer.history != last.history) return false;
  if (layer.order->form != OrderForm::whole_query) return !layer.history.empty();
  return cost_of_piece + layer.cost <= most_cost;
}

// A layer's lead looks in the tables before it cuts the layer. If it finds them damaged, the query
// merely takes longer than its price.
void price_by_tables(const Job& asked, const MapRecord& map, const PlacedMap& placed,
                     LayerPlan& layer) {
  const Indexing& indexing = map.indexing;
  const auto is_asked_for = [&](const DeclaredSet& set) {
    return set.name == asked.region_set && set.field == asked.region_field;
  };
  const bool is_in_parts = layer.order->form == OrderForm::query_in_parts;
  if ((!is_in_parts && layer.landscape.empty()) || !may_reuse(asked) ||
      std::ranges::count(indexing.listed, tables_kind, &ListedIndex::kind) == 0)
    return;
  const MapFacts& facts = *placed.facts;
  Job job = asked;
  if (analysis_of(job).name != census_kind || !fit_job(job, {&facts.info, 1})) return;
  if (tables::expects_stored_sizes(job, facts.info, facts.classes, indexing.legends)) {
    if (is_in_parts) layer.cost -= std::min(layer.cost - 1, cost_of_rims(facts.info.rect(), job));
    layer.landscape = {};
  }
  if (!is_in_parts || !tables::suits_tables(job) ||
      (placed.regions && std::ranges::none_of(indexing.sets, is_asked_for)))
    return;
  const auto [landscapes, share] = tables::expected_of_tables(
      job, facts.info, facts.classes, indexing.legends, placed.regions.get());
  if (landscapes == 0) return;
  layer.cost = cost_of_a_table * landscapes +
               static_cast<uint64_t>(static_cast<double>(layer.cost) * std::max(1 - share, 0.0));
  layer.is_large = layer.is_large && share < 1;
  layer.suits_history = false;
}

// All of the request but what chooses the regions and the metrics.
std::string key_of_landscape(const std::string& request) {
  const std::string_view text = json_of_request(request);
  Json options = Json::parse(text);
  for (const char* name : {"regions", "region", "region_field", "radii", "grid", "metrics"}) {
    options.erase(name);
  }
  return "landmarks " + sha256_of(options.dump().append(request, text.size()));
}

// Layers with one order and the same of this have the same request.
std::string own_part_of_request(const Resolved& resolved, size_t layer) {
  return resolved.maps[layer].record.legend + name_of_layer(resolved.request, layer, "");
}

// What was remembered before an index proved wrong may be wrong too.
std::string key_of_map(const MapRecord& map) {
  return map.folder + std::to_string(map.indexing.times_wrong);
}

// A worker computes a layer from its order, its polygons and the folders of its maps, which never
// change. So the key is all of those as the worker gets them, and no option can be forgotten.
Result<> add_keys(QueryPlan& plan) {
  const auto& maps = plan.placing->resolved.maps;
  std::map<const RegionSet*, std::string> of_regions{{nullptr, ""}};
  std::map<std::pair<const Order*, std::string>, std::string> hashes;
  for (size_t layer = 0; layer < plan.layers.size(); ++layer) {
    TRY(check_still_wanted());
    std::string& hash = hashes[{plan.layers[layer].order.get(),
                                own_part_of_request(plan.placing->resolved, layer)}];
    if (hash.empty()) {
      Order order = plan.order_of({.layers = {layer}});
      if (!order.layers.empty()) order = order_of_layer(order, 0);
      order.map_folders.front().clear();
      const auto [polygons, is_new] = of_regions.try_emplace(order.regions.get());
      if (is_new) polygons->second = sha256_of(encode(*order.regions));
      hash = sha256_of(encode(Task{.order = std::move(order)}) + polygons->second);
    }
    plan.layers[layer].key = hash + key_of_map(maps[layer].record);
  }
  return {};
}

}  // namespace

uint64_t memory_bytes_of(const Order& order) {
  return order.request.size() + (order.regions ? order.regions->memory_bytes() : 0);
}

Result<> check_is_a_query(const Job& job) {
  if (job.geoparquet) {
    return fail(Problem::bad_input,
                "A query gives its patches as CSV; leave out --geoparquet, or submit it as a job.");
  }
  auto outputs = outputs_asked_for(job);
  outputs.erase(patches_output);  // See analyses/inline_patches.h.
  if (outputs.empty()) return {};
  return fail(Problem::bad_input,
              "A query stores nothing, so it cannot have the output '{}'; submit it as a job, with "
              "`patchcensus submit` or POST /v1/jobs.",
              outputs.begin()->first);
}

Result<> check_polygons_fit_a_task(std::span<const PlacedMap> placed, uint64_t task_bytes) {
  const uint64_t most = task_bytes / (2 * sizeof(Vertex));
  std::set<const RegionSet*> seen{nullptr};
  for (const PlacedMap& map : placed) {
    if (!seen.insert(map.regions.get()).second) continue;
    if (const size_t vertices = count_vertices(map.regions->regions()); vertices > most) {
      return fail(Problem::bad_input,
                  "On the map these regions have {} vertices, and a query's may have {}; submit it "
                  "as a job.",
                  vertices, most);
    }
  }
  return {};
}

Result<QueryPlan> plan_query(const std::string& account,
                             const std::shared_ptr<const Placing>& placing,
                             std::span<const PlacedMap> placed, uint64_t tiny_cells,
                             const Reserve& reserve) {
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
  uint64_t sure_cost = 0;  // With that of the landmarks.
  std::map<std::string_view, LayerPlan> plan_on_grid;
  for (size_t layer = 0; layer < resolved.layer_count(); ++layer) {
    const auto [first, is_new] = plan_on_grid.try_emplace(placed[layer].facts->grid_key);
    if (is_new) {
      TRY(check_still_wanted());
      auto own = plan_layer(account, resolved, layer,
                            placed.subspan(layer, resolved.maps_per_layer()), tiny_cells);
      if (!own) return fail(about_layer(resolved, layer, std::move(own.error())));
      // With landmarks, the plans that find them or do without have an order each too.
      plan.memory_bytes += memory_bytes_of(*own->order) +
                           (own->landscape.empty() ? 0 : 2 * own->order->request.size());
      TRY(reserve(plan.memory_bytes));
      first->second = std::move(*own);
    }
    LayerPlan& added = plan.layers.emplace_back(first->second);
    price_by_tables(resolved.job, resolved.maps[layer].record, placed[layer], added);
    if (added.suits_history) added.history = listed_history(resolved.maps[layer].record);
    const uint64_t of_layer = std::min(added.cost, 64 * max_cost);
    cost += of_layer;
    sure_cost += of_layer - added.guessed_cost + cost_of_rims(added.landscape, resolved.job);
  }
  if (sure_cost > max_cost) return too_costly(sure_cost, max_cost, "a query");
  plan.is_small =
      cost <= (std::ranges::any_of(plan.layers, &LayerPlan::is_large) ? little_cost
                                                                      : most_cost_of_small_query);
  if (may_reuse(resolved.job)) TRY(add_keys(plan));
  return plan;
}

std::vector<QueryPiece> QueryPlan::pieces_of(std::span<const size_t> some_layers,
                                             uint64_t usual_cost, bool is_store_remote) const {
  const uint64_t longer = is_store_remote ? longer_piece_from_a_bucket : longer_piece_from_a_folder;
  std::vector<QueryPiece> pieces;
  for (const size_t number : some_layers) {
    const LayerPlan& layer = layers[number];
    const uint64_t most_cost = layer.history.empty() ? usual_cost : longer * usual_cost;
    if (pieces.empty() || !can_join_piece(layer, layers[pieces.back().layers.back()],
                                          pieces.back().cost, most_cost)) {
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
      if (resolved.maps_per_layer() == 1)
        order.layers.push_back({name_of_layer(resolved.request, layer, map.record.name)});
    }
  }
  if (order.carried.empty()) return order;
  Order plain = order_of_layer(order, 0);  // One that asks for landmarks has no layers.
  plain.carried = order.carried;
  return plain;
}

QueryPlan QueryPlan::without_landmarks(std::span<const size_t> some_layers) const {
  QueryPlan plan = *this;
  std::map<const Order*, std::shared_ptr<Order>> cut_orders;
  for (const size_t number : some_layers) {
    auto& cut = cut_orders[layers[number].order.get()];
    if (!cut) cut = std::make_shared<Order>(*layers[number].order);
    cut->form = OrderForm::query_in_parts;
    plan.layers[number].order = cut;
    plan.layers[number].landscape = {};
  }
  return plan;
}

// All accounts share landmarks, as they share the indexes that those come from.
QueryPlan QueryPlan::for_landmarks(std::span<const size_t> some_layers) const {
  const Resolved& resolved = placing->resolved;
  QueryPlan plan{placing, std::vector<LayerPlan>(layers.size())};
  uint64_t cost = 0;
  std::map<const Order*, std::shared_ptr<const Order>> orders;
  std::map<std::pair<const Order*, std::string>, LayerPlan> plans;
  for (const size_t number : some_layers) {
    const LayerPlan& layer = layers[number];
    LayerPlan& like = plans[{layer.order.get(), own_part_of_request(resolved, number)}];
    if (!like.order) {
      const std::string key =
          key_of_landscape(order_of_layer(order_of({.layers = {number}}), 0).request);
      Order order = *layer.order;
      const Rect focus =
          intersect(rounded_out(order.place, packs_of_focus * pack_side), layer.landscape);
      order.form = OrderForm::query_in_parts;
      order.carried = asking_for_landmarks(layer.landscape, focus);
      order.place = layer.landscape;
      auto& shared = orders[layer.order.get()];
      if (!shared) shared = std::make_shared<const Order>(std::move(order));
      like = {.cost = cost_of_rims(layer.landscape, resolved.job),
              .order = shared,
              .key = fmt::format("{} {} ", key, to_string(focus))};
    }
    plan.layers[number] = like;
    plan.layers[number].key =
        layer.key.empty() ? "" : like.key + key_of_map(resolved.maps[number].record);
    cost += like.cost;
  }
  plan.is_small = is_small && cost <= little_cost;
  return plan;
}

}  // namespace patchcensus

#include "analyses/workloads.h"

#include <numeric>

#include "analyses/fetch_ahead.h"
#include "analyses/history/layers_together.h"
#include "analyses/history/years_of_query.h"
#include "analyses/import/import_workload.h"
#include "analyses/import/survey_workload.h"
#include "analyses/index_builders.h"
#include "analyses/layer_orders.h"
#include "analyses/open_inputs.h"
#include "analyses/regions/region_attachments.h"
#include "analyses/regions/region_table.h"
#include "analyses/regions/region_workload.h"
#include "analyses/request_tail.h"
#include "analyses/tables/stored_sizes.h"
#include "analyses/whole_query.h"
#include "census/edit_options.h"
#include "census/imported_map.h"
#include "census/region_job.h"
#include "census/region_rows.h"
#include "census/reuse.h"
#include "exec/within_memory.h"
#include "packed/task_blocks.h"

namespace patchcensus {

constexpr const char* import_prefix = "source of ";

namespace {

// Within a text of the request, the quotes would be escaped.
bool is_for_a_region_table(const Order& order) {
  return order.form == OrderForm::job &&
         json_of_request(order.request).find(R"("region_table":true)") != std::string_view::npos;
}

bool has_layers_in_each_task(const Order& order) {
  return order.form == OrderForm::whole_query ||
         (order.form == OrderForm::query_in_parts && order.layers.size() > 1);
}

Result<> check_room_for_all_layers(Workloads& workloads, const Order& order, const Inputs& first,
                                   const TaskScope* scope) {
  if (!needs_placing(first.job.request)) return {};
  const OpenMap open_map = std::bind_front(&Workloads::open_map, &workloads);
  std::set<std::string> grids;
  for (const std::string& folder : order.map_folders) {
    TRY_ASSIGN(const auto map, open_map(folder));
    grids.insert(grid_key(map->info()));
  }
  if (grids.size() == 1) return {};
  TRY_ASSIGN(const OpenChanges changes, changes_in(order, first.job, first.map->info(),
                                                   workloads.store(), open_map, scope == nullptr));
  return check_room_for(*changes.indexed, grids.size());
}

Result<std::shared_ptr<const Workload>> open_builder(Workloads& workloads, const Order& order,
                                                     std::shared_ptr<Store> store) {
  IndexInputs inputs{.map_folders = order.map_folders,
                     .store = std::move(store),
                     .folder = order.output_folder,
                     .request = Json::parse(order.request, nullptr, false),
                     .carried = order.carried};
  if (order.map_folders.empty() || !inputs.request.is_object())
    return fail(Problem::failed, "The order for an index is malformed.");
  TRY_ASSIGN(inputs.maps.emplace_back(), workloads.open_map(order.map_folders.front()));
  return builder_of(order.kind)->open(std::move(inputs));
}

}  // namespace

std::vector<std::string> folders_of_pass(const Order& order) {
  if (has_layers_in_each_task(order) || is_for_a_region_table(order)) return order.map_folders;
  if (!order.layers.empty()) return {order.map_folders[layer_of_pass(order)]};
  const auto analysis = std::ranges::find(all_analyses(), order.kind, &Analysis::name);
  if (analysis == all_analyses().end() || !analysis->maps_of_pass ||
      analysis->maps.size() != order.map_folders.size()) {
    return order.map_folders;
  }
  std::vector<std::string> folders;
  for (const size_t map : analysis->maps_of_pass(order.carried)) {
    folders.push_back(order.map_folders[map]);
  }
  return folders;
}

Result<std::shared_ptr<const Workload>> Workloads::open(const Order& order,
                                                        const PlanSettings& plan,
                                                        const TaskScope* scope, bool is_leaf) {
  TRY_ASSIGN(auto workload, open_from_history(order, plan, scope, is_leaf));
  return workload ? workload : open_from_maps(order, plan, scope, is_leaf);
}

// A lead reads no cells, so it needs the history only in place of the manifests.
Result<std::shared_ptr<const Workload>> Workloads::open_from_history(const Order& order,
                                                                     const PlanSettings& plan,
                                                                     const TaskScope* scope,
                                                                     bool is_leaf) {
  const std::string folder = history_of(order);
  const bool is_whole = order.form == OrderForm::whole_query;
  if (folder.empty() || order.layers.empty() || must_task_label_cells || (is_whole && !is_leaf) ||
      (!is_whole && order.layers.size() == 1))
    return nullptr;
  TRY_ASSIGN(const Years years,
             YearsOfQuery::open(order, {*store_, histories_, folder, task_memory_bytes_ / 4},
                                std::bind_front(&Workloads::open_map, this)));
  if (!years) return nullptr;
  TRY_ASSIGN(Inputs first, inputs_of_layer(order, 0, scope, years));
  if (!suits_a_history(first.job)) return nullptr;
  if (is_leaf) {
    TRY_ASSIGN(const bool is_fetched, years->fetch(places_of(first, scope->rect)));
    if (!is_fetched) return nullptr;
  }
  return open_layers(order, std::move(first), years, plan, scope);
}

Result<std::shared_ptr<const Workload>> Workloads::open_from_maps(const Order& order,
                                                                  const PlanSettings& plan,
                                                                  const TaskScope* scope,
                                                                  bool is_leaf) {
  if (order.kind == import_kind) {
    if (auto survey = survey_workload(order, store_, s3_, task_memory_bytes_)) return survey;
    TRY_ASSIGN(auto source, sources_.get(import_prefix + order.output_folder + order.carried, [&] {
      return open_import_source(order, store_, s3_, task_memory_bytes_, cache_);
    }));
    return import_workload(order, std::move(source), store_, cache_);
  }
  if (builder_of(order.kind) != nullptr) return open_builder(*this, order, store_);
  if (is_for_a_region_table(order)) return open_region_table(order, scope);
  const bool has_layers = !order.layers.empty();
  const size_t layer = has_layers && !has_layers_in_each_task(order) ? layer_of_pass(order) : 0;
  TRY_ASSIGN(Inputs inputs,
             has_layers ? inputs_of_layer(order, layer, scope) : inputs_of(order, scope));
  if (is_leaf) fetch_ahead(*this, order, places_of(inputs, scope->rect));
  if (is_leaf && order.form == OrderForm::whole_query && inputs.job.crosses_borders()) {
    std::vector<std::shared_ptr<const PackedMap>> maps;
    for (const std::string& folder : order.map_folders) maps.push_back(find_map(folder));
    tables::fetch_sizes_ahead(inputs, maps, order.derived);
  }
  if (has_layers_in_each_task(order)) return open_layers(order, std::move(inputs), {}, plan, scope);
  inputs.grain_side = plan.grain_side;
  inputs.is_root =
      scope == nullptr || (inputs.is_query && !is_leaf && scope->rect == inputs.map->info().rect());
  inputs.outputs =
      destinations_in(*store_, inputs.folder, output_forms(inputs), inputs.map->info());
  const Analysis& analysis = analysis_of(inputs.job);
  if (!has_layers) return analysis.open_pass(std::move(inputs), order.carried);
  TRY_ASSIGN(auto pass, analysis.open_pass(std::move(inputs), carried_within_layer(order)));
  return as_pass_of_layers(order, std::move(pass));
}

// The first layer's regions serve them all. A whole query may carry the landmarks of each.
Result<std::shared_ptr<const Workload>> Workloads::open_layers(Order order, Inputs first,
                                                               const Years& years,
                                                               const PlanSettings& plan,
                                                               const TaskScope* scope) {
  std::vector<size_t> turns(std::max<size_t>(order.layers.size(), 1));
  std::iota(turns.begin(), turns.end(), 0);
  if (years) turns = years->turns();
  order.regions = first.regions;
  if (order.form == OrderForm::whole_query) {
    std::vector<std::string> landmarks(turns.size());
    Reader carried(order.carried);
    for (std::string& each : landmarks) each = carried.text();
    order.carried.clear();
    first.landmarks = landmarks.front();
    const auto shared = std::make_shared<const Order>(std::move(order));
    const auto open_layer = [this, shared, landmarks, years](size_t layer) {
      auto inputs = inputs_of_layer(*shared, layer, nullptr, years);
      if (inputs) inputs->landmarks = landmarks[layer];
      return inputs;
    };
    // The same steps would read the same cells, and so come to the same result.
    const auto repeats = [shared, years](size_t ended, size_t layer) {
      return years && years->look_alike(ended, layer) &&
             request_of_layer(*shared, ended) == request_of_layer(*shared, layer);
    };
    return whole_query(std::move(first), {std::move(turns), open_layer, repeats});
  }
  std::vector<std::shared_ptr<const Workload>> passes;
  for (size_t layer = 0; layer < turns.size(); ++layer) {
    TRY_ASSIGN(Inputs inputs, layer == 0 ? first : inputs_of_layer(order, layer, scope, years));
    inputs.grain_side = plan.grain_side;
    inputs.derived.clear();  // All layers must have the same parts, so no table may answer one.
    TRY_ASSIGN(passes.emplace_back(), analysis_of(first.job).open_pass(std::move(inputs), ""));
  }
  return layers_together(std::move(passes), std::move(turns), first.regions.get());
}

Result<std::shared_ptr<const Workload>> Workloads::open_region_table(const Order& order,
                                                                     const TaskScope* scope) {
  RegionTableJob table;
  for (size_t layer = 0; layer < order.map_folders.size(); ++layer) {
    TRY_ASSIGN(table.layers.emplace_back(), order.layers.empty()
                                                ? inputs_of(order, scope)
                                                : inputs_of_layer(order, layer, scope));
    if (layer == 0) TRY(check_room_for_all_layers(*this, order, table.layers.front(), scope));
  }
  for (const OrderedLayer& layer : order.layers) table.names.push_back(layer.name);
  Inputs& first = table.layers.front();
  first.outputs = destinations_in(*store_, first.folder, output_forms(first), first.map->info());
  if (!first.job.grid) {
    TRY_ASSIGN(table.pages, scope != nullptr ? decode_paged_set(scope->attachment)
                                             : fetch_directory(*store_, order.regions_key));
  }
  return region_table_pass(std::move(table));
}

Result<Inputs> Workloads::inputs_of_layer(const Order& order, size_t layer, const TaskScope* scope,
                                          const Years& years) {
  return inputs_of(order_of_layer(order, layer), scope, years).map_error([&](Error error) {
    const bool is_about_map = error.problem == Problem::bad_input && order.layers.size() > 1;
    return is_about_map ? about_layer(order.layers[layer].name, std::move(error)) : error;
  });
}

void Workloads::close_idle_imports(int rounds) {
  sources_.drop_idle(import_prefix, rounds);
}

Result<Inputs> Workloads::inputs_of(const Order& order, const TaskScope* scope,
                                    const Years& years) {
  const bool is_query = order.form != OrderForm::job;
  TRY_ASSIGN(Job job, read_job(Json::parse(json_of_request(order.request), nullptr, false)));
  Maps maps;
  for (const std::string& folder : order.map_folders) {
    if (years) {
      maps.push_back(years->map(folder));
      continue;
    }
    TRY_ASSIGN(maps.emplace_back(), open_map(folder));
    if (!is_query && !order.urgent) maps.back()->imported()->note_job();
  }
  const auto regions_for = [&](const Job& fitted, const CellSource& map) {
    auto kept =
        is_query || scope != nullptr ? order.regions : kept_regions_.take(order.regions_key);
    return load_regions(order, scope, std::move(kept), fitted, *map.imported(), *store_);
  };
  const auto changes_for = [&](const Job& fitted, const MapInfo& map) {
    // Without overlays, it asks only for the map's own description.
    const OpenMap open =
        [&](const std::string& folder) -> Result<std::shared_ptr<const PackedMap>> {
      if (!years || !overlays_of(fitted).empty()) return open_map(folder);
      return std::shared_ptr<const PackedMap>(years, years->map(folder)->imported());
    };
    return changes_in(order, fitted, map, *store_, open, scope == nullptr && !is_query);
  };
  TRY_ASSIGN(Inputs inputs, open_inputs(std::move(job), std::move(maps), regions_for, changes_for));
  inputs.store = is_query ? nullptr : store_;
  inputs.folder = order.output_folder;
  inputs.scratch = order.output_folder + order.scratch_prefix;
  inputs.regions_key = order.regions_key;
  inputs.is_query = is_query;
  inputs.store_of_derived = store_;
  if (!order.derived.empty() && !years) inputs.derived = order.derived.front();
  if (!may_reuse(inputs.job))
    std::erase_if(inputs.derived, [](const Derived& each) { return each.kind == tables_kind; });
  return inputs;
}

void Workloads::keep_regions(const std::string& key, std::shared_ptr<const RegionSet> set) {
  const auto bytes = static_cast<int64_t>(set->memory_bytes());
  kept_regions_.put(key, std::move(set), bytes);
}

Result<std::shared_ptr<const PackedMap>> Workloads::open_map(const std::string& folder) {
  return open_map_from(folder, {});
}

Result<std::shared_ptr<const PackedMap>> Workloads::open_map_from(const std::string& folder,
                                                                  std::string_view manifest) {
  const auto open = [&]() -> Result<std::shared_ptr<const PackedMap>> {
    std::optional<Manifest> already_read;
    if (auto decoded = decode_manifest(manifest)) already_read = std::move(*decoded);
    TRY_ASSIGN(const std::shared_ptr map,
               open_imported_map(store_, folder, cache_.files, MissingIndex::use_cells,
                                 std::move(already_read)));
    map->join_worker(cache_);
    const std::lock_guard lock(mutex_);
    if (auto earlier = open_maps_[folder].lock()) return earlier;
    std::erase_if(open_maps_, [](const auto& each) { return each.second.expired(); });
    open_maps_[folder] = map;
    return map;
  };
  if (auto map = find_map(folder)) return map;
  return maps_.open<PackedMap>(folder, open);
}

std::shared_ptr<const PackedMap> Workloads::find_map(const std::string& folder) {
  if (auto map = maps_.find<PackedMap>(folder)) return map;
  const std::lock_guard lock(mutex_);
  const auto found = open_maps_.find(folder);
  return found == open_maps_.end() ? nullptr : found->second.lock();
}

Result<Product> Workloads::run_leaf(const Order& order, const PlanSettings& plan,
                                    const TaskScope& leaf, LeafWatch& watch) {
  return within_memory(task_memory_bytes_, [&]() -> Result<Product> {
    const NoMemoryCeiling for_gdal(order.map_folders.empty());
    watch.cells_done = 0;
    watch.stored_bytes = 0;
    TRY_ASSIGN(auto workload, open_from_history(order, plan, &leaf, /*is_leaf=*/true));
    std::vector<std::shared_ptr<const PackedMap>> maps;
    TaskBlocks blocks(must_task_label_cells ? 0 : task_memory_bytes_ / 4);
    if (!workload) {
      maps = open_maps_ahead(*this, order);
      TRY_ASSIGN(workload, open_from_maps(order, plan, &leaf, /*is_leaf=*/true));
    }
    const Rect rect = intersect(leaf.rect, workload->work_area(plan).bounds);
    if (rect.empty()) return fail(Problem::failed, "A task lies outside its job's window.");
    return workload->run_leaf(rect, watch);
  });
}

}  // namespace patchcensus

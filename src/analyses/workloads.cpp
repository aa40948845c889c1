#include "analyses/workloads.h"

#include "analyses/census/census_workload.h"
#include "analyses/import/import_workload.h"
#include "analyses/labels/labels_workload.h"
#include "analyses/regions/region_workload.h"

namespace patchcensus {
namespace {

using Source = std::shared_ptr<const CellSource>;

}  // namespace

Result<std::shared_ptr<const Workload>> Workloads::open(const Order& order) {
  if (const auto* import = std::get_if<ImportOrder>(&order.what)) {
    TRY_ASSIGN(auto source, sources_.get("source of " + import->map_folder, [&] {
      return open_import_source(import->source_json, store_, s3_);
    }));
    return import_workload(*import, std::move(source), store_,
                           cache_.is_shared ? cache_.files : nullptr);
  }
  const auto* paint = std::get_if<PaintOrder>(&order.what);
  const auto& census = paint ? paint->census : std::get<CensusOrder>(order.what);
  TRY_ASSIGN(const auto map, open_map(census.map_folder));
  if (paint) return paint_workload(*paint, map, store_);
  TRY_ASSIGN(Job job, job_from_json(Json::parse(census.job_json, nullptr, false)));
  TRY(check_job(job, map->info()));
  if (!job.has_regions()) return census_workload(census, std::move(job), map, store_);
  return region_jobs_.get(census.output_folder,
                          [&] { return region_workload(census, job, map, store_); });
}

Result<std::shared_ptr<const PackedMap>> Workloads::open_map(const std::string& folder) {
  TRY_ASSIGN(const auto map, sources_.get(folder, [&]() -> Result<Source> {
    return PackedMap::open(store_, folder, cache_.files);
  }));
  return std::static_pointer_cast<const PackedMap>(map);
}

Result<Product> Workloads::run_leaf(const Order& order, const PlanSettings& plan, const Rect& leaf,
                                    LeafWatch& watch) {
  TRY_ASSIGN(const auto workload, open(order));
  const Rect rect = intersect(leaf, workload->territory(plan).bounds);
  if (rect.empty()) return fail(Problem::failed, "A task lies outside its job's window.");
  MemoryMeter meter{task_memory_bytes_};
  const MeteredMemory metered_memory(meter);
  return workload->run_leaf(rect, watch);
}

}  // namespace patchcensus

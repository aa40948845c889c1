#include "cluster/workload.h"

#include <ctime>

#include "cluster/census_workload.h"
#include "cluster/import_workload.h"
#include "cluster/labels_workload.h"
#include "cluster/region_workload.h"

namespace patchcensus {
namespace {

using Source = std::shared_ptr<const CellSource>;

uint64_t thread_cpu_microseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000 + time.tv_nsec / 1'000;
}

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

Result<Product> Workloads::run_leaf(const Task& leaf, LeafWatch& watch) {
  TRY_ASSIGN(const auto workload, open(leaf.order));
  const Rect rect = intersect(leaf.branch.rect, workload->territory(leaf.plan).bounds);
  if (rect.empty()) return fail(Problem::failed, "A task lies outside its job's window.");
  MemoryMeter meter{task_memory_bytes_};
  const MeteredMemory metered_memory(meter);
  return workload->run_leaf(rect, watch);
}

Result<Product> metered(const std::function<Result<Product>()>& step) {
  const uint64_t cpu_before = thread_cpu_microseconds();
  const BytesRead before = bytes_read_by_thread();
  TRY_ASSIGN(Product product, step());
  product.effort.cpu_microseconds += thread_cpu_microseconds() - cpu_before;
  product.effort.store_bytes += bytes_read_by_thread().from_store - before.from_store;
  product.effort.cache_bytes += bytes_read_by_thread().from_cache - before.from_cache;
  product.effort.cache_misses += bytes_read_by_thread().cache_misses - before.cache_misses;
  return product;
}

}  // namespace patchcensus

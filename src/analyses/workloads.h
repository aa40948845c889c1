// Turns an order into the pass that carries it out.
#pragma once

#include <unordered_map>

#include "analyses/analysis.h"
#include "base/memo.h"
#include "base/recent.h"
#include "packed/packed_map.h"

namespace patchcensus {

class YearsOfQuery;

// Such an order's request is what open_import_source reads. That of any other is for read_job.
inline constexpr const char* import_kind = "import";

// Those of the order's maps that its present pass needs, as in Analysis::maps_of_pass.
[[nodiscard]] std::vector<std::string> folders_of_pass(const Order& order);

// Opens workloads, and keeps the maps of the latest ones open. For many threads at once.
class Workloads {
 public:
  // `s3` is how imports reach an s3:// URL.
  Workloads(std::shared_ptr<Store> store, WorkerCache cache, S3Sources s3 = {},
            uint64_t task_memory_bytes = UINT64_MAX)
      : store_(std::move(store)),
        cache_(std::move(cache)),
        s3_(std::move(s3)),
        task_memory_bytes_(task_memory_bytes) {}

  // The most that one leaf, or one lead's own steps, may hold.
  [[nodiscard]] uint64_t task_memory_bytes() const { return task_memory_bytes_; }

  [[nodiscard]] Result<std::shared_ptr<const Workload>> open(const Order& order,
                                                             const PlanSettings& plan = {},
                                                             const TaskScope* scope = nullptr,
                                                             bool is_leaf = false);

  [[nodiscard]] Store& store() const { return *store_; }

  // Spares the root of a job that starts soon from reading these polygons back from the store.
  void keep_regions(const std::string& key, std::shared_ptr<const RegionSet> set);

  [[nodiscard]] Result<std::shared_ptr<const PackedMap>> open_map(const std::string& folder);

  // The same with the bytes of its manifest, if they are not empty. Damaged ones are read again.
  [[nodiscard]] Result<std::shared_ptr<const PackedMap>> open_map_from(const std::string& folder,
                                                                       std::string_view manifest);

  // Null unless it is open. It does not block.
  [[nodiscard]] std::shared_ptr<const PackedMap> find_map(const std::string& folder);

  [[nodiscard]] Result<Product> run_leaf(const Order& order, const PlanSettings& plan,
                                         const TaskScope& leaf, LeafWatch& watch);

  // An import's source may hold a large temporary file, and a worker is not told when an import
  // ends. So this closes those that no task has used during its last `rounds` calls.
  void close_idle_imports(int rounds);

  [[nodiscard]] const WorkerCache& cache() const { return cache_; }

 private:
  using Years = std::shared_ptr<const YearsOfQuery>;  // If it is null, the maps' cells are read.

  // Null unless a history has what the task reads.
  Result<std::shared_ptr<const Workload>> open_from_history(const Order& order,
                                                            const PlanSettings& plan,
                                                            const TaskScope* scope, bool is_leaf);
  Result<std::shared_ptr<const Workload>> open_from_maps(const Order& order,
                                                         const PlanSettings& plan,
                                                         const TaskScope* scope, bool is_leaf);
  Result<std::shared_ptr<const Workload>> open_layers(Order order, Inputs first, const Years& years,
                                                      const PlanSettings& plan,
                                                      const TaskScope* scope);
  [[nodiscard]] Result<std::shared_ptr<const Workload>> open_region_table(const Order& order,
                                                                          const TaskScope* scope);
  [[nodiscard]] Result<Inputs> inputs_of_layer(const Order& order, size_t layer,
                                               const TaskScope* scope, const Years& years = {});
  Result<Inputs> inputs_of(const Order& order, const TaskScope* scope, const Years& years = {});

  std::shared_ptr<Store> store_;
  WorkerCache cache_;
  S3Sources s3_;
  uint64_t task_memory_bytes_;
  Memo maps_{96 << 20};
  Memo histories_{48 << 20};  // Their heads and pages.
  std::mutex mutex_;
  // Those too that only the loader holds. A map that was opened twice would have two memo keys.
  std::unordered_map<std::string, std::weak_ptr<const PackedMap>> open_maps_;
  Recent<CellSource> sources_{2 * max_layers, 96 << 20};  // Of imports.
  Recent<RegionSet> kept_regions_{16, 64 << 20};
};

}  // namespace patchcensus

// What the tasks of one job compute: a census, a labelled map or an import. Leads and workers move
// its answers around as bytes, and know nothing else of it.
#pragma once

#include <atomic>
#include <memory>

#include "cluster/messages.h"
#include "cluster/recent.h"
#include "grid/source.h"
#include "packed/packed_map.h"

namespace patchcensus {

// Shared between a running leaf and the logic that watches over it.
struct LeafWatch {
  std::atomic<bool> abandoned = false;
  std::atomic<uint64_t> cells_done = 0;
};

struct Product {
  std::string bytes;
  Effort effort;
};

// Combines a lead's answers as they arrive, so that little is left to do after the last. It is used
// by one thread at a time, and touches no store: what fails once would fail again.
class EarlyMerge {
 public:
  virtual ~EarlyMerge() = default;

  [[nodiscard]] virtual Result<> add(size_t part, std::string_view answer) = 0;

  // What Workload::combine would give. Requires: every part has been added once.
  [[nodiscard]] virtual Result<Product> finish() = 0;
};

// All of these may block, and may be called from many threads. They write nothing to the store
// that a second attempt could contradict.
class Workload {
 public:
  virtual ~Workload() = default;

  [[nodiscard]] virtual Territory territory(const PlanSettings& plan) const = 0;

  // A lead's first step, before it publishes these parts.
  [[nodiscard]] virtual Result<> prepare(const std::vector<Part>& /*parts*/) const { return {}; }

  // `rect` lies within the territory's bounds.
  [[nodiscard]] virtual Result<Product> run_leaf(const Rect& rect, LeafWatch& watch) const = 0;

  // `answers` has one entry for each part.
  [[nodiscard]] virtual Result<Product> combine(const std::vector<Part>& parts,
                                                const std::vector<std::string>& answers) const = 0;

  // Stands in for `combine`, unless it is null. The workload must outlive it.
  [[nodiscard]] virtual std::unique_ptr<EarlyMerge> merge_early(
      const std::vector<Part>& /*parts*/) const {
    return nullptr;
  }

  // From the answer for the whole of the bounds.
  [[nodiscard]] virtual Result<Outcome> conclude(const std::string& answer) const = 0;

  // What the job goes on with once this is concluded, if anything. It does not block.
  [[nodiscard]] virtual std::optional<Order::What> next_pass(const PlanSettings& /*plan*/) const {
    return std::nullopt;
  }

  // About how much of the job is done by then, from 0 to 1.
  [[nodiscard]] virtual double progress_at_end() const { return 1; }
};

struct WorkerCache {
  std::shared_ptr<DiskCache> files;  // Null on a control node.
  bool is_shared = false;            // By all the workers, as in a cluster on one machine.
};

// Opens workloads, and keeps the maps of the latest ones open. For many threads at once.
class Workloads {
 public:
  // `s3` is how imports reach an s3:// URL.
  Workloads(std::shared_ptr<Store> store, WorkerCache cache, StoreSettings s3 = {},
            uint64_t task_memory_bytes = UINT64_MAX)
      : store_(std::move(store)),
        cache_(std::move(cache)),
        s3_(std::move(s3)),
        task_memory_bytes_(task_memory_bytes) {}

  // The most that one leaf, or one lead's own steps, may hold.
  [[nodiscard]] uint64_t task_memory_bytes() const { return task_memory_bytes_; }

  [[nodiscard]] Result<std::shared_ptr<const Workload>> open(const Order& order);

  [[nodiscard]] Result<std::shared_ptr<const PackedMap>> open_map(const std::string& folder);

  [[nodiscard]] Result<Product> run_leaf(const Task& leaf, LeafWatch& watch);

  [[nodiscard]] bool has_remote_store() const { return store_->is_remote(); }

  // How much of the cache one pool's shards may fill. The rest is for what other tasks fetch.
  [[nodiscard]] uint64_t shard_budget_bytes(uint32_t pools) const {
    if (!cache_.files) return 0;
    return cache_.files->budget_bytes() / 4 * 3 / (cache_.is_shared ? pools : 1);
  }

 private:
  std::shared_ptr<Store> store_;
  WorkerCache cache_;
  StoreSettings s3_;
  uint64_t task_memory_bytes_;
  Recent<CellSource> sources_{16, 96 << 20};
  Recent<Workload> region_jobs_{4, 128 << 20};  // Their polygons can take many megabytes.
};

// Runs one step of a workload, and adds the processor time and the reads that it took.
[[nodiscard]] Result<Product> metered(const std::function<Result<Product>()>& step);

}  // namespace patchcensus

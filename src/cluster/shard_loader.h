// Loads a worker's wanted files (wanted_files.h) into its cache.
//
// Nothing depends on it. A task that finds something missing fetches the cells and labels those.
// The loader only makes that rare. When the maps or the pools change, or a task misses the cache,
// it *surveys*: it makes the list anew, and looks which files are missing. Cells are then fetched
// in the order of the list, until the cache has no more room. Meanwhile, indexes are built from
// the cells that are there, so neither the store nor the processors wait for the other.
//
// It uses the cores that no leaf needs, and leaves queries twice what they have lately taken. But
// while job after job misses the cache, no core may ever be free. The first copies of the maps in
// use are then fetched beside the leaves, and half of the cores build their indexes.
//
// Chores (packed/chores.h) that fetch go before the list. The others get the cores that builds
// leave free, and always a quarter of all.
//
// A further copy makes no job cheaper, so none is begun while a large job passes. A core that looks
// free then is only waiting for its next leaf, or shares its processor with one that has a leaf.
#pragma once

#include <new>
#include <random>

#include "cluster/lead.h"
#include "cluster/map_order.h"
#include "cluster/wanted_files.h"
#include "packed/chores.h"

namespace patchcensus {

// Every worker does this work by itself, so running out of memory in it must not end the process.
template <class Work>
[[nodiscard]] auto unless_out_of_memory(const Work& work) -> decltype(work()) {
  try {
    return work();
  } catch (const std::bad_alloc&) {
    return fail(Problem::failed, "There is too little memory to load a map into the cache.");
  }
}

class ShardLoader {
 public:
  ShardLoader(Runtime& runtime, std::string worker, uint32_t cores)
      : runtime_(runtime),
        worker_(std::move(worker)),
        cores_(cores),
        dice_(checksum(runtime.address)) {}

  void on_assignment(const Assignment& assignment);
  void on_leaves_running(size_t leaves);
  void on_large_job(bool holds_a_task);

  // For each task, large or small.
  void on_use(const Order& order, bool has_missed_cache);

  // For each leaf of a query, with its processor time.
  void on_query_leaf(Duration took);

  // An import yields to queries too, but keeps a quarter of the cores.
  [[nodiscard]] bool holds_back(const Order& leaf, const std::list<Order>& running) const;

  [[nodiscard]] const std::string& worker() const { return worker_; }

  // Null until the first survey.
  [[nodiscard]] std::shared_ptr<const WantedFiles> wanted() const { return wanted_; }

  // These two lag by up to two presence periods.
  [[nodiscard]] const std::vector<MapWarmth>& warmth() const { return warmth_; }
  [[nodiscard]] bool has_all_of(const std::string& map) const;

 private:
  // The missing files, by their places in the list.
  struct Work {
    std::set<size_t> fetches;
    std::set<size_t> builds;
    std::multimap<size_t, size_t> build_after_fetch;
  };
  struct Survey {
    std::shared_ptr<const WantedFiles> wanted;
    Work work;
    std::vector<MapWarmth> warmth;
    bool lacked_store = false;
  };

  void remove_dead_maps_later();
  void survey();
  void survey_after(Duration delay);
  static Survey look(const std::vector<RankedMap>& maps, const Assignment& assignment,
                     const std::string& worker, Workloads& workloads, std::atomic<size_t>& opened);
  static Work missing_of(const WantedFiles& wanted, const WantedFiles::Contents& cached);
  void note_miss(const std::string& job_id);
  void carry_on();
  [[nodiscard]] bool is_in_demand(size_t place) const;
  [[nodiscard]] double cores_of_queries() const;
  [[nodiscard]] size_t cores_beside_queries() const;
  [[nodiscard]] bool would_overtake_builds() const;
  [[nodiscard]] bool has_free_core(size_t running) const;
  [[nodiscard]] bool may_load_first_of(const std::set<size_t>& places, size_t running);
  void load_first_of(std::set<size_t>& places, size_t& running);
  void on_loaded(size_t place, const Result<bool>& had_room);
  void do_chores(Chores::Kind kind, size_t& running, const std::function<bool()>& has_room);
  void recount_later();

  Runtime& runtime_;
  std::string worker_;
  size_t cores_;
  std::minstd_rand dice_;
  Assignment assignment_;
  uint64_t changes_of_maps_ = 0;
  MapOrder maps_;
  bool is_order_new_ = false;  // Of maps_, since the last survey began.

  std::shared_ptr<const WantedFiles> wanted_;
  Work work_;
  std::vector<MapWarmth> warmth_;
  bool is_full_ = false;

  size_t leaves_running_ = 0;
  double cores_of_queries_ = 0;  // A moving average, as of the last query.
  Instant last_query_;
  std::string last_job_to_miss_;
  Instant last_miss_;
  Instant in_demand_until_;
  Instant jobs_until_;  // The latest spell of large jobs. It has no end while one is held.
  Instant patience_ends_ = runtime_.loop.now() + timing::longest_wait_for_jobs;  // For that spell.
  bool is_waiting_for_jobs_ = false;
  size_t fetches_running_ = 0;  // With those that pause.
  size_t builds_running_ = 0;
  size_t chores_running_ = 0;
  Instant settled_at_;  // Of its pools and its maps.
  Instant imports_began_;
  bool is_surveying_ = false;
  Instant survey_due_ = Instant::max();
  bool is_recount_due_ = false;
};

}  // namespace patchcensus

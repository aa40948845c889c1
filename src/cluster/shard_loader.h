// Keeps a worker's shards in its cache: their cells, the margins round them, and their indexes.
//
// Nothing depends on it. A task that finds something missing fetches the cells and labels those.
// The loader only makes that rare: whenever the worker is idle, it goes through the shards of the
// maps that were used last, one pack at a time, until the cache's budget is spent.
#pragma once

#include <random>

#include "cluster/lead.h"

namespace patchcensus {

class ShardLoader {
 public:
  ShardLoader(Station& station, uint64_t seed) : station_(station), dice_(seed) {}

  void on_assignment(const Assignment& assignment);
  void on_leaf_start() { ++leaves_running_; }
  void on_leaf_end(const Task& task, const Effort& effort, Duration took);

 private:
  // A pack to index, or the part of a pack whose cells to copy.
  struct Step {
    Rect rect;
    bool is_index = false;
  };
  // One pass over all the maps.
  struct Pass {
    std::vector<std::string> maps;  // Still to be opened, the next one last.
    std::shared_ptr<const PackedMap> map;
    std::vector<Step> steps;  // Of that map, the next one last.
    uint64_t cached_bytes = 0;
    uint64_t seed = 0;
  };

  bool put_first(const std::string& map);
  void start_pass();
  void rest_after_reading(Duration took);
  void carry_on();
  // Does the next step, and says whether that read from the store.
  static bool advance(Pass& pass, const Assignment& assignment, Workloads& workloads);
  static std::vector<Step> steps_for(const Pass& pass, const Assignment& assignment);

  Station& station_;
  std::minstd_rand dice_;
  Assignment assignment_;
  std::vector<std::string> maps_;  // The one that was imported or used last comes first.
  std::shared_ptr<Pass> pass_;     // Null when there is nothing to do.
  bool needs_another_pass_ = false;
  int leaves_running_ = 0;
  bool is_stepping_ = false;
  Instant rests_until_;
};

}  // namespace patchcensus

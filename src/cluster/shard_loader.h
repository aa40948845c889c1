// Keeps a worker's shards in its cache: their cells, the margins round them, and their indexes.
//
// Nothing depends on it. A task that finds something missing fetches the cells and labels those.
// The loader only makes that rare: whenever the worker is idle, it goes through the shards of the
// maps that were used last, one pack at a time, until the cache's budget is spent. The cells of
// all maps come before any index. They are a sixth of its size and arrive many times sooner, and
// from then on no job waits for the store.
//
// A worker has one loader for each core. They divide the packs, and each stands back while a leaf
// needs its core.
#pragma once

#include <random>

#include "cluster/lead.h"

namespace patchcensus {

class ShardLoader {
 public:
  ShardLoader(Runtime& runtime, uint64_t seed, uint32_t core, uint32_t cores)
      : runtime_(runtime), dice_(seed), core_(core), cores_(cores) {}

  void on_assignment(const Assignment& assignment);
  void on_leaf_start() { ++leaves_running_; }
  void on_leaf_end(const Task& task, const Effort& effort);

 private:
  enum class Content { cells, indexes };
  struct Round {
    std::string map_folder;
    Content content = Content::cells;
  };
  // One pass over all the maps.
  struct Pass {
    std::vector<Round> rounds;  // Still to begin, the next one last.
    std::shared_ptr<const PackedMap> map;
    Content content = Content::cells;
    std::vector<Rect> parts;  // What is left of this round, each within a pack, the next one last.
    uint64_t cached_bytes = 0;
    uint64_t seed = 0;
    uint32_t core = 0;
    uint32_t cores = 1;

    [[nodiscard]] bool is_over() const { return rounds.empty() && parts.empty(); }
  };

  bool put_first(const std::string& map);
  void start_pass();
  void pause_after_read(Duration took);
  void carry_on();
  // Adds one file to the cache, and says whether that read from a remote store.
  static bool advance(Pass& pass, const Assignment& assignment, Workloads& workloads);
  static void begin_round(Pass& pass, const Assignment& assignment, Workloads& workloads);
  static void cache_next_part(Pass& pass);

  Runtime& runtime_;
  std::minstd_rand dice_;
  uint32_t core_;
  uint32_t cores_;
  Assignment assignment_;
  std::vector<std::string> maps_;  // The one that was imported or used last comes first.
  std::shared_ptr<Pass> pass_;     // Null when there is nothing to do.
  bool needs_another_pass_ = false;
  uint32_t leaves_running_ = 0;
  bool is_stepping_ = false;
  Instant paused_until_;
};

}  // namespace patchcensus

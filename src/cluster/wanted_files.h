// The files that a worker wants in its cache, the most important first. This one list decides what
// is loaded (shard_loader.h) and what is evicted (store/disk_cache.h).
//
// The members of a pool rank each other for each shard (keepers.h). The first keeps
// the shard's *first copy*, the next its second copy, and so on. Every worker lists:
//
//     1. the cells of its first copies, of the maps in use; from then on no job waits for the store
//     2. their indexes; from then on jobs run at full speed
//     3. the margins round them, which core areas read
//     4. the same three of the other maps, such as those that were just imported
//     5. in a *series* of maps of one size, the whole packs round them, which towns reach into
//     6. 1 to 3 of its second copies; then of its third, and so on. A series needs only two.
//     7. the chips of those maps on which jobs have had small regions
//
// From 4 on they are spare (store/disk_cache.h). journal/small-caches.md gives the reasons.
//
// A cache holds as much of the list as fits. So a map that is too large for three copies gets two,
// or one, and dispatcher.h takes each task to a worker that has its shard.
#pragma once

#include "analyses/workloads.h"
#include "cluster/map_order.h"
#include "cluster/messages.h"

namespace patchcensus {

struct WantedFile {
  uint32_t map = 0;
  uint32_t pack = 0;
  PackFile kind = PackFile::cells;
  uint32_t copy = 0;     // From zero.
  bool is_ours = false;  // If not, another worker loads it into the cache that we share.
  uint64_t key = 0;      // The checksum of its key.
};

// The folders of those new maps that may have files on the list, newest first. Most pools own
// nothing of a small map, so their workers need not even read its manifest.
[[nodiscard]] std::vector<std::string> new_maps_to_load(const Assignment& assignment,
                                                        bool is_cache_shared);

class WantedFiles {
 public:
  struct Map {
    std::shared_ptr<const PackedMap> packed;
    RankedMap rank;
  };
  using Contents = std::unordered_set<uint64_t>;  // As DiskCache gives them.

  // `worker` is our name. The maps are in the order of MapOrder::ranked.
  WantedFiles(std::vector<Map> maps, const Assignment& assignment, const std::string& worker,
              bool is_cache_shared);

  [[nodiscard]] const std::vector<WantedFile>& files() const { return files_; }
  [[nodiscard]] size_t first_spare() const { return first_spare_; }
  [[nodiscard]] const PackedMap& map_of(const WantedFile& file) const {
    return *maps_[file.map].packed;
  }
  [[nodiscard]] std::vector<std::string> keys() const;

  // Which copy we keep of the shard that holds the first cell of `rect`. Nothing if we keep none.
  [[nodiscard]] std::optional<uint32_t> copy_at(const std::string& map_folder,
                                                const Rect& rect) const;

  // As keepers_rank (pools.h), but with the moves that even out a series.
  [[nodiscard]] uint64_t rank_of_member(const Partner& member, uint32_t shard) const;

  [[nodiscard]] bool is_among(const Contents& cached, const WantedFile& file) const;

  // How much of each map is cached.
  [[nodiscard]] std::vector<MapWarmth> count(const Contents& cached) const;

 private:
  struct Shard {
    uint32_t map = 0;
    Rect rect;
    uint32_t copy = 0;
    bool is_ours = false;
    uint32_t number = 0;  // As Part::shard.
  };
  using Packs = std::set<std::pair<uint32_t, size_t>>;  // With the numbers of their maps.

  void cut_into_shards(const Assignment& assignment, bool is_cache_shared);
  void even_out_series(const Assignment& assignment, const std::string& worker);
  [[nodiscard]] bool has_few_shards(size_t map) const;
  void list_files(const LiveMaps& live);
  void add_all_of(std::span<const Shard> shards, const Packs& own_packs);
  void add(const Shard& shard, const Rect& rect, PackFile kind);
  void add_margin(const Shard& shard, const Packs& own_packs, bool whole_packs);

  std::vector<Map> maps_;
  uint32_t pools_;
  std::map<uint32_t, std::string> keepers_;    // Of the shards of series.
  std::vector<uint32_t> most_copies_;          // By map.
  std::vector<std::vector<Part>> all_shards_;  // By map.
  std::vector<Shard> shards_;                  // Those of the list: by copy, and then by map.
  std::vector<WantedFile> files_;
  size_t first_spare_ = 0;
};

}  // namespace patchcensus

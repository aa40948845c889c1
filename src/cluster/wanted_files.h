// The files that a worker wants in its cache, the most important first. This one list decides what
// is loaded (shard_loader.h) and what is evicted (store/disk_cache.h).
//
// The members of a pool rank each other for each shard, by a hash of their names. The first keeps
// the shard's *first copy*, the next its second copy, and so on. Every worker lists:
//
//     1. the cells of its first copies, of all the maps; from then on no job waits for the store
//     2. their indexes; from then on jobs run at full speed
//     3. the margins round them, which only core areas read
//     4. their chips, for those maps on which it has run small regions
//     5. its second copies, shard by shard; then its third, and so on; and at last their chips
//
// The last two are spare (store/disk_cache.h).
//
// A cache holds as much of the list as fits. So a map that is too large for three copies gets two,
// or one, and referral.h takes each task to a worker that has its shard.
#pragma once

#include "analyses/workloads.h"
#include "cluster/messages.h"

namespace patchcensus {

struct WantedFile {
  uint32_t map = 0;
  uint32_t pack = 0;
  PackFile kind = PackFile::cells;
  uint32_t copy = 0;     // From zero.
  bool is_ours = false;  // If not, another worker loads it into the cache that we share.
};

// The folders of those new maps that may have files on the list, newest first. Most pools own
// nothing of a small map, so their workers need not even read its manifest.
[[nodiscard]] std::vector<std::string> new_maps_to_load(const Assignment& assignment,
                                                        bool is_cache_shared);

class WantedFiles {
 public:
  // `worker` is our name. The maps that matter most come first. Those after the first `maps_in_use`
  // get no further copies.
  WantedFiles(std::vector<std::shared_ptr<const PackedMap>> maps, size_t maps_in_use,
              const Assignment& assignment, const std::string& worker, bool is_cache_shared);

  [[nodiscard]] const std::vector<WantedFile>& files() const { return files_; }
  [[nodiscard]] size_t first_spare() const;
  [[nodiscard]] const PackedMap& map_of(const WantedFile& file) const { return *maps_[file.map]; }
  [[nodiscard]] std::vector<std::string> keys() const;

  // Which copy we keep of the shard that holds the first cell of `rect`. Nothing if we keep none.
  [[nodiscard]] std::optional<uint32_t> copy_at(const std::string& map_folder,
                                                const Rect& rect) const;

  // How much of each map is in the cache now. This looks for every file that is ours.
  [[nodiscard]] std::vector<MapWarmth> count() const;

 private:
  struct Shard {
    uint32_t map = 0;
    Rect rect;
    uint32_t copy = 0;
    bool is_ours = false;
  };

  void find_shards(uint32_t map, const Assignment& assignment, const std::string& worker,
                   bool is_cache_shared);
  void add(const Shard& shard, const Rect& rect, PackFile kind);
  void add_margin(const Shard& shard, const std::set<std::pair<uint32_t, size_t>>& own_packs);

  std::vector<std::shared_ptr<const PackedMap>> maps_;
  size_t maps_in_use_;
  std::vector<Shard> shards_;  // By copy, and then by map.
  std::vector<WantedFile> files_;
};

}  // namespace patchcensus

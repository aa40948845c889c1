// Reads an imported map. Every byte is checked before it is used.
//
// The store holds only the cells. A cache on this machine holds copies of them, and the indexes
// that are built from them. What the cache lacks or has damaged is fetched again, or done without.
#pragma once

#include <atomic>
#include <memory>

#include "grid/source.h"
#include "grid/way_round.h"
#include "index/map_index.h"
#include "packed/manifest.h"
#include "store/disk_cache.h"
#include "store/read_through.h"

namespace patchcensus {

class Chores;
class Memo;
class Pack;
struct BlockPlace;

// When a census finds that a pack has no index.
enum class MissingIndex {
  use_cells,  // Labeling the cells once is several times faster than building the index.
  build,      // For a process that has no later chance to build it.
};

struct WorkerCache {
  std::shared_ptr<DiskCache> files;  // Null on a control node, and on a worker that has none.
  bool is_shared = false;            // By all the workers, as in a cluster on one machine.
  Memo* memory = nullptr;            // For blocks (read_cells.cpp). May be null.
  std::shared_ptr<Chores> chores;    // May be null.

  [[nodiscard]] RangeCache ranges() const { return {memory, files.get()}; }
};

// What a cache may hold of a pack. The border is the first part of the cells (pack.h).
enum class PackFile : uint8_t { cells, border, index, chips };

// The others are fetched.
[[nodiscard]] constexpr bool is_built(PackFile file) {
  return file == PackFile::index || file == PackFile::chips;
}

// An object of the store that is damaged or missing is Problem::damaged, and the sentence names it.
class PackedMap final : public CellSource,
                        public MapIndex,
                        public std::enable_shared_from_this<PackedMap> {
 public:
  // `folder` is empty or ends in a slash. Without a cache there are no indexes. To open a map
  // that a user imported, call open_imported_map (census/imported_map.h), which can ask PROJ.
  [[nodiscard]] static Result<std::unique_ptr<PackedMap>> open(
      std::shared_ptr<Store> store, std::string folder, std::shared_ptr<DiskCache> cache = {},
      MissingIndex missing_index = MissingIndex::use_cells, const AskForPeriod& ask = {},
      const std::function<Result<>(MapInfo&)>& update_sizes = {},
      std::optional<Manifest> already_read = {});

  // For a map that stays open on a worker. Requires: no other thread has it yet.
  void join_worker(const WorkerCache& cache) {
    memory_ = cache.memory;
    chores_ = cache.chores;
  }

  // May be null. Others may keep files there, under keys that begin with folder(). Those give way
  // to any wanted file (cluster/wanted_files.h), and leave with the map.
  [[nodiscard]] DiskCache* cache() const { return cache_.get(); }

  [[nodiscard]] bool is_on_worker() const { return chores_ != nullptr; }

  // Leaves a chore (chores.h), which should hold little memory. False if this is no worker.
  bool run_later(const std::string& name, std::function<void(const PackedMap&)> work) const;

  [[nodiscard]] const std::string& folder() const { return folder_; }
  [[nodiscard]] Store& store() const { return *store_; }
  [[nodiscard]] bool is_remote() const { return is_remote_; }
  [[nodiscard]] const Manifest& manifest() const { return manifest_; }

  // Begins every key about this map in process_memo() (base/memo.h). No other map that this process
  // has opened has the same, so it stands for the version, the cells and their sizes.
  [[nodiscard]] std::string memo_key() const {
    return {reinterpret_cast<const char*>(&serial_), sizeof serial_};
  }

  // Whether the stored columns are read as rows (see update_way_round). Only these three then tell
  // of the map as it is stored. In all else, even the numbers of its packs are the transposed
  // map's.
  [[nodiscard]] bool is_transposed() const { return as_stored_.has_value(); }
  [[nodiscard]] const Manifest& as_stored() const { return as_stored_ ? *as_stored_ : manifest_; }
  [[nodiscard]] size_t stored_number(size_t pack) const;

  [[nodiscard]] const MapInfo& info() const override { return manifest_.info; }
  [[nodiscard]] Shape chunk_shape() const override { return {1024, 1024}; }
  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override;
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override;
  [[nodiscard]] const MapIndex* index() const override { return this; }
  [[nodiscard]] const PackedMap* imported() const override { return this; }
  [[nodiscard]] Origin origin_of(const Rect& /*rect*/) const override { return {this}; }

  [[nodiscard]] bool load_fold_of(const Rect& rect, const FoldQuery& query,
                                  LoadedFold& fold) const override;
  [[nodiscard]] const PackChips* chips_of(const Rect& rect) const override;
  void note_region_in(const Rect& rect, Coverage coverage) const override;
  [[nodiscard]] std::vector<RowSpan> spans_of(const Rect& rect) const override;
  [[nodiscard]] Result<> read_regrouped(const Rect& rect, const Reclass& reclass,
                                        Cells& cells) const override;

  // Whether most of what regions have lately covered was in packs that they cut, as with districts
  // and grids. For countries, chips would save too little to be worth their room.
  [[nodiscard]] bool wants_chips() const;

  // Workers build chips only for jobs, so until this is called, their absence is no cache miss.
  void note_job() const { has_had_jobs_ = true; }

  // How many packs are not uniform.
  [[nodiscard]] size_t stored_packs() const { return stored_packs_; }

  [[nodiscard]] std::string key_of(size_t pack, PackFile file = PackFile::cells) const;

  // The border, if that holds all that `rect` covers of the pack, or else the cells.
  [[nodiscard]] PackFile file_for(size_t pack, const Rect& rect) const;

  // A uniform pack has no files, and cells on this machine need no copy.
  [[nodiscard]] bool needs_cached(size_t pack, PackFile file) const;

  // Both are true for a file that is not needed. The second fetches or builds one that is missing,
  // and says whether the cache had room. Requires: there is a cache.
  [[nodiscard]] bool has_cached(size_t pack, PackFile file) const;
  [[nodiscard]] Result<bool> add_to_cache(size_t pack, PackFile file) const;

  // Whether the cache would keep that file, by a guess at its size. Requires: there is a cache.
  [[nodiscard]] bool would_keep(size_t pack, PackFile file) const;

 private:
  class PackReader;
  friend class TaskBlocks;

  PackedMap(std::shared_ptr<Store> store, std::shared_ptr<DiskCache> cache, std::string folder,
            Manifest manifest, MissingIndex missing_index);

  [[nodiscard]] Rect as_stored(const Rect& rect) const;
  [[nodiscard]] Rect stored_rect(size_t pack) const;
  [[nodiscard]] uint64_t identity_of_index(size_t pack) const;

  [[nodiscard]] Result<> build_file(size_t pack, PackFile file) const;
  [[nodiscard]] Result<> fetch(size_t pack, PackFile file) const;

  [[nodiscard]] RangeCache range_cache() const { return {memory_, cache_.get()}; }

  // Its checked bytes, if the cache of ranges has them.
  [[nodiscard]] std::optional<std::string> cached_block(size_t pack, const BlockPlace& place) const;

  // The first says whether a file on this machine has the bytes now.
  bool put_in_cache(size_t pack, bool with_interior, const Pack& checked) const;
  void remember_table(size_t pack, bool with_interior, const Pack& checked) const;

  std::shared_ptr<Store> store_;
  std::shared_ptr<DiskCache> cache_;  // May be null.
  Memo* memory_ = nullptr;
  std::shared_ptr<Chores> chores_;
  bool is_remote_ = store_->is_remote();
  std::string folder_;
  Manifest manifest_;
  std::optional<Manifest> as_stored_;  // If that differs.
  size_t stored_packs_;
  mutable std::atomic<MissingIndex> missing_index_;
  mutable std::atomic<int64_t> cut_less_whole_cells_ = 0;  // Of the packs under regions.
  mutable std::atomic<bool> has_had_jobs_ = false;
  mutable std::atomic<bool> lacks_tables_ = false;  // As a map from before release 0.4 does.
  uint64_t serial_;  // Unique in this process, for what threads hold of the map.
};

// A folder that `import --to` has made. It keeps its indexes in a cache of its own.
[[nodiscard]] std::shared_ptr<DiskCache> cache_of_folder(const std::filesystem::path& folder);

struct BytesRead {
  uint64_t from_store = 0;
  uint64_t from_cache = 0;
  uint64_t cache_misses = 0;  // How often an index or a copy was looked for in vain.
};

// What this thread has read of any map so far.
[[nodiscard]] BytesRead& bytes_read_by_thread();

// A ReadAt for a file of the cache, which adds to that. Requires: `file` outlives it.
[[nodiscard]] std::function<bool(uint64_t, std::span<char>)> counted_reader(const FileReader& file);

}  // namespace patchcensus

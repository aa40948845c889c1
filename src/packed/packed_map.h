// Reads an imported map from a store. Every byte is checked before it is used.
#pragma once

#include <memory>

#include "chips/pack_chips.h"
#include "grid/source.h"
#include "packed/manifest.h"
#include "store/disk_cache.h"
#include "store/store.h"

namespace patchcensus {

// An object that is damaged or missing is Problem::damaged, and the sentence names it.
class PackedMap final : public CellSource {
 public:
  // `folder` is empty or ends in a slash.
  [[nodiscard]] static Result<std::unique_ptr<PackedMap>> open(
      std::shared_ptr<Store> store, std::string folder, std::shared_ptr<DiskCache> cache = {});

  [[nodiscard]] const Manifest& manifest() const { return manifest_; }

  [[nodiscard]] const MapInfo& info() const override { return manifest_.info; }
  [[nodiscard]] Shape chunk_shape() const override { return {block_side, block_side}; }
  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override;
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override;

  // Requires: the pack has a graph.
  [[nodiscard]] Result<> read_graph(size_t index, const Reclass& reclass, Connectivity rule,
                                    LoadedGraph& graph) const;

  // Requires: the pack has chips, or one code fills it.
  [[nodiscard]] Result<> read_chips(size_t index, Strips wanted, PackChips& chips) const;

  [[nodiscard]] bool has_cached(const std::vector<size_t>& packs) const;

  // Those of these packs that the cache lacks, or none if all of them together would crowd it.
  [[nodiscard]] std::vector<size_t> worth_prefetching(std::vector<size_t> packs) const;

  // Copies into the cache what whole-map jobs read of a pack. Requires: it was worth prefetching.
  [[nodiscard]] Result<> prefetch(size_t index) const;

 private:
  // What a whole-map job reads of a pack that is not uniform.
  [[nodiscard]] std::string usual_key(size_t index) const;

  PackedMap(std::shared_ptr<Store> store, std::shared_ptr<DiskCache> cache, std::string folder,
            Manifest manifest)
      : store_(std::move(store)),
        cache_(std::move(cache)),
        folder_(std::move(folder)),
        manifest_(std::move(manifest)) {}

  [[nodiscard]] Result<> read_block(const Rect& block, Cells& cells) const;

  // Tries the object's files on this machine, and then the store, until one will do.
  [[nodiscard]] Result<> read_object(const std::string& key,
                                     const std::function<Result<>(const ReadAt&)>& use) const;
  [[nodiscard]] Result<std::string> fetch(const std::string& key) const;

  std::shared_ptr<Store> store_;
  std::shared_ptr<DiskCache> cache_;  // May be null.
  std::string folder_;
  Manifest manifest_;
};

struct BytesRead {
  uint64_t from_store = 0;
  uint64_t from_cache = 0;
};

// What this thread has read of any map so far.
[[nodiscard]] BytesRead bytes_read_by_thread();

}  // namespace patchcensus

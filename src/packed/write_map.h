// Imports a map: writes its packs, in any order and from anywhere, and then its manifest.
#pragma once

#include <atomic>

#include "grid/source.h"
#include "packed/manifest.h"
#include "store/disk_cache.h"
#include "store/store.h"

namespace patchcensus {

struct MapDestination {
  Store& store;
  std::string folder;           // Empty, or ending in a slash.
  bool with_overviews = false;  // For the page, so only in a cluster.
  // If set, each pack's index is built at once and put here, for a map in a folder. A cluster's
  // import does not wait for indexes: idle workers build them (cluster/shard_loader.h).
  DiskCache* cache = nullptr;
  DiskCache* copies = nullptr;                   // If set, each pack's cells are put here too.
  const std::atomic<bool>* abandoned = nullptr;  // Once it is true, no further pack is begun.
  // If set, it is told each pack's size beforehand, and its error stops the import.
  std::function<Result<>(uint64_t bytes)> before_storing;
  bool with_tables = false;  // For a bucket (pack.h).
};

[[nodiscard]] Result<> check_importable(Shape shape);

// Rectangles on this grid can be written apart and little of the source is decoded twice.
[[nodiscard]] Shape import_grain(const CellSource& source);

// Writes the packs of `rect`, which lies on that grid. Doing it twice does no harm.
[[nodiscard]] Result<PackList> write_packs(const CellSource& source, const Rect& rect,
                                           const MapDestination& to, int threads,
                                           const ProgressSink& progress = {});

// Makes the map whole. Fails unless `packs` lists every pack. Requires: each is durable.
[[nodiscard]] Result<Manifest> write_manifest(const MapInfo& info, const PackList& packs,
                                              const MapDestination& to);

// All of it, on this machine.
[[nodiscard]] Result<Manifest> write_packed_map(const CellSource& source, const MapDestination& to,
                                                int threads, const ProgressSink& progress = {});

}  // namespace patchcensus

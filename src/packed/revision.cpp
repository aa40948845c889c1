#include "packed/revision.h"

#include <set>

#include "net/side_by_side.h"
#include "packed/overview.h"
#include "packed/pack.h"
#include "packed/shrink.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

// Leaves the pack's checked bytes in `into`, and gives its classes. No run is decompressed.
Result<std::vector<Code>> read_classes(const PackedMap& map, size_t pack, Pack& into) {
  const Rect rect = map.manifest().grid().rect_of(pack);
  const PackEntry& entry = map.manifest().packs[pack];
  std::set<Code> codes{entry.uniform.value_or(no_data)};
  const auto look_into = [&](std::string_view bytes) -> Result<> {
    if (bytes.size() != entry.size_bytes) return fail(Problem::damaged, "has the wrong size");
    into.bytes = bytes;
    TRY(into.open(rect, entry));
    for (BlockRuns runs; const Rect& block : blocks_of(rect)) {
      if (!open_block(into.block(number_of_block(rect, block)), block, runs)) {
        return fail(Problem::damaged, "holds a block that cannot be decoded");
      }
      codes.insert(runs.codes.begin(), runs.codes.end());
    }
    return {};
  };
  if (!entry.uniform) TRY(read_promised(map.store(), map.key_of(pack), import_again, look_into));
  codes.erase(no_data);
  return std::vector(codes.begin(), codes.end());
}

// A bucket could copy the bytes by itself, but then nobody would compare their checksum.
Result<PackList> copy_pack(const PackedMap& map, size_t pack, const MapDestination& to) {
  const PackEntry& entry = map.manifest().packs[pack];
  const std::string key = to.folder + pack_name(pack, entry.checksum);
  PackList list{.entries = {{pack, entry}}};
  Pack whole;
  TRY_ASSIGN(list.classes, read_classes(map, pack, whole));
  TRY(to.store.put(key, whole.bytes));
  if (to.with_tables && gets_a_table(entry))
    TRY(to.store.put(key + table_ending, encode_table(whole.table(), entry)));
  if (to.with_overviews) {
    const Rect rect = shrunk(map.manifest().grid().rect_of(pack), view_level);
    TRY_ASSIGN(const std::string bytes, map.store().get(map.folder() + view_name(pack, entry)));
    TRY_ASSIGN(const Cells view, decode_view(bytes, rect, entry));
    list.thumbnails[pack] = thumbnail_of(view, map.info().shape);
    TRY(to.store.put(to.folder + view_name(pack, entry), bytes));
  }
  return list;
}

// Whoever reads a file of a cache checks it, so a damaged one does no harm here.
void link_cached_files(const PackedMap& map, size_t pack, const MapDestination& to) {
  DiskCache* const cache = to.cache != nullptr ? to.cache : map.cache();
  if (map.cache() == nullptr) return;
  for (const PackFile file : {PackFile::cells, PackFile::index}) {
    const std::string key = map.key_of(pack, file);
    cache->link(to.folder + key.substr(map.folder().size()), map.cache()->path_of(key));
  }
}

}  // namespace

const Revision* as_revision(const CellSource& source) {
  const auto* const map = dynamic_cast<const Revision*>(&source);
  return map != nullptr && map->earlier() != nullptr && !map->earlier()->is_transposed() ? map
                                                                                         : nullptr;
}

Result<PackList> copy_unchanged_packs(const Revision& map, const Rect& rect,
                                      const MapDestination& to) {
  const PackedMap& earlier = *map.earlier();
  const PackGrid grid = earlier.manifest().grid();
  std::vector<size_t> packs = grid.touching(rect);
  std::erase_if(packs, [&](size_t pack) {
    return earlier.manifest().packs[pack].uniform || !map.is_unchanged(grid.rect_of(pack));
  });
  PackList copied;
  for (std::span left(packs); !left.empty() && (to.abandoned == nullptr || !*to.abandoned);) {
    const std::span batch = left.first(std::min(left.size(), to.store.puts_at_once()));
    left = left.subspan(batch.size());
    std::vector<Result<PackList>> copies(batch.size());
    side_by_side(batch.size(), [&](size_t i) { copies[i] = copy_pack(earlier, batch[i], to); });
    for (const Result<PackList>& copy : copies) {
      if (!copy && copy.error().problem == Problem::unavailable) return fail(copy.error());
      if (!copy || copy->entries.empty()) continue;
      const auto& [pack, entry] = *copy->entries.begin();
      if (to.before_storing) TRY(to.before_storing(entry.size_bytes));
      TRY(copied.add(*copy));
      link_cached_files(earlier, pack, to);
    }
  }
  return copied;
}

}  // namespace patchcensus

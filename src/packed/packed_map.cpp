#include "packed/packed_map.h"

#include <algorithm>

#include "grid/transpose.h"
#include "index/chips/pack_chips.h"
#include "index/load.h"
#include "packed/build_index.h"
#include "packed/chores.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

// A pack of an open map: the map's serial number, and the pack's.
using PackId = std::pair<uint64_t, size_t>;

// Neighbouring regions read the same strips of chips.
struct HeldChips {
  PackId id;
  std::optional<FileReader> file;
  PackChips chips;
};

std::atomic<uint64_t> maps_opened = 0;
thread_local HeldChips held_chips;

}  // namespace

Result<std::unique_ptr<PackedMap>> PackedMap::open(
    std::shared_ptr<Store> store, std::string folder, std::shared_ptr<DiskCache> cache,
    MissingIndex missing_index, const AskForPeriod& ask,
    const std::function<Result<>(MapInfo&)>& update_sizes, std::optional<Manifest> already_read) {
  TRY_ASSIGN(Manifest manifest, already_read ? Result<Manifest>(std::move(*already_read))
                                             : read_promised(*store, folder + manifest_name,
                                                             import_again, decode_manifest));
  MapInfo info = manifest.info;
  TRY_ASSIGN(const bool is_transposed, update_way_round(info, ask));
  if (update_sizes) TRY(update_sizes(info));
  std::unique_ptr<PackedMap> map(new PackedMap(
      std::move(store), std::move(cache), std::move(folder), std::move(manifest), missing_index));
  if (is_transposed) map->as_stored_ = map->manifest_;
  map->manifest_.info = std::move(info);
  for (size_t pack = 0; is_transposed && pack < map->manifest_.packs.size(); ++pack) {
    map->manifest_.packs[pack] = map->as_stored().packs[map->stored_number(pack)];
  }
  return map;
}

PackedMap::PackedMap(std::shared_ptr<Store> store, std::shared_ptr<DiskCache> cache,
                     std::string folder, Manifest manifest, MissingIndex missing_index)
    : store_(std::move(store)),
      cache_(std::move(cache)),
      folder_(std::move(folder)),
      manifest_(std::move(manifest)),
      stored_packs_(
          std::ranges::count(manifest_.packs, std::optional<Code>(), &PackEntry::uniform)),
      missing_index_(missing_index),
      serial_(++maps_opened) {}

Rect PackedMap::stored_rect(size_t pack) const {
  return as_stored(manifest_.grid().rect_of(pack));
}

Rect PackedMap::as_stored(const Rect& rect) const {
  return is_transposed() ? transposed(rect) : rect;
}

size_t PackedMap::stored_number(size_t pack) const {
  if (!is_transposed()) return pack;
  const Rect rect = stored_rect(pack);
  return as_stored().grid().index_at(rect.col, rect.row);
}

// An index of the cells as they are stored must not pass for one of the transposed cells.
uint64_t PackedMap::identity_of_index(size_t pack) const {
  const uint64_t identity =
      index_identity(info(), manifest_.grid().rect_of(pack), manifest_.packs[pack]);
  return is_transposed() ? ~identity : identity;
}

std::string PackedMap::key_of(size_t pack, PackFile file) const {
  const PackEntry& entry = manifest_.packs[pack];
  const size_t number = stored_number(pack);
  if (file == PackFile::index) return folder_ + index_name(number, entry);
  if (file == PackFile::chips) return folder_ + chips_name(number, entry);
  return folder_ + pack_name(number, entry.checksum) + (file == PackFile::border ? ".border" : "");
}

std::optional<Code> PackedMap::uniform_code(const Rect& rect) const {
  const PackGrid grid = manifest_.grid();
  const auto code = manifest_.packs[grid.index_at(rect.col, rect.row)].uniform;
  const auto same = [&](size_t pack) { return manifest_.packs[pack].uniform == code; };
  return code && std::ranges::all_of(grid.touching(rect), same) ? code : std::nullopt;
}

// A damaged index is removed, so that it is built again like one that was lost.
bool PackedMap::load_fold_of(const Rect& rect, const FoldQuery& query, LoadedFold& fold) const {
  const size_t pack = manifest_.grid().index_at(rect.col, rect.row);
  const PackEntry& entry = manifest_.packs[pack];
  if (!cache_ || entry.uniform || rect != manifest_.grid().rect_of(pack)) return false;

  // If it cannot be built, the census reads the cells and reports whatever is wrong with them.
  if (missing_index_ == MissingIndex::build &&
      !add_to_cache(pack, PackFile::index).value_or(true)) {
    missing_index_ = MissingIndex::use_cells;  // The cache is full or read-only.
  }
  FoldState state = FoldState::damaged;
  const auto load = [&](const FileReader& file) {
    state = load_fold(counted_reader(file), identity_of_index(pack), query, fold);
    return state != FoldState::damaged;
  };
  if (!cache_->read(key_of(pack, PackFile::index), load)) ++bytes_read_by_thread().cache_misses;
  return state == FoldState::loaded;
}

const PackChips* PackedMap::chips_of(const Rect& rect) const {
  const size_t pack = manifest_.grid().index_at(rect.col, rect.row);
  const PackEntry& entry = manifest_.packs[pack];
  const Rect whole = manifest_.grid().rect_of(pack);
  if (!cache_ || !whole.contains(rect)) return nullptr;
  auto& [id, file, chips] = held_chips;
  const bool is_held = std::exchange(id, {}) == PackId{serial_, pack};
  if (entry.uniform) {
    chips.fill(whole, *entry.uniform);
    return &chips;
  }
  const std::string key = key_of(pack, PackFile::chips);
  if (const auto size_bytes = cache_->size_of(key)) {
    const DiskCache::Reading reading(*cache_, key);
    if (!is_held) file.emplace(cache_->path_of(key));
    const ReadAt read_at = counted_reader(file.value());
    if ((is_held || chips.open(read_at, *size_bytes, identity_of_index(pack), whole)) &&
        chips.load_strips(read_at, rect)) {
      id = {serial_, pack};
      return chips.is_noise() ? nullptr : &chips;
    }
    cache_->remove(key);
  }
  bytes_read_by_thread().cache_misses += has_had_jobs_ && wants_chips() ? 1 : 0;
  return nullptr;
}

// If two threads race, one note is lost, which does no harm.
void PackedMap::note_region_in(const Rect& rect, Coverage coverage) const {
  constexpr int64_t most_cells_remembered = 64 * pack_side * pack_side;
  const size_t pack = manifest_.grid().index_at(rect.col, rect.row);
  if (manifest_.packs[pack].uniform) return;
  const bool is_whole = coverage == Coverage::all && rect == manifest_.grid().rect_of(pack);
  const int64_t change = (is_whole ? -1 : 1) * rect.cols * rect.rows;
  cut_less_whole_cells_ =
      std::clamp(cut_less_whole_cells_ + change, -most_cells_remembered, most_cells_remembered);
}

// A few plots are no reason to index a whole map.
bool PackedMap::wants_chips() const {
  return cut_less_whole_cells_ > 2 * pack_side * pack_side;
}

std::vector<RowSpan> PackedMap::spans_of(const Rect& rect) const {
  std::vector<RowSpan> spans;
  for (auto row = static_cast<int32_t>(rect.row); row < rect.end_row(); ++row) {
    spans.push_back({row, static_cast<int32_t>(rect.col), static_cast<int32_t>(rect.end_col())});
  }
  return spans;
}

bool PackedMap::needs_cached(size_t pack, PackFile file) const {
  return !manifest_.packs[pack].uniform && (is_built(file) || is_remote());
}

bool PackedMap::has_cached(size_t pack, PackFile file) const {
  return !needs_cached(pack, file) || cache_->has(key_of(pack, file)) ||
         (file == PackFile::border && cache_->has(key_of(pack)));
}

bool PackedMap::would_keep(size_t pack, PackFile file) const {
  const PackEntry& entry = manifest_.packs[pack];
  const uint64_t bytes = is_built(file) ? std::min<uint64_t>(2 * entry.size_bytes, 8 << 20)
                         : file == PackFile::border ? entry.border_bytes
                                                    : entry.size_bytes;
  return cache_->would_keep(key_of(pack, file), bytes);
}

Result<bool> PackedMap::add_to_cache(size_t pack, PackFile file) const {
  if (has_cached(pack, file)) return true;
  TRY(is_built(file) ? build_file(pack, file) : fetch(pack, file));
  return has_cached(pack, file);
}

Result<> PackedMap::build_file(size_t pack, PackFile file) const {
  const Rect rect = manifest_.grid().rect_of(pack);
  Cells cells;
  TRY(read(rect, cells));
  if (std::ranges::count(cells.palette, no_data) == 0) return too_many_classes();
  const uint64_t identity = identity_of_index(pack);
  TRY_ASSIGN(const std::string bytes, file == PackFile::index
                                          ? fold_within_limit(std::move(cells), info(), identity)
                                          : chips_within_limit(cells, info(), identity));
  cache_->put(key_of(pack, file), bytes);
  return {};
}

bool PackedMap::run_later(const std::string& name,
                          std::function<void(const PackedMap&)> work) const {
  if (!chores_) return false;
  chores_->add({folder_ + name, [weak = weak_from_this(), work = std::move(work)] {
                  if (const auto map = weak.lock()) work(*map);
                }});
  return true;
}

std::shared_ptr<DiskCache> cache_of_folder(const std::filesystem::path& folder) {
  return std::make_shared<DiskCache>(folder / "index", UINT64_MAX);
}

BytesRead& bytes_read_by_thread() {
  thread_local BytesRead bytes_read;
  return bytes_read;
}

ReadAt counted_reader(const FileReader& file) {
  return [&file](uint64_t offset, std::span<char> into) {
    bytes_read_by_thread().from_cache += into.size();
    return file.read_at(offset, into);
  };
}

}  // namespace patchcensus

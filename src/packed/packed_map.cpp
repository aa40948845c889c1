#include "packed/packed_map.h"

#include <algorithm>
#include <list>

#include "grid/transpose.h"
#include "index/chips/pack_chips.h"
#include "index/load.h"
#include "packed/build_index.h"
#include "packed/pack.h"
#include "store/file_reader.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

// A thread reads many parts of one pack in turn, with margins from its eight neighbours.
constexpr size_t packs_held = 12;
constexpr uint64_t most_bytes_held = 32 << 20;

// A pack of an open map: the map's serial number, and the pack's.
using PackId = std::pair<uint64_t, size_t>;

struct HeldPack {
  PackId id;
  Rect rect;
  Pack pack;
};

// Neighbouring regions read the same strips of chips.
struct HeldChips {
  PackId id;
  std::optional<FileReader> file;
  PackChips chips;
};

std::atomic<uint64_t> maps_opened = 0;
thread_local BytesRead bytes_read;
thread_local std::list<HeldPack> held_packs;  // The latest first.
thread_local HeldChips held_chips;

std::list<HeldPack>::iterator free_or_oldest_place() {
  uint64_t held_bytes = 0;
  for (const HeldPack& each : held_packs) held_bytes += each.pack.bytes.size();
  if (held_packs.size() < packs_held && held_bytes < most_bytes_held) held_packs.emplace_back();
  return std::prev(held_packs.end());
}

// Requires: `file` outlives it.
ReadAt reader_of(const FileReader& file) {
  return [&file](uint64_t offset, std::span<char> into) {
    bytes_read.from_cache += into.size();
    return file.read_at(offset, into);
  };
}

}  // namespace

Result<std::unique_ptr<PackedMap>> PackedMap::open(
    std::shared_ptr<Store> store, std::string folder, std::shared_ptr<DiskCache> cache,
    MissingIndex missing_index, const AskForPeriod& ask,
    const std::function<Result<>(MapInfo&)>& update_sizes) {
  TRY_ASSIGN(Manifest manifest,
             read_promised(*store, folder + manifest_name, import_again, decode_manifest));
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
  const Rect rect = manifest_.grid().rect_of(pack);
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

Result<> PackedMap::read(const Rect& rect, Cells& cells) const {
  return read_regrouped(rect, {}, cells);
}

Result<> PackedMap::read_regrouped(const Rect& rect, const Reclass& reclass, Cells& cells) const {
  const PackGrid grid = manifest_.grid();
  const auto as_stored = [&](const Rect& each) {
    return is_transposed() ? transposed(each) : each;
  };
  thread_local Cells stored_cells;
  BlockDecoder decoder(as_stored(rect), is_transposed() ? stored_cells : cells, reclass);
  for (const size_t number : grid.touching(rect)) {
    const Rect part = as_stored(intersect(grid.rect_of(number), rect));
    if (const auto code = manifest_.packs[number].uniform) {
      if (!decoder.fill(*code, part)) return too_many_classes();
      continue;
    }
    TRY_ASSIGN(const Pack* pack, held_pack(number, needs_interior(stored_rect(number), part)));
    if (!pack->read(part, decoder)) {
      return damaged_object(key_of(number), "holds a block that cannot be decoded", import_again);
    }
  }
  if (is_transposed()) transpose(stored_cells, cells);
  return {};
}

// A thread pays for each page that it touches, so a pack takes the place of one that lies far away,
// if there is one of about its size.
Result<const Pack*> PackedMap::held_pack(size_t pack, bool with_interior) const {
  const PackId id{serial_, pack};
  auto held = std::ranges::find_if(held_packs, [&](const HeldPack& each) {
    return each.id == id && (each.pack.has_interior() || !with_interior);
  });
  if (held == held_packs.end()) {
    const Rect rect = manifest_.grid().rect_of(pack);
    held = std::ranges::find_if(held_packs, [&](const HeldPack& each) {
      return each.pack.has_interior() == with_interior &&
             intersect(each.rect, grown(rect, with_interior ? 1 : 2 * pack_side)).empty();
    });
    if (held == held_packs.end()) held = free_or_oldest_place();
    held->id = {};
    TRY(read_pack(pack, with_interior, held->pack));
    held->id = id;
    held->rect = rect;
  }
  held_packs.splice(held_packs.begin(), held_packs, held);
  return &held->pack;
}

// Tries the files on this machine, and then the store. A cached copy that proves bad is replaced.
Result<> PackedMap::read_pack(size_t pack, bool with_interior, Pack& into) const {
  const PackEntry& entry = manifest_.packs[pack];
  const Rect rect = stored_rect(pack);
  const uint64_t size_bytes = with_interior ? entry.size_bytes : entry.border_bytes;
  const auto read_file = [&](const std::filesystem::path& path, uint64_t& count) {
    if (into.bytes.capacity() < size_bytes) {  // The next pack should not move it again.
      into.bytes.clear();
      into.bytes.reserve(2 * size_bytes);
    }
    into.bytes.resize(size_bytes);
    if (!FileReader(path).read_at(0, into.bytes) || !into.open(rect, entry)) return false;
    count += size_bytes;
    return true;
  };
  const auto read_copy = [&](const std::string& key) {
    if (!cache_ || !cache_->size_of(key)) return false;
    const DiskCache::Reading reading(*cache_, key);
    if (read_file(cache_->path_of(key), bytes_read.from_cache)) return true;
    cache_->remove(key);
    return false;
  };
  const std::string key = key_of(pack);
  const auto stored = store_->file_of(key);
  if (stored ? read_file(*stored, bytes_read.from_store)
             : read_copy(key) || (!with_interior && read_copy(key_of(pack, PackFile::border)))) {
    return {};
  }
  TRY_ASSIGN(const std::string bytes,
             promised(with_interior ? store_->get(key) : store_->get_prefix(key, size_bytes), key,
                      import_again));
  bytes_read.from_store += bytes.size();
  ++bytes_read.cache_misses;
  into.bytes = bytes;
  const Result<> opened = bytes.size() == size_bytes ? into.open(rect, entry)
                                                     : fail(Problem::damaged, "has the wrong size");
  if (!opened) return damaged_object(key, opened.error().message, import_again);
  if (cache_ && !stored) cache_->put(with_interior ? key : key_of(pack, PackFile::border), bytes);
  return {};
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
  if (const std::string key = key_of(pack, PackFile::index); cache_->size_of(key)) {
    const DiskCache::Reading reading(*cache_, key);
    const FileReader file(cache_->path_of(key));
    const FoldState state = load_fold(reader_of(file), identity_of_index(pack), query, fold);
    if (state != FoldState::damaged) return state == FoldState::loaded;
    cache_->remove(key);
  }
  ++bytes_read.cache_misses;
  return false;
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
    const ReadAt read_at = reader_of(file.value());
    if ((is_held || chips.open(read_at, *size_bytes, identity_of_index(pack), whole)) &&
        chips.load_strips(read_at, rect)) {
      id = {serial_, pack};
      return chips.is_noise() ? nullptr : &chips;
    }
    cache_->remove(key);
  }
  bytes_read.cache_misses += wants_chips() ? 1 : 0;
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
  return !manifest_.packs[pack].uniform && (is_built(file) || store_->is_remote());
}

bool PackedMap::has_cached(size_t pack, PackFile file) const {
  return !needs_cached(pack, file) || cache_->size_of(key_of(pack, file)) ||
         (file == PackFile::border && cache_->size_of(key_of(pack)));
}

Result<bool> PackedMap::add_to_cache(size_t pack, PackFile file) const {
  if (has_cached(pack, file)) return true;
  Pack fetched;
  TRY(is_built(file) ? build_file(pack, file) : read_pack(pack, file == PackFile::cells, fetched));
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

std::shared_ptr<DiskCache> cache_of_folder(const std::filesystem::path& folder) {
  return std::make_shared<DiskCache>(folder / "index", UINT64_MAX);
}

BytesRead bytes_read_by_thread() {
  return bytes_read;
}

}  // namespace patchcensus

// How a PackedMap finds a block's cells. It tries these in turn (journal/one-cache.md):
//
//     1. the blocks that this thread has just read
//     2. the process's memory, which holds the busiest blocks, decompressed
//     3. the blocks that this thread's task has fetched ahead (task_blocks.h)
//     4. the packs that this thread has just read
//     5. that block alone from a file on this machine, if the memory has the pack's table
//     6. likewise from the cache of ranges (store/read_through.h), with what any query has fetched
//     7. the whole pack, from such a file or else from the store
//
// A stored pack has no checksum for each block. Its *table* has. That is made whenever the whole
// pack has been read and checked, and a bucket has it too (journal/cold-caches.md). Without a
// memory, as in `run`, 2, 5 and 6 are left out.
#include <algorithm>
#include <list>

#include "base/memo.h"
#include "base/store_wait.h"
#include "grid/transpose.h"
#include "packed/pack.h"
#include "packed/packed_map.h"
#include "packed/task_blocks.h"
#include "store/promised.h"
#include "store/store_reads.h"

namespace patchcensus {
namespace {

using Clock = std::chrono::steady_clock;

// A thread reads many parts of one pack in turn, with margins from its eight neighbours.
constexpr size_t packs_held = 12;
constexpr uint64_t most_bytes_held = 32 << 20;

// Building the index reads every block once, and so does a lone job.
constexpr uint32_t reads_before_a_block_is_hot = 2;

// For a town, keeping its blocks cost 8% more than it saved, and filled the memory.
constexpr uint64_t most_cells_of_a_hot_read = 2 * block_side * block_side;

struct HeldPack {
  BlockId id;
  Rect rect;
  Pack pack;
};

// A block is read again for the margins of the tiles around it. So a thread keeps the last block
// that it has read in each place of a pack. Blocks of noise would take 30 MB, so they share one
// more place.
constexpr size_t most_runs_kept = block_side * block_side / 3;
struct RecentBlock {
  BlockId id;
  std::string bytes;
  BlockRuns runs;
};

struct HotBlock {
  BlockRuns runs;
  uint64_t stored_bytes = 0;
};

thread_local std::list<HeldPack> held_packs;  // The latest first.
thread_local std::vector<RecentBlock> recent_blocks;

Duration time_since(Clock::time_point began) {
  return std::chrono::duration_cast<Duration>(Clock::now() - began);
}

// A thread pays for each page that it touches, so a pack takes the place of one that lies far away,
// if there is one of about its size.
std::list<HeldPack>::iterator place_for_pack(const Rect& rect, bool with_interior) {
  const auto far_away = std::ranges::find_if(held_packs, [&](const HeldPack& each) {
    return each.pack.has_interior() == with_interior &&
           intersect(each.rect, grown(rect, with_interior ? 1 : 2 * pack_side)).empty();
  });
  if (far_away != held_packs.end()) return far_away;
  uint64_t held_bytes = 0;
  for (const HeldPack& each : held_packs) held_bytes += each.pack.bytes.size();
  if (held_packs.size() < packs_held && held_bytes < most_bytes_held) held_packs.emplace_back();
  return std::prev(held_packs.end());
}

}  // namespace

// Reads a part of one pack, in the coordinates of the map as it is stored.
class PackedMap::PackReader {
 public:
  PackReader(const PackedMap& map, size_t pack, bool with_interior)
      : map_(map),
        memory_(map.memory_),
        rect_(map.stored_rect(pack)),
        with_interior_(with_interior),
        id_(BlockId{map.serial_, pack}.part(with_interior)) {}

  Result<> read(const Rect& part, BlockDecoder& into);
  Result<> read_whole(Pack& into, bool may_share) const;

 private:
  [[nodiscard]] BlockId id_of(const Rect& block) const {
    return {id_.map, id_.pack, number_of_block(rect_, block)};
  }
  bool add_if_in_memory(const Rect& block, BlockDecoder& into);
  void add(const Rect& block, std::string_view bytes, BlockDecoder& into);
  void add_by_table(std::span<const Rect>& blocks, BlockDecoder& into);
  bool read_file(const std::function<bool(const FileReader&)>& use) const;
  void count_bytes_of_file(uint64_t bytes) const;
  bool read_whole_file(Pack& into) const;
  Result<bool> fetch(Pack& into) const;
  void add_fetched(std::span<const Rect>& blocks, BlockDecoder& into);

  const PackedMap& map_;
  Memo* memory_;
  const TaskBlocks* of_task_ = TaskBlocks::of_this_thread();  // May be null.
  Rect rect_;
  bool with_interior_;
  BlockId id_;
  const PackEntry& entry_ = map_.manifest_.packs[id_.pack];
  uint64_t size_bytes_ = with_interior_ ? entry_.size_bytes : entry_.border_bytes;
  bool is_sound_ = true;
  bool uses_hot_blocks_ = false;
};

Result<> PackedMap::PackReader::read(const Rect& part, BlockDecoder& into) {
  uses_hot_blocks_ = memory_ != nullptr && part.cell_count() < most_cells_of_a_hot_read;
  recent_blocks.resize(blocks_of_a_pack + 1);
  std::vector<Rect> blocks = blocks_of(part);
  for (Rect& cut : blocks) {
    cut = intersect(tile_at(cut.col, cut.row, {block_side, block_side}), rect_);
  }
  // They are added in order, so that the cells' palette does not depend on what is cached.
  std::span<const Rect> left = blocks;
  while (!left.empty() && add_if_in_memory(left.front(), into)) left = left.subspan(1);
  auto held = std::ranges::find_if(held_packs, [&](const HeldPack& each) {
    return each.id == id_ || each.id == id_.part(/*with_interior=*/true);
  });
  if (!left.empty() && held == held_packs.end() && memory_ != nullptr) {
    add_by_table(left, into);
    if (map_.is_remote()) add_fetched(left, into);
  }
  if (!left.empty() && held == held_packs.end()) {
    if (of_task_ != nullptr) TRY(of_task_->check_answered(id_));
    held = place_for_pack(rect_, with_interior_);
    held->id = {};
    TRY(read_whole(held->pack, /*may_share=*/true));
    held->id = id_;
    held->rect = rect_;
  }
  if (!left.empty()) held_packs.splice(held_packs.begin(), held_packs, held);
  for (const Rect& block : left) {
    if (!add_if_in_memory(block, into)) add(block, held->pack.block(id_of(block).block), into);
  }
  if (is_sound_) return {};
  return damaged_object(map_.key_of(id_.pack), "holds a block that cannot be decoded",
                        import_again);
}

bool PackedMap::PackReader::add_if_in_memory(const Rect& block, BlockDecoder& into) {
  const BlockId id = id_of(block);
  for (const RecentBlock* recent : {&recent_blocks[id.block], &recent_blocks.back()}) {
    if (recent->id != id) continue;
    is_sound_ &= into.add(recent->runs, block);
    return true;
  }
  const auto hot = uses_hot_blocks_ ? memory_->find<HotBlock>(id.key()) : nullptr;
  if (hot) {
    bytes_read_by_thread().from_cache += hot->stored_bytes;
    is_sound_ &= into.add(hot->runs, block);
    return true;
  }
  const std::string* const fetched = of_task_ != nullptr ? of_task_->find(id) : nullptr;
  if (fetched != nullptr) add(block, *fetched, into);
  return fetched != nullptr;
}

// Requires: the bytes have been checked.
void PackedMap::PackReader::add(const Rect& block, std::string_view bytes, BlockDecoder& into) {
  const BlockId id = id_of(block);
  RecentBlock& recent =
      runs_in_block(bytes) <= most_runs_kept ? recent_blocks[id.block] : recent_blocks.back();
  recent.id = {};
  recent.bytes = bytes;
  is_sound_ &= open_block(recent.bytes, block, recent.runs);
  if (!is_sound_) return;
  recent.id = id;
  if (uses_hot_blocks_ && memory_->count_asking(id.key()) >= reads_before_a_block_is_hot) {
    constexpr Duration time_to_read(10);
    const auto began = Clock::now();
    if (decompress_runs(recent.runs, block)) {
      memory_->put(id.key(), HotBlock{recent.runs, bytes.size()}, time_to_read + time_since(began));
    }
  }
  is_sound_ &= into.add(recent.runs, block);
}

// Takes those that it could read off `blocks`.
void PackedMap::PackReader::add_by_table(std::span<const Rect>& blocks, BlockDecoder& into) {
  auto table = memory_->find<PackTable>(id_.part(/*with_interior=*/true).key());
  if (!table && !with_interior_) table = memory_->find<PackTable>(id_.key());
  if (!table) return;
  read_file([&](const FileReader& file) {
    for (std::string bytes; !blocks.empty(); blocks = blocks.subspan(1)) {
      if (add_if_in_memory(blocks.front(), into)) continue;
      const BlockPlace& place = (*table)[id_of(blocks.front()).block];
      bytes.resize(place.size_bytes);
      if (!file.read_at(place.offset, bytes) || checksum(bytes) != place.checksum) return false;
      count_bytes_of_file(bytes.size());
      add(blocks.front(), bytes, into);
    }
    return true;
  });
}

void PackedMap::PackReader::add_fetched(std::span<const Rect>& blocks, BlockDecoder& into) {
  const auto table = memory_->find<PackTable>(id_.part(/*with_interior=*/true).key());
  for (; table && !blocks.empty(); blocks = blocks.subspan(1)) {
    if (add_if_in_memory(blocks.front(), into)) continue;
    const auto fetched = map_.cached_block(id_.pack, (*table)[id_of(blocks.front()).block]);
    if (!fetched) return;
    add(blocks.front(), *fetched, into);
  }
}

// Tries the files on this machine.
bool PackedMap::PackReader::read_file(const std::function<bool(const FileReader&)>& use) const {
  const std::string key = map_.key_of(id_.pack);
  if (const auto stored = map_.store_->file_of(key)) return use(FileReader(*stored));
  if (!map_.cache_) return false;
  return map_.cache_->read(key, use) ||
         (!with_interior_ && map_.cache_->read(map_.key_of(id_.pack, PackFile::border), use));
}

void PackedMap::PackReader::count_bytes_of_file(uint64_t bytes) const {
  BytesRead& count = bytes_read_by_thread();
  (map_.is_remote() ? count.from_cache : count.from_store) += bytes;
  if (!map_.is_remote()) store_reads_of_thread() += {1, bytes};
}

bool PackedMap::PackReader::read_whole_file(Pack& into) const {
  return read_file([&](const FileReader& file) {
    if (into.bytes.capacity() < size_bytes_) {  // The next pack should not move it again.
      into.bytes.clear();
      into.bytes.reserve(2 * size_bytes_);
    }
    into.bytes.resize(size_bytes_);
    if (!file.read_at(0, into.bytes) || !into.open(rect_, entry_)) return false;
    count_bytes_of_file(size_bytes_);
    return true;
  });
}

// Says whether a file on this machine has the bytes now.
Result<bool> PackedMap::PackReader::fetch(Pack& into) const {
  Store& store = *map_.store_;
  const std::string key = map_.key_of(id_.pack);
  TRY_ASSIGN(into.bytes,
             promised(with_interior_ ? store.get(key) : store.get_prefix(key, size_bytes_), key,
                      import_again));
  bytes_read_by_thread().from_store += into.bytes.size();
  ++bytes_read_by_thread().cache_misses;
  const Result<> opened = into.bytes.size() == size_bytes_
                              ? into.open(rect_, entry_)
                              : fail(Problem::damaged, "has the wrong size");
  if (!opened) return damaged_object(key, opened.error().message, import_again);
  return map_.put_in_cache(id_.pack, with_interior_, into);
}

// In a peak, every core wants the same packs at once. With `may_share`, one fetches for all, and
// the memory may keep a pack for which the disk has no room.
Result<> PackedMap::PackReader::read_whole(Pack& into, bool may_share) const {
  bool is_read = read_whole_file(into);
  std::optional<StoreWait> wait;
  if (!is_read && map_.is_remote()) wait.emplace();
  if (!is_read && may_share && memory_ != nullptr) {
    const auto fetch_for_all = [&]() -> Result<FetchedPack> {
      TRY_ASSIGN(const bool is_on_disk, fetch(into));
      is_read = true;
      return FetchedPack{is_on_disk ? "" : into.bytes};
    };
    TRY_ASSIGN(const auto fetched, memory_->get<FetchedPack>(id_.key(), fetch_for_all));
    if (!is_read) {
      into.bytes = fetched->bytes;
      bytes_read_by_thread().from_cache += into.bytes.size();
      is_read = into.bytes.empty() ? read_whole_file(into) : into.open(rect_, entry_).has_value();
    }
  }
  if (!is_read) TRY(fetch(into));
  map_.remember_table(id_.pack, with_interior_, into);
  return {};
}

std::optional<std::string> PackedMap::cached_block(size_t pack, const BlockPlace& place) const {
  auto bytes = range_cache().find({key_of(pack), place.offset, place.size_bytes});
  if (!bytes || checksum(*bytes) != place.checksum) return std::nullopt;
  bytes_read_by_thread().from_cache += bytes->size();
  return bytes;
}

bool PackedMap::put_in_cache(size_t pack, bool with_interior, const Pack& checked) const {
  if (!is_remote() || !cache_) return !is_remote();
  const std::string border = key_of(pack, PackFile::border);
  if (!cache_->put(with_interior ? key_of(pack) : border, checked.bytes)) return false;
  if (with_interior) cache_->remove(border);
  return true;
}

void PackedMap::remember_table(size_t pack, bool with_interior, const Pack& checked) const {
  if (memory_ == nullptr) return;
  constexpr uint64_t bytes_checked_per_microsecond = 2'000;
  memory_->put(BlockId{serial_, pack}.part(with_interior).key(), checked.table(),
               Duration(checked.bytes.size() / bytes_checked_per_microsecond));
}

Result<> PackedMap::read(const Rect& rect, Cells& cells) const {
  return read_regrouped(rect, {}, cells);
}

Result<> PackedMap::read_regrouped(const Rect& rect, const Reclass& reclass, Cells& cells) const {
  const PackGrid grid = manifest_.grid();
  thread_local Cells stored_cells;
  BlockDecoder decoder(as_stored(rect), is_transposed() ? stored_cells : cells, reclass);
  for (const size_t number : grid.touching(rect)) {
    const Rect part = as_stored(intersect(grid.rect_of(number), rect));
    if (const auto code = manifest_.packs[number].uniform) {
      if (!decoder.fill(*code, part)) return too_many_classes();
      continue;
    }
    TRY(PackReader(*this, number, file_for(number, rect) == PackFile::cells).read(part, decoder));
  }
  if (is_transposed()) transpose(stored_cells, cells);
  return {};
}

PackFile PackedMap::file_for(size_t pack, const Rect& rect) const {
  return needs_interior(stored_rect(pack), as_stored(rect)) ? PackFile::cells : PackFile::border;
}

Result<> PackedMap::fetch(size_t pack, PackFile file) const {
  Pack fetched;
  return PackReader(*this, pack, file == PackFile::cells).read_whole(fetched, /*may_share=*/false);
}

}  // namespace patchcensus

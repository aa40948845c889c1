// How a PackedMap finds a block's cells. It tries these in turn (journal/one-cache.md):
//
//     1. the blocks that this thread has just read
//     2. the process's memory, which holds the busiest blocks, decompressed
//     3. the packs that this thread has just read
//     4. that block alone from a file on this machine, if the memory has the pack's table
//     5. the process's memory again, which holds the blocks that a query has fetched ahead
//     6. the whole pack, from such a file or else from the store
//
// A stored pack has no checksum for each block. Its *table* has. That is made whenever the whole
// pack has been read and checked, and a bucket has it too (journal/cold-caches.md). Without a
// memory, as in `run`, 2, 4 and 5 are left out.
#include <algorithm>
#include <list>

#include "base/memo.h"
#include "base/store_wait.h"
#include "grid/transpose.h"
#include "packed/chores.h"
#include "packed/pack.h"
#include "packed/packed_map.h"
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

// Reading this much in vain is quicker than another request.
constexpr uint32_t widest_gap_bytes = 96 << 10;

// A whole pack costs about as much as a few reads of its blocks.
constexpr uint32_t misses_before_a_pack_is_fetched = 2;

// A block of an open map, or one of these two parts of a pack.
struct BlockId {
  static constexpr uint64_t whole_pack = UINT64_MAX;
  static constexpr uint64_t border = UINT64_MAX - 1;

  uint64_t map = 0;  // Its serial number.
  uint64_t pack = 0;
  uint64_t block = 0;

  [[nodiscard]] BlockId part(bool with_interior) const {
    return {map, pack, with_interior ? whole_pack : border};
  }
  [[nodiscard]] std::string_view key() const {
    return {reinterpret_cast<const char*>(this), sizeof *this};
  }
  bool operator==(const BlockId&) const = default;
};

struct HeldPack {
  BlockId id;
  Rect rect;
  Pack pack;
};

// A block is read again for the margins of the tiles around it. So a thread keeps the last block
// that it has read in each place of a pack. Blocks of noise would take 30 MB, so they share one
// more place.
constexpr size_t most_runs_kept = block_side * block_side / 3;
constexpr size_t blocks_of_a_pack = (pack_side / block_side) * (pack_side / block_side);
struct RecentBlock {
  BlockId id;
  std::string bytes;
  BlockRuns runs;
};

struct HotBlock {
  BlockRuns runs;
  uint64_t stored_bytes = 0;
};

struct FetchedBlock {
  std::string bytes;
};

// Its bytes are empty if the disk had room for them.
struct FetchedPack {
  std::string bytes;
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
  Result<bool> fetch_blocks(std::vector<size_t> blocks) const;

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
  [[nodiscard]] Result<PackTable> fetch_table() const;
  void fetch_range(const PackTable& table, std::span<const size_t> blocks) const;
  void fetch_later_if_busy() const;

  const PackedMap& map_;
  Memo* memory_;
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
  if (!hot) return false;
  bytes_read_by_thread().from_cache += hot->stored_bytes;
  is_sound_ &= into.add(hot->runs, block);
  return true;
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
  for (; !blocks.empty(); blocks = blocks.subspan(1)) {
    if (add_if_in_memory(blocks.front(), into)) continue;
    const auto fetched = memory_->find<FetchedBlock>(id_of(blocks.front()).key());
    if (!fetched) return;
    add(blocks.front(), fetched->bytes, into);
  }
}

// Puts them in the memory. False if the whole pack should be read instead. A block that does not
// arrive is left for the task to miss, which then reads the whole pack and meets any error.
Result<bool> PackedMap::PackReader::fetch_blocks(std::vector<size_t> blocks) const {
  if (memory_ == nullptr || map_.lacks_tables_ || !gets_a_table(entry_) ||
      2 * blocks.size() > blocks_of_a_pack)
    return false;
  std::erase_if(blocks, [&](size_t block) {
    const BlockId id{id_.map, id_.pack, block};
    return memory_->find<FetchedBlock>(id.key()) != nullptr;
  });
  if (blocks.empty()) return true;
  const auto found = memory_->get<PackTable>(id_.part(/*with_interior=*/true).key(),
                                             [&] { return fetch_table(); });
  if (!found && found.error().problem == Problem::unavailable) return fail(found.error());
  if (!found) return false;

  const PackTable& table = **found;
  std::ranges::sort(blocks, {}, [&](size_t block) { return table[block].offset; });
  std::vector<std::span<const size_t>> ranges;
  for (auto first = blocks.begin(); first != blocks.end(); first += std::ssize(ranges.back())) {
    const auto last = std::adjacent_find(first, blocks.end(), [&](size_t a, size_t b) {
      return table[b].offset > table[a].offset + table[a].size_bytes + widest_gap_bytes;
    });
    ranges.emplace_back(first, last == blocks.end() ? last : last + 1);
  }
  read_side_by_side(ranges.size(), [&](size_t i) { fetch_range(table, ranges[i]); });
  ++bytes_read_by_thread().cache_misses;
  fetch_later_if_busy();
  return true;
}

Result<PackTable> PackedMap::PackReader::fetch_table() const {
  const auto bytes = map_.store_->get(map_.key_of(id_.pack) + table_ending);
  if (!bytes && bytes.error().problem == Problem::not_found) map_.lacks_tables_ = true;
  if (!bytes) return fail(bytes.error());
  bytes_read_by_thread().from_store += bytes->size();
  return decode_table(*bytes, rect_, entry_);
}

// Requires: the blocks are in the order of their offsets.
void PackedMap::PackReader::fetch_range(const PackTable& table,
                                        std::span<const size_t> blocks) const {
  // What a read takes the processor. By its wait, these would push all else out of the memory.
  constexpr Duration time_to_fetch(500);
  const uint64_t begin = table[blocks.front()].offset;
  const uint64_t size_bytes = table[blocks.back()].offset + table[blocks.back()].size_bytes - begin;
  const auto range = map_.store_->get_range(map_.key_of(id_.pack), begin, size_bytes);
  if (!range || range->size() != size_bytes) return;
  bytes_read_by_thread().from_store += size_bytes;
  for (const size_t block : blocks) {
    const FetchedBlock fetched{range->substr(table[block].offset - begin, table[block].size_bytes)};
    if (checksum(fetched.bytes) != table[block].checksum) continue;
    memory_->put(BlockId{id_.map, id_.pack, block}.key(), fetched, time_to_fetch);
  }
}

void PackedMap::PackReader::fetch_later_if_busy() const {
  const std::string key = map_.key_of(id_.pack);
  if (!map_.chores_ || memory_->count_asking(key) < misses_before_a_pack_is_fetched) return;
  const auto work = [weak = map_.weak_from_this(), pack = id_.pack] {
    const auto map = weak.lock();
    if (map && map->would_keep(pack, PackFile::cells))
      std::ignore = map->add_to_cache(pack, PackFile::cells);
  };
  map_.chores_->add({key, work}, Chores::fetch);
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
  if (!map_.is_remote() || !map_.cache_) return !map_.is_remote();
  const std::string border = map_.key_of(id_.pack, PackFile::border);
  if (!map_.cache_->put(with_interior_ ? key : border, into.bytes)) return false;
  if (with_interior_) map_.cache_->remove(border);
  return true;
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
  if (memory_ != nullptr) {
    constexpr uint64_t bytes_checked_per_microsecond = 2'000;
    memory_->put(id_.key(), into.table(), Duration(size_bytes_ / bytes_checked_per_microsecond));
  }
  return {};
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

Result<> PackedMap::fetch_parts(size_t pack, std::span<const Rect> parts) const {
  std::set<size_t> blocks;
  bool with_interior = false;
  for (const Rect& part : parts) {
    with_interior |= file_for(pack, part) == PackFile::cells;
    for (const Rect& block : blocks_of(as_stored(part))) {
      blocks.insert(number_of_block(stored_rect(pack), block));
    }
  }
  const PackReader reader(*this, pack, with_interior);
  TRY_ASSIGN(const bool is_fetched, reader.fetch_blocks({blocks.begin(), blocks.end()}));
  Pack whole;
  return is_fetched ? Result<>() : reader.read_whole(whole, /*may_share=*/true);
}

}  // namespace patchcensus

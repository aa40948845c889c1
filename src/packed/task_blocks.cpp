#include "packed/task_blocks.h"

#include <algorithm>
#include <set>

#include "base/memo.h"
#include "base/store_wait.h"
#include "packed/chores.h"
#include "store/round_of_reads.h"

namespace patchcensus {
namespace {

// A whole pack costs about as much as a few reads of its blocks.
constexpr uint32_t misses_before_a_pack_is_fetched = 2;

// Cities take less. Packs of noise would fill the memory.
constexpr uint64_t most_bytes_of_a_whole_pack = 4 << 20;

// No meter counts the bytes of a round.
constexpr uint64_t most_bytes_of_a_round = 64 << 20;

constexpr Duration time_of_a_round_trip = std::chrono::milliseconds(50);

thread_local TaskBlocks* blocks_of_thread = nullptr;

}  // namespace

class TaskBlocks::Fetch {
 public:
  Fetch(TaskBlocks& task, Store& store) : task_(task), store_(store) {}

  void add(const WantedPack& wanted);
  void fetch_tables();
  void fetch_cells();

 private:
  struct Need {
    const PackedMap& map;
    BlockId id;                  // Of the whole pack.
    bool with_interior = false;  // If it is read whole.
    bool is_by_blocks = false;
    bool has_missed = false;
    std::vector<size_t> blocks;
    Memo::Shared<PackTable> table;

    [[nodiscard]] const PackEntry& entry() const { return map.manifest_.packs[id.pack]; }
    [[nodiscard]] Rect rect() const { return map.stored_rect(id.pack); }
    [[nodiscard]] BlockId id_of(size_t block) const { return {id.map, id.pack, block}; }
  };

  // Of one block, or of a whole pack or its border.
  struct Read {
    const Need* need = nullptr;
    size_t block = BlockId::whole_pack;
    StoreRange range;
  };

  bool take_from_whole_pack(const Need& need);
  bool take_cached(const Need& need, size_t block);
  void plan_reads(Need& need, std::vector<Read>& reads);
  void read_together(std::span<const Read> reads);
  bool has_arrived(const Need& need, const Result<std::string>& outcome);
  void take_pack(const Need& need, const std::string& bytes);
  void keep_from(const Need& need, const Pack& pack);
  static void fetch_later_if_busy(const Need& need);

  TaskBlocks& task_;
  Store& store_;
  std::vector<Need> needs_;
  std::optional<StoreWait> wait_;  // From the first read to the last.
};

void TaskBlocks::Fetch::add(const WantedPack& wanted) {
  const PackedMap& map = *wanted.map;
  Need need{map, {map.serial_, wanted.pack, BlockId::whole_pack}};
  std::set<size_t> blocks;
  for (const Rect& part : wanted.parts) {
    need.with_interior |= map.file_for(wanted.pack, part) == PackFile::cells;
    for (const Rect& block : blocks_of(map.as_stored(part))) {
      blocks.insert(number_of_block(need.rect(), block));
    }
  }
  need.blocks.assign(blocks.begin(), blocks.end());
  std::erase_if(need.blocks,
                [&](size_t block) { return task_.find(need.id_of(block)) != nullptr; });
  if (need.blocks.empty() || take_from_whole_pack(need)) return;
  need.is_by_blocks = !map.lacks_tables_ && gets_a_table(need.entry()) &&
                      2 * need.blocks.size() <= blocks_of_a_pack;
  if (need.is_by_blocks && map.memory_ != nullptr)
    need.table = map.memory_->find<PackTable>(need.id.key());
  needs_.push_back(std::move(need));
}

bool TaskBlocks::Fetch::take_from_whole_pack(const Need& need) {
  Memo* const memory = need.map.memory_;
  if (memory == nullptr) return false;
  const auto fetched = memory->find<FetchedPack>(need.id.part(need.with_interior).key());
  if (!fetched || fetched->bytes.empty()) return false;
  Pack pack;
  pack.bytes = fetched->bytes;
  if (!pack.open(need.rect(), need.entry())) return false;
  bytes_read_by_thread().from_cache += pack.bytes.size();
  keep_from(need, pack);
  return true;
}

void TaskBlocks::Fetch::fetch_tables() {
  std::vector<Need*> askers;
  std::vector<StoreRange> ranges;
  for (Need& need : needs_) {
    if (!need.is_by_blocks || need.table) continue;
    askers.push_back(&need);
    ranges.push_back({need.map.key_of(need.id.pack) + table_ending});
  }
  if (ranges.empty()) return;
  wait_.emplace();
  const auto decoded = [&](size_t i, std::string_view bytes) {
    return decode_table(bytes, askers[i]->rect(), askers[i]->entry());
  };
  const RoundOfReads round([&] {  // The memory holds them decoded.
    return read_through(
        {.disk = askers.front()->map.cache()}, store_, ranges,
        [&](size_t i, std::string_view bytes) { return decoded(i, bytes).has_value(); });
  });
  for (size_t i = 0; i < askers.size(); ++i) {
    Need& need = *askers[i];
    if (!round[i] && round[i].error().problem == Problem::not_found) need.map.lacks_tables_ = true;
    if (!has_arrived(need, round[i])) continue;
    auto table = decoded(i, *round[i]);
    if (!table) continue;
    if (need.map.memory_ != nullptr)
      need.map.memory_->put(need.id.key(), *table, time_of_a_round_trip);
    need.table = std::make_shared<const PackTable>(std::move(*table));
  }
}

void TaskBlocks::Fetch::fetch_cells() {
  std::vector<Read> reads;
  for (Need& need : needs_) {
    if (task_.check_answered(need.id)) plan_reads(need, reads);
  }
  for (std::span<const Read> left = reads; !left.empty();) {
    size_t count = 0;
    for (uint64_t bytes = 0; count < left.size() && bytes < most_bytes_of_a_round; ++count) {
      const Read& read = left[count];
      bytes += std::min<uint64_t>(read.range.size_bytes, read.need->entry().size_bytes);
    }
    read_together(left.first(count));
    left = left.subspan(count);
  }
  for (const Need& need : needs_) {
    if (need.has_missed && need.table && task_.check_answered(need.id)) fetch_later_if_busy(need);
  }
}

bool TaskBlocks::Fetch::take_cached(const Need& need, size_t block) {
  const auto bytes = need.map.cached_block(need.id.pack, (*need.table)[block]);
  if (bytes) task_.keep(need.id_of(block), *bytes);
  return bytes.has_value();
}

void TaskBlocks::Fetch::plan_reads(Need& need, std::vector<Read>& reads) {
  const PackEntry& entry = need.entry();
  if (need.table)
    std::erase_if(need.blocks, [&](size_t block) { return take_cached(need, block); });
  if (need.blocks.empty() || (!need.table && entry.size_bytes > most_bytes_of_a_whole_pack)) return;
  need.has_missed = true;
  ++bytes_read_by_thread().cache_misses;
  const std::string key = need.map.key_of(need.id.pack);
  if (!need.table) {
    reads.push_back(
        {.need = &need, .range = {key, 0, need.with_interior ? UINT64_MAX : entry.border_bytes}});
    return;
  }
  for (const size_t block : need.blocks) {
    const BlockPlace& place = (*need.table)[block];
    reads.push_back({&need, block, {key, place.offset, place.size_bytes}});
  }
}

// A whole pack is cached as a file, and not as a range.
void TaskBlocks::Fetch::read_together(std::span<const Read> reads) {
  std::vector<StoreRange> ranges;
  for (const Read& read : reads) ranges.push_back(read.range);
  const auto is_sound = [&](size_t i, std::string_view bytes) {
    const auto& [need, block, range] = reads[i];
    if (block != BlockId::whole_pack) return checksum(bytes) == (*need->table)[block].checksum;
    return !range.is_whole() || bytes.size() == need->entry().size_bytes;
  };
  if (!wait_) wait_.emplace();
  const RoundOfReads round([&] { return read_through({}, store_, ranges, is_sound); });
  for (size_t i = 0; i < reads.size(); ++i) {
    const auto& [need, block, range] = reads[i];
    if (!has_arrived(*need, round[i])) continue;
    if (block == BlockId::whole_pack) {
      take_pack(*need, *round[i]);
    } else {
      task_.keep(need->id_of(block), *round[i]);
      need->map.range_cache().keep(range, *round[i]);
    }
  }
}

bool TaskBlocks::Fetch::has_arrived(const Need& need, const Result<std::string>& outcome) {
  if (outcome) bytes_read_by_thread().from_store += outcome->size();
  if (!outcome && outcome.error().problem == Problem::unavailable)
    task_.outages_.emplace(need.id, outcome.error());
  return outcome.has_value();
}

void TaskBlocks::Fetch::take_pack(const Need& need, const std::string& bytes) {
  Pack pack;
  pack.bytes = bytes;
  if (!pack.open(need.rect(), need.entry())) return;
  keep_from(need, pack);
  const bool is_on_disk = need.map.put_in_cache(need.id.pack, need.with_interior, pack);
  Memo* const memory = need.map.memory_;
  if (memory == nullptr) return;
  const BlockId id = need.id.part(need.with_interior);
  need.map.remember_table(need.id.pack, need.with_interior, pack);
  if (!is_on_disk) memory->put(id.key(), FetchedPack{std::move(pack.bytes)}, time_of_a_round_trip);
}

void TaskBlocks::Fetch::keep_from(const Need& need, const Pack& pack) {
  for (const size_t block : need.blocks) task_.keep(need.id_of(block), pack.block(block));
}

void TaskBlocks::Fetch::fetch_later_if_busy(const Need& need) {
  const PackedMap& of = need.map;
  if (!of.chores_ || of.memory_ == nullptr) return;
  const std::string key = of.key_of(need.id.pack);
  if (of.memory_->count_asking(key) < misses_before_a_pack_is_fetched) return;
  const auto work = [weak = of.weak_from_this(), pack = need.id.pack] {
    const auto map = weak.lock();
    if (map && map->would_keep(pack, PackFile::cells))
      std::ignore = map->add_to_cache(pack, PackFile::cells);
  };
  of.chores_->add({key, work}, Chores::fetch);
}

TaskBlocks::TaskBlocks(uint64_t room_bytes)
    : room_bytes_(room_bytes), outer_(std::exchange(blocks_of_thread, this)) {}

TaskBlocks::~TaskBlocks() {
  blocks_of_thread = outer_;
}

TaskBlocks* TaskBlocks::of_this_thread() {
  return blocks_of_thread;
}

void TaskBlocks::fetch(Store& store, std::span<const WantedPack> packs) {
  Fetch fetch(*this, store);
  for (const WantedPack& wanted : packs) fetch.add(wanted);
  fetch.fetch_tables();
  fetch.fetch_cells();
}

const std::string* TaskBlocks::find(const BlockId& block) const {
  const auto found = blocks_.find(block);
  return found == blocks_.end() ? nullptr : &found->second;
}

Result<> TaskBlocks::check_answered(const BlockId& pack) const {
  const auto found = outages_.find(pack.part(/*with_interior=*/true));
  return found == outages_.end() ? Result<>() : fail(found->second);
}

void TaskBlocks::keep(const BlockId& block, std::string_view bytes) {
  if (held_bytes_ + bytes.size() <= room_bytes_ && blocks_.emplace(block, bytes).second)
    held_bytes_ += bytes.size();
}

}  // namespace patchcensus

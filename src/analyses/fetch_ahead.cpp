#include "analyses/fetch_ahead.h"

#include "base/side_by_side.h"

namespace patchcensus {
namespace {

// Under a larger rectangle, a few scattered plots may need hardly any of the packs.
constexpr size_t most_packs_of_a_map = 4;

// Cities take less. Packs of noise would fill the memory.
constexpr uint64_t most_bytes_of_a_pack = 4 << 20;

struct Missing {
  std::shared_ptr<const PackedMap> map;
  size_t pack = 0;
  BytesRead read;
};

void add_missing(const std::shared_ptr<const PackedMap>& map, const Rect& rect,
                 std::vector<Missing>& missing) {
  const Rect within = intersect(rect, map->info().rect());
  if (within.empty() || within.cell_count() > most_packs_of_a_map * pack_side * pack_side) return;
  const std::vector<size_t> packs = map->manifest().grid().touching(within);
  if (packs.size() > most_packs_of_a_map) return;
  for (const size_t pack : packs) {
    const bool is_small = map->manifest().packs[pack].size_bytes <= most_bytes_of_a_pack;
    if (is_small && !map->has_cached(pack, map->file_for(pack, within))) {
      missing.push_back({map, pack});
    }
  }
}

}  // namespace

void fetch_ahead(Workloads& workloads, const Order& order, const Rect& rect) {
  const Store& store = workloads.store();
  if (order.form == OrderForm::job || store.puts_at_once() == 1 || !store.is_remote()) return;
  const std::vector<std::string> folders = folders_of_pass(order);
  std::vector<std::string> closed;
  std::ranges::copy_if(folders, std::back_inserter(closed),
                       [&](const std::string& folder) { return !workloads.find_map(folder); });
  // One goes first, since the others may then reuse what PROJ has said of it.
  if (!closed.empty() && !workloads.open_map(closed.front())) return;
  side_by_side(closed.size(), [&](size_t i) { std::ignore = workloads.open_map(closed[i]); });
  if (!workloads.cache().files) return;

  std::vector<Missing> missing;
  for (const std::string& folder : folders) {
    if (const auto map = workloads.find_map(folder)) add_missing(map, rect, missing);
  }
  side_by_side(missing.size(), [&](size_t i) {
    auto& [map, pack, read] = missing[i];
    std::swap(read, bytes_read_by_thread());
    std::ignore = map->fetch(pack, map->file_for(pack, rect), /*is_for_a_task=*/true);
    std::swap(read, bytes_read_by_thread());
  });
  for (const Missing& each : missing) {
    bytes_read_by_thread().from_store += each.read.from_store;
    bytes_read_by_thread().cache_misses += each.read.cache_misses;
  }
}

}  // namespace patchcensus

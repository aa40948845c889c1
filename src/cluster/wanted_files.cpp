#include "cluster/wanted_files.h"

#include <algorithm>

#include "analyses/census/census_workload.h"
#include "analyses/even_shards.h"
#include "cluster/keepers.h"
#include "cluster/pools.h"
#include "grid/margin.h"
#include "label/cores.h"
#include "packed/pack.h"

namespace patchcensus {
namespace {

constexpr int least_maps_of_a_series = 3;  // As in LiveMaps::is_cut_by_cost.

bool is_in_series(const PackedMap& map, const LiveMaps& live) {
  return std::ranges::count(live.newest, map.info().rect(), &NewMap::rect) >=
         least_maps_of_a_series;
}

// Fitted to the synthetic country. It is within 15% for Ecuador and Rhode Island too.
uint64_t likely_bytes_of_fold(const PackEntry& pack) {
  const uint64_t patches = std::min<uint64_t>(pack.estimated_patches, 250'000);
  return patches * (300'000 + patches) / 3'750;
}

double likely_bytes(const Manifest& map, const Rect& rect) {
  uint64_t bytes = 0;
  for (const size_t pack : map.grid().touching(rect)) {
    bytes += map.packs[pack].size_bytes + likely_bytes_of_fold(map.packs[pack]);
  }
  return static_cast<double>(bytes);
}

bool has_all(const WantedFiles::Contents& cached, const PackedMap& map, const Rect& rect,
             PackFile kind) {
  return std::ranges::all_of(map.manifest().grid().touching(rect), [&](size_t pack) {
    return !map.needs_cached(pack, kind) || cached.contains(checksum(map.key_of(pack, kind)));
  });
}

}  // namespace

std::vector<std::string> new_maps_to_load(const Assignment& assignment, bool is_cache_shared) {
  const Shape grain = grain_of_shards({.grain_side = assignment.grain_side});
  std::vector<std::string> folders;
  for (const NewMap& map : assignment.maps.newest) {
    const WorkArea work_area = even_work_area(map.rect, grain, {});
    const auto may_own = [&](uint32_t pool) {
      return may_own_a_shard(pool, assignment.share.pools, work_area);
    };
    if (is_cache_shared || std::ranges::any_of(assignment.share.seats, may_own)) {
      folders.push_back(map.folder);
    }
  }
  return folders;
}

// A shared cache needs only one copy, but of every pool's shards.
WantedFiles::WantedFiles(std::vector<Map> maps, const Assignment& assignment,
                         const std::string& worker, bool is_cache_shared)
    : maps_(std::move(maps)), pools_(assignment.share.pools) {
  cut_into_shards(assignment, is_cache_shared);
  const std::set<uint32_t> own_pools = assignment.share.own_pools();
  even_out_series(assignment, worker);
  const Partner self{.name = worker, .seats = static_cast<uint32_t>(assignment.share.seats.size())};
  for (uint32_t map = 0; map < maps_.size(); ++map) {
    // Any member may pull a job's leaf, so each should have it. Queries go where the copies are.
    const RankedMap& rank = maps_[map].rank;
    const uint32_t copies =
        rank.is_idle ? 1
        : is_in_series(*maps_[map].packed, assignment.maps) && !rank.has_had_jobs
            ? 2
            : MapWarmth::all_copies;
    most_copies_.push_back(is_cache_shared ? MapWarmth::all_copies : copies);
    for (const Part& shard : all_shards_[map]) {
      const bool is_member = own_pools.contains(shard.pool);
      const uint32_t copy = std::ranges::count_if(assignment.partners, [&](const Partner& other) {
        return is_member && other.pool == shard.pool &&
               rank_of_member(other, shard.shard) < rank_of_member(self, shard.shard);
      });
      if (is_cache_shared) {
        shards_.push_back({map, shard.branch.rect, 0, is_member && copy == 0, shard.shard});
      } else if (is_member && copy < copies) {
        shards_.push_back({map, shard.branch.rect, copy, true, shard.shard});
      }
    }
  }
  std::ranges::stable_sort(shards_, {}, &Shard::copy);
  list_files(assignment.maps);
}

void WantedFiles::list_files(const LiveMaps& live) {
  // While no map is in use, all are alike.
  const auto tier_of = [&](const Shard& shard) {
    return std::pair(shard.copy,
                     shard.copy == 0 && maps_[shard.map].rank.is_used != maps_[0].rank.is_used);
  };
  Packs own_packs;
  std::set<std::pair<uint64_t, bool>> listed;
  // Neighbouring shards share margins, and shards that are cut finely share packs.
  const auto drop_repeats = [&] {
    const auto is_repeat = [&](const WantedFile& file) {
      return !listed.emplace(file.key, file.is_ours).second;
    };
    files_.erase(std::remove_if(files_.begin() + std::ssize(listed), files_.end(), is_repeat),
                 files_.end());
  };
  for (auto first = shards_.begin(); first != shards_.end();) {
    const std::span tier(first, std::ranges::upper_bound(shards_, tier_of(*first), {}, tier_of));
    for (const Shard& shard : tier) {
      for (const size_t pack : maps_[shard.map].packed->manifest().grid().touching(shard.rect)) {
        own_packs.emplace(shard.map, pack);
      }
    }
    add_all_of(tier, own_packs);
    drop_repeats();
    if (tier_of(*first) == std::pair(0U, false)) first_spare_ = files_.size();
    first += std::ssize(tier);
    if (tier.front().copy > 0 || (first != shards_.end() && first->copy == 0)) continue;
    for (const Shard& shard : std::span(shards_.begin(), first)) {
      if (is_in_series(*maps_[shard.map].packed, live) && !maps_[shard.map].rank.is_idle)
        add_margin(shard, own_packs, /*whole_packs=*/true);
    }
  }
  for (const Shard& shard : shards_) {
    if (maps_[shard.map].rank.has_had_jobs && maps_[shard.map].packed->wants_chips())
      add(shard, shard.rect, PackFile::chips);
  }
  drop_repeats();
}

// Most maps have the same shards as the one before them.
void WantedFiles::cut_into_shards(const Assignment& assignment, bool is_cache_shared) {
  std::optional<Rect> last_even_map;
  for (const auto& [map, rank] : maps_) {
    const PlanSettings settings{
        .pools = assignment.share.pools,
        .grain_side = assignment.grain_side,
        .cuts_by_cost = assignment.maps.is_cut_by_cost(map->folder(), assignment.share.pools)};
    const WorkArea work_area = census_work_area(map, map->info().rect(), settings);
    const auto even_map =
        work_area.even_cost_of_a_cell > 0 ? std::optional(work_area.map) : std::nullopt;
    if (std::exchange(last_even_map, even_map) == even_map && even_map) {
      all_shards_.push_back(all_shards_.back());
      continue;
    }
    const Plan plan(work_area, settings);
    std::vector<Part>& shards = all_shards_.emplace_back();
    for (uint32_t pool = 0; pool < settings.pools; ++pool) {
      // Nobody asks who else has a shard of so large a map.
      const bool is_planet = map->manifest().packs.size() >= least_packs_of_a_planet;
      if (is_planet && !is_cache_shared && std::ranges::count(assignment.share.seats, pool) == 0)
        continue;
      for (const Rect& rect : plan.shards_of(pool)) shards.push_back(plan.leaf_for(rect));
    }
  }
}

// Each series is weighed by its oldest map, so nothing moves while further years come.
void WantedFiles::even_out_series(const Assignment& assignment, const std::string& worker) {
  std::vector<Partner> members = assignment.partners;
  for (const uint32_t pool : assignment.share.own_pools()) {
    members.push_back({pool, worker, "", static_cast<uint32_t>(assignment.share.seats.size())});
  }
  std::set<uint32_t> known_pools;
  for (const Partner& member : members) known_pools.insert(member.pool);
  if (known_pools.size() < pools_) return;
  const std::vector<NewMap>& newest = assignment.maps.newest;
  for (auto each = newest.begin(); each != newest.end(); ++each) {
    if (std::ranges::count(each, newest.end(), each->rect, &NewMap::rect) > 1) continue;
    const auto map =
        std::ranges::find(maps_, each->folder, [](const Map& any) { return any.rank.folder; });
    if (map == maps_.end() || !is_in_series(*map->packed, assignment.maps) ||
        !has_few_shards(map - maps_.begin()))
      continue;
    std::vector<Part> shards = all_shards_[map - maps_.begin()];
    for (Part& shard : shards)
      shard.cost = likely_bytes(map->packed->manifest(), shard.branch.rect);
    keepers_.merge(choose_keepers(shards, members, pools_));
  }
}

// Then a MapWarmth has a bit for each.
bool WantedFiles::has_few_shards(size_t map) const {
  return all_shards_[map].size() <= 64 &&
         maps_[map].packed->manifest().packs.size() < least_packs_of_a_planet;
}

uint64_t WantedFiles::rank_of_member(const Partner& member, uint32_t shard) const {
  const auto keeper = keepers_.find(shard);
  if (keeper != keepers_.end() && keeper->second == member.name) return 0;
  return keepers_rank(member.name, member.seats, pools_, shard);
}

// The margins of a further copy can wait until somebody uses the map.
void WantedFiles::add_all_of(std::span<const Shard> shards, const Packs& own_packs) {
  for (const Shard& shard : shards) add(shard, shard.rect, PackFile::cells);
  // For its bytes, a city's fold saves a third of what others do. A series has those last.
  std::vector<WantedFile> cities;
  for (const Shard& shard : shards) {
    const auto before = std::ssize(files_);
    add(shard, shard.rect, PackFile::index);
    if (!keepers_.contains(shard.number)) continue;
    const auto first_city =
        std::stable_partition(files_.begin() + before, files_.end(), [&](const WantedFile& file) {
          return likely_bytes_of_fold(map_of(file).manifest().packs[file.pack]) < 10'000'000;
        });
    cities.insert(cities.end(), first_city, files_.end());
    files_.erase(first_city, files_.end());
  }
  files_.insert(files_.end(), cities.begin(), cities.end());
  for (const Shard& shard : shards) {
    if (shard.copy == 0 || maps_[shard.map].rank.is_used)
      add_margin(shard, own_packs, /*whole_packs=*/false);
  }
}

void WantedFiles::add(const Shard& shard, const Rect& rect, PackFile kind) {
  const PackedMap& map = *maps_[shard.map].packed;
  for (const size_t pack : map.manifest().grid().touching(rect)) {
    if (!map.needs_cached(pack, kind)) continue;
    // Shards that are cut finely share a pack. None of them can use its fold, so one is enough.
    const Rect whole = map.manifest().grid().rect_of(pack);
    if (kind == PackFile::index && !rect.contains({whole.col, whole.row, 1, 1})) continue;
    files_.push_back({shard.map, static_cast<uint32_t>(pack), kind, shard.copy, shard.is_ours,
                      checksum(map.key_of(pack, kind))});
  }
}

void WantedFiles::add_margin(const Shard& shard, const Packs& own_packs, bool whole_packs) {
  const PackedMap& map = *maps_[shard.map].packed;
  const PackGrid grid = map.manifest().grid();
  const Frame frame{
      .bounds = map.info().rect(), .edge_depth = max_edge_depth, .wraps = map.info().wraps};
  for (const MarginPart& near : parts_with_margin(shard.rect, frame)) {
    for (const size_t pack : grid.touching(near.rect)) {
      if (own_packs.contains({shard.map, pack})) continue;
      const Rect whole = grid.rect_of(pack);
      const bool is_deep = needs_interior(whole, intersect(whole, near.rect));
      add(shard, whole, is_deep || whole_packs ? PackFile::cells : PackFile::border);
    }
  }
}

std::vector<std::string> WantedFiles::keys() const {
  std::vector<std::string> keys;
  keys.reserve(files_.size());
  for (const WantedFile& file : files_) keys.push_back(map_of(file).key_of(file.pack, file.kind));
  return keys;
}

std::optional<uint32_t> WantedFiles::copy_at(const std::string& map_folder,
                                             const Rect& rect) const {
  const auto shard = std::ranges::find_if(shards_, [&](const Shard& each) {
    return each.rect.contains({rect.col, rect.row, 1, 1}) &&
           maps_[each.map].rank.folder == map_folder;
  });
  return shard == shards_.end() ? std::nullopt : std::optional(shard->copy);
}

bool WantedFiles::is_among(const Contents& cached, const WantedFile& file) const {
  return cached.contains(file.key) || (file.kind == PackFile::border &&
                                       cached.contains(checksum(map_of(file).key_of(file.pack))));
}

std::vector<MapWarmth> WantedFiles::count(const Contents& cached) const {
  std::vector<MapWarmth> counts;
  counts.reserve(maps_.size());
  for (const auto& [map, rank] : maps_) {
    const std::vector<Part>& shards = all_shards_[counts.size()];
    MapWarmth& warmth =
        counts.emplace_back(MapWarmth{checksum(map->folder()), map->stored_packs()});
    warmth.whole_copies = most_copies_[counts.size() - 1];
    if (!has_few_shards(counts.size() - 1)) continue;
    for (const Part& shard : shards) {
      if (!has_all(cached, *map, shard.branch.rect, PackFile::cells)) continue;
      warmth.shards_with_cells |= MapWarmth::bit_of(shard.shard);
      if (!has_all(cached, *map, shard.branch.rect, PackFile::index)) continue;
      warmth.shards_with_indexes |= MapWarmth::bit_of(shard.shard);
    }
  }
  for (const Shard& shard : shards_) {
    uint32_t& copies = counts[shard.map].whole_copies;
    if (shard.is_ours && shard.copy < copies &&
        !has_all(cached, *maps_[shard.map].packed, shard.rect, PackFile::cells))
      copies = shard.copy;
  }
  for (const WantedFile& file : files_) {
    if (!file.is_ours || file.kind != PackFile::index) continue;
    MapWarmth& warmth = counts[file.map];
    if (is_among(cached, file)) {
      ++(file.copy == 0 ? warmth.first_indexes : warmth.further_indexes);
    } else {
      warmth.whole_copies = std::min(warmth.whole_copies, file.copy);
    }
  }
  // Others cannot tell which copy of an evened series is ours, so they must go by the bits.
  for (const Shard& shard : shards_) {
    if (!keepers_.contains(shard.number)) continue;
    MapWarmth& warmth = counts[shard.map];
    if (warmth.whole_copies != MapWarmth::all_copies) warmth.whole_copies = 0;
    if (shard.copy == 0) warmth.first_copies |= MapWarmth::bit_of(shard.number);
  }
  return counts;
}

}  // namespace patchcensus

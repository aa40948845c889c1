#include "cluster/wanted_files.h"

#include <algorithm>

#include "analyses/census/census_workload.h"
#include "analyses/even_shards.h"
#include "grid/margin.h"
#include "label/cores.h"
#include "packed/pack.h"

namespace patchcensus {
namespace {

uint32_t copy_kept_by(const std::string& worker, const std::vector<Partner>& partners,
                      const Part& shard) {
  return std::ranges::count_if(partners, [&](const Partner& partner) {
    return partner.pool == shard.pool &&
           rank_of(partner.name, shard.shard) < rank_of(worker, shard.shard);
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

WantedFiles::WantedFiles(std::vector<std::shared_ptr<const PackedMap>> maps, size_t maps_in_use,
                         const Assignment& assignment, const std::string& worker,
                         bool is_cache_shared)
    : maps_(std::move(maps)), maps_in_use_(is_cache_shared ? maps_.size() : maps_in_use) {
  for (uint32_t map = 0; map < maps_.size(); ++map) {
    find_shards(map, assignment, worker, is_cache_shared);
  }
  std::erase_if(shards_,
                [&](const Shard& each) { return each.map >= maps_in_use_ && each.copy > 0; });
  std::ranges::stable_sort(shards_, {}, &Shard::copy);
  std::set<std::pair<uint32_t, size_t>> own_packs;
  for (const Shard& shard : shards_) {
    for (const size_t pack : maps_[shard.map]->manifest().grid().touching(shard.rect)) {
      own_packs.emplace(shard.map, pack);
    }
  }

  const auto later = std::ranges::lower_bound(shards_, 1U, {}, &Shard::copy);
  const std::span<const Shard> first_copies(shards_.begin(), later);
  for (const Shard& shard : first_copies) add(shard, shard.rect, PackFile::cells);
  for (const Shard& shard : first_copies) add(shard, shard.rect, PackFile::index);
  for (const Shard& shard : first_copies) add_margin(shard, own_packs);
  for (const Shard& shard : first_copies) {
    if (maps_[shard.map]->wants_chips()) add(shard, shard.rect, PackFile::chips);
  }
  for (const Shard& shard : std::span(later, shards_.end())) {
    add(shard, shard.rect, PackFile::cells);
    add(shard, shard.rect, PackFile::index);
    add_margin(shard, own_packs);
  }
  for (const Shard& shard : shards_) {
    if (maps_[shard.map]->wants_chips()) add(shard, shard.rect, PackFile::chips);
  }

  // Neighbouring shards share margins, and shards that are cut finely share packs.
  std::set<std::tuple<uint32_t, uint32_t, PackFile, bool>> listed;
  std::erase_if(files_, [&](const WantedFile& file) {
    return !listed.emplace(file.map, file.pack, file.kind, file.is_ours).second;
  });
}

// A shared cache needs only one copy, but of every pool's shards.
void WantedFiles::find_shards(uint32_t map, const Assignment& assignment, const std::string& worker,
                              bool is_cache_shared) {
  const PlanSettings settings{
      .pools = assignment.share.pools,
      .grain_side = assignment.grain_side,
      .cuts_by_cost = assignment.maps.is_cut_by_cost(maps_[map]->folder(), assignment.share.pools)};
  const WorkArea work_area = census_work_area(maps_[map], maps_[map]->info().rect(), settings);
  const Plan plan(work_area, settings);
  const std::set<uint32_t> own_pools = assignment.share.own_pools();
  for (uint32_t pool = 0; pool < settings.pools; ++pool) {
    const bool is_member = own_pools.contains(pool);
    if (!is_member && !is_cache_shared) continue;
    for (const Rect& rect : plan.shards_of(pool)) {
      const uint32_t copy = copy_kept_by(worker, assignment.partners, plan.leaf_for(rect));
      shards_.push_back(is_cache_shared ? Shard{map, rect, 0, is_member && copy == 0}
                                        : Shard{map, rect, copy, true});
    }
  }
}

void WantedFiles::add(const Shard& shard, const Rect& rect, PackFile kind) {
  const PackedMap& map = *maps_[shard.map];
  for (const size_t pack : map.manifest().grid().touching(rect)) {
    if (!map.needs_cached(pack, kind)) continue;
    // Shards that are cut finely share a pack. None of them can use its fold, so one is enough.
    const Rect whole = map.manifest().grid().rect_of(pack);
    if (kind == PackFile::index && !rect.contains({whole.col, whole.row, 1, 1})) continue;
    files_.push_back({shard.map, static_cast<uint32_t>(pack), kind, shard.copy, shard.is_ours});
  }
}

void WantedFiles::add_margin(const Shard& shard,
                             const std::set<std::pair<uint32_t, size_t>>& own_packs) {
  const PackedMap& map = *maps_[shard.map];
  const PackGrid grid = map.manifest().grid();
  const Frame frame{
      .bounds = map.info().rect(), .edge_depth = max_edge_depth, .wraps = map.info().wraps};
  for (const MarginPart& near : parts_with_margin(shard.rect, frame)) {
    for (const size_t pack : grid.touching(near.rect)) {
      if (own_packs.contains({shard.map, pack})) continue;
      const Rect whole = grid.rect_of(pack);
      const bool is_deep = needs_interior(whole, intersect(whole, near.rect));
      add(shard, whole, is_deep ? PackFile::cells : PackFile::border);
    }
  }
}

size_t WantedFiles::first_spare() const {
  const auto is_spare = [](const WantedFile& file) {
    return file.copy > 0 || file.kind == PackFile::chips;
  };
  return std::ranges::find_if(files_, is_spare) - files_.begin();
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
           maps_[each.map]->folder() == map_folder;
  });
  return shard == shards_.end() ? std::nullopt : std::optional(shard->copy);
}

std::vector<MapWarmth> WantedFiles::count() const {
  std::vector<MapWarmth> counts;
  counts.reserve(maps_.size());
  for (const auto& map : maps_) {
    counts.push_back({.map = checksum(map->folder()), .packs_of_map = map->stored_packs()});
    if (counts.size() > maps_in_use_) counts.back().whole_copies = 1;
  }
  for (const WantedFile& file : files_) {
    if (!file.is_ours || file.kind == PackFile::border || file.kind == PackFile::chips) continue;
    MapWarmth& warmth = counts[file.map];
    if (!map_of(file).has_cached(file.pack, file.kind)) {
      warmth.whole_copies = std::min(warmth.whole_copies, file.copy);
    } else if (file.kind == PackFile::index) {
      ++(file.copy == 0 ? warmth.first_indexes : warmth.further_indexes);
    }
  }
  return counts;
}

}  // namespace patchcensus

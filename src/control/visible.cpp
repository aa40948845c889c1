#include "control/visible.h"

#include <fnmatch.h>

#include "ledger/keys.h"

namespace patchcensus {
namespace {

// A pattern's other characters are those of a name, so only its stars mean anything to fnmatch.
bool matches(const std::string& pattern, const std::string& name) {
  return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

bool matches_any(const std::vector<std::string>& patterns, const std::string& name) {
  return std::ranges::any_of(patterns, [&](const auto& each) { return matches(each, name); });
}

bool may_see_map(const Caller& caller, const std::string& name) {
  return caller.limits.maps.empty() || matches_any(caller.limits.maps, name);
}

}  // namespace

// A token for queries may be public, so it sees even its own user's private sets only if told to.
bool may_see(const Caller& caller, const RegionSetRecord& set) {
  if (set.is_private && !caller.may_act_for(set.owner)) return false;
  if (!caller.limits.region_sets.empty()) return matches_any(caller.limits.region_sets, set.name);
  return !set.is_private || caller.role != Role::query;
}

bool may_see(const Caller& caller, const JobRecord& job) {
  return caller.role != Role::query && (!job.is_private || caller.may_act_for(job.user));
}

std::vector<const Stored<MapRecord>*> Visible::maps(const std::string& pattern) const {
  const std::string prefix = pattern.substr(0, pattern.find('*'));
  std::vector<const Stored<MapRecord>*> found;
  for (auto map = live_.maps.lower_bound(prefix);
       map != live_.maps.end() && map->first.starts_with(prefix); ++map) {
    if (matches(pattern, map->first) && may_see_map(caller_, map->first))
      found.push_back(&map->second);
  }
  return found;
}

std::vector<const Stored<RegionSetRecord>*> Visible::region_sets() const {
  std::vector<const Stored<RegionSetRecord>*> found;
  for (const auto& [name, set] : live_.region_sets) {
    if (may_see(caller_, set.record)) found.push_back(&set);
  }
  return found;
}

Result<Stored<MapRecord>> Visible::map(const std::string& name) const {
  if (may_see_map(caller_, name)) {
    if (const auto* map = find_in(live_.maps, name)) return *map;
    TRY(live_.check_readable(keys::maps + name));
  }
  return fail(Problem::not_found, "There is no map named {}; `patchcensus maps` lists them.", name);
}

Result<Stored<RegionSetRecord>> Visible::region_set(const std::string& name) const {
  const auto* set = find_in(live_.region_sets, name);
  if (set && may_see(caller_, set->record)) return *set;
  return fail(Problem::not_found,
              "There are no regions named {}; `patchcensus regions` lists them.", name);
}

void hide_use_of_caches(Json& run, const Json& request) {
  for (const char* key : {"cache_bytes_read", "store_bytes_read", "tiles", "cache_misses",
                          "store_reads", "store_bytes"})
    run.erase(key);
  if (!request.contains("no_reuse") || request["no_reuse"] != true) run.erase("reused_cells");
}

}  // namespace patchcensus

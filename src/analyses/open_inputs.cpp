#include "analyses/open_inputs.h"

#include <deque>

#include "analyses/analysis.h"
#include "census/absent_classes.h"
#include "census/edit_options.h"
#include "census/measured_map.h"
#include "raster/vector/plain_edits.h"

namespace patchcensus {
namespace {

// The watchers refer to the job and the maps, so all of them live and die together.
struct Watched {
  Job job;
  Maps maps;
  std::deque<ClassWatcher> watchers;
  std::set<Code> of_edits;

  Result<std::set<Code>> absent_from_all(const RegionSet* regions) const {
    TRY_ASSIGN(auto absent, watchers.front().absent(regions));
    for (size_t i = 1; i < watchers.size(); ++i) {
      TRY_ASSIGN(const auto of_this_map, watchers[i].absent(regions));
      std::erase_if(absent, [&](Code code) { return !of_this_map.contains(code); });
    }
    for (const Code code : of_edits) absent.erase(code);
    return absent;
  }
};

// Of two dates, the edits change the later one.
Result<> wrap_with(const OpenChanges& changes, const Job& job, Maps& maps) {
  for (auto& map : maps) {
    const EditTerms terms{job.reclass, job.reclass_on_reading, &map == &maps.back(), changes.mask,
                          changes.mask_rule};
    TRY_ASSIGN(map, changes.plain ? plainly_edited(map, changes.plain, terms)
                                  : edited(map, changes.indexed, terms));
  }
  return {};
}

}  // namespace

Result<Inputs> open_inputs(Job job, Maps maps, const RegionsFor& regions_for,
                           const ChangesFor& changes_for) {
  std::vector<MapInfo> infos;
  for (const auto& map : maps) infos.push_back(map->info());
  TRY(fit_job(job, infos));
  for (auto& map : maps) map = as_measured_by(job, map);

  const auto watched = std::make_shared<Watched>(Watched{job, std::move(maps)});
  Maps seen;
  for (const auto& map : watched->maps) {
    seen.emplace_back(watched, &watched->watchers.emplace_back(*map, watched->job).source());
  }
  if (needs_placing(job.request)) {
    TRY_ASSIGN(const OpenChanges changes, changes_for(job, seen.front()->info()));
    TRY(wrap_with(changes, job, seen));
    watched->of_edits = changes.indexed->classes;
  }
  Inputs inputs{
      .job = std::move(job), .map = seen.front(), .further_maps = {seen.begin() + 1, seen.end()}};
  if (inputs.job.has_regions()) {
    TRY_ASSIGN(inputs.regions, regions_for(inputs.job, *inputs.map));
  }
  inputs.absent_classes = [watched, regions = inputs.regions] {
    return watched->absent_from_all(regions.get());
  };
  return inputs;
}

}  // namespace patchcensus

#include "analyses/open_inputs.h"

#include <deque>

#include "analyses/analysis.h"
#include "analyses/forest.h"
#include "census/absent_classes.h"
#include "census/edit_options.h"
#include "census/legend_rules.h"
#include "census/measured_map.h"
#include "census/region_rows.h"
#include "edits/plain_sieve.h"
#include "grid/band_scale.h"
#include "grid/role_warnings.h"
#include "net/url.h"
#include "packed/packed_map.h"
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

using SharedSource = std::shared_ptr<const CellSource>;

// The cells change in this order: burns, edits, the mask, the reclass, barriers, the minimum
// mapping unit. Of two dates, the edits change the later one.
Result<> change_cells(const OpenChanges& changes, bool is_for_verify, Maps& maps, Inputs& inputs) {
  const auto edit = [changes, is_for_verify, to_come = inputs.job.reclass,
                     applied = inputs.job.reclass_on_reading](
                        const SharedSource& map, bool takes_edits,
                        const FurtherEdit& further) -> Result<SharedSource> {
    const EditTerms terms{to_come, applied, takes_edits, changes.overlays, further};
    return is_for_verify ? plainly_edited(map, changes.plain, terms)
                         : edited(map, changes.indexed, terms);
  };
  inputs.edited_further = std::bind_front(edit, maps.back(), true);
  if (inputs.job.request.contains("at")) inputs.points = {changes.indexed, &changes.indexed->at};
  for (auto& map : maps) {
    TRY_ASSIGN(map, edit(map, &map == &maps.back(), {}));
  }
  return {};
}

// The reader of a file has asked already.
Result<> check_thresholds(const Reclass& reclass, const CellSource& map) {
  if (map.imported() == nullptr) return {};
  const BandScale scale = scale_noted_in(map.info(), map.imported()->manifest().classes);
  return check_unit_is_clear(reclass.ranges, scale);
}

// They get the questions and the warnings of a map, but for those about the size of their cells.
Result<> heed_overlays(const std::vector<Overlay>& overlays, Job& job) {
  for (size_t i = 0; const OverlayChoice& choice : overlays_of(job)) {
    const CellSource& cells = *overlays[i++].cells;
    for (const std::string& warning : warnings_for_any_role(cells.info())) {
      job.warnings.push_back(fmt::format("The {} {}: {}", choice.burns ? "raster" : "mask",
                                         without_secrets(choice.raster), warning));
    }
    TRY(check_thresholds(choice.rule, cells));
  }
  return {};
}

// Neighbours take a pass of their own, so a census sieves by them later (whole/whole_patches.h).
Result<> sieve_all(Sieve sieve, bool is_for_verify, Maps& maps, Job& job) {
  sieve.reclass = job.reclass;
  if (!job.reclass.empty()) job.reclass_on_reading = std::exchange(job.reclass, {});
  if (!sieve.fill && !is_for_verify) sieve = {.reclass = sieve.reclass};
  for (auto& map : maps) {
    TRY_ASSIGN(map, is_for_verify ? plainly_sieved(*map, sieve) : sieved(map, sieve));
  }
  return {};
}

}  // namespace

Result<Inputs> open_inputs(Job job, Maps maps, const RegionsFor& regions_for,
                           const ChangesFor& changes_for, bool is_for_verify) {
  std::vector<MapInfo> infos;
  for (const auto& map : maps) infos.push_back(map->info());
  TRY(fit_job(job, infos));
  for (const auto& map : maps) TRY(compare_legend(job, *map));
  for (const auto& map : maps) TRY(check_thresholds(job.reclass, *map));
  TRY(check_open_land(job, *maps.front()));
  for (auto& map : maps) map = as_measured_by(job, map);

  const auto watched = std::make_shared<Watched>(Watched{job, std::move(maps)});
  Maps seen;
  for (const auto& map : watched->maps) {
    seen.emplace_back(watched, &watched->watchers.emplace_back(*map, watched->job).source());
  }
  Inputs inputs{.job = std::move(job)};
  if (needs_placing(inputs.job.request)) {
    TRY_ASSIGN(const OpenChanges changes, changes_for(inputs.job, seen.front()->info()));
    TRY(heed_overlays(changes.overlays, inputs.job));
    TRY(change_cells(changes, is_for_verify, seen, inputs));
    watched->of_edits = classes_of_edits({}, overlays_of(inputs.job));
    watched->of_edits.insert(changes.indexed->classes.begin(), changes.indexed->classes.end());
  } else if (inputs.job.request.contains("to_class")) {
    const OpenChanges none{std::make_shared<IndexedChanges>(), std::make_shared<PlacedChanges>()};
    TRY(change_cells(none, is_for_verify, seen, inputs));
  }
  if (const auto sieve = sieve_of(inputs.job))
    TRY(sieve_all(*sieve, is_for_verify, seen, inputs.job));
  inputs.map = seen.front();
  inputs.further_maps = {seen.begin() + 1, seen.end()};
  if (inputs.job.has_regions() && !has_region_table(inputs.job)) {
    TRY_ASSIGN(inputs.regions, regions_for(inputs.job, *inputs.map));
  }
  inputs.absent_classes = [watched, regions = inputs.regions] {
    return watched->absent_from_all(regions.get());
  };
  return inputs;
}

}  // namespace patchcensus

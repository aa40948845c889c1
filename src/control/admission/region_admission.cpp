#include "control/admission/region_admission.h"

#include <malloc.h>

#include "analyses/regions/region_attachments.h"
#include "census/fit_to_map.h"
#include "census/imported_map.h"
#include "census/region_job.h"
#include "control/admission/earlier_regions.h"
#include "control/maps.h"
#include "control/region_sets.h"
#include "control/store_layout.h"
#include "packed/packed_map.h"
#include "raster/sandboxed/placing.h"

namespace patchcensus {
namespace {

constexpr size_t max_placing = 200;
constexpr int most_tries = 5;

// The processor time for one job's polygons. Checking takes about 0.2 s for a million vertices.
// Placing the world's countries on a 250 m map in Goode's interrupted projection took 7 s.
constexpr double checking_seconds = 3;
constexpr double placing_seconds = 12;
constexpr double seconds_per_vertex = 5e-6;

// Polygons are up to millions of small blocks, which each thread's heap would keep for itself.
constexpr size_t bytes_worth_a_trim = 1 << 20;

// Polygons are held as they were drawn, as they lie on the map, and as they are stored.
constexpr uint64_t copies_of_polygons = 3;

// A sandbox moves them into the map's CRS, and both sides hold its request meanwhile.
constexpr uint64_t copies_while_moving = copies_of_polygons + 1;

struct Placing {
  Job job;
  MapRecord map;
  SharedGeoJson geojson;
  std::optional<JobRecord> earlier;
  RegionSetRecord set;  // If there is neither.
};

struct Placed {
  StoredRegions stored;
  std::shared_ptr<const RegionSet> set;
};

Result<Placing> placing_for(const LiveRecords& live, Json request, const SharedGeoJson& geojson,
                            const std::optional<JobRecord>& earlier) {
  TRY_ASSIGN(JobOnMaps asked, job_on_maps(live, std::move(request)));
  Job& job = asked.job;
  const Stored<MapRecord>& map = asked.maps.front();
  if (geojson || earlier) return Placing{std::move(job), map.record, geojson, earlier};
  TRY_ASSIGN(const auto set, find_region_set(live, job.region_set));
  return Placing{std::move(job), map.record, nullptr, std::nullopt, set.record};
}

// Then whatever went wrong in reading the map or the set may be no damage, but their removal.
bool is_outdated(const Placing& placing, const LiveRecords& live) {
  const auto* map = find_in(live.maps, placing.map.name);
  const auto* set = find_in(live.region_sets, placing.set.name);
  return !map || map->record.version != placing.map.version ||
         (!placing.set.name.empty() && (!set || set->record.upload_id != placing.set.upload_id));
}

Result<RegionLayer> layer_for(Store& store, const Placing& placing, const Reserve& reserve) {
  const auto parse = [&](const std::string& text) {
    return regions_from_geojson(JsonView::of_checked_object(text), placing.job.region_field,
                                placing.job.features(),
                                placing.geojson ? Nameless::numbered : Nameless::refused);
  };
  if (placing.geojson) return parse(*placing.geojson);
  TRY(reserve(memory_per_geojson_byte * placing.set.size_bytes));
  return read_region_set(store, placing.set).and_then(parse);
}

Result<RegionSet> set_for(Store& store, const Placing& placing, const Job& job,
                          const MapFacts& facts, const Reserve& reserve) {
  const MapInfo& map = facts.info;
  const uint64_t text_bytes = placing.geojson ? placing.geojson->size() : 0;
  const auto reserve_for = [&](const std::vector<Region>& regions) {
    return reserve(text_bytes + copies_of_polygons * memory_bytes_of(regions));
  };
  if (placing.earlier) {
    TRY_ASSIGN(RegionSet set, read_earlier_regions(store, *placing.earlier, job, facts,
                                                   placing.map.version, reserve));
    TRY(reserve_for(set.regions()));
    return set;
  }
  TRY_ASSIGN(RegionLayer layer, layer_for(store, placing, reserve));
  const uint64_t copies = layer.crs.empty() ? copies_of_polygons : copies_while_moving;
  const uint64_t usual_bytes = text_bytes + copies * memory_bytes_of(layer.regions);
  const auto reserve_extra = [&](uint64_t bytes) { return reserve(usual_bytes + bytes); };
  TRY(reserve(usual_bytes));
  const double for_size = seconds_per_vertex * static_cast<double>(count_vertices(layer.regions));
  TRY_ASSIGN(auto regions, check_and_reproject(std::move(layer), map, checking_seconds + for_size,
                                               placing_seconds + for_size, reserve_extra));
  TRY_ASSIGN(regions, with_radii(std::move(regions), job, map));
  TRY(reserve_for(regions));
  return RegionSet::place(std::move(regions), map, job.frame(map).bounds);
}

Result<std::shared_ptr<const MapFacts>> read_facts(Store& store, const std::string& folder) {
  TRY_ASSIGN(const auto map, open_imported_map(borrowed(store), folder));
  return std::make_shared<const MapFacts>(
      MapFacts{map->info(), map->manifest().classes, map->is_transposed()});
}

Result<Placed> place_and_store(Store& store, Recent<MapFacts>& maps, const Placing& placing,
                               const std::string& upload_id, const Reserve& reserve) {
  const std::string& folder = placing.map.folder;
  TRY_ASSIGN(const auto facts, maps.get(folder, [&] { return read_facts(store, folder); }));
  const MapInfo& map = facts->info;
  Job job = placing.job;
  TRY(fit_to_map(job, map));
  TRY(check_job(job, map));
  // Polygons that are refused have taken their memory too.
  TRY_ASSIGN(RegionSet set,
             set_for(store, placing, job, *facts, reserve).map_error([&](Error error) {
               const size_t text_bytes =
                   placing.geojson ? placing.geojson->size() : placing.set.size_bytes;
               if (text_bytes > bytes_worth_a_trim) malloc_trim(0);
               return error;
             }));
  TRY(check_regions(set, job, map));
  TRY(check_largest_result(set, job, facts->classes));
  TRY_ASSIGN(const std::string key,
             store_region_set(store, upload_folder(upload_id), set, facts->is_transposed));
  if (set.memory_bytes() > bytes_worth_a_trim) malloc_trim(0);
  StoredRegions stored{upload_id, key, placing.map.version,
                       static_cast<uint64_t>(set.covered_cells()), set.size()};
  return Placed{std::move(stored), std::make_shared<const RegionSet>(std::move(set))};
}

}  // namespace

void RegionAdmission::submit(Submission submission, const SharedGeoJson& geojson,
                             const Reply<JobStatus>& reply) {
  if (submission.request["region_field"].is_null()) {
    submission.request["region_field"] = default_region_field;
  }
  const auto begin = [=, this](const std::optional<JobRecord>& earlier) {
    if (placing_ < max_placing) return place(submission, geojson, earlier, most_tries, reply);
    admit(submission,
          fail(Problem::overloaded, "This node is reading as many regions as it can; try again."),
          reply);
  };
  context_.ledger.catch_up([=, this](const Result<>& caught_up) {
    if (!caught_up) return reply(fail(caught_up.error()));
    if (const auto room = admission_.check_ceilings(submission.caller.user); !room)
      return admit(submission, fail(room.error()), reply);
    const auto id = geojson ? std::nullopt : job_with_regions(submission.request);
    if (!id) return begin(std::nullopt);
    jobs_.status(*id, [=, this](const Result<JobStatus>& found) {
      found ? begin(found->job) : admit(submission, fail(found.error()), reply);
    });
  });
}

void RegionAdmission::place(const Submission& submission, const SharedGeoJson& geojson,
                            const std::optional<JobRecord>& earlier, int tries_left,
                            const Reply<JobStatus>& reply) {
  const auto placing = placing_for(context_.live(), submission.request, geojson, earlier);
  if (!placing) return admit(submission, fail(placing.error()), reply);
  ++placing_;
  begin_brief_upload(context_, submission.caller, [=, this](const Result<std::string>& upload) {
    const auto go_on = [=, this](const Result<Placed>& placed) {
      --placing_;
      if (placed) context_.runner.expect_regions(placed->stored.key, placed->set);
      auto regions = placed.map([](const Placed& each) { return each.stored; });
      if (is_outdated(*placing, context_.live())) regions = outdated_regions();
      admit(submission, std::move(regions), [=, this](Result<JobStatus> status) {
        if (upload) abandon_if_open(context_, submission.caller, *upload);
        if (!status && is_about_outdated_regions(status.error()) && tries_left > 1) {
          return place(submission, geojson, earlier, tries_left - 1, reply);
        }
        reply(std::move(status));
      });
    };
    if (!upload) return go_on(fail(upload.error()));
    gate_.offload_or_give_up(
        submission.caller.user,
        [=, &store = context_.store, maps = maps_, reserve = submission.reserve] {
          return place_and_store(store, *maps, *placing, *upload, reserve);
        },
        [=, this](const Result<Placed>& placed) {
          if (!placed) return go_on(placed);
          admission_.prove_upload(
              submission.caller, placed->stored.key,
              [=](const Result<>& proven) { go_on(proven ? placed : fail(proven.error())); });
        });
  });
}

// A refusal goes through admission too, as the job may have been entered by an earlier try.
void RegionAdmission::admit(Submission submission, Result<StoredRegions> regions,
                            const Reply<JobStatus>& reply) {
  submission.regions = std::move(regions);
  admission_.submit(std::move(submission), reply);
}

}  // namespace patchcensus

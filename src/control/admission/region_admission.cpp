#include "control/admission/region_admission.h"

#include "analyses/regions/region_attachments.h"
#include "analyses/request_tail.h"
#include "census/region_rows.h"
#include "census/same_place.h"
#include "control/maps.h"
#include "control/proof/confirming.h"
#include "control/store_layout.h"
#include "store/recording_store.h"

namespace patchcensus {
namespace {

constexpr size_t max_placing = 200;
constexpr int most_tries = 5;

struct Placed {
  StoredRegions stored;
  std::shared_ptr<const RegionSet> set;  // Of the first map.
};

// The ledger's records lack a map's CRS, its legend and more, so admission alone would accept jobs
// that can only fail.
Result<> check_fits(const Resolved& resolved, std::span<const PlacedMap> placed) {
  for (size_t layer = 0; layer < resolved.layer_count(); ++layer) {
    std::vector<MapInfo> maps;
    for (const PlacedMap& each : placed.subspan(layer, resolved.maps_per_layer()))
      maps.push_back(each.facts->info);
    Job job = resolved.job;
    if (const auto cost = fit_job(job, maps); !cost)
      return fail(about_layer(resolved, layer, cost.error()));
  }
  return {};
}

Result<Placed> place_and_store(Store& store, Placer& placer, const Placing& placing,
                               const std::string& upload_id, const Reserve& reserve) {
  TRY_ASSIGN(const auto maps, placer.place(placing, reserve));
  TRY(check_fits(placing.resolved, maps));
  Placed placed{{upload_id}, maps.front().regions};
  const std::string& request = placing.resolved.request;
  placed.stored.is_private = placing.is_private();
  placed.stored.inputs = placing.inputs();
  placed.stored.request_tail = maps.front().request_tail;
  placed.stored.versions_in_tail = request.substr(json_of_request(request).size());
  for (const auto& map : placing.resolved.maps)
    placed.stored.map_versions.push_back(map.record.version);
  if (!placing.has_polygons()) return placed;
  if (has_region_table(placing.resolved.job)) {
    const std::string folder = upload_folder(upload_id);
    TRY_ASSIGN(const auto pages,
               placer.pages_for(placing, maps[0].facts->info, store, folder, reserve));
    TRY_ASSIGN(const std::string key, store_directory(store, folder, pages));
    if (pages.folder != folder) placed.stored.paged_set = placing.set;
    for (const PlacedMap& map : maps) {
      TRY(check_same_place("regions", pages.crs, maps[0].facts->info.crs_wkt,
                           map.facts->info.crs_wkt));
      placed.stored.layers.push_back(
          {key, {pages.region_count(), map.facts->info.rect().cell_count()}});
    }
    return placed;
  }
  std::map<std::pair<const RegionSet*, bool>, std::string> keys;
  for (const auto& [facts, set, tail] : std::span(maps).first(placing.resolved.layer_count())) {
    std::string& key = keys[{set.get(), facts->is_transposed}];
    if (key.empty()) {
      TRY_ASSIGN(key, store_region_set(store, upload_folder(upload_id), *set, facts->is_transposed,
                                       label_of_grid(facts->info)));
    }
    placed.stored.layers.push_back(
        {key, {set->size(), static_cast<uint64_t>(set->covered_cells())}});
  }
  return placed;
}

}  // namespace

void RegionAdmission::submit(Submission submission, const SharedGeoJson& geojson,
                             const Reply<JobStatus>& reply) {
  if (geojson || !submission.request.value("regions", Json()).is_null()) {
    name_region_field(submission.request);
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
    jobs_.status(submission.caller, *id, [=, this](const Result<JobStatus>& found) {
      found ? begin(found->job) : admit(submission, fail(found.error()), reply);
    });
  });
}

void RegionAdmission::place(const Submission& submission, const SharedGeoJson& geojson,
                            const std::optional<JobRecord>& earlier, int tries_left,
                            const Reply<JobStatus>& reply) {
  auto placing =
      placing_for({context_.live(), submission.caller}, submission.request, geojson, earlier);
  if (!placing) return admit(submission, fail(placing.error()), reply);
  placing->shapes = submission.shapes;
  ++placing_;
  const auto place_into = [=, this](const Result<std::string>& upload) {
    const auto go_on = [=, this](const Result<Placed>& placed) {
      --placing_;
      if (placed && placed->set)
        context_.runner.expect_regions(placed->stored.layers.front().key, placed->set);
      auto regions = placed.map([](const Placed& each) { return each.stored; });
      if (!placing->is_current(context_.live())) regions = outdated_regions();
      admit(submission, std::move(regions), [=, this](Result<JobStatus> status) {
        if (upload) abandon_if_open(context_, submission.caller, *upload);
        if (!status && is_about_outdated_regions(status.error()) && tries_left > 1) {
          return place(submission, geojson, earlier, tries_left - 1, reply);
        }
        reply(std::move(status));
      });
    };
    if (!upload) return go_on(fail(upload.error()));
    const auto written = std::make_shared<Objects>(Objects{submission.caller.user});
    gate_.offload(
        submission.caller.user,
        [=, &store = context_.store, placer = placer_, reserve = submission.reserve,
         pulse = submission.pulse] {
          const Pulse::Scope watched(pulse.get());
          RecordingStore recording(store, written->keys);
          return place_and_store(recording, *placer, *placing, *upload, reserve);
        },
        [=, this](const Result<Placed>& placed) {
          if (!placed || placed->stored.layers.empty()) return go_on(placed);
          prove_for_a_client(
              context_,
              [=](const Result<>& proven) { go_on(proven ? placed : fail(proven.error())); },
              *written);
        });
  };
  if (!placing->has_polygons()) return place_into(std::string());
  begin_brief_upload(context_, submission.caller, place_into);
}

// A refusal goes through admission too, as the job may have been entered by an earlier try.
void RegionAdmission::admit(Submission submission, Result<StoredRegions> regions,
                            const Reply<JobStatus>& reply) {
  submission.regions = std::move(regions);
  admission_.submit(std::move(submission), reply);
}

}  // namespace patchcensus

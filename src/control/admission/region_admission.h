// Takes in jobs that come with polygons.
//
// Polygons fit neither a ledger record nor a task. So before such a job is entered, they are
// checked, moved into its map's cell coordinates, and stored as an upload that the job then takes
// over. That is the only step that needs GDAL. Whoever drives the job later reads the same bytes,
// whatever its own PROJ would have made of them.
//
// If the map or a named set is replaced meanwhile, the polygons are placed again.
#pragma once

#include "base/recent.h"
#include "control/admission/admission.h"
#include "control/admission/earlier_regions.h"
#include "regions/geojson.h"

namespace patchcensus {

// A JSON object that has been checked.
using SharedGeoJson = std::shared_ptr<const std::string>;

class RegionAdmission {
 public:
  static constexpr size_t offload_threads = 3;

  RegionAdmission(Context& context, Jobs& jobs, Admission& admission)
      : context_(context), jobs_(jobs), admission_(admission) {}

  // As Admission::submit. Without `geojson`, the request's "regions" names a set or a job.
  void submit(Submission submission, const SharedGeoJson& geojson, const Reply<JobStatus>& reply);

 private:
  // `earlier` is the job whose regions the request names, if it does.
  void place(const Submission& submission, const SharedGeoJson& geojson,
             const std::optional<JobRecord>& earlier, int tries_left,
             const Reply<JobStatus>& reply);
  void admit(Submission submission, Result<StoredRegions> regions, const Reply<JobStatus>& reply);

  Context& context_;
  Jobs& jobs_;
  Admission& admission_;
  Gate gate_{context_.loop, offload_threads};
  std::shared_ptr<Recent<MapFacts>> maps_ = std::make_shared<Recent<MapFacts>>(16, 32 << 20);
  size_t placing_ = 0;
};

}  // namespace patchcensus

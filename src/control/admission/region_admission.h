// Takes in jobs that come with polygons.
//
// Polygons fit neither a ledger record nor a task. So before such a job is entered, they are
// placed on its maps (placer.h), and stored as an upload that the job then takes over.
//
// If the map or a named set is replaced meanwhile, the polygons are placed again.
#pragma once

#include "control/admission/admission.h"
#include "control/admission/placer.h"
#include "regions/geojson.h"

namespace patchcensus {

class RegionAdmission {
 public:
  static constexpr size_t offload_threads = 3;

  RegionAdmission(Context& context, Jobs& jobs, Admission& admission,
                  std::shared_ptr<Placer> placer)
      : context_(context), jobs_(jobs), admission_(admission), placer_(std::move(placer)) {}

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
  std::shared_ptr<Placer> placer_;
  Gate gate_{context_.loop, offload_threads};
  size_t placing_ = 0;
};

}  // namespace patchcensus

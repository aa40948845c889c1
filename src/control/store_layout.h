// Where things lie in the store.
//
//     maps/<job id>/<attempt>/...       the map that an import wrote
//     results/<job id>/<attempt>/...    a job's result and patch table
//     indexes/<job id>/<attempt>/...    one stored index (store/derived.h)
//     uploads/<upload id>/...           a map on its way in, a job's polygons, or a set of regions
//     identity/<cluster id>             whose store it is (store/cluster_store.h)
//     ledger/...                        marks and stamps (ledger/witness.h, store/stamps.h)
//     kept                              the maps and sets that were there at the last take-over
//     held                              all that was there then (garbage/hold.h)
//
// Each attempt at a job has a random name of its own. A zombie can therefore only write where
// nobody reads, and the ledger need only name the attempt that won.
#pragma once

#include <string>

#include "ledger/records.h"

namespace patchcensus {

inline const std::string maps_area = "maps/";
inline const std::string results_area = "results/";
inline const std::string uploads_area = "uploads/";
inline const std::string indexes_area = "indexes/";
inline const std::string geojson_name = "geojson";

[[nodiscard]] inline std::string path_of_attempt(const std::string& job_id,
                                                 const std::string& attempt) {
  return job_id + (attempt.ends_with(apart_ending) ? apart_ending : "") + "/" + attempt + "/";
}

[[nodiscard]] inline std::string map_folder(const std::string& job_id, const std::string& attempt) {
  return maps_area + path_of_attempt(job_id, attempt);
}

[[nodiscard]] inline std::string result_folder(const std::string& job_id,
                                               const std::string& attempt) {
  return results_area + path_of_attempt(job_id, attempt);
}

[[nodiscard]] inline std::string index_folder(const std::string& job_id,
                                              const std::string& attempt) {
  return indexes_area + path_of_attempt(job_id, attempt);
}

// For cluster/write_check.h. It is collected like the result of an attempt that lost.
[[nodiscard]] inline std::string probe_folder(const std::string& job_id,
                                              const std::string& attempt) {
  return result_folder(job_id, attempt + "_probes");
}

[[nodiscard]] inline std::string upload_folder(const std::string& upload_id) {
  return uploads_area + upload_id + "/";
}

[[nodiscard]] inline std::string geojson_key(const std::string& upload_id) {
  return upload_folder(upload_id) + geojson_name;
}

[[nodiscard]] inline std::string request_key(const std::string& upload_id) {
  return upload_folder(upload_id) + "request";
}

}  // namespace patchcensus

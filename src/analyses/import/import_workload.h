// An import as tasks. A task writes its region's packs and answers with their list, and the driver
// writes the manifest once it has them all.
#pragma once

#include "exec/workload.h"
#include "packed/packed_map.h"

namespace patchcensus {

// Every worker holds the list of a map's packs, blank ones too.
[[nodiscard]] Result<> check_fits_a_cluster(Shape shape);

// From one of  {"synth": {"preset", "size": [cols, rows], "seed"}}
//              {"url": an allowed one, "band", "nodata", "fill", "within": the folder that allows
//              it}
//              {"upload": the folder in the store that holds the uploaded map}
//              {"upload", "files", "band", "nodata", "fill"}, as uploaded_geotiff.h describes
[[nodiscard]] Result<std::shared_ptr<const CellSource>> open_import_source(
    const Order& order, const std::shared_ptr<Store>& store, const S3Sources& s3,
    uint64_t memory_bytes, const WorkerCache& cache = {});

// The worker keeps the cells that it writes to a remote store in its cache.
[[nodiscard]] Result<std::shared_ptr<const Workload>> import_workload(
    const Order& order, std::shared_ptr<const CellSource> source, std::shared_ptr<Store> store,
    WorkerCache cache);

}  // namespace patchcensus

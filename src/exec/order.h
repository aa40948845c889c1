// What an executor is asked to compute, and what it gives back.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/json.h"
#include "census/region_entries.h"

namespace patchcensus {

struct CensusOrder {
  std::string map_folder;     // In the store, ending in a slash.
  std::string job_json;       // What job_from_json reads.
  std::string output_folder;  // For a patch table or a labelled map, ending in a slash.
  std::string regions_key;    // The object that holds the job's polygons, if it has any.
};

struct ImportOrder {
  std::string map_folder;  // Where the map goes, ending in a slash.

  // One of  {"synth": {"preset", "size": [cols, rows], "seed"}}
  //         {"url": an allowed one, "band", "nodata"}
  //         {"upload": the folder in the store that holds the uploaded map}
  std::string source_json;
};

// The second pass of a census that keeps a labelled map. Only a Runner gives this order.
struct PaintOrder {
  CensusOrder census;
  uint32_t block_side = 0;
};

struct Order {
  using What = std::variant<CensusOrder, ImportOrder, PaintOrder>;

  std::string job_id;
  bool urgent = false;  // Its tasks pass those of the other jobs. For small windows.
  What what;
};

// A durable part of a patch table.
struct TablePart {
  std::string key;
  uint64_t checksum = 0;
  uint64_t patches = 0;
};

struct Outcome {
  // A census's whole result, with `run.core_seconds` and more in `run`. After an import, which has
  // made the map durable and whole in its folder: {"size": [cols, rows], "bytes", "run"}.
  Json document;
  std::vector<TablePart> table;
  RegionEntries entries;  // With regions, the document lacks these.
};

}  // namespace patchcensus

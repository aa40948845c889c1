// The result of one request for several maps. Each map gives a layer.
//
//     {"layers": [{"layer": "brazil_1985", ...}, {"layer": "brazil_1986", ...}],
//      "run": {..., "maps": [{"name", "version"}, {"name", "version", ...}]}}
//
// A layer holds what its map alone would give, less `run`. The one `run` is that of the first map,
// and each of its `maps` has the members in which that map's would differ. Years on one grid differ
// in none but `held`, so a CRS and a legend are sent once and not forty times.
#pragma once

#include "census/result_text.h"
#include "grid/cells.h"

namespace patchcensus {

inline constexpr size_t max_layers = 200;

// One map's result as text, so that whoever puts layers together need not parse them.
struct LayerResult {
  std::string document;  // Without its regions and its `run`.
  std::string run;
  size_t regions = 0;
};

// `numbers` are those of a ReportInHalves, if the document is only its rest.
[[nodiscard]] LayerResult as_layer(Json document, size_t regions, std::string numbers = "");

struct LayerName {
  std::string name;
  std::string version;  // Only a cluster's maps have one.
};

// Gives a document on one line, to which with_entries adds the layers' regions in order.
// `more_run` has the members of `run` that are about the whole request, such as its time.
[[nodiscard]] std::string document_of_layers(std::span<const LayerName> names,
                                             std::span<const LayerResult> layers,
                                             const Json& more_run);

[[nodiscard]] Error about_layer(const std::string& name, Error error);

struct NamedResult {
  std::string name;
  ResultDocument result;
};

// What each map alone would have given. Requires: the result has "layers".
[[nodiscard]] std::vector<NamedResult> layers_of(const ResultDocument& result);

}  // namespace patchcensus

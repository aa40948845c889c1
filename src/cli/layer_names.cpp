#include "cli/layer_names.h"

#include <filesystem>
#include <set>

#include "base/valid_text.h"
#include "net/url.h"

namespace patchcensus {
namespace {

std::string stem_of(std::string path) {
  if (path.find("://") != std::string::npos) path.erase(std::min(path.find('?'), path.size()));
  while (path.size() > 1 && path.ends_with('/')) path.pop_back();
  return std::filesystem::path(path).stem();
}

bool are_all_different(const std::vector<LayerName>& names) {
  std::set<std::string> seen;
  return std::ranges::all_of(names,
                             [&](const LayerName& each) { return seen.insert(each.name).second; });
}

}  // namespace

Result<std::vector<LayerName>> names_of_layers(std::span<const RasterArgument> rasters) {
  if (rasters.size() > max_layers) {
    return fail(Problem::bad_input, "A command may name {} maps at most; run several.", max_layers);
  }
  std::vector<LayerName> stems;
  std::vector<LayerName> paths;
  for (const RasterArgument& raster : rasters) {
    stems.push_back({valid_text(stem_of(raster.path))});
    paths.push_back({valid_text(without_secrets(raster.path))});
  }
  if (are_all_different(stems)) return stems;
  if (are_all_different(paths)) return paths;
  return fail(Problem::bad_input, "The command names one map twice; name each once.");
}

}  // namespace patchcensus

#include "raster/band_names.h"

#include <filesystem>
#include <set>

#include "base/valid_text.h"
#include "raster/band_choice.h"
#include "raster/files/snapshot.h"
#include "raster/open_dataset.h"
#include "raster/tiles/tile_listing.h"

namespace patchcensus {
namespace {

Result<std::vector<std::string>> names_in(const std::string& file) {
  TRY_ASSIGN(const Dataset dataset, open_dataset(file));
  TRY(choose_band(dataset.get(), 1, file));
  std::vector<std::string> names;
  for (int number = 1; number <= count_bands_of_classes(dataset.get()); ++number) {
    GDALRasterBandH band = GDAL(GDALGetRasterBand)(dataset.get(), number);
    names.push_back(valid_text(text_of(GDAL(GDALGetDescription)(band))));
  }
  const std::set<std::string> distinct(names.begin(), names.end());
  if (distinct.size() == names.size() && !distinct.contains("")) return names;
  for (size_t i = 0; i < names.size(); ++i) names[i] = std::to_string(i + 1);
  return names;
}

}  // namespace

Result<std::vector<std::string>> band_names_of(const std::string& path) {
  std::string file = path;
  if (std::error_code ignored;
      std::filesystem::is_directory(path, ignored) || is_folder_url(path)) {
    const std::string folder = path.ends_with('/') ? path : path + "/";
    TRY_ASSIGN(const auto tiles, Snapshot::of(folder, {}));
    TRY_ASSIGN(const Listing listing, list_tiles(*tiles));
    const auto tile = std::ranges::find_if(listing.files, is_tile, &FileVersion::name);
    if (tile != listing.files.end()) file = path_of_tile(folder, tile->name);
  }
  TRY_ASSIGN(const auto files, Snapshot::of(file, {}));
  return files->run_and_confirm_errors([&] { return names_in(files->name()); });
}

}  // namespace patchcensus

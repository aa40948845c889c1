// Keeps open the maps that people are looking at. It may be used from any thread.
#pragma once

#include "base/recent.h"
#include "census/imported_map.h"
#include "packed/map_pictures.h"

namespace patchcensus {

class PictureCache {
 public:
  explicit PictureCache(Store& store) : store_(borrowed(store)) {}

  // It blocks.
  [[nodiscard]] Result<std::shared_ptr<const MapPictures>> open(const std::string& folder) {
    return open_.get(folder, [&]() -> Result<std::shared_ptr<const MapPictures>> {
      TRY_ASSIGN(auto map, open_imported_map(store_, folder));
      return std::make_shared<MapPictures>(store_, folder, std::move(map));
    });
  }

 private:
  std::shared_ptr<Store> store_;
  Recent<MapPictures> open_{4, 512 << 20};  // An open map's overviews take 45 MB at most.
};

}  // namespace patchcensus

// Finds land.tfw or land.tif.msk for Land.tif, as data from Windows can be named.
//
// GDAL does that by listing the folder for each file that it opens, which we turn off.
#pragma once

#include <map>
#include <mutex>
#include <string>

namespace patchcensus {

class WorldFiles {
 public:
  // Gives `path`, unless that is a missing side file and another differs only in the case of its
  // name. Each folder is listed once. Many threads may call it at once.
  [[nodiscard]] std::string as_stored(const std::string& path);

 private:
  std::mutex mutex_;
  std::map<std::string, std::map<std::string, std::string>> by_folder_;  // Then by lower case.
};

}  // namespace patchcensus

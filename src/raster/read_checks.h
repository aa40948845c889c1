// Checks the files that GDAL turns to while it reads cells for us.
//
// Beneath a VRT we do not know which files those are, or which parts of them. To check all at the
// start would make a small window of a large mosaic take hours. So we watch the reads:
//
// - A deflated block of a TIFF must pass its checksum.
// - A Zarr array without a fill value must have its chunk.
// - A member of a VRT must pass the checks that were put off until it is needed.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "raster/deflated_blocks.h"
#include "raster/gdal.h"
#include "raster/vrt/member_meanings.h"

namespace patchcensus {

// Once it is set up, many threads may use it at once, each inside Snapshot::run.
class ReadChecks {
 public:
  // These three set it up.
  void require_every_chunk() { needs_every_chunk_ = true; }
  void require_archives_checksums() { checks_archives_ = true; }
  void put_off(const std::string& path, std::function<Result<>()> check);

  // Runs the checks that were put off for `path`, unless they have passed.
  [[nodiscard]] Result<> check_file(const std::string& path) const;

  // Runs `read`, which reads cells of `band` or of its mask, and returns what that does. A GeoTIFF
  // needs no watching: see blocks.h.
  [[nodiscard]] Result<bool> watch(GDALRasterBandH band, const std::function<bool()>& read) const;

  // Of the tiles whose values reach the map unchanged.
  const std::shared_ptr<MemberMeanings> meanings = std::make_shared<MemberMeanings>();

 private:
  class Watch;

  [[nodiscard]] Result<DeflatedBlocks*> blocks_in(const std::string& path) const;

  bool needs_every_chunk_ = false;
  bool checks_archives_ = false;
  std::map<std::string, std::vector<std::function<Result<>()>>> put_off_;
  mutable std::mutex mutex_;
  mutable std::map<std::string, std::unique_ptr<DeflatedBlocks>> blocks_;
};

// Whether GDAL would read a missing chunk of `dataset` as zeros that nobody has declared.
[[nodiscard]] bool lacks_fill_value(GDALDatasetH dataset);

}  // namespace patchcensus

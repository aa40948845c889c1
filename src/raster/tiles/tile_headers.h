// What the headers of a folder's tiles say. They are read once, by many threads or workers, and
// from then on a reader opens only the tiles whose cells it needs.
#pragma once

#include <map>
#include <set>

#include "raster/legend.h"
#include "raster/tiles/tile_listing.h"

namespace patchcensus {

// What all the tiles of one map must have in common.
struct TileFormat {
  std::string crs_wkt;
  std::string type;    // Such as "Byte".
  std::string nodata;  // A number, "nan" or "none".

  auto operator<=>(const TileFormat&) const = default;
};

struct TileHeader {
  FileVersion file;
  Shape shape;
  Geotransform transform{};
  Shape chunk;  // As choose_layout gives it for this tile alone.
};

struct TileHeaders {
  std::map<TileFormat, std::vector<TileHeader>> by_format;
  std::vector<FileVersion> other_files;  // Side files. For a source that is one raster, that too.
  Legend legend;
  std::string conflict_of_names;  // As in grid/class_names.h, if one is not settled.
  NoDataRule nodata;              // It has a mask if any tile has one.
  std::set<std::string> warnings;

  // The result does not depend on the order of adding, except for the order of the tiles, and which
  // conflict it tells.
  void add(const TileHeaders& other, const SettledNames& settled = {});

  // The tiles and the other files.
  [[nodiscard]] std::vector<FileVersion> files() const;
};

// Of the listed files, reads the share `files`. Names the tiles that cannot be opened or do not say
// where they lie.
[[nodiscard]] Result<TileHeaders> read_tile_headers(Snapshot& folder, const Listing& listing,
                                                    std::span<const FileVersion> files);

// docs/internals/formats.md gives the layout.
[[nodiscard]] std::string encode(const TileHeaders& headers);
[[nodiscard]] Result<TileHeaders> decode_tile_headers(std::string_view bytes);

}  // namespace patchcensus

// Opens whatever GDAL reads as a source of cells.
//
// A cell is no-data if it holds the no-data value or NaN, if a mask or alpha band hides it, or if
// it lies in a gap of a VRT mosaic. A cell that cannot be read is an error, never no-data, and so
// is a VRT whose gaps GDAL would fill with a class (vrt/vrt_band.h).
#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>

#include "grid/class_names.h"
#include "grid/fill.h"
#include "grid/reclass.h"
#include "grid/source.h"
#include "raster/crs/declared_grid.h"
#include "store/store.h"

namespace patchcensus {

class Snapshot;
class SourceFile;
class ValueTally;

struct FileVersion {
  std::string name;  // Relative to the source's folder.
  std::string version;

  auto operator<=>(const FileVersion&) const = default;
};

// The grid onto which an import resamples.
struct TargetGrid {
  std::string crs;       // Empty for the map's own, if a cell size is given.
  double cell_size = 0;  // If set, lines lie at its multiples, and the rest follows from the map.
  Geotransform transform{};
  Shape shape;
};

// Which of two tiles holds where both have data, by the order of their names.
enum class OnTop : uint8_t { neither, first, last };

struct RasterOptions {
  // Counted from 1. Needed if the file has several, not counting an alpha band.
  std::optional<int> band;
  std::optional<std::string> band_name;  // In place of that. Not for an untrusted source.

  // Takes the place of the file's no-data values. `no_data` itself, which is no class, stands for
  // "none": every cell of the file that is not NaN then counts, whatever its mask says.
  std::optional<double> nodata;

  // Left out beside the no-data values.
  Fill fill;

  DeclaredGrid declared;

  // A band of more than a byte may hold fractions, or more values than a map may have classes. So
  // if Reclass::applies_on_reading, this is applied to such a band's values as they are read.
  Reclass reclass;

  // Its rule for all others then takes fractions, even if its other rules name only single codes.
  bool holds_amounts = false;

  // If set, it is called from any thread in place of those rules, where they would be applied.
  std::function<Code(double value)> code_of;

  // Told, from any thread, of the values to which a read has applied that.
  std::function<void(const ValueTally&)> on_values;

  // The job's ranges, whoever applies them. On a band with a scale, their unit must be clear.
  std::vector<Reclass::Range> thresholds;

  // Tiles may name these classes differently.
  SettledNames settled_names;

  // If set, CellSource::check_unchanged adds the names in those tiles of a VRT that were read.
  std::shared_ptr<LateNames> late_names;

  // If there are any, the source is a folder of which only these are tiles. They are sorted.
  std::vector<std::string> tiles;

  // These two are for a folder.
  OnTop on_top = OnTop::neither;
  std::optional<TargetGrid> onto;

  // The files that the caller means to replace. A source that is made of one of them is refused.
  std::vector<std::string> outputs;

  // Told of each file on this machine that the source is made of, as it is first found.
  std::function<Result<>(const std::string& path)> on_local_file;

  // The path is an http(s)://, s3:// or file:// URL that someone else chose. It is read only as a
  // GeoTIFF, with those side files that are safe, and through no redirect or symbolic link.
  bool untrusted = false;

  // The most that reading one block of an untrusted file may take.
  uint64_t memory_bytes = UINT64_MAX;

  // The most that a temporary copy of an untrusted file may take (spool.h).
  std::optional<uint64_t> spool_bytes;

  // Any "user:password@" of an untrusted web URL. It is kept out of the names that errors quote.
  std::string login;

  // The endpoint and keys for an untrusted s3:// URL. Others use GDAL's AWS_* variables.
  S3Sources s3;

  // The file:// URL of the folder that an untrusted file:// URL must not lead out of.
  std::string allowed_folder;

  // Opens the file of that name for an untrusted upload:// URL.
  std::function<Result<std::unique_ptr<SourceFile>>(const std::string& name)> open_upload;

  // In a sandbox, these stand for all the ways to open an untrusted URL and to list its folder.
  std::function<Result<std::unique_ptr<SourceFile>>(const std::string& url)> open_by_node;
  std::function<Result<std::vector<FileVersion>>()> list_by_node;

  // How long an outage of the server or the disk is waited out, before it is Problem::unavailable.
  std::chrono::milliseconds patience{0};

  [[nodiscard]] bool is_in_sandbox() const { return open_by_node != nullptr; }

  // If so, zeros that GDAL makes up for a VRT are no reason to refuse it.
  [[nodiscard]] bool says_what_zero_is() const {
    return nodata == 0 || nodata == no_data || fill.covers(0);
  }

  // Whether the user has said that no further value is fill.
  [[nodiscard]] bool settles_fill() const { return fill.is_complete || nodata == no_data; }
};

// For RasterOptions::nodata, from "none", "nan" or any whole number, such as -3.4e38.
[[nodiscard]] Result<double> parse_nodata(std::string_view text);

[[nodiscard]] inline OnTop on_top_named(std::string_view name) {
  return name == "first" ? OnTop::first : name == "last" ? OnTop::last : OnTop::neither;
}

// `path` is a file, a URL or any name that GDAL knows, such as /vsis3/bucket/key.
// Whatever is wrong with the file is Problem::bad_input, here or from a later read().
[[nodiscard]] Result<std::unique_ptr<CellSource>> open_raster(const std::string& path,
                                                              const RasterOptions& options = {});
[[nodiscard]] Result<std::unique_ptr<CellSource>> open_raster(
    const std::shared_ptr<Snapshot>& files);

// The two steps of that, between which a node has the border of its sandbox.
struct StoredRaster {
  std::unique_ptr<CellSource> cells;
  bool top_down_only = false;  // See spool.h.
  bool is_transposed = false;
  std::vector<Rect> tiles;  // Of a folder. All else is a gap.
};
[[nodiscard]] Result<StoredRaster> open_stored_raster(const std::shared_ptr<Snapshot>& files);
[[nodiscard]] Result<std::unique_ptr<CellSource>> make_readable(StoredRaster raster,
                                                                const RasterOptions& options);

}  // namespace patchcensus

#include "raster/tiles/tile_headers.h"

#include "base/first_error.h"
#include "base/in_parallel.h"
#include "base/some_of.h"
#include "grid/class_names.h"
#include "grid/grid_bytes.h"
#include "raster/band_choice.h"
#include "raster/band_reader.h"
#include "raster/blocks.h"
#include "raster/crs/evidence.h"
#include "raster/crs/georeference.h"
#include "raster/files/side_files.h"
#include "raster/layout.h"

namespace patchcensus {
namespace {

constexpr FormatTag headers_tag = "PCtil004";

// Reading a header is mostly waiting for a server, so this does not follow the number of cores.
// Each thread opens PROJ's database for itself, which only pays if it has several tiles.
constexpr size_t most_threads = 16;
constexpr size_t least_tiles_per_thread = 16;

constexpr size_t max_warnings = 10;

TileFormat format_of(const BandReader& reader, const RasterOptions& options) {
  GDALRasterBandH band = reader.band();
  OGRSpatialReferenceH crs = GDAL(GDALGetSpatialRef)(reader.dataset());
  const GDALDataType type = GDAL(GDALGetRasterDataType)(band);
  const auto nodata = options.nodata ? std::nullopt : nodata_of(band);  // --nodata overrules it.
  std::string cells =
      type == GDT_Byte && is_signed(band) ? "Int8" : GDAL(GDALGetDataTypeName)(type);
  if (const std::string scale = describe_scale(band); !scale.empty()) cells += " with " + scale;
  return {.crs_wkt = crs == nullptr ? "" : wkt_of(crs),
          .type = std::move(cells),
          .nodata = !nodata               ? "none"
                    : std::isnan(*nodata) ? "nan"
                                          : fmt::format("{}", *nodata)};
}

Result<TileHeaders> read_header(const Snapshot& folder, const FileVersion& tile) {
  const RasterOptions& options = folder.options();
  if (options.tiles.empty() && (is_side_file(tile.name) || !is_tile(tile.name)))
    return TileHeaders{.other_files = {tile}};
  const std::string name = path_of_tile(folder.name(), tile.name, options);
  TRY_ASSIGN(const BandReader reader, BandReader::open(name, options));
  if (driver_of(reader.dataset()) != "GTiff") {
    return fail(Problem::bad_input, "The tile {} is not a GeoTIFF; convert or remove it.", name);
  }
  const Rect rect = rect_of(reader.band());
  TRY_ASSIGN(const Layout layout, choose_layout(reader.band()));
  TileHeader header{.file = tile, .shape = {rect.cols, rect.rows}, .chunk = layout.chunk};
  if (GDAL(GDALGetGeoTransform)(reader.dataset(), header.transform.data()) != CE_None) {
    return fail(
        Problem::bad_input,
        "The tile {} has no geotransform, so its place is unknown; assign one or remove it.", name);
  }
  TRY_ASSIGN(const auto doubt, doubt_about_gdals_unit(reader.dataset()));
  if (doubt) return fail(refusal_of(*doubt, name));
  TRY(check_transform(header.transform, "The tile " + name));
  TRY(check_is_lossless(reader.dataset(), name));
  std::vector<std::string> warnings;
  warn_of_ignored_properties(reader.band(), options, warnings);
  TileFormat format = format_of(reader, options);
  TRY_ASSIGN(const Crs overlooked, overlooked_crs_of(reader.dataset()));
  if (overlooked) format.crs_wkt = wkt_of(overlooked.get());
  return TileHeaders{.by_format = {{format, {header}}},
                     .legend = read_legend(reader.band()),
                     .nodata = reader.no_data_rule(),
                     .warnings = {warnings.begin(), warnings.end()}};
}

// Tiles that were only named have no versions until they are opened, and their side files are
// sought.
void add_what_was_found(const Snapshot& folder, TileHeaders& headers) {
  std::map<std::string, std::string> versions;
  for (const auto& [name, version] : folder.files()) versions[name] = version;
  for (auto& [format, tiles] : headers.by_format) {
    for (TileHeader& tile : tiles) {
      if (const auto found = versions.extract(tile.file.name)) tile.file.version = found.mapped();
    }
  }
  for (const auto& [name, version] : versions) headers.other_files.push_back({name, version});
  headers.add({.warnings = folder.warnings()});
}

void write_file(Writer& out, const FileVersion& file) {
  out.text(file.name);
  out.text(file.version);
}

void write_shape(Writer& out, Shape shape) {
  out.number(shape.cols);
  out.number(shape.rows);
}

Shape read_shape(Reader& in) {
  const Shape shape{static_cast<int64_t>(in.number_up_to(max_side_cells)),
                    static_cast<int64_t>(in.number_up_to(max_side_cells))};
  in.require(shape.cols > 0 && shape.rows > 0);
  return shape;
}

std::string read_text(Reader& in) {
  return std::string(in.text());
}

}  // namespace

void TileHeaders::add(const TileHeaders& other, const SettledNames& settled) {
  for (const auto& [format, tiles] : other.by_format) {
    std::ranges::copy(tiles, std::back_inserter(by_format[format]));
  }
  std::ranges::copy(other.other_files, std::back_inserter(other_files));
  conflict_of_names = std::max({conflict_of_names, other.conflict_of_names,
                                conflict_of_tile(other.legend, legend, settled)});
  add_legend_of_tile(other.legend, legend);
  nodata = {std::max(nodata.values, other.nodata.values), nodata.has_mask || other.nodata.has_mask,
            nodata.is_stated || other.nodata.is_stated};
  warnings.insert(other.warnings.begin(), other.warnings.end());
  while (warnings.size() > max_warnings) warnings.erase(warnings.begin());
}

std::vector<FileVersion> TileHeaders::files() const {
  std::vector<FileVersion> all = other_files;
  for (const auto& [format, tiles] : by_format) {
    for (const TileHeader& tile : tiles) all.push_back(tile.file);
  }
  return all;
}

Result<TileHeaders> read_tile_headers(Snapshot& folder, const Listing& listing,
                                      std::span<const FileVersion> files) {
  const bool is_listed = folder.options().tiles.empty();
  if (is_listed) folder.pin_all(listing.files);
  TileHeaders all;
  std::mutex mutex;
  FirstError error;
  // A sandbox asks for one file at a time, and its memory must do for any tile by itself.
  const size_t threads = folder.options().is_in_sandbox()
                             ? 1
                             : std::min(most_threads, files.size() / least_tiles_per_thread);
  in_parallel(threads, files.size(), [&](const auto& next) {
    for (auto i = next(); i && !error.failed(); i = next()) {
      const auto one = folder.run([&] { return read_header(folder, files[*i]); });
      const std::lock_guard lock(mutex);
      if (error.note(one)) all.add(*one, folder.options().settled_names);
    }
  });
  TRY(error.result());
  if (!is_listed) add_what_was_found(folder, all);
  if (!listing.skipped.empty()) {
    all.warnings.insert(fmt::format(
        "These files in the folder are not named as GeoTIFFs, and were skipped: {}. If one holds a "
        "tile, that part of the map is missing.",
        some_of(listing.skipped)));
  }
  return all;
}

std::string encode(const TileHeaders& headers) {
  Writer out;
  out.number(headers.by_format.size());
  for (auto [format, tiles] : headers.by_format) {
    for (const std::string& text : {format.crs_wkt, format.type, format.nodata}) out.text(text);
    out.number(tiles.size());
    std::ranges::sort(tiles, {}, &TileHeader::file);
    for (const TileHeader& tile : tiles) {
      write_file(out, tile.file);
      write_shape(out, tile.shape);
      out.fixed(tile.transform);
      write_shape(out, tile.chunk);
    }
  }
  std::vector<FileVersion> others = headers.other_files;
  std::ranges::sort(others);
  out.number(others.size());
  for (const FileVersion& file : others) write_file(out, file);
  write_legend(out, headers.legend);
  out.text(headers.conflict_of_names);
  write(out, headers.nodata);
  out.number(headers.warnings.size());
  for (const std::string& warning : headers.warnings) out.text(warning);
  return seal(headers_tag, out.take());
}

Result<TileHeaders> decode_tile_headers(std::string_view bytes) {
  TRY_ASSIGN(const std::string_view body, unseal(headers_tag, bytes));
  Reader in(body);
  TileHeaders headers;
  for (size_t formats = in.count(); formats > 0 && in.ok(); --formats) {
    auto& tiles = headers.by_format[{read_text(in), read_text(in), read_text(in)}];
    for (size_t left = in.count(); left > 0 && in.ok(); --left) {
      tiles.push_back({{read_text(in), read_text(in)},
                       read_shape(in),
                       in.fixed<Geotransform>(),
                       read_shape(in)});
    }
  }
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    headers.other_files.push_back({read_text(in), read_text(in)});
  }
  headers.legend = read_legend(in);
  headers.conflict_of_names = read_text(in);
  headers.nodata = read_no_data_rule(in);
  for (size_t left = in.number_up_to(max_warnings); left > 0; --left) {
    headers.warnings.insert(read_text(in));
  }
  if (!in.finished()) return fail(Problem::damaged, "is not a well-formed list of tiles");
  return headers;
}

}  // namespace patchcensus

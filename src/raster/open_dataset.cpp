#include "raster/open_dataset.h"

#include <cpl_vsi.h>
#include <tiffio.h>

#include "raster/crs/crs_text.h"
#include "raster/files/locations.h"
#include "raster/files/snapshot.h"
#include "raster/gdal_settings.h"
#include "raster/source_limits.h"
#include "raster/vrt/other_mosaics.h"

namespace patchcensus {
namespace {

Dataset open_geotiff(const std::string& name) {
  const char* const drivers[] = {"GTiff", nullptr};
  return Dataset(GDAL(GDALOpenEx)(gdal_path_of(name).c_str(),
                                  GDAL_OF_RASTER | GDAL_OF_VERBOSE_ERROR, drivers, nullptr,
                                  nullptr));
}

// Under the name of its first image, GDAL takes from a file's .aux.xml only what is noted there for
// that very name. All the rest, such as a no-data value, is about the first image too.
std::string with_its_notes(const std::string& name) {
  constexpr std::string_view first_image = "GTIFF_DIR:1:";
  if (!name.starts_with(first_image)) return name;
  const std::string file = name.substr(first_image.size());
  const std::string notes = text_in(gdal_path_of(file + ".aux.xml"));
  const bool has_own = notes.find(R"(<Subdataset name="1")") != notes.npos &&
                       notes.find("<NoDataValue") >= notes.find("<Subdataset");
  return notes.empty() || has_own ? name : file;
}

// A GeoTIFF's citations may hold WKT, which GDAL hands to PROJ when it is first asked for the CRS.
// We check the text as libtiff parsed it, because a file can store the same text in several ways.
bool cites_a_file(GDALDatasetH dataset) {
  constexpr uint32_t geo_ascii_params_tag = 34737;
  auto* tiff = static_cast<TIFF*>(GDAL(GDALGetInternalHandle)(dataset, "TIFF_HANDLE"));
  const char* citations = nullptr;
  return GDAL(TIFFGetField)(tiff, geo_ascii_params_tag, &citations) != 0 && citations != nullptr &&
         crs_names_a_file(citations);
}

// GDAL keeps the result. If it parsed the CRS later, it might first fetch the tags again, and the
// server could then send other text than we checked.
void parse_crs_now(GDALDatasetH dataset) {
  const ErrorTrap ignored;  // A map whose CRS cannot be understood is read without one.
  GDAL(GDALGetSpatialRef)(dataset);
}

// Null unless a stranger's GeoTIFF could make us read another file.
const char* objection_to(GDALDatasetH dataset) {
  if (cites_a_file(dataset)) return "its CRS names a file";
  parse_crs_now(dataset);
  // A GeoTIFF can name any file or URL as its overviews, and GDAL opens that to look for a mask.
  if (GDAL(GDALGetMetadataItem)(dataset, "OVERVIEW_FILE", "OVERVIEWS") == nullptr) return nullptr;
  return "it names another file as its overviews";
}

tl::unexpected<Error> unopenable(const std::string& name, const std::string& reason) {
  Snapshot& snapshot = *Snapshot::current();
  if (VSIStatBufL facts; GDAL(VSIStatL)(gdal_path_of(name).c_str(), &facts) != 0) {
    if (const auto file = snapshot.open(without_remote_prefix(name)); !file) {
      return fail(Error{Problem::bad_input, file.error().message});
    }
  }
  if (snapshot.options().untrusted) {
    return fail(Problem::bad_input, "{} cannot be opened as a GeoTIFF ({}); {}.", name, reason,
                name.starts_with(upload_scheme)
                    ? "export it again, or import it with the command line"
                    : "check the URL, or download the map and import the file");
  }
  return fail(Problem::bad_input,
              "{} cannot be opened as a raster ({}); check that it is a whole GeoTIFF or another "
              "format that gdalinfo reads.",
              without_remote_prefix(name), reason);
}

}  // namespace

Result<Dataset> open_dataset(const std::string& name) {
  const bool untrusted = Snapshot::current()->options().untrusted;
  // For a file in an archive, the snapshot sees only the archive's name.
  if (!untrusted) keep_side_files_visible(gdal_path_of(name));
  if (untrusted) {
    const auto modest = Snapshot::current()->check_once(
        "directories of " + name, [&] { return check_tiff_directories(gdal_path_of(name)); });
    if (!modest) return unopenable(name, modest.error().message);
  }
  {
    const ErrorTrap trap;
    if (Dataset dataset = open_geotiff(untrusted ? name : with_its_notes(name))) {
      const char* objection = untrusted ? objection_to(dataset.get()) : nullptr;
      if (objection != nullptr) return unopenable(name, objection);
      if (trap.sprung()) return unreadable(name, trap);
      return dataset;
    }
    if (untrusted) return unopenable(name, trap.reason());
  }
  register_all_drivers();
  const ErrorTrap trap;
  TRY_ASSIGN(Dataset dataset, open_with_any_driver(gdal_path_of(name)));
  if (!dataset) return unopenable(name, trap.reason());
  if (trap.sprung()) return unreadable(name, trap);
  return dataset;
}

bool is_about_the_sign(const ErrorTrap& trap) {
  return trap.reason().find("NetCDF: Numeric conversion not representable") != std::string::npos;
}

tl::unexpected<Error> unreadable(const std::string& name, const ErrorTrap& trap) {
  if (is_about_the_sign(trap)) {
    return fail(
        Problem::bad_input,
        "GDAL reads bytes that are marked _Unsigned only in netCDF's classic model, which {} "
        "does not have; name the netCDF file in place of its VRT, or convert it with: nccopy -k "
        "nc7 INPUT fixed.nc",
        without_remote_prefix(name));
  }
  return fail(Problem::bad_input,
              "Part of {} is missing, truncated or corrupt ({}); fetch or export it again.",
              without_remote_prefix(name), trap.reason());
}

std::optional<std::string> start_of_local_file(const std::string& name) {
  if (gdal_path_of(name).starts_with("/vsi")) return std::nullopt;
  VSILFILE* file = GDAL(VSIFOpenL)(name.c_str(), "rb");
  if (file == nullptr) return std::nullopt;
  std::string start(1024, '\0');
  start.resize(GDAL(VSIFReadL)(start.data(), 1, start.size(), file));
  GDAL(VSIFCloseL)(file);
  return start;
}

void pin_member(const std::string& name) {
  const std::string path = gdal_path_of(name);
  if (VSIStatBufL facts; path != name) std::ignore = GDAL(VSIStatL)(path.c_str(), &facts);
}

}  // namespace patchcensus

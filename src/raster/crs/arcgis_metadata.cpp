#include "raster/crs/arcgis_metadata.h"

#include "base/text.h"
#include "raster/files/locations.h"
#include "raster/files/snapshot.h"
#include "raster/source_limits.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {
namespace {

constexpr uint64_t most_bytes = 10 << 20;

// It bypasses the snapshot's files, so GDAL's many readers of XML never see it.
Result<std::string> strangers_text(Snapshot& snapshot, const std::string& name) {
  std::string text;
  const Result<> outcome = snapshot.patiently([&]() -> Result<> {
    TRY_ASSIGN(const auto file, open_for_stranger(name, snapshot.options()));
    if (file->facts.is_folder || file->facts.size_bytes == 0) return {};
    text.resize(std::min(file->facts.size_bytes, most_bytes));
    TRY_ASSIGN(const std::string version, file->read(0, text));
    if (version != file->facts.version) return fail(Problem::unavailable, "it keeps changing");
    return check_amount_of_metadata(text);
  });
  if (outcome) return text;
  const Problem problem = outcome.error().problem;
  if (problem == Problem::not_found || problem == Problem::denied) return "";
  return fail(explain(name, outcome.error()));
}

std::string code_in(const std::string& text) {
  const ErrorTrap ignored;  // Other programs use these names too.
  const Xml xml(text.empty() ? nullptr : GDAL(CPLParseXMLString)(text.c_str()));
  const auto value_of = [&](const char* name) {
    const std::string path = fmt::format("=metadata.refSysInfo.RefSystem.refSysID.{}", name);
    return xml ? text_of(GDAL(CPLGetXMLValue)(xml.get(), path.c_str(), "")) : "";
  };
  const std::string authority = in_lower_case(value_of("idCodeSpace"));
  const auto code = parse_number<uint32_t>(value_of("identCode.code"));
  if (!code || (authority != "epsg" && authority != "esri")) return "";
  constexpr uint32_t last_code_of_epsg = 32'767;  // ArcGIS may call its own codes EPSG's too.
  const bool is_epsg = authority == "epsg" && *code <= last_code_of_epsg;
  return fmt::format("{}:{}", is_epsg ? "EPSG" : "ESRI", *code);
}

// As in vrt://map.tif?bands=1, DERIVED_SUBDATASET:AMPLITUDE:map.tif, GTIFF_DIR:2:map.tif and
// GTIFF_DIR:off:8:map.tif.
std::string file_within(const std::string& name) {
  const auto after_colon = [&](size_t from) {
    const size_t colon = name.find(':', from);
    return colon == name.npos ? "" : file_within(name.substr(colon + 1));
  };
  if (constexpr std::string_view scheme = "vrt://"; name.starts_with(scheme)) {
    return file_within(name.substr(scheme.size(), name.find('?') - scheme.size()));
  }
  if (constexpr std::string_view derived = "DERIVED_SUBDATASET:"; name.starts_with(derived)) {
    return after_colon(derived.size());
  }
  return name.starts_with("GTIFF_DIR:") ? after_colon(name.find_first_of("0123456789")) : name;
}

bool is_geotiff(const std::string& path) {
  const char* const drivers[] = {"GTiff", nullptr};
  return GDAL(GDALIdentifyDriverEx)(path.c_str(), GDAL_OF_RASTER, drivers, nullptr) != nullptr;
}

}  // namespace

std::string crs_in_arcgis_metadata_of(const std::string& name) {
  const std::string file = without_remote_prefix(file_within(name));
  if (!is_geotiff(gdal_path_of(file))) return "";
  for (const std::string& each : names_of_metadata(file)) {
    if (std::string code = code_in(text_in(gdal_path_of(each))); !code.empty()) return code;
  }
  return "";
}

Result<std::string> crs_in_arcgis_metadata(GDALDatasetH dataset) {
  Snapshot* snapshot = Snapshot::current();
  if (snapshot == nullptr || GDAL(GDALGetDescription)(dataset) != gdal_path_of(snapshot->name())) {
    return "";
  }
  if (!snapshot->options().untrusted) return crs_in_arcgis_metadata_of(snapshot->name());
  for (const std::string& name : snapshot->names_of_metadata()) {
    TRY_ASSIGN(const std::string text, strangers_text(*snapshot, name));
    if (std::string code = code_in(text); !code.empty()) return code;
  }
  return "";
}

}  // namespace patchcensus

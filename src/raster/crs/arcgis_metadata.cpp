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

// One image of a file is named as in GTIFF_DIR:2:map.tif, or GTIFF_DIR:off:8:map.tif.
std::string without_number_of_image(const std::string& name) {
  if (!name.starts_with("GTIFF_DIR:")) return name;
  return name.substr(name.find(':', name.find_first_of("0123456789")) + 1);
}

}  // namespace

Result<std::string> crs_in_arcgis_metadata(GDALDatasetH dataset) {
  Snapshot* snapshot = Snapshot::current();
  if (snapshot == nullptr || driver_of(dataset) != "GTiff" ||
      GDAL(GDALGetDescription)(dataset) != gdal_path_of(snapshot->name())) {
    return "";
  }
  for (const std::string& name : snapshot->names_of_metadata()) {
    TRY_ASSIGN(const std::string text,
               snapshot->options().untrusted
                   ? strangers_text(*snapshot, name)
                   : Result<std::string>(text_in(gdal_path_of(without_number_of_image(name)))));
    if (std::string code = code_in(text); !code.empty()) return code;
  }
  return "";
}

}  // namespace patchcensus

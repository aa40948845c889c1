#include "raster/crs/arcgis_metadata.h"

#include <cpl_string.h>
#include <set>

#include "base/text.h"
#include "raster/files/locations.h"
#include "raster/files/side_files.h"
#include "raster/files/snapshot.h"
#include "raster/source_limits.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {
namespace {

constexpr uint64_t most_bytes = 10 << 20;

// For a stranger's map, where GDAL's many readers of XML must never see it. And for a folder, where
// `listed` is the file's version: there it must be found, and be unchanged.
Result<std::string> text_past_snapshot(Snapshot& snapshot, const std::string& name,
                                       const std::optional<std::string>& listed) {
  const RasterOptions& options = snapshot.options();
  std::string text;
  bool has_changed = false;
  const Result<> outcome = snapshot.patiently([&]() -> Result<> {
    TRY_ASSIGN(const auto file, options.untrusted
                                    ? open_for_stranger(name, options)
                                    : open_source_file(name, snapshot.name(), options));
    has_changed = listed && !listed->empty() && *listed != file->facts.version;
    if (has_changed || file->facts.is_folder || file->facts.size_bytes == 0) return {};
    text.resize(std::min(file->facts.size_bytes, most_bytes));
    TRY_ASSIGN(const std::string version, file->read(0, text));
    if (version != file->facts.version) return fail(Problem::unavailable, "it keeps changing");
    return options.untrusted ? check_amount_of_metadata(text) : Result<>();
  });
  if (has_changed) return changed(name);
  if (outcome) return text;
  const Problem problem = outcome.error().problem;
  const Error error = explain(name, outcome.error());
  if (problem != Problem::not_found && problem != Problem::denied) return fail(error);
  if (listed) return fail(Error{Problem::bad_input, error.message});
  if (problem == Problem::denied) TRY(snapshot.judge_absence(name, /*is_denied=*/true));
  return "";
}

// The name under which an archive holds that file, in any case. Empty if it has none.
std::string as_packed(const std::string& name) {
  const std::string folder = name.substr(0, name.rfind('/') + 1);
  char** list = GDAL(VSIReadDir)(gdal_path_of(folder).c_str());
  const std::set<std::string> files(list, list + GDAL(CSLCount)(list));
  GDAL(CSLDestroy)(list);
  for (const std::string& file : files) {
    if (in_lower_case(folder + file) != in_lower_case(name) || !is_side_file(file)) continue;
    // Land.tif and land.tif may be two maps.
    const std::string owner(owner_of(file));
    if (folder + owner == owner_of(name) || !files.contains(owner)) return folder + file;
  }
  return "";
}

// On a disk, the snapshot finds the name in any case.
Result<std::string> own_text(Snapshot& snapshot, const std::string& name) {
  std::string text = text_in(gdal_path_of(name));
  if (snapshot.was_denied(name)) TRY(snapshot.judge_absence(name, /*is_denied=*/true));
  if (!text.empty() || !is_in_archive(name)) return text;
  const std::string packed = as_packed(name);
  return packed.empty() ? "" : text_in(gdal_path_of(packed));
}

Result<std::string> text_of_metadata(Snapshot& snapshot, const std::string& name) {
  if (snapshot.name().ends_with('/')) {
    const auto file = snapshot.listed_metadata(name);
    if (!file) return "";
    const bool is_packed = !snapshot.options().untrusted && is_in_archive(name);
    return is_packed ? own_text(snapshot, file->name)
                     : text_past_snapshot(snapshot, file->name, file->version);
  }
  return snapshot.options().untrusted ? text_past_snapshot(snapshot, name, std::nullopt)
                                      : own_text(snapshot, name);
}

Result<std::string> code_in(std::string text, const std::string& name) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    // Of UTF-16 we need only the markup and the code, which are in ASCII.
    std::string ascii;
    for (size_t low = text[0] == '\xff' ? 2 : 3; low < text.size(); low += 2) {
      ascii += text[low ^ 1] == 0 && text[low] > 0 ? text[low] : '?';
    }
    TRY(check_amount_of_metadata(ascii));
    text = std::move(ascii);
  }
  const ErrorTrap ignored;  // Other programs use these names too.
  const Xml xml(text.empty() ? nullptr : GDAL(CPLParseXMLString)(text.c_str()));
  if (!xml && text.find("<metadata") != text.npos) {
    return fail(explain(name, {Problem::bad_input, "it is damaged or cut short"}));
  }
  const auto value_of = [&](const char* key) {
    const std::string path = fmt::format("=metadata.refSysInfo.RefSystem.refSysID.{}", key);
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
  if (constexpr std::string_view scheme = "vrt://";
      in_lower_case(std::string(name)).starts_with(scheme)) {
    return file_within(name.substr(scheme.size(), name.find('?') - scheme.size()));
  }
  if (constexpr std::string_view derived = "DERIVED_SUBDATASET:"; name.starts_with(derived)) {
    return after_colon(derived.size());
  }
  return name.starts_with("GTIFF_DIR:") ? after_colon(name.find_first_of("0123456789")) : name;
}

Result<std::string> first_code_in(const std::vector<std::string>& names, Snapshot& snapshot) {
  for (const std::string& name : names) {
    TRY_ASSIGN(std::string text, text_of_metadata(snapshot, name));
    TRY_ASSIGN(std::string code, code_in(std::move(text), name));
    if (!code.empty()) return code;
  }
  return "";
}

bool is_geotiff(const std::string& path) {
  const char* const drivers[] = {"GTiff", nullptr};
  return GDAL(GDALIdentifyDriverEx)(path.c_str(), GDAL_OF_RASTER, drivers, nullptr) != nullptr;
}

}  // namespace

Result<std::string> crs_in_arcgis_metadata(GDALDatasetH dataset) {
  Snapshot* snapshot = Snapshot::current();
  if (snapshot == nullptr) return "";
  if (snapshot->options().untrusted && !snapshot->name().ends_with('/')) {
    return first_code_in(snapshot->names_of_metadata(), *snapshot);
  }
  const std::string file = without_remote_prefix(file_within(GDAL(GDALGetDescription)(dataset)));
  if (!is_geotiff(gdal_path_of(file))) return "";
  return first_code_in(names_of_metadata(file), *snapshot);
}

}  // namespace patchcensus

#include "raster/gdal.h"

#include <cpl_http.h>
#include <cpl_string.h>
#include <dlfcn.h>
#include <gdal_frmts.h>
#include <ogr_srs_api.h>
#include <tiffio.h>
#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/bundle.h"
#include "base/check.h"
#include "net/system_ca_file.h"
#include "raster/files/file_system.h"
#include "raster/files/http_watch.h"
#include "raster/files/snapshot.h"
#include "raster/gdal_settings.h"
#include "sandbox/sandbox.h"
#include "store/s3_xml.h"

namespace patchcensus {
namespace {

struct Library {
  void* handle =
      dlopen(bundled("libgdal.so").value_or(GDAL_SONAME).c_str(), RTLD_LAZY | RTLD_LOCAL);
  std::string trouble = handle == nullptr ? dlerror() : "";
};

const Library& library() {
  CHECK(!uses_sandboxes(), "a node has called GDAL in its own process");
  static const Library loaded;
  return loaded;
}

std::atomic<bool> is_confined = false;

constexpr std::string_view want_of_gdal =
    "Reading and writing rasters needs GDAL, which could not be loaded";

// With these words, a decoder only warns that it has made something up.
constexpr const char* warnings_of_loss[] = {
    "IO error",                 // libtiff, of a tag that is cut off. That may be the no-data value.
    "Premature EOF",            // libtiff, of a fax.
    "Premature EOL",            // Likewise, if the cut falls elsewhere within a row.
    "Line length mismatch",     // Likewise.
    "Premature end of JPEG",    // libjpeg.
    "Can't inflate page",       // MRF, which then takes the deflated bytes for cells.
    "Maximum number of items",  // STACIT, if another driver opens it.
    "Missing href on asset",
    " on a Feature",  // STACIT, of an item that it leaves out.
};

// These override the environment. Conda and QGIS point its variables at
// their own versions of GDAL and PROJ, whose data and plug-ins do not fit ours.
void use_bundled_gdal_data() {
  if (const auto folder = bundled("gdal_data")) {
    GDAL(CPLSetConfigOption)("GDAL_DATA", folder->c_str());
    GDAL(CPLSetConfigOption)("GDAL_DRIVER_PATH", "disable");
  }
}

// This must follow the settings, since GDAL passes on a setting of PROJ_DATA as soon as it is made.
void use_bundled_proj_data() {
  if (const auto folder = bundled("proj_data")) {
    const char* const folders[] = {folder->c_str(), nullptr};
    GDAL(OSRSetPROJSearchPaths)(folders);
  }
}

void raise_tiff_error(const char* /*module*/, const char* format, va_list arguments) {
  GDAL(CPLErrorV)(CE_Failure, CPLE_FileIO, format, arguments);
}

// GDAL 3.10 lets libtiff print some errors, such as that of a full disk, in place of raising them.
void catch_tiff_errors() {
  using Handler = decltype(&raise_tiff_error);
  if (void* set_handler = dlsym(library().handle, "TIFFSetErrorHandler")) {
    reinterpret_cast<Handler (*)(Handler)>(set_handler)(raise_tiff_error);
  }
  // Nor are its warnings for the user, about a file that we open with libtiff ourselves.
  GDAL(TIFFSetWarningHandler)(nullptr);
}

CPLHTTPResult* refuse_to_fetch(const char* /*url*/, CSLConstList /*options*/,
                               GDALProgressFunc /*progress*/, void* /*progress_data*/,
                               CPLHTTPFetchWriteFunc /*write*/, void* /*write_data*/,
                               void* /*user*/) {
  auto* result = static_cast<CPLHTTPResult*>(GDAL(CPLCalloc)(1, sizeof(CPLHTTPResult)));
  result->nStatus = 1;
  result->pszErrBuf = GDAL(CPLStrdup)("a node lets GDAL contact no host");
  return result;
}

void configure() {
  GDAL(CPLSetErrorHandler)([](CPLErr /*level*/, CPLErrorNum /*number*/, const char* message) {
    HttpWatch::record(message);
  });
  install_file_system(is_confined);
  if (is_confined) GDAL(CPLHTTPSetFetchCallback)(refuse_to_fetch, nullptr);
  GDAL(CPLSetConfigOption)("SSL_CERT_FILE", system_ca_file());
  use_bundled_gdal_data();
  choose_gdal_settings();
  use_bundled_proj_data();
  catch_tiff_errors();
  GDAL(GDALRegister_GTiff)();
  GDAL(GDALRegister_HFA)();  // Reads the .aux files that may lie beside a GeoTIFF.
}

}  // namespace

Result<> load_gdal() {
  if (uses_sandboxes()) {
    return fail(Problem::failed, "A node does not load GDAL itself; please report this as a bug.");
  }
  if (library().handle == nullptr) {
    return fail(Problem::failed, "{} ({}); install it with: apt install gdal-bin", want_of_gdal,
                library().trouble);
  }
  static std::once_flag once;
  std::call_once(once, configure);
  return {};
}

bool is_for_want_of_gdal(const Error& error) {
  return error.message.find(want_of_gdal) != std::string::npos;
}

void confine_gdal() {
  is_confined = true;
}

void register_all_drivers() {
  static std::once_flag once;
  const Snapshot::Scope outside(nullptr);  // GDAL's own files are no part of a source.
  std::call_once(once, GDAL(GDALAllRegister));
}

std::string without_remote_prefix(std::string text) {
  for (size_t at = 0; (at = text.find(remote_prefix, at)) != text.npos;) {
    text.erase(at, std::string_view(remote_prefix).size());
  }
  return text;
}

void* gdal_symbol(const char* name) {
  void* address = library().handle == nullptr ? nullptr : dlsym(library().handle, name);
  CHECK(address != nullptr, "{} was not found in {}", name, GDAL_SONAME);
  return address;
}

File open_file(const std::string& path) {
  return File(GDAL(VSIFOpenL)(path.c_str(), "rb"));
}

std::string text_in(const std::string& path) {
  const File file = open_file(path);
  std::string text;
  std::string piece(1 << 20, '\0');
  while (const size_t bytes =
             file ? GDAL(VSIFReadL)(piece.data(), 1, piece.size(), file.get()) : 0) {
    text.append(piece, 0, bytes);
  }
  return text;
}

std::string driver_of(GDALDatasetH dataset) {
  return text_of(GDAL(GDALGetDriverShortName)(GDAL(GDALGetDatasetDriver)(dataset)));
}

std::vector<std::string> files_of(GDALDatasetH dataset) {
  char** list = GDAL(GDALGetFileList)(dataset);
  std::vector<std::string> files(list, list + GDAL(CSLCount)(list));
  GDAL(CSLDestroy)(list);
  return files;
}

std::string main_file_of(GDALDatasetH dataset) {
  const std::vector<std::string> files = files_of(dataset);
  return files.empty() ? GDAL(GDALGetDescription)(dataset) : files.front();
}

std::string text_of(const char* text) {
  if (text == nullptr) return "";
  if (GDAL(CPLIsUTF8)(text, -1) != 0) return text;
  char* recoded = GDAL(CPLRecode)(text, CPL_ENC_ISO8859_1, CPL_ENC_UTF8);
  std::string copy = recoded;
  GDAL(VSIFree)(recoded);
  return copy;
}

ThreadSetting::ThreadSetting(const char* name, const std::string& value) : name_(name) {
  if (const char* outer = GDAL(CPLGetThreadLocalConfigOption)(name, nullptr)) outer_ = outer;
  GDAL(CPLSetThreadLocalConfigOption)(name, value.c_str());
}

ThreadSetting::~ThreadSetting() {
  GDAL(CPLSetThreadLocalConfigOption)(name_, outer_ ? outer_->c_str() : nullptr);
}

KeptErrorState::KeptErrorState()
    : level_(GDAL(CPLGetLastErrorType)()),
      number_(GDAL(CPLGetLastErrorNo)()),
      message_(GDAL(CPLGetLastErrorMsg)()) {}

KeptErrorState::~KeptErrorState() {
  GDAL(CPLErrorSetState)(level_, number_, message_.c_str());
}

ErrorTrap::ErrorTrap() {
  GDAL(CPLPushErrorHandlerEx)(record, this);
}

ErrorTrap::~ErrorTrap() {
  GDAL(CPLPopErrorHandler)();
}

void ErrorTrap::record(CPLErr level, CPLErrorNum /*number*/, const char* message) {
  HttpWatch::record(message);
  auto& trap = *static_cast<ErrorTrap*>(GDAL(CPLGetErrorHandlerUserData)());
  std::string text = without_remote_prefix(text_of(message));
  if (const size_t at = text.find("Skipping asset "); at != text.npos) {
    trap.skipped_assets_.insert(text.substr(at));
  }
  const auto is_said = [&](const char* words) { return text.find(words) != text.npos; };
  const bool is_loss = level == CE_Debug ? text.starts_with("STACIT: Skipping Feature")
                                         : std::ranges::any_of(warnings_of_loss, is_said);
  if (trap.sprung() || (level < CE_Failure && !is_loss)) return;
  if (text.starts_with("<?xml")) text = "the server answered " + s3_error_code(text);
  std::ranges::replace(text, '\n', ' ');
  text.erase(text.find_last_not_of(". ") + 1);
  trap.first_ = text.empty() ? trap.reason() : text;
}

}  // namespace patchcensus

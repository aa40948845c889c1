#include "raster/raster_file.h"

#include <cpl_vsi.h>

#include "net/url.h"
#include "raster/untrusted_geotiff.h"
#include "raster/web_file.h"

namespace patchcensus {
namespace {

constexpr std::string_view s3_scheme = "s3://";

bool is_web_url(const std::string& path) {
  return path.starts_with("http://") || path.starts_with("https://");
}

Result<HttpRequest> request_for(const std::string& url, const StoreSettings& s3) {
  HttpRequest request{.url = url, .stall_timeout = std::chrono::seconds(10)};
  if (is_web_url(url)) return request;
  if (!url.starts_with(s3_scheme)) {
    return fail(Problem::bad_input, "{} is not a URL; give one that starts with https:// or s3://.",
                url);
  }
  if (s3.endpoint.empty()) {
    return fail(Problem::bad_input,
                "{} cannot be reached, since no S3 endpoint is configured; give an https:// URL.",
                url);
  }
  request.url = fmt::format("{}/{}", s3.endpoint.substr(0, s3.endpoint.find_last_not_of('/') + 1),
                            percent_encode(url.substr(s3_scheme.size()), "-._~/"));
  request.tls.ca_file = s3.ca_file;
  request.aws_region = s3.region;
  request.aws_access_key = s3.access_key;
  request.aws_secret_key = s3.secret_key;
  return request;
}

Dataset open_with(const std::string& path, const char* const* drivers) {
  return Dataset(GDAL(GDALOpenEx)(path.c_str(), GDAL_OF_RASTER | GDAL_OF_VERBOSE_ERROR, drivers,
                                  nullptr, nullptr));
}

}  // namespace

std::string gdal_path_of(const std::string& path) {
  if (path.starts_with(s3_scheme)) return "/vsis3/" + path.substr(s3_scheme.size());
  if (path.starts_with(file_scheme)) return path.substr(file_scheme.size());
  return is_web_url(path) ? "/vsicurl/" + path : path;
}

Result<RasterFile> RasterFile::locate(const std::string& path, const RasterOptions& options) {
  TRY(load_gdal());
  RasterFile file;
  file.name_ = path;
  if (!options.untrusted) {
    file.gdal_path_ = gdal_path_of(path);
  } else if (path.starts_with(file_scheme)) {
    TRY_ASSIGN(file.shared_, SharedFile::open(path, options.allowed_folder));
  } else {
    file.name_ = path.substr(0, path.find('?'));  // The query may hold a signature.
    TRY_ASSIGN(file.request_, request_for(path, options.s3));
  }
  return file;
}

Result<Dataset> RasterFile::open() const {
  {
    const ErrorTrap trap;
    const char* const geotiff[] = {"GTiff", nullptr};
    Dataset dataset = request_  ? open_web_geotiff(*request_)
                      : shared_ ? open_untrusted_geotiff(shared_->path())
                                : open_with(gdal_path_, geotiff);
    if (dataset && !trap.sprung()) return dataset;
    if (dataset) return fail(unreadable(trap));
    if (is_untrusted() || trap.remote()) return fail(unopenable(trap));
  }
  register_all_drivers();
  const ErrorTrap trap;
  Dataset dataset = open_with(gdal_path_, nullptr);
  if (!dataset) return fail(unopenable(trap));
  return dataset;
}

Error RasterFile::unopenable(const ErrorTrap& trap) const {
  if (trap.remote()) return unreachable(trap);
  if (is_untrusted()) {
    return {Problem::bad_input,
            fmt::format("{} cannot be opened as a GeoTIFF ({}); check the URL, or download the map "
                        "and import the file.",
                        name_, trap.reason())};
  }
  VSIStatBufL status;
  if (GDAL(VSIStatL)(gdal_path_.c_str(), &status) != 0) {
    if (!GDAL(VSIIsLocal)(gdal_path_.c_str())) return unreachable(trap);
    return {Problem::bad_input, fmt::format("{} does not exist; check the path.", name_)};
  }
  return {Problem::bad_input,
          fmt::format("{} cannot be opened as a raster ({}); check that it is a whole GeoTIFF or "
                      "another format that gdalinfo reads.",
                      name_, trap.reason())};
}

Error RasterFile::unreadable(const ErrorTrap& trap) const {
  if (trap.remote()) return unreachable(trap);
  return {Problem::bad_input,
          fmt::format("Part of {} is missing, truncated or corrupt ({}); fetch or export it again.",
                      name_, trap.reason())};
}

// GDAL's own errors do not tell a wrong address from a server that is down.
Error RasterFile::unreachable(const ErrorTrap& trap) const {
  return {is_untrusted() ? Problem::unavailable : Problem::bad_input,
          fmt::format("{} could not be fetched ({}); check the address, the credentials and the "
                      "server, and try again.",
                      name_, trap.reason())};
}

}  // namespace patchcensus

// A raster's name and the terms on which it is opened. It knows what to say when that goes wrong.
#pragma once

#include <optional>
#include <string>

#include "net/http_client.h"
#include "raster/gdal.h"
#include "raster/open_raster.h"
#include "raster/shared_file.h"

namespace patchcensus {

// What GDAL calls a path or a URL that we trust.
[[nodiscard]] std::string gdal_path_of(const std::string& path);

class RasterFile {
 public:
  [[nodiscard]] static Result<RasterFile> locate(const std::string& path,
                                                 const RasterOptions& options);

  // As the user wrote it.
  [[nodiscard]] const std::string& name() const { return name_; }

  // A further handle, independent of all others.
  [[nodiscard]] Result<Dataset> open() const;

  // Why a part of the open file could not be read, and what to do.
  [[nodiscard]] Error unreadable(const ErrorTrap& trap) const;

 private:
  [[nodiscard]] bool is_untrusted() const { return request_ || shared_; }
  [[nodiscard]] Error unopenable(const ErrorTrap& trap) const;
  [[nodiscard]] Error unreachable(const ErrorTrap& trap) const;

  std::string name_;
  std::string gdal_path_;
  // The only ways to an untrusted file.
  std::optional<HttpRequest> request_;
  std::shared_ptr<const SharedFile> shared_;
};

}  // namespace patchcensus

// GDAL's C interface, loaded on first use.
//
// Linking GDAL brings in over a hundred libraries, which every worker and every client command
// would pay for at each start. So nothing links it, and calls are written GDAL(GDALOpenEx)(...).
#pragma once

#include <cpl_conv.h>
#include <cpl_vsi.h>
#include <gdal.h>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"

// Requires: load_gdal() has succeeded.
#define GDAL(function)                                                                  \
  ([] {                                                                                 \
    static const auto address =                                                         \
        reinterpret_cast<decltype(&::function)>(::patchcensus::gdal_symbol(#function)); \
    return address;                                                                     \
  }())

namespace patchcensus {

// GDAL is given this before the name of a file on a server: see files/file_system.h.
inline constexpr char remote_prefix[] = "/vsisource/";
[[nodiscard]] std::string without_remote_prefix(std::string text);

// Loads and configures the library once, with only the drivers that a GeoTIFF needs. It fails in a
// node, which has sandboxes do all such work (sandboxed/operations.h).
[[nodiscard]] Result<> load_gdal();

// Whether the error is load_gdal's, here or in a sandbox, because GDAL is not installed.
[[nodiscard]] bool is_for_want_of_gdal(const Error& error);
void register_all_drivers();

// For a sandbox, whatever its kernel enforces. GDAL can then contact no host, and can open only
// what a Snapshot gives it and files in memory. Call it before load_gdal().
void confine_gdal();

// If this setting is on, GDAL looks up a CRS's authority and code before it transforms. It takes
// the two for a URL or a file's name if they look like one, so the setting is off by default.
inline constexpr char look_up_authorities[] = "OGR_CT_PREFER_OFFICIAL_SRS_DEF";

[[nodiscard]] void* gdal_symbol(const char* name);

struct CloseDataset {
  void operator()(GDALDatasetH dataset) const { GDAL(GDALClose)(dataset); }
};

// Only one thread at a time may use a dataset or its bands.
using Dataset = std::unique_ptr<void, CloseDataset>;

struct CloseFile {
  void operator()(VSILFILE* file) const { GDAL(VSIFCloseL)(file); }
};
using File = std::unique_ptr<VSILFILE, CloseFile>;

// For reading, by a path of GDAL's. Null if that fails.
[[nodiscard]] File open_file(const std::string& path);

// All of it. Empty if it cannot be opened, as with a name that only a driver understands.
[[nodiscard]] std::string text_in(const std::string& path);

[[nodiscard]] std::string driver_of(GDALDatasetH dataset);

[[nodiscard]] std::vector<std::string> files_of(GDALDatasetH dataset);

// The file that holds the dataset, even if that was opened by the name of a subdataset.
[[nodiscard]] std::string main_file_of(GDALDatasetH dataset);

// GDAL's text, which may be absent or in Latin-1, as UTF-8.
[[nodiscard]] std::string text_of(const char* text);

// Overrides one of GDAL's settings on this thread while it lives.
class ThreadSetting {
 public:
  ThreadSetting(const char* name, const std::string& value);
  ~ThreadSetting();
  ThreadSetting(const ThreadSetting&) = delete;
  ThreadSetting& operator=(const ThreadSetting&) = delete;

 private:
  const char* name_;
  std::optional<std::string> outer_;
};

// Puts back GDAL's note of this thread's last error. An error that we have dealt with must not
// show there, or GDAL tries no further driver on the file that it is opening.
class KeptErrorState {
 public:
  KeptErrorState();
  ~KeptErrorState();
  KeptErrorState(const KeptErrorState&) = delete;
  KeptErrorState& operator=(const KeptErrorState&) = delete;

 private:
  CPLErr level_;
  CPLErrorNum number_;
  std::string message_;
};

// Catches the errors that GDAL raises on this thread while it lives. Return codes do not suffice:
// some calls raise an error, fill in zeros and return success.
class ErrorTrap {
 public:
  ErrorTrap();
  ~ErrorTrap();
  ErrorTrap(const ErrorTrap&) = delete;
  ErrorTrap& operator=(const ErrorTrap&) = delete;

  [[nodiscard]] bool sprung() const { return !first_.empty(); }

  // The first error, which is the nearest to the cause, fit to go inside a sentence.
  [[nodiscard]] std::string reason() const { return sprung() ? first_ : "GDAL gave no reason"; }

  // What GDAL has said, short of an error, of the STAC assets that it skips.
  [[nodiscard]] const std::set<std::string>& skipped_assets() const { return skipped_assets_; }

 private:
  static void record(CPLErr level, CPLErrorNum number, const char* message);

  std::string first_;
  std::set<std::string> skipped_assets_;
};

}  // namespace patchcensus

#include <cpl_string.h>
#include <cpl_vsi.h>
#include <cpl_vsi_error.h>

#include "raster/files/cloud_request.h"
#include "raster/files/gdal_http.h"
#include "raster/files/side_files.h"
#include "raster/gdal.h"

namespace patchcensus {
namespace {

class CloudFile final : public SourceFile {
 public:
  CloudFile(std::string path, VSILFILE* handle) : path_(std::move(path)), handle_(handle) {}

  [[nodiscard]] Result<std::string> read(uint64_t offset, std::span<char> bytes) override {
    const CloudRequest request(path_);
    const bool has_worked =
        GDAL(VSIFSeekL)(handle_.get(), offset, SEEK_SET) == 0 &&
        GDAL(VSIFReadL)(bytes.data(), 1, bytes.size(), handle_.get()) == bytes.size();
    std::string version = request.cached_version();
    if (!version.empty() && version != facts.version) return version;
    TRY(request.outcome(has_worked));
    return facts.version;
  }

  [[nodiscard]] uint64_t read_ahead_bytes() const override { return 0; }  // GDAL reads ahead.

 private:
  std::string path_;
  File handle_;  // Null for a folder.
};

// Unlike VSIStat, this asks the server each time.
Result<std::string> version_on_server(const std::string& path) {
  CloudRequest request(path);
  char** headers = GDAL(VSIGetFileMetadata)(path.c_str(), "HEADERS", nullptr);
  const bool has_etag = GDAL(CSLFetchNameValue)(headers, "ETag") != nullptr;
  GDAL(CSLDestroy)(headers);
  const bool has_worked = GDAL(VSIGetLastErrorNo)() == VSIE_None;
  std::string version = has_worked ? request.stated_version() : "";
  TRY(request.outcome(has_worked));
  if (!version.empty()) return version;
  if (has_etag && request.has_seen_nothing()) return answers_are_hidden();
  GDAL(VSICurlPartialClearCache)(path.c_str());  // Some protocols, such as FTP, have no headers.
  VSIStatBufL facts{};
  if (GDAL(VSIStatL)(path.c_str(), &facts) != 0) return fail(Problem::not_found, "it is not there");
  if (facts.st_mtime == 0 && !VSI_ISDIR(facts.st_mode)) return no_version();
  return fmt::format("{} {}", facts.st_size, facts.st_mtime);
}

// A bucket has no folders, but GDAL shows one where other keys begin with this name and a slash.
bool is_folder(const std::string& path) {
  const CloudRequest request(path);
  VSIStatBufL facts;
  return GDAL(VSIStatL)(path.c_str(), &facts) == 0 && VSI_ISDIR(facts.st_mode);
}

OpenedFile folder_or(const Error& error, const std::string& path) {
  const bool is_no_file = error.problem == Problem::not_found || error.problem == Problem::denied;
  if (!is_no_file || is_side_file(path) || !is_folder(path)) return fail(error);
  auto folder = std::make_unique<CloudFile>(path, nullptr);
  folder->facts = {.version = version_of_folders, .is_folder = true};
  return folder;
}

}  // namespace

OpenedFile open_cloud_file(const std::string& path) {
  // A streaming client works on a thread of its own, where its answers cannot be watched.
  constexpr std::string_view streaming = "_streaming";
  if (const size_t at = path.find(streaming); at < path.find_first_of("/?", 1)) {
    auto file = open_cloud_file(std::string(path).erase(at, streaming.size()));
    // One download is of one version, whether or not the server names that.
    const bool needs_copy = !file && (file.error().message == no_ranges().value().message ||
                                      file.error().message == no_version().value().message);
    if (!needs_copy || !path.starts_with("/vsicurl")) return file;
    return open_downloaded_file(path.substr(at + streaming.size() + 1));
  }
  if (constexpr std::string_view curl = "/vsicurl/"; path.starts_with("/vsicurl/http")) {
    auto file = open_web_file({.url = path.substr(curl.size())}, call_through_gdal);
    return file ? std::move(file) : folder_or(file.error(), path);
  }
  const auto version = version_on_server(path);
  if (!version) return folder_or(version.error(), path);
  const CloudRequest request(path);
  VSILFILE* handle = GDAL(VSIFOpenExL)(path.c_str(), "rb", /*bSetError=*/1);
  auto file = std::make_unique<CloudFile>(path, handle);
  TRY(request.outcome(handle != nullptr && GDAL(VSIFSeekL)(handle, 0, SEEK_END) == 0));
  file->facts = {*version, GDAL(VSIFTellL)(handle)};
  return file;
}

}  // namespace patchcensus

#include <cpl_string.h>
#include <cpl_vsi.h>
#include <cpl_vsi_error.h>
#include <algorithm>
#include <array>
#include <cstdio>

#include "raster/files/gdal_http.h"
#include "raster/files/side_files.h"
#include "raster/files/snapshot.h"
#include "raster/gdal.h"
#include "store/s3_xml.h"

namespace patchcensus {
namespace {

// While it lives, GDAL's client reads its own configuration files and makes one attempt at each
// request. Its errors go no further, since a later attempt may succeed.
class OneAttempt {
 public:
  OneAttempt() { GDAL(VSIErrorReset)(); }

  // Also makes GDAL forget the failure, which it would take for "no such file" from now on.
  [[nodiscard]] tl::unexpected<Error> error(const std::string& path) const {
    const VSIErrorNum kind = GDAL(VSIGetLastErrorNo)();
    std::string reason = kind == VSIE_None ? trap_.reason() : text_of(GDAL(VSIGetLastErrorMsg)());
    constexpr int precondition_failed = 412;  // The next attempt will show how the file differs.
    int status = 0;
    std::sscanf(reason.c_str(), "HTTP response code: %d", &status);
    const std::string code = reason.starts_with("<?xml") ? s3_error_code(reason) : "";
    if (!code.empty()) reason = "the server answered " + code;
    // GDAL tells the kind of an error only if it comes with a message, which Ceph's do not.
    if (kind == VSIE_AWSObjectNotFound || code == "NoSuchKey") {
      return fail(Error{Problem::not_found, reason});
    }
    if (kind == VSIE_AWSAccessDenied || code == "AccessDenied") {
      return fail(Error{Problem::denied, reason});
    }
    if (kind > VSIE_AWSError || code == "NoSuchBucket" || code == "InvalidAccessKeyId" ||
        code == "SignatureDoesNotMatch") {
      return fail(Error{Problem::bad_input, reason});
    }
    if (status >= 400 && status != precondition_failed &&
        web_error(status).value().problem != Problem::unavailable) {
      return web_error(status);
    }
    GDAL(VSICurlPartialClearCache)(path.c_str());
    return fail(Error{Problem::unavailable, reason});
  }

 private:
  Snapshot::Scope outside_{nullptr};
  ThreadSetting no_retries_{"GDAL_HTTP_MAX_RETRY", "0"};
  KeptErrorState state_;
  ErrorTrap trap_;
};

class CloudFile final : public SourceFile {
 public:
  CloudFile(std::string path, VSILFILE* handle, std::string headers = "")
      : path_(std::move(path)), handle_(handle), headers_(std::move(headers)) {}
  ~CloudFile() override {
    if (handle_ != nullptr) GDAL(VSIFCloseL)(handle_);
  }

  [[nodiscard]] Result<std::string> read(uint64_t offset, std::span<char> bytes) override {
    const OneAttempt attempt;
    const ThreadSetting condition("GDAL_HTTP_HEADERS", headers_);
    if (GDAL(VSIFSeekL)(handle_, offset, SEEK_SET) != 0 ||
        GDAL(VSIFReadL)(bytes.data(), 1, bytes.size(), handle_) != bytes.size()) {
      return attempt.error(path_);
    }
    return facts.version;
  }

  [[nodiscard]] uint64_t read_ahead_bytes() const override { return 0; }  // GDAL reads ahead.

 private:
  std::string path_;
  VSILFILE* handle_;  // Null for a folder.
  std::string headers_;
};

// Unlike VSIStat, this asks the server each time.
Result<std::string> version_on_server(std::string path) {
  constexpr std::string_view streaming = "_streaming";  // Such a client gives no headers.
  if (const size_t at = path.find(streaming); at < path.find_first_of("/?", 1)) {
    path.erase(at, streaming.size());
  }
  const OneAttempt attempt;
  char** headers = GDAL(VSIGetFileMetadata)(path.c_str(), "HEADERS", nullptr);
  std::string version = text_of(GDAL(CSLFetchNameValue)(headers, "ETag")) + " " +
                        text_of(GDAL(CSLFetchNameValue)(headers, "Last-Modified"));
  GDAL(CSLDestroy)(headers);
  if (GDAL(VSIGetLastErrorNo)() != VSIE_None) return attempt.error(path);
  if (version != " ") return version;
  GDAL(VSICurlPartialClearCache)(path.c_str());  // Some protocols, such as FTP, have no headers.
  VSIStatBufL facts{};
  if (GDAL(VSIStatL)(path.c_str(), &facts) != 0) return fail(Problem::not_found, "it is not there");
  if (facts.st_mtime == 0 && !VSI_ISDIR(facts.st_mode)) return no_version();
  return fmt::format("{} {}", facts.st_size, facts.st_mtime);
}

// Azure's signature with an account's key must cover If-Match, and GDAL's does not.
bool may_send_condition(const std::string& path) {
  if (!path.starts_with("/vsiaz") && !path.starts_with("/vsiadls")) return true;
  return std::ranges::any_of(
      std::array{"AZURE_STORAGE_SAS_TOKEN", "AZURE_STORAGE_ACCESS_TOKEN", "AZURE_NO_SIGN_REQUEST"},
      [](const char* name) { return GDAL(CPLGetConfigOption)(name, nullptr) != nullptr; });
}

// A server refuses a request with this header once the file has changed. The user's own headers
// stay.
std::string headers_for(const std::string& path, const std::string& version) {
  if (!version.starts_with('"') || !may_send_condition(path)) return with_users_headers({});
  return with_users_headers({"If-Match: " + version.substr(0, version.find('"', 1) + 1)});
}

// A bucket has no folders, but GDAL shows one where other keys begin with this name and a slash.
bool is_folder(const std::string& path) {
  const OneAttempt attempt;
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
  if (constexpr std::string_view curl = "/vsicurl/"; path.starts_with("/vsicurl/http")) {
    auto file = open_web_file({.url = path.substr(curl.size())}, call_through_gdal);
    return file ? std::move(file) : folder_or(file.error(), path);
  }
  const auto version = version_on_server(path);
  if (!version) return folder_or(version.error(), path);
  const OneAttempt attempt;
  VSILFILE* handle = GDAL(VSIFOpenExL)(path.c_str(), "rb", /*bSetError=*/1);
  auto file = std::make_unique<CloudFile>(path, handle, headers_for(path, *version));
  if (handle == nullptr || GDAL(VSIFSeekL)(handle, 0, SEEK_END) != 0) return attempt.error(path);
  file->facts = {*version, GDAL(VSIFTellL)(handle)};
  return file;
}

}  // namespace patchcensus

#include <cpl_string.h>
#include <cpl_vsi.h>
#include <cpl_vsi_error.h>
#include <cstdio>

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
    if (kind == VSIE_AWSObjectNotFound || kind == VSIE_AWSAccessDenied || code == "NoSuchKey" ||
        code == "AccessDenied") {
      return fail(Error{Problem::not_found, reason});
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
Result<std::string> version_on_server(const std::string& path) {
  const OneAttempt attempt;
  char** headers = GDAL(VSIGetFileMetadata)(path.c_str(), "HEADERS", nullptr);
  std::string version = text_of(GDAL(CSLFetchNameValue)(headers, "ETag")) + " " +
                        text_of(GDAL(CSLFetchNameValue)(headers, "Last-Modified"));
  GDAL(CSLDestroy)(headers);
  if (GDAL(VSIGetLastErrorNo)() != VSIE_None) return attempt.error(path);
  return version;
}

// S3 refuses a request with this header once the object has changed. The user's own headers stay.
std::string headers_for(const std::string& path, const std::string& version) {
  std::string headers = text_of(GDAL(CPLGetConfigOption)("GDAL_HTTP_HEADERS", nullptr));
  if (!headers.empty() || !path.starts_with("/vsis3/") || !version.starts_with('"')) return headers;
  const std::string etag = version.substr(1, version.find('"', 1) - 1);
  return fmt::format(R"("If-Match: \"{}\"")", etag);  // In the quotes that GDAL takes off.
}

// A bucket has no folders, but GDAL shows one where other keys begin with this name and a slash.
bool is_folder(const std::string& path) {
  const OneAttempt attempt;
  VSIStatBufL facts;
  return GDAL(VSIStatL)(path.c_str(), &facts) == 0 && VSI_ISDIR(facts.st_mode);
}

}  // namespace

OpenedFile open_cloud_file(const std::string& path) {
  const auto version = version_on_server(path);
  if (!version) {
    if (version.error().problem != Problem::not_found || !is_folder(path)) {
      return fail(version.error());
    }
    auto folder = std::make_unique<CloudFile>(path, nullptr);
    folder->facts = {.version = "a folder", .is_folder = true};
    return folder;
  }
  const OneAttempt attempt;
  VSILFILE* handle = GDAL(VSIFOpenExL)(path.c_str(), "rb", /*bSetError=*/1);
  auto file = std::make_unique<CloudFile>(path, handle, headers_for(path, *version));
  if (handle == nullptr || GDAL(VSIFSeekL)(handle, 0, SEEK_END) != 0) return attempt.error(path);
  file->facts = {*version, GDAL(VSIFTellL)(handle)};
  return file;
}

}  // namespace patchcensus

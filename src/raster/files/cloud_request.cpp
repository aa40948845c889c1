#include "raster/files/cloud_request.h"

#include <cpl_vsi_error.h>
#include <atomic>
#include <cstdio>

#include "store/s3_xml.h"

namespace patchcensus {
namespace {

// A doubt is raised before GDAL caches the bytes, and settled once they are gone.
std::atomic<uint64_t> doubts_raised = 0;
std::atomic<uint64_t> doubts_settled = 0;

std::mutex versions_mutex;
std::map<std::string, std::string> cached_versions;  // By path.

}  // namespace

CloudRequest::CloudRequest(std::string path)
    : path_(std::move(path)),
      doubts_settled_before_(doubts_settled),
      watch_({.on_head = [this](const HttpExchange& answer) { check(answer); }}) {
  GDAL(VSIErrorReset)();
}

CloudRequest::~CloudRequest() {
  if (!has_doubt_) return;
  GDAL(VSICurlPartialClearCache)(path_.c_str());
  ++doubts_settled;
}

void CloudRequest::check(const HttpExchange& answer) {
  if (!answer.has_part()) return;
  const Result<> part = answer.check_part();
  if (part) return note_version(answer.version());
  wrong_answer_ = part.error();
  doubt_cache();
}

void CloudRequest::note_version(const std::string& version) {
  const std::lock_guard lock(versions_mutex);
  std::string& cached = cached_versions.try_emplace(path_, version).first->second;
  if (cached != version) doubt_cache();
  cached = version;
}

void CloudRequest::doubt_cache() {
  if (!std::exchange(has_doubt_, true)) ++doubts_raised;
}

std::string CloudRequest::stated_version() {
  if (watch_.exchanges().empty() || wrong_answer_) return "";
  const HttpExchange& answer = watch_.exchanges().back();
  std::string version = answer.status / 100 == 2 ? answer.version() : "";
  if (!version.empty()) note_version(version);
  return version;
}

std::string CloudRequest::cached_version() const {
  const std::lock_guard lock(versions_mutex);
  const auto found = cached_versions.find(path_);
  return found == cached_versions.end() ? "" : found->second;
}

Result<> CloudRequest::outcome(bool has_worked) const {
  if (wrong_answer_) return fail(*wrong_answer_);
  if (!has_worked) return gdals_error();
  if (doubts_raised == doubts_settled_before_) return {};
  return fail(Problem::unavailable, "the server's answers contradict each other");
}

// Also makes GDAL forget the failure, which it would take for "no such file" from now on.
tl::unexpected<Error> CloudRequest::gdals_error() const {
  const VSIErrorNum kind = GDAL(VSIGetLastErrorNo)();
  std::string reason = kind == VSIE_None ? trap_.reason() : text_of(GDAL(VSIGetLastErrorMsg)());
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
  if (status >= 400 && web_error(status).value().problem != Problem::unavailable) {
    return web_error(status);
  }
  GDAL(VSICurlPartialClearCache)(path_.c_str());
  return fail(Error{Problem::unavailable, reason});
}

}  // namespace patchcensus

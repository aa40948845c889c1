#include "raster/files/gdal_http.h"

#include <cpl_http.h>
#include <cpl_string.h>
#include <fmt/format.h>
#include <cstdio>
#include <iomanip>
#include <sstream>

#include "raster/files/snapshot.h"
#include "raster/gdal.h"

namespace patchcensus {
namespace {

// GDAL keeps a connection open for as long as it has a name.
class Connection {
 public:
  Connection() = default;
  ~Connection() {
    const std::string close = "CLOSE_" + option();
    const char* const options[] = {close.c_str(), nullptr};
    GDAL(CPLHTTPDestroyResult)(GDAL(CPLHTTPFetch)("", options));
  }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  [[nodiscard]] std::string option() const { return fmt::format("PERSISTENT={}", fmt::ptr(this)); }
};

// GDAL lists the headers of redirects too, and marks no end of an answer. So we go back from the
// end, as far as a Location or a header that must be another answer's. But no redirect has a range.
auto headers_of_last_answer(char** all) {
  decltype(HttpResponse::headers) headers;
  const bool has_range = GDAL(CSLFetchNameValue)(all, "Content-Range") != nullptr;
  for (int i = GDAL(CSLCount)(all); i-- > 0;) {
    const std::string_view line = all[i];
    const size_t equals = std::min(line.find('='), line.size() - 1);
    std::string name(line.substr(0, equals));
    for (char& c : name) c = static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
    const bool is_single = name == "content-length" || name == "date" || name == "etag";
    const bool may_be_earlier = !has_range || headers.contains("content-range");
    if (may_be_earlier && (name == "location" || (is_single && headers.contains(name)))) break;
    std::string value(line.substr(equals + 1));
    value.erase(value.find_last_not_of(" \r\n") + 1);
    headers.try_emplace(name, value.erase(0, value.find_first_not_of(' ')));
  }
  // One of the two may still be a redirect's, so both make the version.
  headers["etag"] += headers["last-modified"];
  return headers;
}

}  // namespace

// The user's are separated by line ends or by commas, unless there is only one. Every version of
// GDAL understands commas, with each header in quotes.
std::string with_users_headers(const std::vector<std::string>& ours) {
  std::string users = GDAL(CPLGetConfigOption)("GDAL_HTTP_HEADERS", "");
  if (ours.empty()) return users;
  const bool has_lines = users.find("\r\n") != users.npos;
  const bool is_one = !users.starts_with('"') && users.find(':', users.find(',')) == users.npos;
  char** parts = has_lines || is_one
                     ? GDAL(CSLTokenizeString2)(users.c_str(), "\r\n", 0)
                     : GDAL(CSLTokenizeString2)(users.c_str(), ",", CSLT_HONOURSTRINGS);
  std::vector<std::string> headers(parts, parts + GDAL(CSLCount)(parts));
  GDAL(CSLDestroy)(parts);
  headers.insert(headers.end(), ours.begin(), ours.end());
  std::ostringstream list;
  for (const std::string& header : headers) {
    list << (list.tellp() > 0 ? "," : "") << std::quoted(header);
  }
  return list.str();
}

Result<HttpResponse> call_through_gdal(const HttpRequest& request, uint64_t asked_bytes) {
  thread_local const Connection connection;
  const Snapshot::Scope outside(nullptr);  // For GDAL's own configuration files.
  const ThreadSetting as_stored("CPL_CURL_GZIP", "NO");
  const KeptErrorState state;
  const ErrorTrap ignored;
  // The option HEADERS adds to the user's in some versions of GDAL, and replaces them in others.
  const ThreadSetting headers("GDAL_HTTP_HEADERS", with_users_headers(request.headers));
  const std::string persistent = connection.option();
  const char* const options[] = {persistent.c_str(), "MAX_RETRY=0", nullptr};

  // The status comes only at the end, so this also receives the text of an error.
  const auto keep = [](void* bytes, size_t size, size_t count, void* body) -> size_t {
    auto& [text, most_bytes] = *static_cast<std::pair<std::string, size_t>*>(body);
    return text.append(static_cast<char*>(bytes), size * count).size() <= most_bytes ? count : 0;
  };
  constexpr size_t longest_error_bytes = 1 << 20;
  std::pair<std::string, size_t> body{"", asked_bytes + longest_error_bytes};
  const std::unique_ptr<CPLHTTPResult, void (*)(CPLHTTPResult*)> result(
      GDAL(CPLHTTPFetchEx)(request.url.c_str(), options, nullptr, nullptr, keep, &body),
      GDAL(CPLHTTPDestroyResult));
  if (!result) return fail(Problem::unavailable, "GDAL made no request");

  HttpResponse response;
  const std::string error = text_of(result->pszErrBuf);
  if (std::sscanf(error.c_str(), "HTTP error code : %d", &response.status) == 1) return response;
  if (!request.on_body(body.first) || result->nStatus != 0) {
    return fail(Error{Problem::unavailable, error});
  }
  response.headers = headers_of_last_answer(result->papszHeaders);
  response.status = response.headers["content-range"].empty() ? 200 : 206;
  return response;
}

}  // namespace patchcensus

#include "raster/files/gdal_http.h"

#include <cpl_http.h>
#include <cpl_string.h>
#include <fmt/format.h>
#include <iomanip>
#include <sstream>

#include "raster/files/http_watch.h"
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

}  // namespace

Result<HttpResponse> call_through_gdal(const HttpRequest& request) {
  thread_local const Connection connection;
  const Snapshot::Scope outside(nullptr);  // For GDAL's own configuration files.
  const ThreadSetting as_stored("CPL_CURL_GZIP", "NO");
  const KeptErrorState state;
  const ErrorTrap ignored;
  struct Receiver {
    const HttpRequest& request;
    bool is_success = false;
    size_t ignored_bytes = 0;
  } receiver{request};
  const HttpWatch watch({.on_head = [&](const HttpExchange& answer) {
    receiver.is_success = answer.status / 100 == 2;
  }});
  // The option HEADERS adds to the user's in some versions of GDAL, and replaces them in others.
  const ThreadSetting headers("GDAL_HTTP_HEADERS", with_users_headers(request.headers));
  const std::string persistent = connection.option();
  const bool is_post = request.method == "POST";
  // A connection that is kept would go on posting.
  const std::string way = is_post ? fmt::format("POSTFIELDS={}", request.body) : persistent;
  const char* const options[] = {way.c_str(), "MAX_RETRY=0", nullptr};

  // The text of an error is not needed, but breaking it off would close the connection.
  const auto keep = [](void* bytes, size_t size, size_t count, void* user) -> size_t {
    auto& [asked, is_success, ignored_bytes] = *static_cast<Receiver*>(user);
    constexpr size_t longest_error_bytes = 1 << 20;
    if (!is_success) return (ignored_bytes += size * count) <= longest_error_bytes ? count : 0;
    return asked.on_body({static_cast<char*>(bytes), size * count}) ? count : 0;
  };
  const std::unique_ptr<CPLHTTPResult, void (*)(CPLHTTPResult*)> result(
      GDAL(CPLHTTPFetchEx)(request.url.c_str(), options, nullptr, nullptr, keep, &receiver),
      GDAL(CPLHTTPDestroyResult));
  if (!result) return fail(Problem::unavailable, "GDAL made no request");
  const auto& exchanges = watch.exchanges();
  if (exchanges.empty() && result->nStatus == 0) return answers_are_hidden();
  const int status = exchanges.empty() ? 0 : exchanges.back().status;
  if (status < 400 && (status == 0 || result->nStatus != 0)) {
    return fail(Error{Problem::unavailable, text_of(result->pszErrBuf)});
  }
  return HttpResponse{.status = status, .headers = exchanges.back().headers};
}

}  // namespace patchcensus

#include <unistd.h>
#include <map>
#include <mutex>

#include "raster/files/gdal_http.h"
#include "raster/files/source_file.h"
#include "raster/spool.h"

namespace patchcensus {
namespace {

Result<> download(const std::string& url, int descriptor) {
  bool is_written = true;
  const auto response = call_through_gdal(
      {.url = url, .on_body = [&](std::string_view piece) {
         return is_written = write(descriptor, piece.data(), piece.size()) == std::ssize(piece);
       }});
  if (!is_written) return fail(Problem::failed, "there is no room for a copy of it in TMPDIR");
  if (!response) return fail(response.error());
  if (response->status != 200) return web_error(response->status);
  return {};
}

}  // namespace

OpenedFile open_downloaded_file(const std::string& url) {
  static std::mutex mutex;
  static std::map<std::string, int> copies;
  const std::lock_guard lock(mutex);
  if (!copies.contains(url)) {
    TRY_ASSIGN(const int descriptor, open_nameless_file());
    if (const auto outcome = download(url, descriptor); !outcome) {
      close(descriptor);
      return fail(outcome.error());
    }
    copies[url] = descriptor;
  }
  return open_local_file(fmt::format("/proc/self/fd/{}", copies[url]));
}

}  // namespace patchcensus

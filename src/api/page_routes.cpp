#include "api/routes.h"
#include "census/report.h"
#include "net/url.h"

namespace patchcensus {
namespace {

// The build makes this from web/dist. It defines page_files(): each file's bytes, by its path.
#include "api/page_files.inc"

// Nothing comes from elsewhere but the operator's tiles, nothing inline runs, and no other site may
// frame the page.
std::string content_security_policy(const ControlSettings& settings) {
  return fmt::format(
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' {}; "
      "font-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; "
      "frame-ancestors 'none'",
      origin_of(settings.basemap_url));
}

constexpr const char* no_page =
    "This patchcensus was built without its web page; the API under /v1 works all the same.\n"
    "To get the page, build with `./dev build`, which needs Node.js, and restart this node.\n";

const char* type_of(std::string_view path) {
  if (path.ends_with(".html")) return "text/html; charset=utf-8";
  if (path.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (path.ends_with(".css")) return "text/css; charset=utf-8";
  if (path.ends_with(".svg")) return "image/svg+xml";
  return path.ends_with(".woff2") ? "font/woff2" : "text/plain; charset=utf-8";
}

std::optional<Response> page_file(const Call& call, const std::string& path) {
  const auto files = page_files();
  const auto file = files.find(path);
  if (file == files.end()) return std::nullopt;
  return Response{200,
                  {{"Content-Type", type_of(path)},
                   {"Content-Security-Policy", content_security_policy(call.context().settings)},
                   {"Referrer-Policy", "no-referrer"}},
                  "",
                  file->second};
}

}  // namespace

void get_page(const Call& call) {
  call.exchange->respond(page_file(call, "index.html")
                             .value_or(Response{200, {{"Content-Type", "text/plain"}}, no_page}));
}

// An asset's name holds a hash of its bytes.
void get_page_asset(const Call& call) {
  auto response = page_file(call, "assets/" + call.parts.front());
  if (!response)
    return call.refuse({Problem::not_found, "There is no such file; reload the page."});
  response->headers["Cache-Control"] = "public, max-age=31536000, immutable";
  call.exchange->respond(std::move(*response));
}

void get_page_settings(const Call& call) {
  const ControlSettings& settings = call.context().settings;
  call.exchange->respond(json_response({{"basemap_url", settings.basemap_url},
                                        {"basemap_attribution", settings.basemap_attribution}}));
}

void list_metrics(const Call& call) {
  static const Response catalogue = json_response({{"metrics", describe_metrics()}});
  call.exchange->respond({200, catalogue.headers, "", catalogue.body});
}

}  // namespace patchcensus

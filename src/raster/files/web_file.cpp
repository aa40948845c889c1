#include <zlib.h>
#include <cinttypes>
#include <cstdio>
#include <cstring>

#include "raster/files/source_file.h"

namespace patchcensus {
namespace {

constexpr const char* web_page = "the server answered with a web page";

class WebFile final : public SourceFile {
 public:
  WebFile(HttpRequest request, HttpCaller call)
      : request_(std::move(request)), call_(std::move(call)) {}

  // A server may send less than was asked for, and then we ask for the rest.
  [[nodiscard]] Result<std::string> read(uint64_t offset, std::span<char> bytes) override {
    while (!bytes.empty()) {
      auto answer = fetch(offset, bytes.size());
      if (!answer && answer.error().message == web_page) {
        answer.error().problem = Problem::unavailable;
      }
      TRY_ASSIGN(const Facts part, std::move(answer));
      if (part.version != facts.version) return part.version;
      if (part.head.empty()) return fail(Problem::unavailable, "the server sent nothing");
      std::memcpy(bytes.data(), part.head.data(), part.head.size());
      offset += part.head.size();
      bytes = bytes.subspan(part.head.size());
    }
    return facts.version;
  }

  [[nodiscard]] uint64_t read_ahead_bytes() const override { return 128 << 10; }

  // What one answer says of the file, with up to `count` bytes from `offset` as its head.
  [[nodiscard]] Result<Facts> fetch(uint64_t offset, uint64_t count) const {
    Facts found;
    HttpRequest request = request_;
    request.headers.push_back(fmt::format("Range: bytes={}-{}", offset, offset + count - 1));
    request.on_body = [&](std::string_view piece) {
      return found.head.append(piece).size() <= count;
    };
    auto response = call_(request);
    if (found.head.size() > count) {
      return starts_as_a_page(found.head) ? fail(Error{Problem::not_found, web_page}) : no_ranges();
    }
    // The error quotes the URL, and that of a web server may hold a secret.
    if (!response &&
        (response.error().problem == Problem::bad_input || request.url.starts_with("s3://"))) {
      return fail(response.error());
    }
    if (!response) return fail(Problem::unavailable, "the server gave no whole answer");
    auto& headers = response->headers;
    if (response->status == 416) return Facts{.version = "ends before that range"};
    if (response->status != 200 && response->status != 206) return web_error(response->status);
    // Some servers answer any name with a page that says "not found".
    if (headers["content-type"].starts_with("text/html") && looks_like_a_page(found.head)) {
      return fail(Error{Problem::not_found, web_page});
    }
    uint64_t start = 0;
    found.size_bytes = found.head.size();
    if (response->status == 206 &&
        std::sscanf(headers["content-range"].c_str(), "bytes %" SCNu64 "-%*u/%" SCNu64, &start,
                    &found.size_bytes) != 2) {
      return no_ranges();
    }
    if (start != offset || found.head.size() > found.size_bytes) return no_ranges();
    std::string tag = headers["etag"].empty() ? headers["last-modified"] : headers["etag"];
    if (tag.empty()) {
      if (found.head.size() < found.size_bytes) return no_version();
      tag = std::to_string(
          crc32_z(0, reinterpret_cast<const Bytef*>(found.head.data()), found.head.size()));
    }
    found.version = web_version(found.size_bytes, tag);
    return found;
  }

 private:
  static bool starts_as_a_page(const std::string& body) {
    const char* start = body.c_str() + std::strspn(body.c_str(), " \t\r\n\xef\xbb\xbf");
    return strncasecmp(start, "<html", 5) == 0 || strncasecmp(start, "<!doctype html", 14) == 0;
  }

  static bool looks_like_a_page(const std::string& body) {
    return strcasestr(body.c_str(), "<html") != nullptr;
  }

  HttpRequest request_;
  HttpCaller call_;
};

}  // namespace

OpenedFile open_web_file(HttpRequest request, HttpCaller call) {
  auto file = std::make_unique<WebFile>(std::move(request), std::move(call));
  // A file is opened many times, often only for its size. This much holds most GeoTIFFs' headers.
  constexpr uint64_t head_bytes = 16 << 10;
  TRY_ASSIGN(file->facts, file->fetch(0, head_bytes));
  return file;
}

bool is_web_page(const OpenedFile& file) {
  return !file && file.error().message == web_page;
}

bool is_rejected(const OpenedFile& file) {
  const auto has_status = [&](int status) {
    return file.error().message == web_error(status).value().message;
  };
  return !file && (has_status(400) || has_status(401));
}

std::string web_version(uint64_t size_bytes, std::string_view etag) {
  std::string version = fmt::format("{} {}", size_bytes, etag);
  std::erase(version, '"');  // Some of S3's kin quote an ETag in a header, and not in a listing.
  return version;
}

tl::unexpected<Error> no_ranges() {
  return fail(Problem::bad_input, "the server does not serve ranges");
}

tl::unexpected<Error> no_version() {
  return fail(Problem::bad_input,
              "the server sends neither an ETag nor a time, so download the file and name that");
}

tl::unexpected<Error> web_error(int status) {
  if (status / 100 == 3) return fail(Problem::bad_input, "redirects are not followed");
  const bool may_pass = status >= 500 || status == 408 || status == 429;
  if (status == 403) return fail(Problem::denied, "the server answered 403");
  const bool is_absent = status == 404 || status == 410;
  return fail(may_pass    ? Problem::unavailable
              : is_absent ? Problem::not_found
                          : Problem::bad_input,
              "the server answered {}", status);
}

}  // namespace patchcensus

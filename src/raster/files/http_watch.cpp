#include "raster/files/http_watch.h"

#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <mutex>

#include "base/text.h"
#include "raster/files/source_file.h"

namespace patchcensus {
namespace {

thread_local HttpWatch* innermost = nullptr;

bool differs_from_first_version(const HttpExchange& answer) {
  static std::mutex mutex;
  static std::map<std::string, std::string> versions;
  const std::lock_guard lock(mutex);
  const std::string version = answer.version();
  return versions.try_emplace(answer.host + answer.target, version).first->second != version;
}

// A message is "KIND: text", perhaps after a time.
std::optional<std::string_view> text_of_kind(std::string_view message, std::string_view kind) {
  const size_t start = message.find("CURL_INFO_");
  if (start == message.npos || !message.substr(start).starts_with(kind)) return std::nullopt;
  return message.substr(start + kind.size());
}

// If no connection could be made, no request was sent, and only this warning names the URL. Its
// status is 0, or that of a redirect which came first.
std::string_view unanswered_url_in(std::string_view message) {
  constexpr std::string_view start = "HTTP response code on ";
  if (!message.starts_with(start)) return "";
  const size_t end = message.rfind(": ");
  const int status = parse_number<int>(message.substr(end + 2)).value_or(200);
  if (status != 0 && status / 100 != 3) return "";
  return message.substr(start.size(), std::min(end, message.find('?')) - start.size());
}

}  // namespace

std::string HttpExchange::header(const std::string& name) const {
  const auto found = headers.find(name);
  return found == headers.end() ? "" : found->second;
}

std::string HttpExchange::version() const {
  std::string text = header(header("etag").empty() ? "last-modified" : "etag");
  std::erase(text, '"');  // Azure quotes an ETag in some answers only.
  return text;
}

Result<> HttpExchange::check_part() const {
  if (status != 200 && status != 206) return web_error(status);
  const bool is_page = status == 200 && header("content-type").starts_with("text/html");
  if (is_page && (first_byte > 0 || version().empty())) {
    return fail(Problem::unavailable, "the server answered with a web page");
  }
  uint64_t first = 0;
  const bool says_where =
      status != 206 || std::sscanf(header("content-range").c_str(), "bytes %" SCNu64, &first) == 1;
  if (!says_where || first_byte != first) return no_ranges();
  if (version().empty()) return no_version();
  return {};
}

HttpWatch::HttpWatch(Options options)
    : outer_(std::exchange(innermost, this)), options_(std::move(options)) {}

HttpWatch::~HttpWatch() {
  innermost = outer_;
}

void HttpWatch::record(std::string_view message) {
  if (innermost == nullptr) return;
  HttpWatch& watch = *innermost;
  if (const auto head = text_of_kind(message, "CURL_INFO_HEADER_OUT: ")) {
    watch.take_request(*head);
  } else if (const std::string_view url = unanswered_url_in(message); !url.empty()) {
    watch.unanswered_.emplace_back(url);
  } else if (watch.exchanges_.empty()) {
    return;  // Another protocol, such as FTP.
  } else if (const auto line = text_of_kind(message, "CURL_INFO_HEADER_IN: ")) {
    watch.take_answer_line(trimmed(*line));
  } else if (const auto piece = text_of_kind(message, "CURL_INFO_DATA_IN: ")) {
    watch.exchanges_.back().body += *piece;
  }
}

void HttpWatch::take_request(std::string_view head) {
  const std::string_view line = head.substr(0, head.find('\r'));
  if (const size_t end = line.rfind(" HTTP/"); end != line.npos) {
    const size_t start = line.find(' ') + 1;
    exchanges_.push_back({.target = std::string(line.substr(start, end - start))});
    announced_status_ = 0;
  }
  const std::string lower = in_lower_case(head);
  constexpr std::string_view host = "\nhost: ";
  if (const size_t at = lower.find(host); at != lower.npos && !exchanges_.empty()) {
    exchanges_.back().host =
        lower.substr(at + host.size(), lower.find('\r', at) - at - host.size());
  }
  constexpr std::string_view range = "range: bytes=";  // Azure also knows x-ms-range.
  if (const size_t at = lower.find(range); at != lower.npos && !exchanges_.empty()) {
    exchanges_.back().first_byte = std::strtoull(&lower[at + range.size()], nullptr, 10);
  }
}

void HttpWatch::take_answer_line(std::string_view line) {
  HttpExchange& exchange = exchanges_.back();
  if (exchange.status != 0) return;  // A trailer.
  if (line.starts_with("HTTP/")) {
    std::sscanf(std::string(line).c_str(), "%*s %d", &announced_status_);
    exchange.headers.clear();  // They were those of an interim answer, such as "103 Early Hints".
  } else if (const size_t colon = line.find(':'); colon != line.npos) {
    exchange.headers[in_lower_case(line.substr(0, colon))] = trimmed(line.substr(colon + 1));
  } else if (line.empty() && announced_status_ >= 200) {
    exchange.status = announced_status_;
    exchange.has_changed =
        exchange.has_part() && exchange.check_part() && differs_from_first_version(exchange);
    if (options_.on_head) options_.on_head(exchange);
  }
}

tl::unexpected<Error> answers_are_hidden() {
  return fail(Problem::bad_input,
              "this GDAL does not show the server's answers, so download the file and name that");
}

}  // namespace patchcensus

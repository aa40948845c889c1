// One blocking HTTP request with a deadline. Each thread keeps its connections open for the next.
// Proxies named in the environment are not used for loopback.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "net/byte_range.h"

namespace patchcensus {

// Paths of PEM files. Each may be empty.
struct TlsFiles {
  std::string ca_file;
  std::string cert_file;
  std::string key_file;
};

struct HttpRequest {
  std::string method = "GET";
  std::string url;
  std::vector<std::string> headers;  // "Name: value"
  std::string_view body;
  TlsFiles tls;
  std::chrono::milliseconds connect_timeout{2'000};
  std::chrono::milliseconds timeout{30'000};  // For the whole exchange; zero for none.
  std::chrono::seconds stall_timeout{0};      // For a transfer that stands still; zero for none.

  // If `connect_timeout` ran out over the name or over TLS, and not because the host was silent, a
  // second attempt gets this long. Zero for none.
  std::chrono::milliseconds slow_connect_timeout{0};

  // If set, the host's addresses come from address_book.h, and this is the patience there. It does
  // not count towards the other timeouts.
  std::chrono::milliseconds lookup_timeout{0};

  // These two are looked at about once a second. A slow server still acknowledges our packets, so
  // the second finds a broken network long before a timeout could.
  std::chrono::milliseconds answer_timeout{0};  // Until the answer begins; zero for none.
  bool gives_up_on_lost_packets = false;

  // As `timeout`, but it starts again whenever more of the body has reached the other side, so a
  // slow line may take as long as it needs. It is looked at about once a second, too.
  std::chrono::milliseconds timeout_after_sending{0};

  // Otherwise libcurl repeats a request whose kept connection is closed without an answer.
  bool is_sent_once = false;

  bool skips_proxy = false;  // Whatever the environment says.
  bool follows_redirects = false;
  bool accepts_compression = false;  // The caller sees the body decompressed.

  // If set, the body of a 2xx answer goes here piece by piece. Returning false breaks off.
  std::function<bool(std::string_view)> on_body;

  // If set, it sees the headers of a 2xx answer before its body, which may never arrive whole.
  std::function<void(const std::map<std::string, std::string>&)> on_headers;

  // If set, asks for only these bytes. A server that answers with the whole file is an error.
  std::optional<ByteRange> range;
};

struct HttpResponse {
  int status = 0;
  std::map<std::string, std::string> headers;  // Names in lower case.
  std::string body;
};

// Any whole answer is a success, whatever its status. No answer, or one cut short, is
// Problem::unavailable, and the server may or may not have acted on the request. Unless the status
// is 2xx, only about the first MiB of the body is read.
[[nodiscard]] Result<HttpResponse> http_call(const HttpRequest& request);

}  // namespace patchcensus

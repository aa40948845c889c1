// Shows each request that GDAL's HTTP clients make on this thread, and each answer.
//
// Those clients know the user's credentials, but they believe any answer and show none to their
// caller. Asked to, GDAL passes curl's trace to its error handler, and we read it there.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "raster/gdal.h"

namespace patchcensus {

// A redirect is an exchange of its own.
struct HttpExchange {
  std::string host;
  std::string target;                  // The path and the query.
  std::optional<uint64_t> first_byte;  // If a range was asked for.

  int status = 0;                              // Zero until the answer's head is whole.
  std::map<std::string, std::string> headers;  // Of the answer, with names in lower case.
  std::string body;                            // As it was sent, but some line feeds are lost.
  bool has_changed = false;  // Whether the process first got a part of another version.

  [[nodiscard]] std::string header(const std::string& name) const;  // Empty if absent.
  [[nodiscard]] std::string version() const;                        // Likewise.

  // Whether GDAL takes the body for a range of the file. It does so after a 426 too, since that
  // ends a transfer in FTP.
  [[nodiscard]] bool has_part() const { return first_byte && (status / 100 == 2 || status == 426); }

  // Whether that is the part which was asked for, of a version that it states. The error is only a
  // reason, as in source_file.h.
  [[nodiscard]] Result<> check_part() const;
};

// Only the innermost watch of a thread sees anything.
class HttpWatch {
 public:
  struct Options {
    bool keeps_bodies = false;
    std::function<void(const HttpExchange&)> on_head;  // Called before GDAL has the body.
  };

  explicit HttpWatch(Options options);
  ~HttpWatch();
  HttpWatch(const HttpWatch&) = delete;
  HttpWatch& operator=(const HttpWatch&) = delete;

  // These include GDAL's requests for credentials.
  [[nodiscard]] const std::vector<HttpExchange>& exchanges() const { return exchanges_; }

  // URLs, without their queries, about which GDAL has given up asking for want of a connection.
  [[nodiscard]] const std::vector<std::string>& unanswered() const { return unanswered_; }

  // Our error handlers give it each of GDAL's messages.
  static void record(std::string_view message);

 private:
  void take_request(std::string_view head);
  void take_answer_line(std::string_view line);

  HttpWatch* outer_;
  Options options_;
  ThreadSetting traces_{"CPL_CURL_VERBOSE", "YES"};
  ThreadSetting traces_bodies_{"CPL_CURL_VERBOSE_DATA_IN", options_.keeps_bodies ? "YES" : "NO"};
  std::vector<HttpExchange> exchanges_;
  std::vector<std::string> unanswered_;
  int announced_status_ = 0;
};

// For a GDAL that has had an answer, and has given no trace of it.
[[nodiscard]] tl::unexpected<Error> answers_are_hidden();

}  // namespace patchcensus

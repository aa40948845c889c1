#include "api/responses.h"

#include <boost/beast/http/status.hpp>

#include "base/printable.h"
#include "control/tokens.h"
#include "store/promised.h"

namespace patchcensus {

Response json_response(const Json& document, int status) {
  // A sentence may quote what a client sent, which need not be UTF-8.
  return {status,
          {{"Content-Type", "application/json"}},
          printable(document.dump(-1, ' ', false, Json::error_handler_t::replace)) + "\n"};
}

Response problem_response(int status, const std::string& sentence) {
  namespace http = boost::beast::http;
  const std::string title(http::obsolete_reason(http::int_to_status(status)));
  Response response = json_response(
      {{"type", "about:blank"}, {"title", title}, {"status", status}, {"detail", sentence}},
      status);
  response.headers["Content-Type"] = "application/problem+json";
  if (status == 401) response.headers["WWW-Authenticate"] = "Bearer";
  if (status == 429) response.headers["Retry-After"] = "5";
  if (status == 503) response.headers["Retry-After"] = "1";
  return response;
}

Response problem_response(const Error& error) {
  Response response = problem_response(
      is_about_unknown_token(error) ? 401 : status_of(error.problem), error.message);
  response.missing_key = missing_object_of(error);
  return response;
}

int status_of(Problem problem) {
  switch (problem) {
    case Problem::bad_input:
      return 400;
    case Problem::denied:
      return 403;
    case Problem::not_found:
      return 404;
    case Problem::conflict:
      return 409;
    case Problem::overloaded:
      return 429;
    case Problem::unavailable:
      return 503;
    case Problem::damaged:
    case Problem::failed:
      break;
  }
  return 500;
}

}  // namespace patchcensus

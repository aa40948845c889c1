#include "client/client.h"

#include <zlib.h>
#include <algorithm>
#include <thread>

#include "base/text.h"
#include "net/address_book.h"
#include "net/random_id.h"
#include "net/url.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;
using Clock = std::chrono::steady_clock;

constexpr milliseconds first_patience = 600ms;
constexpr milliseconds first_patience_without_budget = 2400ms;
constexpr milliseconds most_patience = 10s;
constexpr milliseconds time_for_a_slow_store = 30s;

Problem problem_of_status(int status) {
  if (status == 401 || status == 403) return Problem::denied;
  if (status == 404 || status == 410) return Problem::not_found;
  if (status == 409) return Problem::conflict;
  if (status == 429) return Problem::overloaded;
  if (status >= 502 && status <= 504) return Problem::unavailable;
  return status / 100 == 4 ? Problem::bad_input : Problem::failed;
}

Error error_in(const HttpResponse& response) {
  const Json problem = Json::parse(response.body, nullptr, false);
  if (problem.contains("detail") && problem["detail"].is_string()) {
    return {problem_of_status(response.status), problem["detail"]};
  }
  return {problem_of_status(response.status),
          fmt::format("The server answered {}; check that PATCHCENSUS_SERVER names control nodes.",
                      response.status)};
}

// A proxy may ask for any time, or give a date.
milliseconds retry_after(const HttpResponse& response) {
  const auto header = response.headers.find("retry-after");
  if (header == response.headers.end()) return {};
  return 1s * std::min(parse_number<uint32_t>(header->second).value_or(0), 10U);
}

// A job that a restore of the ledger has undone runs again, and its rows may come in another order.
tl::unexpected<Error> changed_meanwhile() {
  return fail(Problem::failed,
              "The job's file changed while it was being fetched, as it may when a cluster is "
              "restored; fetch it again.");
}

std::string_view without_weakness(std::string_view tag) {
  return tag.substr(tag.starts_with("W/") ? 2 : 0);
}

bool shows_its_end(const HttpResponse& response) {
  return response.headers.contains("content-length") ||
         response.headers.contains("transfer-encoding");
}

// Behind a proxy that drops an answer's length, only its text shows that it broke off.
bool is_cut_json(const HttpResponse& response) {
  const auto type = response.headers.find("content-type");
  return !shows_its_end(response) && type != response.headers.end() &&
         (type->second.starts_with("application/json") ||
          type->second.starts_with("application/problem+json")) &&
         response.status != 204 && !Json::accept(response.body);
}

// Every node sends the same bytes. So a file that has ranges is resumed by asking for its rest, and
// any other stream by passing over what has come already. The file's tag, or else a checksum, shows
// that the bytes are indeed the same.
struct Resumable {
  const std::function<Result<>(std::string_view)>& take;
  uint64_t taken_bytes = 0;
  uint64_t seen_bytes = 0;  // In this try.
  Result<> state;
  uLong taken_checksum = 0;
  uLong seen_checksum = 0;
  std::string version;      // The ETag.
  uint64_t file_bytes = 0;  // Zero unless it has ranges.

  void begin_try(HttpRequest& request) {
    seen_bytes = seen_checksum = 0;
    const bool wants_rest = taken_bytes > 0 && taken_bytes < file_bytes;
    // Unlike `request.range`, this lets a proxy answer with the whole file.
    if (wants_rest) request.headers.push_back(fmt::format("Range: bytes={}-", taken_bytes));
    request.accepts_compression = !wants_rest;
  }

  void receive_head(std::map<std::string, std::string> headers) {
    const std::string tag(without_weakness(headers["etag"]));
    if (taken_bytes == 0) {
      version = tag;
      // A proxy that compresses gives that form another tag than the ranges have.
      const bool has_ranges = headers["accept-ranges"] == "bytes" && !tag.empty() &&
                              headers["content-encoding"].empty();
      file_bytes = has_ranges ? parse_number<uint64_t>(headers["file-bytes"]).value_or(0) : 0;
    } else if (const std::string& range = headers["content-range"]; !range.empty()) {
      if (tag != version || !range.starts_with(fmt::format("bytes {}-", taken_bytes))) {
        state = changed_meanwhile();
      }
      seen_bytes = taken_bytes;
      seen_checksum = taken_checksum;
    }
  }

  bool receive(std::string_view bytes) {
    if (!state) return false;
    const uint64_t old = std::min<uint64_t>(bytes.size(), taken_bytes - seen_bytes);
    see(bytes.substr(0, old));
    if (seen_bytes < taken_bytes) return true;
    if (seen_checksum != taken_checksum) {
      state = changed_meanwhile();
      return false;
    }
    see(bytes.substr(old));
    taken_bytes = seen_bytes;
    taken_checksum = seen_checksum;
    state = take(bytes.substr(old));
    return state.has_value();
  }

  void see(std::string_view bytes) {
    if (bytes.empty()) return;
    seen_checksum =
        crc32_z(seen_checksum, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
    seen_bytes += bytes.size();
  }
};

}  // namespace

std::string output_path(const std::string& job_id, const std::string& name) {
  return job_path(job_id) + "/outputs/" + percent_encode(name);
}

std::string job_path(const std::string& job_id) {
  return "/v1/jobs/" + percent_encode(job_id, "-_");
}

HttpRequest ApiClient::request_for(const Question& question, size_t server) const {
  HttpRequest request{.method = question.method,
                      .url = settings_.servers[server] + question.path,
                      .headers = {"Authorization: Bearer " + settings_.token},
                      .body = question.body,
                      .tls = {.ca_file = settings_.ca_file},
                      .lookup_timeout = time_for_a_lookup};
  if (question.method == "POST") request.headers.emplace_back("Content-Type: application/json");
  if (!question.idempotency_key.empty()) {
    request.headers.push_back("Idempotency-Key: " + question.idempotency_key);
  }
  return request;
}

Result<HttpResponse> ApiClient::persist(const Question& question, const Try& try_once) {
  const auto give_up =
      Clock::now() + std::max<milliseconds>(question.persistence, settings_.least_persistence);
  const size_t servers = settings_.servers.size();
  std::optional<Error> refusal;  // A node's own words say more than another's silence.
  size_t server = favourite_;
  milliseconds patience = budget_.is_spent() ? first_patience_without_budget : first_patience;
  int pauses = 0;
  bool has_waited_for_store = false;
  const auto first_that_runs = [&]() -> std::optional<size_t> {
    for (size_t each = 0; each < servers; ++each) {
      HttpRequest request = request_for({.path = "/healthz"}, each);
      request.timeout = first_patience;
      if (http_call(request)) return each;
    }
    return std::nullopt;
  };
  const std::string call_id = question.idempotency_key.empty() ? "" : new_random_id();
  for (size_t tries = 1;; ++tries, server = (server + 1) % servers) {
    HttpRequest request = request_for(question, server);
    if (!call_id.empty())
      request.headers.push_back(fmt::format("Patchcensus-Try: {}/{}", call_id, tries));
    auto response = try_once(std::move(request), patience);
    if (response && response->status / 100 == 2) {
      favourite_ = server;
      budget_.on_success();
      return response;
    }
    const Error error = response ? error_in(*response) : response.error();
    // A GET gets a 429 only for this user's share of one node, so another node may have room.
    const bool lacks_room = error.problem == Problem::overloaded && question.method == "GET";
    if (error.problem != Problem::unavailable && !lacks_room) return fail(error);
    if (response) refusal = error;
    const bool may_hurry = budget_.on_failure();
    if (tries % servers != 0) {
      if (!may_hurry) std::this_thread::sleep_for(budget_.pause(pauses++));
      continue;
    }
    // A node that runs and yet is silent waits for its store to confirm the change.
    const bool may_be_slow = !refusal && question.method != "GET" && !has_waited_for_store;
    if (const auto running = may_be_slow ? first_that_runs() : std::nullopt) {
      has_waited_for_store = true;
      patience = time_for_a_slow_store;
      server = *running + servers - 1;
      continue;
    }
    if (Clock::now() >= give_up) return fail(refusal.value_or(error));
    patience = std::min(2 * patience, most_patience);
    const milliseconds asked_for = response && lacks_room ? retry_after(*response) : 0ms;
    std::this_thread::sleep_for(asked_for + budget_.pause(pauses++));
  }
}

Result<HttpResponse> ApiClient::ask_patiently(const Question& question) {
  return persist(question, [&](HttpRequest request, milliseconds patience) {
    request.connect_timeout = patience;
    request.timeout = question.takes + patience;
    constexpr size_t quickly_sent_bytes = 64 << 10;
    if (request.body.size() > quickly_sent_bytes) {
      request.timeout_after_sending = std::exchange(request.timeout, {});
    }
    auto response = http_call(request);
    if (response && is_cut_json(*response)) {
      response = fail(Problem::unavailable, "The answer of {} broke off; try again.", request.url);
    }
    return response;
  });
}

Result<std::string> ApiClient::ask_for_text(const Question& question) {
  TRY_ASSIGN(HttpResponse response, ask_patiently(question));
  return std::move(response.body);
}

Result<Json> ApiClient::ask(const Question& question) {
  const auto response = ask_patiently(question);
  if (!response) return fail(response.error());
  if (response->status == 204) return Json();
  Json document = Json::parse(response->body, nullptr, false);
  if (!document.is_object()) return fail(Problem::failed, "{}", error_in(*response).message);
  return document;
}

Result<Json> ApiClient::create(const std::string& path, std::string_view body,
                               const std::string& idempotency_key) {
  TRY(ask({.path = "/readyz"}));
  return ask({.method = "POST",
              .path = path,
              .body = body,
              .idempotency_key = idempotency_key,
              .takes = time_for_a_slow_store});
}

// The caller has just read a list, so the first try goes to a node that answers.
Result<> ApiClient::remove(const std::string& path, bool was_there) {
  int tries = 0;
  const auto response =
      persist({.method = "DELETE", .path = path}, [&](HttpRequest request, milliseconds patience) {
        ++tries;
        request.is_sent_once = true;  // So that each try is counted.
        request.timeout = patience;
        return http_call(request);
      });
  if (response || (was_there && tries > 1 && response.error().problem == Problem::not_found))
    return {};
  return fail(response.error());
}

Result<HttpResponse> ApiClient::download(const std::string& path,
                                         const std::function<Result<>(std::string_view)>& take,
                                         const std::function<bool(HttpResponse&)>& is_whole) {
  Resumable stream{take};
  const Try try_once = [&](HttpRequest request, milliseconds patience) -> Result<HttpResponse> {
    request.connect_timeout = patience;
    request.timeout = {};
    request.answer_timeout = patience;
    request.stall_timeout = std::chrono::ceil<std::chrono::seconds>(2 * patience);
    request.on_headers = [&](const auto& headers) { stream.receive_head(headers); };
    request.on_body = [&](std::string_view bytes) { return stream.receive(bytes); };
    stream.begin_try(request);
    const uint64_t taken_before = stream.taken_bytes;
    auto response = http_call(request);
    TRY(stream.state);
    if (response && response->status / 100 == 2) {
      const bool is_shorter = response->status == 200 && stream.seen_bytes < taken_before;
      if (is_shorter && shows_its_end(*response)) return changed_meanwhile();
      // Behind a proxy, a stream that broke off may just end.
      if (is_shorter || stream.taken_bytes < stream.file_bytes ||
          (!shows_its_end(*response) && !is_whole(*response))) {
        response =
            fail(Problem::unavailable, "The answer to GET {} is cut short; fetch it again.", path);
      }
    }
    // Broken off twice at one place: the cause is in the store, and a node can name it.
    if (!response && taken_before > 0 && stream.seen_bytes == taken_before) {
      TRY(ask({.path = path + "?check=1", .takes = 10min}));
    }
    return response;
  };
  for (;;) {
    const uint64_t taken_before = stream.taken_bytes;
    auto response =
        persist({.path = path, .persistence = settings_.download_persistence}, try_once);
    const bool broke_off =
        !response && stream.state && response.error().problem == Problem::unavailable;
    if (!broke_off || stream.taken_bytes == taken_before) return response;
  }
}

Result<std::string> ApiClient::fetch_result(const std::string& job_id) {
  std::string text;
  const auto take = [&](std::string_view bytes) -> Result<> {
    text += bytes;
    return {};
  };
  TRY(download(job_path(job_id) + "/result", take,
               [&](const auto&) { return Json::accept(text); }));
  return text;
}

Result<> ApiClient::fetch_output(const std::string& job_id, const std::string& name,
                                 const std::function<Result<>(std::string_view)>& take) {
  uint64_t size = 0;
  const auto count_and_take = [&](std::string_view bytes) {
    size += bytes.size();
    return take(bytes);
  };
  const auto is_whole = [&](HttpResponse& response) {
    return parse_number<uint64_t>(response.headers["file-bytes"]) == size;
  };
  TRY_ASSIGN(auto response, download(output_path(job_id, name), count_and_take, is_whole));
  if (is_whole(response)) return {};
  return fail(Problem::damaged, "The output '{}' of job {} is cut short; fetch it again.", name,
              job_id);
}

Result<HttpResponse> ApiClient::fetch_range(const std::string& path, ByteRange range,
                                            const std::string& version) {
  std::string bytes;
  const Try try_once = [&](HttpRequest request, milliseconds patience) -> Result<HttpResponse> {
    if (bytes.size() >= range.size()) bytes.clear();  // The last answer was too long.
    request.connect_timeout = patience;
    request.timeout = {};
    request.answer_timeout = patience;
    request.stall_timeout = std::chrono::ceil<std::chrono::seconds>(2 * patience);
    request.range = {range.first + bytes.size(), range.end};
    request.on_body = [&](std::string_view more) {
      bytes.reserve(range.size());
      return bytes.append(more).size() <= range.size();
    };
    // A proxy may reword the tag, which then never matches in If-Range. So we compare the answers,
    // even those that break off, since their bytes are kept.
    bool is_other_file = false;
    request.on_headers = [&](const auto& headers) {
      const auto tag = headers.find("etag");
      is_other_file =
          tag == headers.end() || without_weakness(tag->second) != without_weakness(version);
    };
    auto response = http_call(request);
    if (is_other_file && !version.empty()) return changed_meanwhile();
    return response;
  };
  while (true) {
    const size_t before = bytes.size();
    auto response =
        persist({.path = path, .persistence = settings_.download_persistence}, try_once);
    if (response && bytes.size() == range.size()) {
      response->body = std::move(bytes);
      return response;
    }
    const bool got_further = bytes.size() > before && bytes.size() < range.size();
    if (got_further && (response || response.error().problem == Problem::unavailable)) continue;
    if (!response) return response;
    return fail(Problem::damaged, "The answer to GET {} is cut short; fetch it again.", path);
  }
}

ApiClient ApiClient::starting_further(size_t steps) const {
  ClientSettings settings = settings_;
  auto& servers = settings.servers;
  std::rotate(servers.begin(), servers.begin() + (favourite_ + steps) % servers.size(),
              servers.end());
  return ApiClient(std::move(settings));
}

}  // namespace patchcensus

// POST /v1/query.
#include "api/content_coding.h"
#include "api/job_body.h"
#include "api/routes.h"
#include "census/layers.h"
#include "regions/geojson.h"

namespace patchcensus {
namespace {

// Room for 10,000 plots of 100 vertices.
constexpr uint64_t max_query_bytes = uint64_t{32} << 20;
constexpr size_t max_visitor_bytes = 200;

Response response_to(Result<std::string> answer) {
  if (answer) {
    Response response{200, {{"Content-Type", "application/json"}}, std::move(*answer)};
    if (response.body.starts_with('{')) return response;
    response.headers["Content-Encoding"] = name_of(Coding::zstd);
    response.headers["File-Bytes"] = std::to_string(text_bytes_of_frames(response.body));
    return response;
  }
  Response refusal = refusal_of_job(answer.error());
  if (refusal.status == 429) refusal.headers["Retry-After"] = "1";  // No queue is longer.
  return refusal;
}

Result<JobBody> parse_query(std::string text) {
  TRY_ASSIGN(JobBody body, parse_job_body(std::move(text)));
  if (const Json explain = body.request.value("explain", Json()); !explain.is_null()) {
    if (!explain.is_boolean())
      return fail(Problem::bad_input, "The query's explain must be true or false.");
    body.explains = explain;
  }
  body.request.erase("explain");
  TRY(check_all_is_used(body.request, body.geojson));
  if (body.geojson || !body.request.value("regions", Json()).is_null()) {
    name_region_field(body.request);
  }
  return body;
}

void ask(Control& control, Caller caller, const std::shared_ptr<MeteredExchange>& exchange,
         std::string body, Duration waited) {
  Query query{.caller = std::move(caller),
              .visitor = exchange->head().visitor,
              .body_checksum = checksum(body),
              .reserve = std::bind_front(&MeteredExchange::reserve_in_all, exchange),
              .waited = waited,
              .accepts_zstd = choose_coding(exchange->head().accept_encoding) == Coding::zstd};
  query.id = control.context.surroundings.random_id();
  query.traceparent = traceparent_below(exchange->head().traceparent, query.id);
  query.parse = [text = std::move(body)]() mutable { return parse_query(std::move(text)); };
  const auto reply = [exchange, id = query.id](Result<std::string> answer) {
    Response response = response_to(std::move(answer));
    response.headers["Patchcensus-Query-Id"] = id;
    exchange->respond(std::move(response));
  };
  const auto call_off = control.queries.ask(std::move(query), reply);
  exchange->when_gone([&loop = control.context.loop, call_off] { loop.after({}, call_off); });
}

}  // namespace

void ask_query(const Call& call) {
  if (const Duration wait = call.control().tokens.take_from_rate(call.caller); wait > Duration()) {
    Response refusal =
        problem_response(429, fmt::format("This token may send {} queries a second; send fewer.",
                                          call.caller.limits.queries_per_second));
    refusal.headers["Retry-After"] = std::to_string(ceil<std::chrono::seconds>(wait).count());
    ++call.context().meters.queries.over_rate;
    return call.exchange->respond(std::move(refusal));
  }
  if (call.exchange->head().visitor.size() > max_visitor_bytes) {
    return call.refuse(
        {Problem::bad_input,
         fmt::format("A Patchcensus-Visitor may have {} bytes at most; send a hash of it.",
                     max_visitor_bytes)});
  }
  const bool is_large = call.exchange->head().content_bytes > max_json_bytes;
  call.read_body(is_large ? max_query_bytes : max_json_bytes,
                 is_large ? memory_per_geojson_byte : memory_per_json_byte,
                 [&control = call.control(), caller = call.caller,
                  exchange = call.exchange](std::string body) mutable {
                   Loop& loop = control.context.loop;
                   loop.after({}, [&control, &loop, caller = std::move(caller), exchange,
                                   body = std::move(body), read = loop.now()]() mutable {
                     ask(control, std::move(caller), exchange, std::move(body), loop.now() - read);
                   });
                 });
}

}  // namespace patchcensus

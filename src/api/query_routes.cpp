// POST /v1/query.
#include "api/job_body.h"
#include "api/routes.h"

namespace patchcensus {
namespace {

// Room for 10,000 plots of 100 vertices.
constexpr uint64_t max_query_bytes = uint64_t{32} << 20;
constexpr size_t max_visitor_bytes = 200;

Response response_to(Result<std::string> answer) {
  if (answer) return {200, {{"Content-Type", "application/json"}}, std::move(*answer)};
  Response refusal = problem_response(answer.error());
  if (refusal.status == 429) refusal.headers["Retry-After"] = "1";  // No queue is longer.
  return refusal;
}

void ask(const Call& call, const JobPolygons& polygons) {
  Query query{call.caller, call.exchange->head().visitor, *call.body, polygons.geojson,
              call.reserver()};
  query.shapes = polygons.shapes;
  if (query.geojson ||
      (query.request.is_object() && !query.request.value("regions", Json()).is_null())) {
    name_region_field(query.request);
  }
  call.exchange->end_turn();  // From here on, the queries' own queue shares out the work.
  const auto call_off = call.control().queries.ask(
      std::move(query), [exchange = call.exchange](Result<std::string> answer) {
        exchange->respond(response_to(std::move(answer)));
      });
  call.exchange->when_gone([&loop = call.context().loop, call_off] { loop.after({}, call_off); });
}

}  // namespace

void ask_query(const Call& call) {
  if (call.exchange->head().visitor.size() > max_visitor_bytes) {
    return call.refuse(
        {Problem::bad_input,
         fmt::format("A Patchcensus-Visitor may have {} bytes at most; send a hash of it.",
                     max_visitor_bytes)});
  }
  with_job_body(call, max_query_bytes, ask);
}

}  // namespace patchcensus

#include "api/job_body.h"

#include "api/geojson_body.h"
#include "base/bytes.h"
#include "census/idle_options.h"
#include "edits/shapes.h"
#include "net/sha256.h"

namespace patchcensus {
namespace {

// Keeps only that part of the text. Moving it within its memory is much quicker than a copy.
SharedGeoJson cut_down(std::string text, size_t start, size_t length) {
  text.resize(start + length);
  text.erase(0, start);
  return std::make_shared<std::string>(std::move(text));
}

Error too_long() {
  return {Problem::bad_input,
          fmt::format("Apart from its regions, a job may have {} bytes at most; send less.",
                      max_json_bytes)};
}

void parse_and_use(const UseJob& use, Call call, std::string text) {
  auto body = parse_job_body(std::move(text));
  if (!body) return call.exchange->respond(refusal_of_job(body.error()));
  call.body = std::make_shared<const Json>(std::move(body->request));
  const auto geojson = body->geojson;
  const bool may_repeat = geojson && call.exchange->head().idempotency_key;
  const std::string hash = may_repeat ? std::to_string(checksum(*geojson)) : "";
  call.run_in_turn(
      [use, call, geojson, hash, shapes = body->shapes] { use(call, {geojson, hash, shapes}); });
}

}  // namespace

Response refusal_of_job(const Error& error) {
  return error.message == too_long().message ? problem_response(413, error.message)
                                             : problem_response(error);
}

Result<JobBody> parse_job_body(std::string text) {
  if (text.size() <= max_json_bytes && !may_hold_geojson(text)) {
    return parse_body(text).map([](Json request) { return JobBody{std::move(request)}; });
  }
  TRY_ASSIGN(const JsonView whole, JsonView::of_object(text));
  std::string_view regions;
  bool names_regions = false;
  SentShapes shapes;
  std::string rest = "{";
  for (auto member = whole.begin(); member != whole.end(); ++member) {
    const std::string key = member.key().string();
    const bool gives_regions =
        (key == "regions" || key == "points" || key == "candidates") && !(*member).is_null();
    if (gives_regions &&
        ((*member).is_object() ? !regions.empty() : std::exchange(names_regions, true)))
      return has_two_kinds_of_regions();
    if (gives_regions && (*member).is_object()) {
      regions = (*member).text();
    } else if ((*member).is_object() && shape_use_named(key)) {
      shapes[key] = std::make_shared<std::string>((*member).text());
      rest += fmt::format(R"({}"{}":{{"sha256":"{}"}})", rest.size() > 1 ? "," : "", key,
                          sha256_of(*shapes[key]));
    } else if (rest.size() <= max_json_bytes) {
      rest += fmt::format("{}{}:{}", rest.size() > 1 ? "," : "",
                          key == "candidates" ? R"("regions")" : member.key().text(),
                          (*member).text().substr(0, max_json_bytes));
    }
  }
  rest += '}';
  if (rest.size() > max_json_bytes) return fail(too_long());
  JobBody body{.shapes = std::move(shapes)};
  TRY_ASSIGN(body.request, parse_body(rest));
  if (regions.empty()) return body;
  const size_t start = regions.data() - text.data();
  body.geojson = cut_down(std::move(text), start, regions.size());
  return body;
}

Result<> check_all_is_used(const Json& request, const SharedGeoJson& geojson) {
  for (const char* key : {"regions", "points"}) {
    if (geojson && !request.value(key, Json()).is_null()) return has_two_kinds_of_regions();
  }
  return check_no_idle_options(request);
}

bool may_hold_geojson(std::string_view body) {
  const auto names = [&](const char* key) {
    return body.find(fmt::format("\"{}\"", key)) != body.npos;
  };
  return names("regions") || names("points") || names("candidates") ||
         std::ranges::any_of(all_shape_uses, [&](ShapeUse use) { return names(name_of(use)); });
}

void with_job_body(const Call& call, uint64_t most_bytes, const UseJob& use) {
  if (call.body) return use(call, {});
  with_geojson_body(call, most_bytes, std::bind_front(parse_and_use, use));
}

}  // namespace patchcensus

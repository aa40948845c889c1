// The verdict on results that a client has gathered from several requests.
#include "api/request_text.h"
#include "api/routes.h"
#include "census/layers.h"
#include "census/same_place.h"
#include "census/unlike_classes.h"
#include "regions/geojson.h"

namespace patchcensus {
namespace {

constexpr size_t most_runs = 2000;
constexpr uint64_t most_comparison_bytes = 1 << 20;

tl::unexpected<Error> malformed_comparison() {
  return fail(Problem::bad_input,
              R"(Send the "runs" of results on up to {} maps as a list, each as it came.)",
              most_runs);
}

// The short form has only each map's "import_rules" and "classes", and one "job".
Result<std::vector<Json>> runs_to_compare(const Json& body) {
  std::vector<Json> runs;
  const Json given = body.contains("runs") ? body.at("runs") : body.at("import_rules");
  if (!given.is_array()) return malformed_comparison();
  for (const Json& each : given) {
    const size_t more = each.contains("maps") ? each.at("maps").size() : 1;
    if (runs.size() + more > most_runs) return malformed_comparison();
    if (body.contains("runs")) {
      std::ranges::move(runs_of_maps(each), std::back_inserter(runs));
      continue;
    }
    Json run{{"job", body.value("job", Json::object())}, {"map", {{"import_rules", each}}}};
    if (body.contains("classes") && !body.at("classes").at(runs.size()).empty())
      run["held"]["classes"] = body.at("classes").at(runs.size());
    runs.push_back(std::move(run));
  }
  return runs;
}

Result<Json> comparison_of(const Json& body) {
  TRY_ASSIGN(const std::vector<Json> runs, runs_to_compare(body));
  if (body.contains("pair")) {
    if (runs.size() != 2) return fail(Problem::bad_input, "A pair needs the runs of two maps.");
    return pair_runs(std::span(runs).first<2>(), body.at("pair"));
  }
  TRY_ASSIGN(Verdict verdict, compare_runs(runs, max_layers));
  const std::map<std::string, std::string> inputs = body.value("crs_of_inputs", Json::object());
  for (const auto& [shapes, crs] : inputs) {
    if (!crs.empty() && crs != "map" && !is_stand_in_for_no_crs(crs)) continue;
    const auto crs_of = [](const Json& run) { return run.at("map").at("crs").get<std::string>(); };
    for (size_t i = 1; i < runs.size() && verdict.refusal.empty(); ++i) {
      const Result<> same = check_same_place(shapes, "", crs_of(runs[i - 1]), crs_of(runs[i]));
      if (!same && same.error().problem != Problem::bad_input) return fail(same.error());
      if (!same) verdict.refusal = same.error().message;
    }
    break;  // One such input decides for all.
  }
  Json answer{{"unlike_classes", Json::array()}};
  answer.update(verdict.members());
  if (!body.contains("runs")) answer.erase("why_unlike");
  if (!verdict.refusal.empty()) answer["refusal"] = verdict.refusal;
  return answer;
}

Result<Json> comparison_or_refusal(const Json& body) {
  try {
    return comparison_of(body);
  } catch (const Json::exception&) {
    return malformed_comparison();
  }
}

}  // namespace

void ask_unlike_classes(const Call& call) {
  call.read_body(most_comparison_bytes, memory_per_json_byte, [call](std::string text) {
    call.run_bulk([call, text = std::move(text)] {
      const Result<Json> answer =
          parse_body(text, /*has_many_objects=*/true).and_then(comparison_or_refusal);
      if (!answer) return call.refuse(answer.error());
      call.exchange->respond(json_response(*answer));
    });
  });
}

}  // namespace patchcensus

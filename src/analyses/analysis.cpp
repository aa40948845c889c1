#include "analyses/analysis.h"

#include <fmt/ranges.h>

namespace patchcensus {
namespace {

// Cell sizes are often computed from a map's corners, and then differ in their last digits.
bool share_a_grid(const MapInfo& a, const MapInfo& b) {
  constexpr double tolerance_cells = 1e-3;
  const auto cols = static_cast<double>(a.shape.cols);
  const auto rows = static_cast<double>(a.shape.rows);
  const auto agree_at = [&](double col, double row) {
    const auto [x, y] = transformed(b.transform, col, row);
    const auto [own_col, own_row] = transformed(inverse_of(a.transform), x, y);
    return std::hypot(own_col - col, own_row - row) < tolerance_cells;
  };
  return a.rect() == b.rect() && agree_at(0, 0) && agree_at(cols, 0) && agree_at(0, rows);
}

}  // namespace

Result<const Analysis*> analysis_named_in(const Json& request) {
  const Json kind = request.is_object() ? request.value("kind", Json()) : Json();
  std::vector<std::string> known;
  for (const Analysis& analysis : all_analyses()) {
    if (kind.is_null() || kind == analysis.name) return &analysis;
    known.push_back(analysis.name);
  }
  return fail(Problem::bad_input, "The job's kind must be one of these: {}.",
              fmt::join(known, ", "));
}

const Analysis& analysis_of(const Job& job) {
  return *analysis_named_in(job.request).value();
}

Result<Job> read_job(Json request) {
  TRY_ASSIGN(const Analysis* analysis, analysis_named_in(request));
  if (request.is_object()) request.erase("kind");
  TRY_ASSIGN(Job job, job_from_json(request, analysis->options));
  if (analysis->name != census_kind) job.request["kind"] = analysis->name;
  return job;
}

Result<Cost> check_job_on(const Job& job, std::span<const MapInfo> maps) {
  const Analysis& analysis = analysis_of(job);
  if (maps.size() != analysis.maps.size()) {
    return fail(Problem::bad_input, "This job names {} maps, but a {} job takes {}: {}.",
                maps.size(), analysis.name, analysis.maps.size(),
                fmt::join(analysis.maps, " and "));
  }
  for (const MapInfo& other : maps.subspan(1)) {
    if (share_a_grid(maps.front(), other)) continue;
    return fail(Problem::bad_input,
                "The maps do not lie on the same grid of cells; warp one onto the other's with "
                "gdalwarp -r near, giving the other's extent as -te and its size as -ts.");
  }
  TRY(check_job(job, maps.front()));
  return analysis.check(job, maps);
}

Json describe_analyses() {
  Json analyses = Json::array();
  for (const Analysis& analysis : all_analyses()) {
    Json options = Json::array();
    for (const Option& option : analysis.options) options.push_back(describe(option));
    analyses.push_back({{"name", analysis.name},
                        {"summary", analysis.summary},
                        {"maps", analysis.maps},
                        {"options", options}});
  }
  return {{"analyses", analyses}};
}

}  // namespace patchcensus

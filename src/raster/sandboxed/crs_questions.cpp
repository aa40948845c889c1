#include "raster/sandboxed/crs_questions.h"

#include "base/recent.h"
#include "raster/crs/geo_tags.h"
#include "raster/crs/georeference.h"
#include "raster/crs/judge_projection.h"
#include "raster/crs/period.h"
#include "raster/crs/same_crs.h"
#include "raster/crs/shared_plane.h"
#include "raster/table_metadata.h"
#include "sandbox/sandbox.h"

namespace patchcensus {

Result<std::string> ask_about_crs(Operation operation, const std::string& wkt,
                                  const std::string& second_wkt) {
  static auto* const answers = new Recent<std::string>(64, 8 << 20);  // Threads may outlive main.
  Writer out = request_for(operation);
  out.text(wkt);
  out.text(second_wkt);
  const std::string request = out.take();
  const auto ask = [&]() -> Result<std::shared_ptr<const std::string>> {
    // A real CRS takes milliseconds.
    const SandboxTerms terms{.activity = "Reading the map's CRS",
                             .advice = "import the map again with a CRS that has an EPSG code",
                             .processor_time = std::chrono::seconds(5),
                             .memory_bytes = 256 << 20};
    TRY_ASSIGN(std::string answer, call_sandbox(terms, request));
    return std::make_shared<const std::string>(std::move(answer));
  };
  TRY_ASSIGN(const auto answer, answers->get(request, ask));
  return *answer;
}

Result<std::string> answer_about_crs(Operation operation, Reader& in) {
  const std::string wkt(in.text());
  if (operation == Operation::proj_string) return proj_string_of(wkt);
  if (operation == Operation::projjson) return projjson_text_of(wkt);
  if (operation == Operation::sample_geotiff) return sample_geotiff(wkt);
  if (operation == Operation::judge_projection) return answer_about_projection(wkt, in.text());
  if (operation == Operation::judge_windows) return answer_about_windows(wkt, in.text());
  if (operation == Operation::shared_plane) return answer_about_plane(wkt, std::string(in.text()));
  if (operation == Operation::period) {
    TRY_ASSIGN(const double period, period_by_proj(wkt));
    Writer out;
    out.fixed(period);
    return out.take();
  }
  TRY_ASSIGN(const bool is_same, is_same_crs(wkt, std::string(in.text())));
  return is_same ? "same" : "";
}

}  // namespace patchcensus

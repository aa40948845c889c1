// All that a node has GDAL, PROJ, GEOS and libtiff do. It never loads them itself (gdal.h).
//
// Each operation has one public function. In a node, that sends its arguments to a sandbox
// (sandbox/sandbox.h), where the same function is called and does the work, as it does in a command
// on the user's own machine.
#pragma once

#include "base/bytes.h"

namespace patchcensus {

// The first number of a request.
enum class Operation : uint8_t {
  // crs_questions.h
  is_same_crs,
  proj_string,
  projjson,
  sample_geotiff,
  period,
  shared_plane,
  judge_projection,
  judge_windows,
  // placing.h
  check_and_reproject,
  // vector/place_changes.h
  place_changes,
  // strangers_source.h
  name_source,
  survey,
  check_survey,
  describe,
  read_cells,
  uniform_code,
  check_unchanged,
};

[[nodiscard]] inline Writer request_for(Operation operation) {
  Writer out;
  out.fixed(operation);
  return out;
}

// These run in the sandbox. `in` stands after the operation.
[[nodiscard]] Result<std::string> answer_about_crs(Operation operation, Reader& in);
[[nodiscard]] Result<std::string> answer_about_regions(Reader& in);
[[nodiscard]] Result<std::string> answer_about_changes(Reader& in);
[[nodiscard]] Result<std::string> answer_about_source(Operation operation, Reader& in);

// Requires: is_started_as_sandbox().
[[noreturn]] void serve_as_gdal_sandbox(char** argv);

}  // namespace patchcensus

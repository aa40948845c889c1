// What a job that is done has left in the store.
#include "analyses/regions/region_attachments.h"
#include "api/output_stream.h"
#include "api/result_stream.h"
#include "api/routes.h"
#include "census/region_rows.h"
#include "control/store_layout.h"
#include "regions/outlines.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

// Why the job has no result to give, if it has none.
std::optional<Response> lack_of_result(const Result<JobStatus>& status) {
  if (!status) return problem_response(status.error());
  const JobRecord& job = status->job;
  if (job.state == JobState::pending) {
    return problem_response(409, fmt::format("The job {} is still pending; wait for it.", job.id));
  }
  if (job.state == JobState::failed) {
    return problem_response(409, fmt::format("The job {} failed: {}", job.id, job.error.message));
  }
  if (!job.expired) return std::nullopt;
  if (job.kind == JobKind::import) {
    return problem_response(
        410, fmt::format("The report of import {} has expired; `patchcensus maps` lists the maps.",
                         job.id));
  }
  return problem_response(
      410, fmt::format("The result of job {0} has expired; submit the job again, or try "
                       "`patchcensus trash restore {0}`.",
                       job.id));
}

// The result may have expired since the ledger was asked, and then nothing is damaged.
void explain_unreadable(const Call& call, const Error& error) {
  call.context().loop.after({}, [call, error] {
    call.control().jobs.status(
        call.caller, call.parts.front(), [call, error](const Result<JobStatus>& status) {
          call.exchange->respond(lack_of_result(status).value_or(problem_response(error)));
        });
  });
}

// `use` runs on a thread that may block.
void with_result(const Call& call, const std::function<void(const JobRecord&, ResultFile)>& use) {
  call.control().jobs.status(
      call.caller, call.parts.front(), [call, use](const Result<JobStatus>& status) {
        if (auto lack = lack_of_result(status)) return call.exchange->respond(std::move(*lack));
        call.run_quick([call, use, job = status->job] {
          auto result = read_result(call.context().store, result_folder(job.id, job.attempt),
                                    call.reserver());
          result ? use(job, std::move(*result)) : explain_unreadable(call, result.error());
        });
      });
}

// `file` is the output's name. For a table it may end in .parquet or .csv, and for a raster in
// .tif, or in .qml for its style.
void send_output(const Call& call, const std::string& file) {
  with_result(call, [call, file](const JobRecord& /*job*/, ResultFile result) {
    const auto refuse = [call](const Error& error) { explain_unreadable(call, error); };
    for (StoredOutput& output : result.outputs) {
      const bool is_table = output.kind == OutputKind::table;
      if (file == output.name || file == output.name + (is_table ? ".parquet" : ".tif")) {
        return stream_output(call, std::move(output), refuse);
      }
      if (is_table && file == output.name + ".csv" && call.exchange->head().method == "GET") {
        return stream_as_csv(call, std::move(output), refuse);
      }
    }
    const std::string name = file.substr(0, file.find('.'));
    const auto named = std::ranges::find(result.outputs, name, &StoredOutput::name);
    if (file == name + style_suffix && named != result.outputs.end() &&
        named->kind == OutputKind::raster) {
      return stream_output(call, {file, OutputKind::raster}, refuse);  // It has no style.
    }
    call.exchange->respond(problem_response(
        404, fmt::format("That job kept no output '{}'; submit it with {} (\"{}\": true).", file,
                         flag_named("keep_" + name), name)));
  });
}

// The job's map may be gone, but its result has the geotransform.
Result<std::string> read_outlines(const Call& call, const JobRecord& job) {
  // A stored byte may stand for a whole vertex, but no request holds more vertices than this.
  constexpr uint64_t most_repeated_bytes = uint64_t{256} << 20;
  constexpr uint64_t further_copies = 4;  // One of the vertices, and their longer text.
  Store& store = call.context().store;
  const std::string folder = result_folder(job.id, job.attempt);
  const std::string key = key_of_copy(job.regions_key, folder);
  TRY_ASSIGN(const ResultFile result, read_result(store, folder, call.reserver()));
  TRY_ASSIGN(const auto objects, store.list(folder));
  uint64_t bytes = 0;
  for (const ObjectInfo& object : objects) {
    if (object.key.starts_with(key)) bytes += object.size_bytes;
  }
  TRY(call.reserve(2 * bytes + std::min(sizeof(Vertex) * bytes, most_repeated_bytes)));
  TRY_ASSIGN(const RegionSet set, fetch_region_set(store, key, {0, 0, 1, 1}));
  TRY(call.reserve(further_copies * set.memory_bytes()));
  return outlines_as_geojson(set, Json::parse(result.document).at("run").at("map").at("transform"));
}

}  // namespace

void get_result(const Call& call) {
  with_result(call, [call](const JobRecord& job, ResultFile result) {
    stream_result(call, std::move(result), result_folder(job.id, job.attempt),
                  [call](const Error& error) { explain_unreadable(call, error); });
  });
}

void get_output(const Call& call) {
  send_output(call, call.parts.at(1));
}

void get_patches(const Call& call) {
  send_output(call, "patches.csv");
}

void get_labels(const Call& call) {
  send_output(call, "labels");
}

void get_job_regions(const Call& call) {
  call.control().jobs.status(
      call.caller, call.parts.front(), [call](const Result<JobStatus>& status) {
        if (auto lack = lack_of_result(status)) return call.exchange->respond(std::move(*lack));
        const JobRecord& job = status->job;
        if (job.outputs.contains(region_table_output)) {
          return call.refuse(
              {Problem::not_found, "A table of regions has no outlines; use the set's."});
        }
        if (job.regions_key.empty()) {
          return call.refuse(
              {Problem::not_found, "That job had no polygons; submit it with some."});
        }
        call.run_bulk([call, job] {
          auto geojson = read_outlines(call, job);
          if (!geojson) return explain_unreadable(call, geojson.error());
          call.exchange->respond(
              {200, {{"Content-Type", "application/geo+json"}}, std::move(*geojson)});
        });
      });
}

}  // namespace patchcensus

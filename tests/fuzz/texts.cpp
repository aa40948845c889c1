// What strangers and other people's servers write.
#include "analyses/analysis.h"
#include "analyses/census/census_workload.h"
#include "api/request_text.h"
#include "base/check.h"
#include "census/report.h"
#include "census/run_reference.h"
#include "control/admission/import_source.h"
#include "fuzz/target.h"
#include "raster/crs/crs_text.h"
#include "raster/crs/georeference.h"
#include "store/s3_xml.h"
#include "synth/synth.h"

namespace patchcensus::fuzz {
namespace {

// A job that is accepted must mean the same to a worker, and must run.
void run_job_request(std::string_view input) {
  static const auto map = open_synthetic({"percolation", {12, 9}}).value();
  auto job = parse_body(input).and_then(read_job);
  if (!job || !fit_job(*job, std::span(&map->info(), 1))) return;
  const std::string text = job->request.dump();
  CHECK(read_job(Json::parse(text)).value().request.dump() == text, "{} changes", text);
  (void)report(run_census(*map, *job, 1).value(), *job, map->info()).dump();
}

Seeds job_request_seeds() {
  return {R"({"connectivity": 4, "reclass": {"10": 1, "80": null}, "window": [1, 2, 3, 4]})",
          R"({"metrics": ["np", "area_md", "cwed"], "contrast": {"10:20": 0.5}, "max_classes": 9})",
          R"({"reclass": {"0.5..<9": 1, "9..": 2, "*": null}, "legend": {"1": {"name": "a"}}})",
          R"({"group": {"a": [1, "3..4"], "b": "*"}, "bbox": [0, 0, 9, 9], "grid": "9m"})",
          R"({"edge_depth": 2, "labels": "id"})",
          R"({"patches": true, "min_area": 0.1, "min_cells": 2, "patch_classes": [10], "tile": 3,
              "count_boundary": true})"};
}

void run_import_request(std::string_view input) {
  const auto body = parse_body(input);
  if (!body || !body->is_object()) return;
  if (const auto source = import_source_from(
          *body, {.import_url_prefixes = {"https://maps.example/land/", "s3://land"}})) {
    (void)source->dump();
  }
}

Seeds import_request_seeds() {
  return {R"({"synth": {"preset": "continent", "size": [100, 200], "seed": 3}})",
          R"({"url": "https://maps.example/land/a.tif?x=1", "band": 2, "nodata": "none"})",
          R"({"upload": "0123456789abcdef"})"};
}

void run_request_head(std::string_view input) {
  (void)bearer_token(input);
  if (const auto target = parse_target(input)) (void)target->number("wait", 0);
}

Seeds request_head_seeds() {
  return {"/v1/jobs/1f?wait=2.5&user=a%40b", "Bearer pc_0123"};
}

// The screens, and then all that a node does with a map's CRS.
void run_crs(std::string_view input) {
  static const bool is_loaded = load_gdal().has_value();
  CHECK(is_loaded, "GDAL is missing");
  const std::string text(input);
  if (const auto sound = with_sound_areas_of_use(text)) {
    CHECK(with_sound_areas_of_use(*sound) == sound, "an area of use is unsound once it is mended");
  }
  const Crs crs = crs_from(text);
  if (!crs) return;
  const std::string wkt = wkt_of(crs.get());
  (void)proj_string_of(wkt);
  (void)describe_grid({20, 10}, {0, 1, 0, 10, 0, -1}, wkt);
}

Seeds crs_seeds() {
  CHECK(load_gdal(), "GDAL is missing");
  Seeds seeds{R"(GEOGCRS["a",DATUM["b",ELLIPSOID["c",6378137,298.25]],CS[ellipsoidal,2],
                 AXIS["lon",east],AXIS["lat",north],ANGLEUNIT["degree",0.0174532925199433],
                 USAGE[SCOPE["d"],BBOX[-10,170,10,-170]]])"};
  for (const char* code : {"EPSG:4326", "EPSG:5070", "EPSG:3857", "ESRI:54030"}) {
    seeds.emplace_back(code);
    seeds.push_back(wkt_of(crs_from(code).get()));
  }
  return seeds;
}

void run_s3_xml(std::string_view input) {
  (void)parse_s3_page(std::string(input));
  (void)s3_error_code(std::string(input));
}

Seeds s3_xml_seeds() {
  std::string deep;
  for (int depth = 0; depth < 50'000; ++depth) deep += "<a>";
  return {deep, "<Error><Code>NoSuchKey</Code></Error>",
          R"(<?xml version="1.0"?><ListBucketResult><IsTruncated>true</IsTruncated>
             <NextContinuationToken>a&amp;b</NextContinuationToken>
             <Contents><Key>maps/1</Key><Size>12</Size></Contents>
             <CommonPrefixes><Prefix>maps/</Prefix></CommonPrefixes></ListBucketResult>)"};
}

}  // namespace

std::vector<Decoder> text_targets() {
  return {{"job_request", run_job_request, job_request_seeds},
          {"import_request", run_import_request, import_request_seeds},
          {"request_head", run_request_head, request_head_seeds},
          {"crs", run_crs, crs_seeds},
          {"s3_xml", run_s3_xml, s3_xml_seeds}};
}

}  // namespace patchcensus::fuzz

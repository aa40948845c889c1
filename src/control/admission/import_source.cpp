#include "control/admission/import_source.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>

#include "analyses/import/import_job.h"
#include "analyses/import/import_workload.h"
#include "base/json_number.h"
#include "base/names.h"
#include "census/legend_rules.h"
#include "net/url.h"
#include "raster/tiles/tile_listing.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

Result<> check_fields(const Json& object, std::initializer_list<std::string_view> known) {
  for (const auto& [key, value] : object.items()) {
    if (std::ranges::find(known, key) == known.end()) {
      return fail(Problem::bad_input, "'{}' has no place beside {}; leave it out.", key,
                  fmt::join(known, ", "));
    }
  }
  return {};
}

Result<Json> synth_source(const Json& fields) {
  TRY(check_fields(fields, {"synth"}));
  const Json& synth = fields["synth"];
  if (!synth.is_object()) return fail(Problem::bad_input, "\"synth\" must be an object.");
  TRY(check_fields(synth, {"preset", "size", "seed", "year"}));
  const SynthSpec usual;
  const Json preset = synth.value("preset", Json(usual.preset));
  const Json size = synth.value("size", Json());
  const Json seed = synth.value("seed", Json(usual.seed));
  if (!preset.is_string() || !seed.is_number_unsigned() || !size.is_array() || size.size() != 2 ||
      !is_whole(size[0], 1, max_side_cells) || !is_whole(size[1], 1, max_side_cells)) {
    return fail(Problem::bad_input,
                "\"synth\" takes a \"size\" of [COLS, ROWS], and may name a \"preset\" and a "
                "\"seed\" of 0 or more.");
  }
  SynthSpec spec{preset, {size[0], size[1]}, seed};
  Json source = {{"synth", {{"preset", preset}, {"size", size}, {"seed", seed}}}};
  if (synth.contains("year")) {
    if (!is_whole(synth["year"], first_synthetic_year, last_synthetic_year)) {
      return fail(Problem::bad_input, "\"year\" must be a whole number from {} to {}.",
                  first_synthetic_year, last_synthetic_year);
    }
    spec.year = synth["year"].get<int>();
    source["synth"]["year"] = *spec.year;
  }
  TRY(check_fits_a_cluster(spec.shape));
  TRY(open_synthetic(spec));
  return source;
}

Result<Json> with_band_and_nodata(Json source) {
  for (const char* name : {"nodata", "fill", "crs", "cell_size"}) {
    if (source.value(name, Json()).is_number()) source[name] = source[name].dump();
  }
  // What is not text fails as empty text does.
  const auto text_at = [&](const char* name) -> std::optional<std::string> {
    if (!source.contains(name)) return std::nullopt;
    return source[name].is_string() ? source[name].get<std::string>() : "";
  };
  TRY(parse_declared_grid(text_at("crs"), text_at("cell_size")));
  if (const Json fill = source.value("fill", Json("none"));
      !fill.is_string() || !parse_fill(fill.get<std::string>())) {
    return fail(Problem::bad_input,
                R"("fill" must be a number, or text such as "0,255", "negative" or "none".)");
  }
  const Json nodata = source.value("nodata", Json("none"));
  if (is_whole(source.value("band", Json(1)), 1, UINT16_MAX) && nodata.is_string() &&
      parse_nodata(nodata.get<std::string>())) {
    return source;
  }
  return fail(Problem::bad_input,
              "\"band\" must be a number from 1, and \"nodata\" a whole number, \"nan\" or "
              "\"none\".");
}

Result<Json> geotiff_source(const Json& fields, const ControlSettings& settings) {
  constexpr size_t most_files = 8;
  TRY(check_fields(fields, {"upload", "files", "band", "nodata", "fill", "crs", "cell_size"}));
  TRY(check_takes_geotiffs(settings));
  const Json& files = fields["files"];
  const auto is_file = [](const Json& file) {
    return file.is_object() && file.size() == 2 && file.value("name", Json()).is_string() &&
           file.value("bytes", Json()).is_number_unsigned();
  };
  if (!files.is_array() || files.empty() || files.size() > most_files ||
      !std::ranges::all_of(files, is_file)) {
    return fail(Problem::bad_input,
                "\"files\" must list the \"name\" and \"bytes\" of a GeoTIFF, and then of up to "
                "{} side files.",
                most_files - 1);
  }
  for (const Json& file : files) TRY(check_name("file", file["name"].get<std::string>()));
  return with_band_and_nodata(fields);
}

Result<> check_resampling(const Json& fields) {
  const Json on_top = fields.value("on_top", Json("last"));
  if (on_top != "first" && on_top != "last")
    return fail(Problem::bad_input, R"("on_top" must be "first" or "last".)");
  const Json size = fields.value("to_cell_size", Json());
  if (size.is_null()
          ? !fields.contains("to_crs") && !fields.contains("to_cell_size")
          : size.is_number() && size > 0 && fields.value("to_crs", Json("")).is_string() &&
                !fields.contains("like")) {
    return {};
  }
  return fail(
      Problem::bad_input,
      R"(To resample, give either "like", or a "to_cell_size" above 0 with any "to_crs" as text.)");
}

Result<> check_tiles(const std::string& folder, Json& tiles,
                     const std::vector<std::string>& prefixes) {
  const auto is_name = [](const Json& tile) {
    return tile.is_string() && tile != "" &&
           tile.get_ref<const std::string&>().find('?') == std::string::npos;
  };
  if (!folder.ends_with('/') || folder.find('?') != folder.npos || !tiles.is_array() ||
      tiles.empty() || tiles.size() > max_tiles || !std::ranges::all_of(tiles, is_name)) {
    return fail(
        Problem::bad_input,
        R"("tiles" must list up to {} names below a "url" that ends in a slash, and none may have a query; import others with --upload.)",
        max_tiles);
  }
  tiles = tiles.get<std::set<std::string>>();
  for (const Json& tile : tiles) TRY(check_url(folder + tile.get<std::string>(), prefixes));
  return {};
}

Result<Json> url_source(const Json& fields, const std::vector<std::string>& prefixes) {
  TRY(check_fields(fields, {"url", "tiles", "on_top", "to_crs", "to_cell_size", "like", "reclass",
                            "group", "legend", "band", "nodata", "fill", "crs", "cell_size"}));
  if (!fields["url"].is_string()) return fail(Problem::bad_input, "\"url\" must be text.");
  TRY_ASSIGN(Json source, with_band_and_nodata(fields));
  const std::string url = source["url"];
  TRY(check_url(url, prefixes));
  if (source.contains("tiles")) TRY(check_tiles(url, source["tiles"], prefixes));
  TRY(check_resampling(source));
  TRY_ASSIGN(const Job job, job_of_import(source));
  TRY(check_no_background(job, "An imported map"));
  for (const auto& [name, value] : job.request.items()) source[name] = value;
  if (url.starts_with("file://")) {
    source["within"] =
        *std::ranges::find_if(prefixes, [&](auto& prefix) { return is_below(url, prefix); });
  }
  return source;
}

bool could_lead_elsewhere(const std::string& url) {
  // A bucket's key is sent encoded, so it may have blanks.
  const unsigned char least = url.starts_with("s3://") ? ' ' : '!';
  if (std::ranges::any_of(url, [=](unsigned char byte) { return byte < least || byte == '\\'; })) {
    return true;
  }
  // Only to a web server does a question mark end the path.
  std::string path = url.substr(0, url.starts_with("http") ? url.find('?') : std::string::npos);
  for (char& letter : path) letter = std::tolower(static_cast<unsigned char>(letter));
  const std::array tricks{"/..", "%2e", "%2f", "%5c", "%25", "%00", "#"};
  return std::ranges::any_of(
      tricks, [&](const char* trick) { return path.find(trick) != std::string::npos; });
}

}  // namespace

Result<> check_url(const std::string& url, const std::vector<std::string>& prefixes) {
  if (prefixes.empty()) {
    return fail(Problem::denied,
                "This cluster imports from no URL; upload the file, or ask an admin to set "
                "import_url_prefixes.");
  }
  const auto allows = [&](const std::string& prefix) { return is_below(url, prefix); };
  if (std::ranges::any_of(prefixes, allows) && !could_lead_elsewhere(url)) return {};
  std::vector<std::string> shown = prefixes;
  for (std::string& prefix : shown) take_login(prefix);
  return fail(Problem::denied, "That URL is not a plain one below {}; upload the file instead.",
              fmt::join(shown, " or "));
}

Result<> check_takes_geotiffs(const ControlSettings& settings) {
  if (settings.import_uploaded_geotiffs) return {};
  return fail(Problem::denied,
              "This cluster does not open uploaded GeoTIFFs; use `patchcensus import`, or ask an "
              "admin to set import_uploaded_geotiffs.");
}

uint64_t bytes_to_reserve(const Json& source) {
  if (!source.contains("synth")) return 0;
  const Json& synth = source["synth"];
  return most_imported_bytes({synth["preset"], {synth["size"][0], synth["size"][1]}});
}

Result<Json> import_source_from(const Json& fields, const ControlSettings& settings) {
  if (fields.contains("synth")) return synth_source(fields);
  if (fields.contains("url")) return url_source(fields, settings.import_url_prefixes);
  if (fields.contains("upload") && fields["upload"].is_string()) {
    if (fields.contains("files")) return geotiff_source(fields, settings);
    TRY(fields.contains("from")
            ? check_fields(fields, {"upload", "from", "from_version", "tile_nodata"})
            : check_fields(fields, {"upload", "from"}));
    return fields;
  }
  if (fields.contains("from")) {
    TRY(check_fields(fields, {"from", "from_version", "burn", "loss_year", "years", "reclass"}));
    TRY_ASSIGN(const Job job, job_of_import(fields));
    if (needs_placing(job.request) && job.reclass.merged_into().empty()) return fields;
    return fail(
        Problem::bad_input,
        R"(Without an upload, "from" needs "burn" or "loss_year", and a "reclass" can only name a new class, as in 7=7.)");
  }
  return fail(Problem::bad_input, R"(An import needs one of "synth", "url", "upload" and "from".)");
}

}  // namespace patchcensus

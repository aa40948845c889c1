#include "control/admission/import_source.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>

#include "analyses/import/import_workload.h"
#include "base/json_number.h"
#include "control/names.h"
#include "net/url.h"
#include "raster/open_raster.h"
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

Result<Json> url_source(const Json& fields, const std::vector<std::string>& prefixes) {
  TRY(check_fields(fields, {"url", "band", "nodata", "fill", "crs", "cell_size"}));
  if (!fields["url"].is_string()) return fail(Problem::bad_input, "\"url\" must be text.");
  TRY_ASSIGN(Json source, with_band_and_nodata(fields));
  const std::string url = source["url"];
  TRY(check_url(url, prefixes));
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
    TRY(fields.contains("from") ? check_fields(fields, {"upload", "from", "from_version"})
                                : check_fields(fields, {"upload", "from"}));
    return fields;
  }
  return fail(Problem::bad_input, "An import needs one of \"synth\", \"url\" and \"upload\".");
}

}  // namespace patchcensus

#include "analyses/import/url_source.h"

#include "net/url.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

// This spares a task the briefest outages. For longer ones it gives its worker back, and the job
// waits.
constexpr std::chrono::seconds patience{1};

}  // namespace

Result<RasterOptions> options_for_stranger(const Json& source, uint64_t memory_bytes) {
  RasterOptions options{.untrusted = true,
                        .memory_bytes = memory_bytes,
                        .allowed_folder = source.value("within", ""),
                        .patience = patience};
  if (const Json band = source.value("band", Json()); !band.is_null()) options.band = band;
  if (const Json nodata = source.value("nodata", Json()); !nodata.is_null()) {
    TRY_ASSIGN(options.nodata, parse_nodata(nodata.get<std::string>()));
  }
  if (const Json fill = source.value("fill", Json()); !fill.is_null()) {
    TRY_ASSIGN(options.fill, parse_fill(fill.get<std::string>()));
  }
  const auto text_at = [&](const char* name) {
    return source.contains(name) ? std::optional(source[name].get<std::string>()) : std::nullopt;
  };
  TRY_ASSIGN(options.declared, parse_declared_grid(text_at("crs"), text_at("cell_size")));
  return options;
}

Result<StrangersSource> url_source_of(const Json& source, const S3Sources& s3,
                                      uint64_t memory_bytes) try {
  if (!source.contains("url")) return fail(Problem::bad_input, "The import names no source.");
  TRY_ASSIGN(RasterOptions options, options_for_stranger(source, memory_bytes));
  options.s3 = s3;
  options.tiles = source.value("tiles", std::vector<std::string>());
  options.on_top = on_top_named(source.value("on_top", ""));
  if (source.contains("to_cell_size") || source.contains("like"))
    options.onto = {source.value("to_crs", ""), source.value("to_cell_size", 0.0)};
  std::string url = source.at("url");
  options.login = take_login(url);
  return StrangersSource{url, options};
} catch (const Json::exception& error) {
  return fail(Problem::bad_input, "The URL to import is malformed: {}.", error.what());
}

Result<std::shared_ptr<const CellSource>> open_url_source(const StrangersSource& source,
                                                          const std::string& survey_key,
                                                          Store& store) {
  TRY_ASSIGN(const TileHeaders survey,
             read_promised(store, survey_key, submit_again, decode_tile_headers));
  return open_strangers_source(source, survey, survey_key);
}

}  // namespace patchcensus

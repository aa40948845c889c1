#include "raster/sandboxed/strangers_source.h"

#include "base/check.h"
#include "raster/files/locations.h"
#include "raster/sandboxed/operations.h"
#include "raster/sandboxed/sandboxed_raster.h"
#include "raster/sandboxed/served_files.h"
#include "raster/tiles/resampled.h"
#include "raster/tiles/tile_grid.h"
#include "raster/tiles/tile_set.h"

namespace patchcensus {
namespace {

// The slowest header that source_limits.h lets through takes a few seconds.
constexpr std::chrono::seconds processor_time_per_call{20};

// Besides a block, which must fit in a task's memory: the libraries, and GDAL's cache.
constexpr uint64_t spare_memory_bytes = 192 << 20;
constexpr uint64_t least_memory_bytes = 448 << 20;

// A sandbox's one source.
struct Named {
  StrangersSource source;
  std::optional<TileHeaders> survey;
};

void write_optional(Writer& out, const auto& value) {
  out.number(value ? 1 : 0);
  if (value) out.fixed(*value);
}

template <class Value>
std::optional<Value> read_optional(Reader& in) {
  return in.number() == 1 ? std::optional(in.fixed<Value>()) : std::nullopt;
}

// The credentials stay behind.
std::string request_to_name(const StrangersSource& source, const TileHeaders* survey) {
  const RasterOptions& options = source.options;
  CHECK(options.untrusted && options.reclass.empty(), "a sandbox would not get these options");
  Writer out = request_for(Operation::name_source);
  out.text(url_for_sandbox(source.url, options));
  write_optional(out, options.band);
  write_optional(out, options.nodata);
  out.text(to_string(options.fill));
  out.text(options.declared.crs);
  write_optional(out, options.declared.cell_size_m);
  out.number(options.memory_bytes);
  out.fixed(options.patience);
  out.number(options.tiles.size());
  for (const std::string& tile : options.tiles) out.text(tile);
  out.fixed(options.on_top);
  out.number(options.onto ? 1 : 0);
  if (const auto& grid = options.onto) {
    out.text(grid->crs);
    out.fixed(grid->cell_size);
    out.fixed(grid->transform);
    out.fixed(grid->shape);
  }
  out.text(survey == nullptr ? "" : encode(*survey));
  return out.take();
}

Result<Named> read_named(Reader& in) {
  Named named{{std::string(in.text()), {.untrusted = true}}};
  RasterOptions& options = named.source.options;
  options.band = read_optional<int>(in);
  options.nodata = read_optional<double>(in);
  options.fill = parse_fill(in.text()).value_or(Fill());
  options.declared = {std::string(in.text()), read_optional<double>(in)};
  options.memory_bytes = in.number();
  options.patience = in.fixed<std::chrono::milliseconds>();
  options.tiles.resize(in.count());
  for (std::string& tile : options.tiles) tile = in.text();
  options.on_top = in.fixed<OnTop>();
  if (in.number() == 1)
    options.onto = {std::string(in.text()), in.fixed<double>(), in.fixed<Geotransform>(),
                    in.fixed<Shape>()};
  fetch_files_from_node(options);
  if (const std::string_view survey = in.text(); !survey.empty()) {
    TRY_ASSIGN(named.survey, decode_tile_headers(survey));
  }
  return named;
}

SandboxTerms terms_for(const StrangersSource& source, const TileHeaders* survey) {
  const uint64_t block_bytes = std::min<uint64_t>(source.options.memory_bytes, uint64_t{1} << 50);
  return {.activity = "Reading " + file_name_of(source.url, source.options),
          .advice =
              "export it again in tiles and without its metadata, or import the file with "
              "the command line",
          .processor_time = processor_time_per_call,
          .memory_bytes = std::max(least_memory_bytes, block_bytes + spare_memory_bytes),
          .opening = request_to_name(source, survey),
          .new_handler = [source] { return file_server_for(source.url, source.options); }};
}

Result<StoredRaster> open_here(const StrangersSource& source,
                               const std::optional<TileHeaders>& survey) {
  TRY_ASSIGN(auto files, Snapshot::of(source.url, source.options));
  if (survey && is_set_of_tiles(source.url, source.options))
    return open_stored_tiles(std::move(files), *survey);
  if (survey) {
    files->pin_all(survey->files());
    files->adopt_warnings(survey->warnings);
  }
  TRY_ASSIGN(StoredRaster raster, open_stored_raster(files));
  if (!source.options.onto) return raster;
  if (raster.top_down_only)
    return fail(Problem::bad_input,
                "The workers cannot resample a file that is one strip; add --upload.");
  TRY_ASSIGN(auto upright, make_readable(std::move(raster), source.options));
  return resampled(std::move(upright), *source.options.onto);
}

}  // namespace

Result<TileHeaders> survey_source(const StrangersSource& source, ShareOfFiles share) {
  if (uses_sandboxes()) {
    const SandboxTerms terms = terms_for(source, nullptr);
    Writer out = request_for(Operation::survey);
    out.fixed(share);
    TRY_ASSIGN(const std::string reply, call_sandbox(terms, out.take(), most_description_bytes));
    if (auto headers = decode_tile_headers(reply)) return headers;
    return malformed_reply(terms);
  }
  TRY_ASSIGN(const auto files, Snapshot::of(source.url, source.options));
  if (!is_set_of_tiles(source.url, source.options)) {
    TRY(open_stored_raster(files));
    return TileHeaders{.other_files = files->files(), .warnings = files->warnings()};
  }
  TRY_ASSIGN(const Listing listing, list_tiles(*files));
  const auto start_of = [&](int64_t part) {
    return listing.files.begin() + part * std::ssize(listing.files) / share.parts;
  };
  return read_tile_headers(*files, listing, {start_of(share.first), start_of(share.end)});
}

Result<> check_survey(const StrangersSource& source, const TileHeaders& survey) {
  if (uses_sandboxes()) {
    TRY(call_sandbox(terms_for(source, &survey), request_for(Operation::check_survey).take()));
    return {};
  }
  TRY_ASSIGN(const auto files, Snapshot::of(source.url, source.options));
  if (source.options.tiles.empty()) TRY(check_listing(*files, survey.files()));
  if (!source.options.onto) TRY(TileGrid::place(source.url, survey, source.options.declared));
  return {};
}

Result<std::unique_ptr<CellSource>> open_strangers_source(const StrangersSource& source,
                                                          const std::optional<TileHeaders>& survey,
                                                          const std::string& import_id) {
  const auto readable = [&](StoredRaster raster) {
    return make_readable(std::move(raster), source.options);
  };
  if (!uses_sandboxes()) return open_here(source, survey).and_then(readable);
  SandboxTerms terms = terms_for(source, survey ? &*survey : nullptr);
  terms.subject = "source of " + import_id;
  return open_sandboxed_raster(std::move(terms)).and_then(readable);
}

// The source is opened by the first request that needs it, so that any sandbox can take any
// request.
Result<std::string> answer_about_source(Operation operation, Reader& in) {
  static Named named;
  static StoredRaster raster;
  if (operation == Operation::name_source) {
    TRY_ASSIGN(named, read_named(in));
    return "";
  }
  if (operation == Operation::survey) {
    TRY_ASSIGN(const TileHeaders headers, survey_source(named.source, in.fixed<ShareOfFiles>()));
    return encode(headers);
  }
  if (operation == Operation::check_survey) {
    TRY(check_survey(named.source, named.survey.value_or(TileHeaders{})));
    return "";
  }
  if (!raster.cells) {
    TRY_ASSIGN(raster, open_here(named.source, named.survey));
  }
  return answer_about_raster(raster, operation, in);
}

}  // namespace patchcensus

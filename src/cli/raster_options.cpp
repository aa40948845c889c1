#include "cli/raster_options.h"

#include <tbb/info.h>
#include <filesystem>
#include <fstream>

#include "base/text.h"
#include "census/imported_map.h"
#include "census/legend_rules.h"
#include "census/same_codes.h"
#include "cli/output_file.h"
#include "grid/fill_watch.h"
#include "net/url.h"
#include "packed/packed_map.h"
#include "raster/tiles/tile_set.h"

namespace patchcensus {
namespace {

Result<std::shared_ptr<const CellSource>> open_and_ask_about_fill(const RasterArgument& raster,
                                                                  const RasterOptions& options,
                                                                  const Job& job) {
  // The watch also serves to compare the legend with the map, and the two maps of a change.
  if (options.settles_fill() && job.legend.empty() && raster.role != "map")
    return open_files(raster.path, options);
  FillTerms terms{options.fill, options.reclass, job.legend};
  const auto open_with = [path = raster.path, options, late_names = terms.late_names](
                             const Reclass& reclass, ValueSink sink) {
    RasterOptions changed = options;
    changed.late_names = late_names;
    changed.reclass = reclass;
    changed.on_values = std::move(sink);
    return open_files(path, changed);
  };
  terms.fill.is_complete = options.settles_fill();
  terms.is_mask = raster.role == "mask";
  terms.waits_for_regions = raster.waits_for_regions;
  terms.may_be_empty = raster.role == "tile";
  if (!raster.role.empty()) terms.subject = fmt::format("The {} {}", raster.role, raster.path);
  return open_watched(std::move(terms), open_with, [job](std::span<const Code> classes) {
    return shows_own_classes(job) ? std::vector<std::string>()
                                  : warnings_about_legend(job, classes);
  });
}

// Tiles may come with a manifest of their own. Ours begins with the tag of its format, and even if
// that is damaged, no tiles lie beside it.
bool is_imported(const std::string& path) {
  const auto manifest = std::filesystem::path(path) / manifest_name;
  if (std::error_code ignored; !std::filesystem::is_regular_file(manifest, ignored)) {
    // In a cluster's store, a spare can stand in for it (store/promised.h).
    return std::filesystem::is_directory(manifest.string() + ".spare", ignored);
  }
  constexpr std::string_view ours = "PCmap";
  std::string tag(ours.size(), '\0');
  std::ifstream(manifest, std::ios::binary).read(tag.data(), std::ssize(tag));
  if (tag == ours) return true;
  const auto listing =
      Snapshot::of(path + "/", {}).and_then([](const auto& folder) { return list_tiles(*folder); });
  return listing && listing->files.empty();
}

Result<std::chrono::seconds> patience_for_outages() {
  const char* text = std::getenv("PATCHCENSUS_OUTAGE_SECONDS");
  if (const auto seconds = parse_number<uint32_t>(text == nullptr ? "60" : text)) {
    return std::chrono::seconds(*seconds);
  }
  return fail(Problem::bad_input, "PATCHCENSUS_OUTAGE_SECONDS must be a whole number, 0 or more.");
}

// Python saves a job's outputs after we have ended, and must not replace an input then either. So
// it names a file, to which we add each path with a null after it.
void list_inputs_if_asked(RasterOptions& options) {
  const char* list = std::getenv("PATCHCENSUS_LIST_OF_INPUTS");
  if (list == nullptr) return;
  options.on_local_file = [list](const std::string& path) -> Result<> {
    if (std::ofstream file(list, std::ios::app); file << path << '\0' << std::flush) return {};
    return fail(Problem::failed, "{} cannot be written; check that its disk has room.", list);
  };
}

}  // namespace

bool RasterArgument::is_imported() const {
  return tiles.empty() && patchcensus::is_imported(path);
}

RasterArgument RasterArgument::with_tiles_of(const ListedMap& map) const {
  RasterArgument listed = *this;
  listed.path = map.folder;
  listed.tiles = map.tiles;
  for (const Code code : map.no_data_codes) {
    if (!nodata && fill != "none")
      listed.fill = (listed.fill ? *listed.fill + ',' : "") + std::to_string(code);
  }
  return listed;
}

Result<RasterArgument> RasterArgument::as_listed() const {
  if (!tiles.empty()) return *this;
  TRY_ASSIGN(const auto maps, read_catalogue(path, {.takes_items = false}));
  if (maps.size() < 2) return maps.empty() ? *this : with_tiles_of(maps.front());
  return fail(Problem::bad_input,
              "{} has {} dates, from {} to {}, and so is not one map; import it with --to 'map_*' "
              "for a map of each.",
              without_secrets(path), maps.size(), maps.front().date, maps.back().date);
}

CLI::Option* add_text_option(CLI::App& command, const std::string& flag,
                             std::optional<std::string>& value, const std::string& help) {
  return command.add_option_function<std::string>(
      flag, [&value](const std::string& text) { value = text; }, help);
}

void RasterArgument::add_to(CLI::App& command) {
  command
      .add_option("raster", path,
                  "Anything that GDAL reads, a folder of GeoTIFF tiles, or an imported folder")
      ->type_name("RASTER")
      ->required();
  add_text_option(command, "--band", band,
                  "Which band holds the classes: its number, from 1, or its name. With all, each "
                  "band is a map")
      ->type_name("N|NAME|all");
  add_text_option(command, "--nodata", nodata, "In place of the file's no-data value")
      ->type_name("VALUE|none");
  command
      .add_option("--on-top", on_top, "Where tiles overlap and differ, which of them by name holds")
      ->check(CLI::IsMember({"first", "last"}));
  add_text_option(command, "--fill", fill, "Padding, which is left out beside the no-data value")
      ->type_name("VALUE|none");
  add_text_option(command, "--crs", crs, "The CRS of a file that has none, such as EPSG:4326")
      ->type_name("CRS");
  add_text_option(command, "--cell-size", cell_size,
                  "The width of a cell, such as 30m, for a file that states no unit")
      ->type_name("LENGTH");
}

Result<std::shared_ptr<const CellSource>> RasterArgument::open(
    Job& job, const std::vector<std::string>& outputs) const {
  if (tiles.empty()) {
    TRY_ASSIGN(const RasterArgument listed, as_listed());
    if (!listed.tiles.empty()) return listed.open(job, outputs);
  }
  if (!is_imported()) {
    RasterOptions options{.outputs = outputs};
    options.tiles = tiles;
    options.on_top = on_top_named(on_top);
    options.onto = onto;
    if (band) options.band = parse_number<int>(*band);
    if (!options.band) options.band_name = band;
    if (nodata) {
      TRY_ASSIGN(options.nodata, parse_nodata(*nodata));
    }
    if (fill) {
      TRY_ASSIGN(options.fill, parse_fill(*fill));
    }
    TRY_ASSIGN(options.declared, parse_declared_grid(crs, cell_size));
    // A mask that names no class keeps all but 0.
    options.holds_amounts = role == "mask" && job.reclass.others != no_data;
    std::erase_if(job.reclass.of_legend, [&](const auto& rule) {
      return options.settles_fill() && rule.second == no_data;
    });
    options.reclass = job.reclass;
    options.settled_names = names_settled_by({job});
    options.thresholds = job.reclass.ranges;
    TRY_ASSIGN(options.patience, patience_for_outages());
    list_inputs_if_asked(options);
    return open_and_ask_about_fill(*this, options, job);
  }
  if (band || nodata || fill) {
    return fail(
        Problem::bad_input,
        "--band, --nodata and --fill were settled when {} was imported; to leave a class out, use "
        "--reclass CODE=nodata.",
        path);
  }
  if (crs || cell_size) {
    return fail(Problem::bad_input,
                "--crs and --cell-size were settled when {} was imported; give them to a new "
                "import of its source.",
                path);
  }
  for (const std::string& output : outputs) {
    if (!lies_in(output, path)) continue;
    return fail(
        Problem::bad_input,
        "The folder {} belongs to an imported map; give the output another name, outside it.",
        path);
  }
  TRY_ASSIGN(auto store, open_store({.location = path}));
  return open_imported_map(std::move(store), "", cache_of_folder(path), MissingIndex::build);
}

void add_threads_option(CLI::App& command, int& threads) {
  threads = tbb::info::default_concurrency();
  command.add_option("--threads", threads, "How many to use; by default one for each core")
      ->type_name("N")
      ->check(CLI::Range(1, 1024).description(""));
}

}  // namespace patchcensus

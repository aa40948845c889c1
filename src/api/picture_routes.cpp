#include <zlib.h>

#include "api/routes.h"
#include "base/check.h"
#include "base/text.h"
#include "base/valid_text.h"
#include "census/class_options.h"
#include "control/maps.h"
#include "grid/grid_bytes.h"
#include "grid/known_legends.h"
#include "net/base64.h"
#include "raster/crs/georeference.h"

namespace patchcensus {
namespace {

constexpr uint8_t blank = 255;

// The known products' names and colours for these classes.
Json legends_for(const std::vector<Code>& classes) {
  const auto fitting = legends_that_fit({classes.begin(), classes.end()});
  Json legends = Json::array();
  for (const KnownLegend& known : all_legends()) {
    Legend used = known.legend;
    std::erase_if(used,
                  [&](const auto& each) { return std::ranges::count(classes, each.first) == 0; });
    legends.push_back({{"name", known.name},
                       {"title", known.title},
                       {"fits", std::ranges::count(fitting, known.name, &KnownLegend::name) > 0},
                       {"no_data", known.no_data_codes},
                       {"classes", json_of(used)}});
  }
  return legends;
}

Result<Response> layout_of(const MapPictures& map) {
  const MapInfo& info = map.manifest().info;
  Json classes = Json::array();
  for (const Code code : map.manifest().classes) {
    const auto style = info.legend.find(code);
    const ClassStyle found = style == info.legend.end() ? ClassStyle{} : style->second;
    classes.push_back({{"class", code}, {"name", found.name}, {"colour", found.colour}});
  }
  // The map can be drawn without that, but a browser would keep the layout of a passing fault.
  const Result<std::string> proj = proj_string_of(info.crs_wkt);
  if (!proj && proj.error().problem == Problem::unavailable) return fail(proj.error());
  Writer grid;  // For `import --from`, which draws its edits on it.
  write_map_info(grid, info);
  return json_response({{"classes", classes},
                        {"legends", legends_for(map.manifest().classes)},
                        {"transform", info.transform},
                        {"crs", info.crs_wkt},
                        {"proj", valid_text(proj.value_or(""))},
                        {"warnings", info.warnings},
                        {"wraps", info.wraps},
                        {"import_rules", valid_text(info.recoding.rules)},
                        {"grid", to_base64(grid.take())},
                        {"picture_side", picture_side},
                        {"top_level", map.top_level()}});
}

// A byte for each pixel of the full square: the place of its class among the map's.
std::string pixels_of(const Cells& picture, const std::vector<Code>& classes) {
  std::array<char, 256> place{};
  for (size_t byte = 0; byte < place.size(); ++byte) {
    const auto found = std::ranges::find(classes, picture.palette[byte]);
    place[byte] = static_cast<char>(found == classes.end() ? blank : found - classes.begin());
  }
  std::string pixels(picture_side * picture_side, static_cast<char>(blank));
  const Rect& rect = picture.rect();
  for (int64_t row = 0; row < rect.rows; ++row) {
    const uint8_t* from = picture.at(rect.col, rect.row + row);
    std::transform(from, from + rect.cols, pixels.begin() + row * picture_side,
                   [&](uint8_t byte) { return place[byte]; });
  }
  return pixels;
}

Response picture_response(const std::string& pixels) {
  uLongf size = compressBound(pixels.size());
  std::string deflated(size, '\0');
  const int status =
      compress2(reinterpret_cast<Bytef*>(deflated.data()), &size,
                reinterpret_cast<const Bytef*>(pixels.data()), pixels.size(), Z_BEST_SPEED);
  CHECK(status == Z_OK, "zlib failed with {}", status);
  deflated.resize(size);
  return {200,
          {{"Content-Type", "application/octet-stream"},
           {"Content-Encoding", "deflate"},
           {"Cache-Control", "private, max-age=86400, immutable"}},
          std::move(deflated)};
}

// The path names the version, so that what a browser has kept is never another map's.
void paint(const Call& call, const std::function<Result<Response>(const MapPictures&)>& painter) {
  const auto map = find_map(call.visible(), call.parts[0]);
  if (!map) return call.refuse(map.error());
  if (map->record.version != call.parts[1]) {
    return call.exchange->respond(problem_response(
        410, fmt::format("The map {} has been replaced; open it again.", map->record.name)));
  }
  call.run_on(call.services.pictures, [call, folder = map->record.folder, painter] {
    auto response = call.services.picture_cache.open(folder).and_then(
        [&](const auto& pictures) { return painter(*pictures); });
    response ? call.exchange->respond(std::move(*response)) : call.refuse(response.error());
  });
}

}  // namespace

void get_layout(const Call& call) {
  paint(call, layout_of);
}

void get_picture(const Call& call) {
  const auto level = parse_number<int>(call.parts[2]);
  const auto across = parse_number<int>(call.parts[3]);
  const auto down = parse_number<int>(call.parts[4]);
  if (!level || !across || !down) {
    return call.refuse({Problem::not_found, "A picture's level and place are whole numbers."});
  }
  paint(call, [=](const MapPictures& map) -> Result<Response> {
    TRY_ASSIGN(const Cells picture, map.draw(*level, *across, *down));
    return picture_response(pixels_of(picture, map.manifest().classes));
  });
}

}  // namespace patchcensus

#include "raster/qgis_style.h"

#include <ogr_api.h>
#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "raster/vector/feature.h"
#include "store/files.h"

namespace patchcensus {
namespace {

using Colour = std::array<double, 3>;  // Red, green and blue, from 0 to 255.

// From pale yellow for the smallest patches to dark blue for the largest, for each power of ten.
constexpr const char* size_colours[] = {"#fff3b0", "#cfe68c", "#8fd18a", "#4db69a", "#2a94a8",
                                        "#286fa5", "#2d4a91", "#2b2a6e", "#1a1240"};

uint32_t bits_of(const std::string& colour) {
  uint32_t bits = 0x1f5fa8;
  if (colour.size() == 7) std::from_chars(colour.data() + 1, colour.data() + 7, bits, 16);
  return bits;
}

Colour colour_from(const std::string& text) {
  const uint32_t bits = bits_of(text);
  return {static_cast<double>(bits >> 16), static_cast<double>(bits >> 8 & 255),
          static_cast<double>(bits & 255)};
}

std::string text_from(const Colour& colour) {
  return fmt::format("#{:02x}{:02x}{:02x}", std::lround(colour[0]), std::lround(colour[1]),
                     std::lround(colour[2]));
}

// From nearly white at 0 to `colour` at 1. A pale colour is darkened, so that its shades differ.
std::string shade_of(Colour colour, double strength) {
  const double lightness = 0.3 * colour[0] + 0.6 * colour[1] + 0.1 * colour[2];
  const double darkening = std::min(1.0, 110 / lightness);
  for (double& part : colour) part = 248 + (part * darkening - 248) * strength;
  return text_from(colour);
}

// A style's first line holds a checksum of the rest, which shows whether the user has edited it.
// The Python and R packages check it too, so it needs no library and fits in a double.
std::string signed_style(std::string_view rest) {
  constexpr uint64_t prime = (uint64_t{1} << 44) - 17;
  uint64_t sum = 0;
  for (const unsigned char byte : rest) sum = (sum * 257 + byte) % prime;
  return fmt::format("<!-- Written by patchcensus, with the checksum {}. -->\n{}", sum, rest);
}

std::string document(std::string_view body) {
  return signed_style(fmt::format("<qgis version=\"3.22\">{}</qgis>\n", body));
}

struct Grade {
  double lower = 0;
  double upper = 0;
  std::string label;
  std::string colour;
  double size_mm = 0;  // Of a point.
};

std::string graduated(const std::string& field, const std::vector<Grade>& grades, bool are_points) {
  std::string ranges;
  std::string symbols;
  for (size_t i = 0; i < grades.size(); ++i) {
    const Grade& grade = grades[i];
    ranges += fmt::format(R"(<range symbol="{}" lower="{}" upper="{}" label="{}"/>)", i,
                          grade.lower, grade.upper, grade.label);
    symbols +=
        fmt::format(R"(<symbol name="{}" type="{}"><layer class="{}"><prop k="color" v="{}"/>)"
                    R"(<prop k="size" v="{}"/><prop k="outline_color" v="#666666"/>)"
                    R"(<prop k="outline_width" v="0.1"/></layer></symbol>)",
                    i, are_points ? "marker" : "fill", are_points ? "SimpleMarker" : "SimpleFill",
                    grade.colour, grade.size_mm);
  }
  // Large patches are drawn last, so that small ones do not hide them.
  const std::string order =
      fmt::format(R"(<orderby><orderByClause asc="1">"{}"</orderByClause></orderby>)", field);
  return document(fmt::format(
      R"(<renderer-v2 type="graduatedSymbol" attr="{}" enableorderby="{}"><ranges>{}</ranges>)"
      "<symbols>{}</symbols>{}</renderer-v2>",
      field, are_points ? 1 : 0, ranges, symbols, order));
}

// A raster's cell gets the colour of the first item whose value is not below its own.
std::string item(double up_to, std::string_view colour, std::string_view label) {
  return fmt::format(R"(<item value="{}" color="{}" alpha="255" label="{}"/>)", up_to, colour,
                     label);
}

std::string banded(std::string_view items) {
  return document(fmt::format(
      R"(<pipe><rasterrenderer type="singlebandpseudocolor" band="1" opacity="1"><rastershader>)"
      R"(<colorrampshader colorRampType="DISCRETE">{}</colorrampshader>)"
      "</rastershader></rasterrenderer></pipe>",
      items));
}

// One for each power of ten from `least` on. The last has no upper end to speak of.
std::vector<Grade> grades_of_size(double least, std::string_view unit) {
  std::vector<Grade> grades;
  double lower = least;
  for (const char* colour : size_colours) {
    const bool is_last = grades.size() + 1 == std::size(size_colours);
    grades.push_back({lower, is_last ? 1e18 : 10 * lower,
                      fmt::format("{} {:.10g} {}", is_last ? "over" : "up to",
                                  is_last ? lower : 10 * lower, unit),
                      colour, 0.6 + 0.5 * static_cast<double>(grades.size())});
    lower *= 10;
  }
  return grades;
}

}  // namespace

std::string style_of_regions(const std::string& field, std::vector<double> values,
                             const std::string& colour) {
  constexpr size_t shades = 5;
  if (values.empty()) values.push_back(0);
  std::ranges::sort(values);
  std::vector<Grade> grades;
  for (size_t i = 1; i <= shades; ++i) {
    const double lower = grades.empty() ? values.front() : grades.back().upper;
    const double upper = values[(values.size() * i - 1) / shades];
    if (!grades.empty() && upper == lower) continue;
    grades.push_back({lower, upper, fmt::format("{} {:.4g} to {:.4g}", field, lower, upper)});
  }
  for (size_t i = 0; i < grades.size(); ++i) {
    const double rank = (static_cast<double>(i) + 0.5) / (static_cast<double>(grades.size()) - 0.5);
    grades[i].colour = shade_of(colour_from(colour), rank);
  }
  return graduated(field, grades, /*are_points=*/false);
}

std::string style_of_patch_points() {
  return graduated("cells", grades_of_size(1, "cells"), /*are_points=*/true);
}

std::string style_of_patch_polygons() {
  return graduated("cells", grades_of_size(1, "cells"), /*are_points=*/false);
}

// QGIS cannot colour by a function of the value, and a continent has too many ids to list. So ids
// share a colour in bands. Neighbours seldom begin in the same row, so on a small map they differ.
std::string style_of_ids(double least, double largest) {
  constexpr int bands = 1000;
  constexpr double golden_angle = 2.39996;
  std::string items;
  for (int band = 1; band <= bands; ++band) {
    const auto part = [&](int third) {
      return 130 + 25 * (band % 3) + 70 * std::cos(band * golden_angle + third * 2.0944);
    };
    items +=
        item(least + (largest - least) * band / bands, text_from({part(0), part(1), part(2)}), "");
  }
  return banded(items);
}

std::string style_of_sizes(double least, std::string_view unit) {
  std::string items;
  for (const Grade& grade : grades_of_size(least, unit)) {
    items += item(grade.upper, grade.colour, grade.label);
  }
  return banded(items);
}

std::string style_of_range(double least, double most) {
  constexpr int steps = 10;
  const auto end = [&](int step) { return least + (most - least) * step / steps; };
  const auto colour = [](int step) { return shade_of(colour_from(""), 1.0 * step / steps); };
  std::string items = item(end(1), colour(1), fmt::format("up to {:.3g}", end(1)));
  for (int step = 2; step < steps; ++step) {
    items +=
        item(end(step), colour(step), fmt::format("{:.3g} to {:.3g}", end(step - 1), end(step)));
  }
  return banded(items + item(1e18, colour(steps), fmt::format("over {:.3g}", end(steps - 1))));
}

std::string style_of_bands(const std::vector<ColourBand>& bands) {
  std::string items;
  for (const ColourBand& band : bands) items += item(band.up_to, band.colour, band.label);
  return banded(items);
}

std::vector<uint32_t> colours_of_bytes(const std::vector<ColourBand>& bands) {
  std::vector<uint32_t> colours;
  for (const ColourBand& band : bands) {
    colours.resize(static_cast<size_t>(band.up_to) + 1, bits_of(band.colour));
  }
  return colours;
}

bool is_unchanged_style_of_ours(const std::filesystem::path& file) {
  namespace fs = std::filesystem;
  if (std::error_code ignored; !fs::is_regular_file(fs::symlink_status(file, ignored)))
    return false;
  const auto text = read_file(file);
  return text && *text == signed_style(std::string_view(*text).substr(text->find('\n') + 1));
}

// The table is the one in which QGIS saves a style "in the database".
void embed_style(GDALDatasetH package, const std::string& layer, const std::string& style) {
  const std::pair<const char*, std::string> texts[] = {
      {"f_table_catalog", ""}, {"f_table_schema", ""},
      {"f_table_name", layer}, {"f_geometry_column", "geom"},
      {"styleName", layer},    {"styleQML", style},
      {"styleSLD", ""},        {"description", ""},
      {"owner", ""},           {"ui", ""},
      {"update_time", ""}};
  OGRLayerH table = GDAL(GDALDatasetGetLayerByName)(package, "layer_styles");
  if (table == nullptr) {
    const char* options[] = {"FID=id", nullptr};
    table = GDAL(GDALDatasetCreateLayer)(package, "layer_styles", nullptr, wkbNone,
                                         const_cast<char**>(options));
    if (table == nullptr) return;
    add_field(table, "useAsDefault", OFTInteger);
    for (const auto& [name, text] : texts) add_field(table, name, OFTString);
  }
  const Feature row(GDAL(OGR_F_Create)(GDAL(OGR_L_GetLayerDefn)(table)));
  int field = 0;
  GDAL(OGR_F_SetFieldInteger)(row.get(), field, 1);
  for (const auto& [name, text] : texts)
    GDAL(OGR_F_SetFieldString)(row.get(), ++field, text.c_str());
  std::ignore = GDAL(OGR_L_CreateFeature)(table, row.get());
}

}  // namespace patchcensus

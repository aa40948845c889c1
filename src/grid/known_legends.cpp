#include "grid/known_legends.h"

#include <cmath>

#include "base/text.h"
#include "grid/fill.h"

namespace patchcensus {
namespace {

Legend worldcover() {
  return {
      {10, {"Tree cover", "#006400"}},         {20, {"Shrubland", "#ffbb22"}},
      {30, {"Grassland", "#ffff4c"}},          {40, {"Cropland", "#f096ff"}},
      {50, {"Built-up", "#fa0000"}},           {60, {"Bare or sparse vegetation", "#b4b4b4"}},
      {70, {"Snow and ice", "#f0f0f0"}},       {80, {"Permanent water bodies", "#0064c8"}},
      {90, {"Herbaceous wetland", "#0096a0"}}, {95, {"Mangroves", "#00cf75"}},
      {100, {"Moss and lichen", "#fae6a0"}},
  };
}

Legend nlcd() {
  return {
      {11, {"Open water", "#466b9f"}},
      {12, {"Perennial ice and snow", "#d1def8"}},
      {21, {"Developed, open space", "#dec5c5"}},
      {22, {"Developed, low intensity", "#d99282"}},
      {23, {"Developed, medium intensity", "#eb0000"}},
      {24, {"Developed, high intensity", "#ab0000"}},
      {31, {"Barren land", "#b3ac9f"}},
      {41, {"Deciduous forest", "#68ab5f"}},
      {42, {"Evergreen forest", "#1c5f2c"}},
      {43, {"Mixed forest", "#b5c58f"}},
      {51, {"Dwarf scrub", "#af963c"}},
      {52, {"Shrub and scrub", "#ccb879"}},
      {71, {"Grassland and herbaceous", "#dfdfc2"}},
      {72, {"Sedge and herbaceous", "#d1d182"}},
      {73, {"Lichens", "#a3cc51"}},
      {74, {"Moss", "#82ba9e"}},
      {81, {"Pasture and hay", "#dcd939"}},
      {82, {"Cultivated crops", "#ab6c28"}},
      {90, {"Woody wetlands", "#b8d9eb"}},
      {95, {"Emergent herbaceous wetlands", "#6c9fb8"}},
  };
}

Legend corine() {
  return {
      {111, {"Continuous urban fabric", "#e6004d"}},
      {112, {"Discontinuous urban fabric", "#ff0000"}},
      {121, {"Industrial or commercial units", "#cc4df2"}},
      {122, {"Road and rail networks", "#cc0000"}},
      {123, {"Port areas", "#e6cccc"}},
      {124, {"Airports", "#e6cce6"}},
      {131, {"Mineral extraction sites", "#a600cc"}},
      {132, {"Dump sites", "#a64d00"}},
      {133, {"Construction sites", "#ff4dff"}},
      {141, {"Green urban areas", "#ffa6ff"}},
      {142, {"Sport and leisure facilities", "#ffe6ff"}},
      {211, {"Non-irrigated arable land", "#ffffa8"}},
      {212, {"Permanently irrigated land", "#ffff00"}},
      {213, {"Rice fields", "#e6e600"}},
      {221, {"Vineyards", "#e68000"}},
      {222, {"Fruit trees and berry plantations", "#f2a64d"}},
      {223, {"Olive groves", "#e6a600"}},
      {231, {"Pastures", "#e6e64d"}},
      {241, {"Annual crops with permanent crops", "#ffe6a6"}},
      {242, {"Complex cultivation patterns", "#ffe64d"}},
      {243, {"Agriculture with natural vegetation", "#e6cc4d"}},
      {244, {"Agro-forestry areas", "#f2cca6"}},
      {311, {"Broad-leaved forest", "#80ff00"}},
      {312, {"Coniferous forest", "#00a600"}},
      {313, {"Mixed forest", "#4dff00"}},
      {321, {"Natural grasslands", "#ccf24d"}},
      {322, {"Moors and heathland", "#a6ff80"}},
      {323, {"Sclerophyllous vegetation", "#a6e64d"}},
      {324, {"Transitional woodland-shrub", "#a6f200"}},
      {331, {"Beaches, dunes and sands", "#e6e6e6"}},
      {332, {"Bare rocks", "#cccccc"}},
      {333, {"Sparsely vegetated areas", "#ccffcc"}},
      {334, {"Burnt areas", "#000000"}},
      {335, {"Glaciers and perpetual snow", "#a6e6cc"}},
      {411, {"Inland marshes", "#a6a6ff"}},
      {412, {"Peat bogs", "#4d4dff"}},
      {421, {"Salt marshes", "#ccccff"}},
      {422, {"Salines", "#e6e6ff"}},
      {423, {"Intertidal flats", "#a6a6e6"}},
      {511, {"Water courses", "#00ccf2"}},
      {512, {"Water bodies", "#80f2e6"}},
      {521, {"Coastal lagoons", "#00ffa6"}},
      {522, {"Estuaries", "#a6ffe6"}},
      {523, {"Sea and ocean", "#e6f2ff"}},
  };
}

Legend cci() {
  return {
      {10, {"Cropland, rainfed", "#ffff64"}},
      {11, {"Cropland, rainfed, herbaceous", "#ffff64"}},
      {12, {"Cropland, rainfed, trees or shrubs", "#ffff00"}},
      {20, {"Cropland, irrigated or post-flooding", "#aaf0f0"}},
      {30, {"Mosaic, mostly cropland", "#dcf064"}},
      {40, {"Mosaic, mostly natural vegetation", "#c8c864"}},
      {50, {"Trees, broadleaved evergreen", "#006400"}},
      {60, {"Trees, broadleaved deciduous", "#00a000"}},
      {61, {"Trees, broadleaved deciduous, closed", "#00a000"}},
      {62, {"Trees, broadleaved deciduous, open", "#aac800"}},
      {70, {"Trees, needleleaved evergreen", "#003c00"}},
      {71, {"Trees, needleleaved evergreen, closed", "#003c00"}},
      {72, {"Trees, needleleaved evergreen, open", "#005000"}},
      {80, {"Trees, needleleaved deciduous", "#285000"}},
      {81, {"Trees, needleleaved deciduous, closed", "#285000"}},
      {82, {"Trees, needleleaved deciduous, open", "#286400"}},
      {90, {"Trees, mixed leaf type", "#788200"}},
      {100, {"Mosaic, mostly trees and shrubs", "#8ca000"}},
      {110, {"Mosaic, mostly herbaceous", "#be9600"}},
      {120, {"Shrubland", "#966400"}},
      {121, {"Shrubland, evergreen", "#784b00"}},
      {122, {"Shrubland, deciduous", "#966400"}},
      {130, {"Grassland", "#ffb432"}},
      {140, {"Lichens and mosses", "#ffdcd2"}},
      {150, {"Sparse vegetation", "#ffebaf"}},
      {151, {"Sparse trees", "#ffc864"}},
      {152, {"Sparse shrubs", "#ffd278"}},
      {153, {"Sparse herbaceous cover", "#ffebaf"}},
      {160, {"Trees, flooded by fresh or brackish water", "#00785a"}},
      {170, {"Trees, flooded by saline water", "#009678"}},
      {180, {"Shrubs or herbaceous cover, flooded", "#00dc82"}},
      {190, {"Urban areas", "#c31400"}},
      {200, {"Bare areas", "#fff5d7"}},
      {201, {"Consolidated bare areas", "#dcdcdc"}},
      {202, {"Unconsolidated bare areas", "#fff5d7"}},
      {210, {"Water bodies", "#0046c8"}},
      {220, {"Permanent snow and ice", "#ffffff"}},
  };
}

Legend dynamicworld() {
  return {
      {0, {"Water", "#419bdf"}},        {1, {"Trees", "#397d49"}},
      {2, {"Grass", "#88b053"}},        {3, {"Flooded vegetation", "#7a87c6"}},
      {4, {"Crops", "#e49635"}},        {5, {"Shrub and scrub", "#dfc35a"}},
      {6, {"Built area", "#c4281b"}},   {7, {"Bare ground", "#a59b8f"}},
      {8, {"Snow and ice", "#b39fe1"}},
  };
}

Legend mapbiomas() {
  return {
      {3, {"Forest formation", "#1f8d49"}},
      {4, {"Savanna formation", "#7dc975"}},
      {5, {"Mangrove", "#04381d"}},
      {6, {"Floodable forest", "#007785"}},
      {9, {"Forest plantation", "#7a5900"}},
      {11, {"Wetland", "#519799"}},
      {12, {"Grassland", "#d6bc74"}},
      {13, {"Other non-forest formations", "#d89f5c"}},
      {15, {"Pasture", "#edde8e"}},
      {18, {"Agriculture", "#e974ed"}},
      {19, {"Temporary crops", "#c27ba0"}},
      {20, {"Sugar cane", "#db7093"}},
      {21, {"Mosaic of uses", "#ffefc3"}},
      {23, {"Beach, dune and sand spot", "#ffa07a"}},
      {24, {"Urban area", "#d4271e"}},
      {25, {"Other non-vegetated areas", "#db4d4f"}},
      {27, {"Not observed", "#ffffff"}},
      {29, {"Rocky outcrop", "#ffaa5f"}},
      {30, {"Mining", "#9c0027"}},
      {31, {"Aquaculture", "#091077"}},
      {32, {"Hypersaline tidal flat", "#fc8114"}},
      {33, {"River, lake and ocean", "#2532e4"}},
      {35, {"Palm oil", "#9065d0"}},
      {36, {"Perennial crops", "#d082de"}},
      {39, {"Soybean", "#f5b3c8"}},
      {40, {"Rice", "#c71585"}},
      {41, {"Other temporary crops", "#f54ca9"}},
      {46, {"Coffee", "#d68fe2"}},
      {47, {"Citrus", "#9932cc"}},
      {48, {"Other perennial crops", "#e6ccff"}},
      {49, {"Wooded sandbank vegetation", "#02d659"}},
      {50, {"Herbaceous sandbank vegetation", "#ad5100"}},
      {62, {"Cotton", "#ff69b4"}},
  };
}

Legend esri() {
  return {
      {1, {"Water", "#419bdf"}},
      {2, {"Trees", "#397d49"}},
      {4, {"Flooded vegetation", "#7a87c6"}},
      {5, {"Crops", "#e49635"}},
      {7, {"Built area", "#c4281b"}},
      {8, {"Bare ground", "#a59b8f"}},
      {9, {"Snow and ice", "#a8ebff"}},
      {10, {"Clouds", "#616161"}},
      {11, {"Rangeland", "#e3e2c3"}},
  };
}

Legend glc_fcs30d() {
  return {
      {10, {"Rainfed cropland", "#ffff64"}},
      {11, {"Herbaceous cropland", "#ffff64"}},
      {12, {"Tree or shrub cropland", "#ffff00"}},
      {20, {"Irrigated cropland", "#aaf0f0"}},
      {51, {"Open evergreen broadleaved forest", "#4c7300"}},
      {52, {"Closed evergreen broadleaved forest", "#006400"}},
      {61, {"Open deciduous broadleaved forest", "#aac800"}},
      {62, {"Closed deciduous broadleaved forest", "#00a000"}},
      {71, {"Open evergreen needle-leaved forest", "#005000"}},
      {72, {"Closed evergreen needle-leaved forest", "#003c00"}},
      {81, {"Open deciduous needle-leaved forest", "#286400"}},
      {82, {"Closed deciduous needle-leaved forest", "#285000"}},
      {91, {"Open mixed forest", "#a0b432"}},
      {92, {"Closed mixed forest", "#788200"}},
      {120, {"Shrubland", "#966400"}},
      {121, {"Evergreen shrubland", "#964b00"}},
      {122, {"Deciduous shrubland", "#966400"}},
      {130, {"Grassland", "#ffb432"}},
      {140, {"Lichens and mosses", "#ffdcd2"}},
      {150, {"Sparse vegetation", "#ffebaf"}},
      {152, {"Sparse shrubland", "#ffd278"}},
      {153, {"Sparse herbaceous cover", "#ffebaf"}},
      {181, {"Swamp", "#00a884"}},
      {182, {"Marsh", "#73ffdf"}},
      {183, {"Flooded flat", "#9ebbd7"}},
      {184, {"Saline", "#828282"}},
      {185, {"Mangrove", "#f57ab6"}},
      {186, {"Salt marsh", "#66cdab"}},
      {187, {"Tidal flat", "#444f89"}},
      {190, {"Impervious surfaces", "#c31400"}},
      {200, {"Bare areas", "#fff5d7"}},
      {201, {"Consolidated bare areas", "#dcdcdc"}},
      {202, {"Unconsolidated bare areas", "#fff5d7"}},
      {210, {"Water body", "#0046c8"}},
      {220, {"Permanent ice and snow", "#ffffff"}},
  };
}

Legend tmf() {
  return {
      {1, {"Undisturbed moist forest", "#005a00"}},
      {2, {"Degraded moist forest", "#649b23"}},
      {3, {"Deforested land", "#ff870f"}},
      {4, {"Forest regrowth", "#d2fa3c"}},
      {5, {"Permanent or seasonal water", "#008cbe"}},
      {6, {"Other land cover", "#ffffff"}},
  };
}

// Many of CORINE's rasters number its classes from 1 to 44, in the same order.
Legend corine_with_both_numberings() {
  Legend both = corine();
  Code number = 0;
  for (const auto& [code, style] : corine()) both[++number] = style;
  return both;
}

// In lower case, and without digits, spaces or punctuation.
std::string letters_of(std::string_view name) {
  std::string letters = in_lower_case(name);
  std::erase_if(letters, [](unsigned char c) { return c < 0x80 && (c < 'a' || c > 'z'); });
  return letters;
}

bool has_all(const Legend& legend, std::span<const double> values) {
  return std::ranges::all_of(
      values, [&](double each) { return legend.contains(as_code(each).value_or(no_data)); });
}

}  // namespace

bool names_no_data(std::string_view name) {
  static const std::set<std::string> spellings{"nodata",      "nodatavalue",   "fillvalue",
                                               "missingdata", "missingvalue",  "notobserved",
                                               "unobserved",  "noobservation", "noobservations"};
  const std::string letters = letters_of(name);
  const auto is_in_it = [&](const std::string& each) {
    return letters.find(each) != std::string::npos;
  };
  if (std::ranges::none_of(spellings, is_in_it)) return false;
  // It may be any run of whole words, but "Mono data" is no "no data".
  const auto is_letter = [&](size_t at) { return !letters_of(name.substr(at, 1)).empty(); };
  std::set<size_t> breaks{0, letters.size()};
  for (size_t at = 0, count = 0; at < name.size(); ++at) {
    if (is_letter(at)) {
      ++count;
    } else {
      breaks.insert(count);
    }
  }
  return std::ranges::any_of(spellings, [&](const std::string& spelling) {
    return std::ranges::any_of(breaks, [&](size_t start) {
      return breaks.contains(start + spelling.size()) &&
             letters.compare(start, spelling.size(), spelling) == 0;
    });
  });
}

bool names_a_class(std::string_view name) {
  static const std::set<std::string> vague{
      "",     "background", "class",   "fill",         "masked",    "missing", "na",    "nan",
      "none", "null",       "outside", "unclassified", "undefined", "unknown", "value", "unmapped"};
  return !names_no_data(name) && !vague.contains(letters_of(name));
}

const std::vector<KnownLegend>& known_legends() {
  static const std::vector<KnownLegend> all{
      {"worldcover", "ESA WorldCover", worldcover(), {0}},
      {"nlcd", "National Land Cover Database of the USA", nlcd(), {0, 127, 250, 255}},
      {"corine", "CORINE Land Cover", corine_with_both_numberings(), {-128, 0, 48, 128, 255, 999}},
      {"cci", "ESA CCI and C3S Land Cover", cci(), {0}},
      {"dynamicworld", "Dynamic World", dynamicworld(), {255}},
      {"mapbiomas", "MapBiomas Brazil, collections 8 and 9", mapbiomas(), {0}},
  };
  return all;
}

const std::vector<KnownLegend>& all_legends() {
  static const std::vector<KnownLegend> all = [] {
    std::vector<KnownLegend> some = known_legends();
    some.push_back({"esri", "Esri and Impact Observatory, in 9 classes", esri(), {0}});
    some.push_back({"glc_fcs30d", "GLC_FCS30D", glc_fcs30d(), {0, 250}});
    some.push_back({"tmf", "JRC Tropical Moist Forest, annual change", tmf(), {0}});
    return some;
  }();
  return all;
}

bool is_class_of_a_product(double value, std::span<const double> others) {
  if (others.empty() || std::ranges::equal(others, std::array{1, 2, 3})) return false;
  // Only codes above 100 tell a class 200 from a fill of 200 round WorldCover's.
  if (value == 200 && others.back() <= 100) return false;
  static const std::array sparse{worldcover(), nlcd(), corine(), cci()};
  for (const Legend& legend : sparse) {
    if (has_all(legend, others) && has_all(legend, {&value, 1})) return true;
  }
  using Codes = std::set<double>;
  const auto codes_of = [](const Legend& legend) {
    Codes codes;
    for (const auto& [code, style] : legend) codes.insert(code);
    return codes;
  };
  const auto up_to = [](Code last) {
    Codes codes;
    for (Code code = 1; code <= last; ++code) codes.insert(code);
    return codes;
  };
  static const std::vector<std::pair<Codes, Codes>> seas_and_classes{
      {{44}, up_to(44)},  // CORINE's other numbering.
      {{26, 33}, codes_of(mapbiomas())},
      // Copernicus Global Land Cover.
      {{200}, {20,  30,  40,  50,  60,  70,  80,  90,  100, 111, 112,
               113, 114, 115, 116, 121, 122, 123, 124, 125, 126}},
  };
  return std::ranges::any_of(seas_and_classes, [&](const auto& product) {
    return product.first.contains(value) && others.size() >= 2 &&
           std::ranges::all_of(others, [&](double each) { return product.second.contains(each); });
  });
}

bool is_water_of_a_product(double value, std::span<const double> others) {
  constexpr std::array<double, 12> waters{11, 26, 33, 44, 80, 200, 210, 511, 512, 521, 522, 523};
  if (value == 11 && !has_all(nlcd(), others)) return false;
  if (value == 80 && !has_all(worldcover(), others)) return false;
  if (value == 200 && has_all(cci(), others)) return false;
  return std::ranges::count(waters, value) > 0 && is_class_of_a_product(value, others);
}

bool is_lacked_by_a_product(double value, std::span<const double> others) {
  if (others.size() < 2 || others.back() <= 10) return false;
  const double end_of_a_count = std::max(20.0, 1.25 * static_cast<double>(others.size()));
  if (others.front() <= 2 && others.back() <= end_of_a_count) return false;
  // Two small codes fit by chance, and people number three classes 0, 50 and 100.
  const bool are_round = others.back() == 2 * others.front() && std::fmod(others.back(), 10) == 0;
  if (others.size() == 2 && (others.back() <= 13 || are_round)) return false;
  bool is_lacked = false;
  for (const KnownLegend& known : known_legends()) {
    if (!has_all(known.legend, others)) continue;
    if (has_all(known.legend, {&value, 1})) return false;
    is_lacked = true;
  }
  return is_lacked;
}

std::vector<const KnownLegend*> legends_that_fit(const std::set<Code>& classes) {
  if (classes.size() < 4) return {};
  const std::vector<double> codes(classes.begin(), classes.end());
  const auto is_uneven = [&](double a, double b) { return b - a != codes[1] - codes[0]; };
  // Percentages rise in even steps.
  if (std::ranges::adjacent_find(codes, is_uneven) == codes.end()) return {};
  const KnownLegend* best = nullptr;
  for (const KnownLegend& known : known_legends()) {
    const Legend& legend = known.legend;
    if (!has_all(legend, codes)) continue;
    // That of drawing only its codes from all numbers up to the highest class.
    const auto own = std::distance(legend.begin(), legend.upper_bound(*classes.rbegin()));
    const double chance = std::pow(static_cast<double>(own) / codes.back(), codes.size());
    // Any count fits CORINE's numbers up to 44, so those need its villages, forests and waters, and
    // gaps.
    const bool is_corine = known.name == "corine" && classes.contains(2) && classes.contains(23) &&
                           codes.back() >= 35 &&
                           codes.back() > static_cast<double>(codes.size() + 8);
    if ((chance < 0.02 || is_corine) && (best == nullptr || legend.size() < best->legend.size()))
      best = &known;
  }
  return best == nullptr ? std::vector<const KnownLegend*>() : std::vector{best};
}

}  // namespace patchcensus

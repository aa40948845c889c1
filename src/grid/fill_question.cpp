#include "grid/fill_question.h"

#include <cmath>

namespace patchcensus {
namespace {

// As --fill takes it. Writers round the huge values, so those need not be exact.
std::string text_of(double value) {
  return std::abs(value) < 1e19 ? fmt::format("{}", value) : fmt::format("{:g}", value);
}

// Whether a cast makes it of a no-data value that the cells' type cannot hold: -1 is 255 as a byte.
bool is_cast_of(double nodata, double value, const MapInfo& map) {
  if (value == nodata || value == 0 || std::abs(nodata) > 1e5) return false;
  // Maps of 32 bits hold any no-data value, and have no such casts to fear.
  if (map.has_wide_values) return std::abs(value - nodata) == 1 << 16 && as_code(value);
  return std::fmod(value - nodata, 1 << 8) == 0;
}

std::string name_in(const Legend& legend, double value) {
  const auto found = legend.find(as_code(value).value_or(no_data));
  return found == legend.end() ? "" : found->second.name;
}

bool has(const Legend& legend, double value) {
  return legend.contains(as_code(value).value_or(no_data));
}

bool is_of_a_product(const Legend& legend) {
  const auto are_alike = [](const auto& a, const auto& b) {
    return a.first == b.first && a.second.name == b.second.name;
  };
  return std::ranges::any_of(known_legends(), [&](const KnownLegend& known) {
    return std::ranges::equal(known.legend, legend, are_alike);
  });
}

// Classes are often numbered 0, -1 or 99, but seldom 255 or -128.
bool is_large_marker(double value, const Standing& standing) {
  return standing.is_marker() && (value >= UINT8_MAX - 1 || value <= -99);
}

// Empty unless its distance from the other values shows that it is no class.
std::string why_too_far(double value, const Standing& standing, const Lie& lie) {
  const auto& others = standing.others();
  if (others.size() < 2) return "";
  bool is_too_far = standing.is_far() && standing.is_among_amounts() && lie.is_plateau;
  if (value == 0) {
    // Where it is most of the map it means "none", as beside the years of a loss.
    is_too_far = standing.is_far() && (others.size() > 2 || lie.is_stray) && !lie.is_matrix &&
                 lie.share_of_cells > 0 && lie.share_of_cells < 0.5;
  } else if (is_large_marker(value, standing)) {
    // Scattered codes may well go on to 255, but a count or a percentage does not.
    const bool are_dense = standing.is_among_amounts() ||
                           standing.span_of_others() <= 2 * static_cast<double>(others.size());
    is_too_far |= (standing.is_far() && (lie.is_stray || (is_round_limit(value) && are_dense))) ||
                  (is_round_limit(value) && std::abs(value) >= 999 &&
                   standing.gap() > 3 * standing.span_of_others()) ||
                  (lie.is_stray && standing.gap() >= 25 && others.size() < 2 * least_amounts);
  }
  is_too_far |=
      standing.is_among_amounts() && standing.gap() > 10 * standing.span_of_others() && value != 0;
  if (!is_too_far) return "";
  return fmt::format("lies far from its other values, such as {:g} and {:g}", others.front(),
                     others.back());
}

}  // namespace

bool FillQuestion::is_under_an_open_rule(double value) const {
  const Reclass& reclass = terms_.reclass;
  const auto bounds_it = [&](const Reclass::Range& range) {
    return range.holds(value) &&
           (std::isfinite(range.high - range.low) || range.low == value || range.high == value);
  };
  return reclass.target_of(value) && !reclass.singles.contains(as_code(value).value_or(no_data)) &&
         std::ranges::none_of(reclass.ranges, bounds_it);
}

bool FillQuestion::is_answered(double value) const {
  const auto is_its_origin = [&](double nodata) { return is_cast_of(nodata, value, map_); };
  // The numbers of zones are names, so only a marker can stand out among them.
  if (terms_.command_for && value > 0 && !is_round_limit(value) &&
      !names_no_data(name_in(map_.legend, value)) &&
      std::ranges::none_of(map_.nodata.values, is_its_origin))
    return true;
  return terms_.fill.is_complete || terms_.fill.covers(value) ||
         !is_class(terms_.reclass.target_of(value).value_or(0)) ||
         (terms_.is_mask && !is_under_an_open_rule(value));
}

// A map of two values, such as 0 and 1 for forest, needs both.
bool FillQuestion::is_half_of_a_mask(double value, const ValueTally& all) const {
  const auto& cells = all.cells();
  if (cells.size() != 2) return cells.size() < 2;
  const double other = cells.begin()->first == value ? cells.rbegin()->first : cells.begin()->first;
  if (terms_.is_mask && !is_answered(other) && value != 0) return false;  // Its rule keeps both.
  return other <= 0 || other == 1 || other == 100 || is_round_limit(other);
}

// Whether a legend lacks it, and has at least half of the other values.
bool FillQuestion::is_foreign(double value, const Standing& standing) const {
  const auto is_lacked_by = [&](const auto& knows) {
    const auto known = static_cast<size_t>(std::ranges::count_if(standing.others(), knows));
    return !knows(value) && known > 0 && 2 * known >= standing.others().size();
  };
  if (has(terms_.chosen, value)) return false;
  if (is_lacked_by([&](double each) { return has(terms_.chosen, each); })) return true;
  return is_lacked_by([&](double each) { return !name_in(map_.legend, each).empty(); }) ||
         (standing.product_that_lacks_it() != nullptr && standing.others().size() > 2 &&
          name_of(value).empty());
}

bool FillQuestion::is_suspect(double value, const ValueTally& all, bool holds_corners) const {
  if (is_answered(value)) return false;
  const Standing standing(value, all);
  return standing.is_marker() || standing.is_apart() || is_foreign(value, standing) ||
         (holds_corners &&
          (standing.leaves_a_gap() || standing.is_remote() || standing.others().size() < 2));
}

std::vector<double> FillQuestion::suspects_in(const ValueTally& all) const {
  std::vector<double> suspects;
  for (const auto& [value, cells] : all.cells()) {
    if (is_suspect(value, all, false)) suspects.push_back(value);
  }
  return suspects;
}

bool FillQuestion::is_padding(double value, const Standing& standing, const Lie& lie) const {
  if (value == 0 && lie.is_matrix) return false;  // It is the rest of the land.
  if (value != 0 && standing.is_among_amounts() && standing.gap() == 0 &&
      !(lie.is_plateau && (lie.pads || lie.surrounds))) {
    return false;
  }
  // A sea is often a legend's last class, and so somewhat apart from those of one coast. But only a
  // product tells a sea all round the land from the padding of a clip.
  // Round a crop, that takes a code of the land which few other legends have.
  const bool has_rare_code = !standing.others().empty() && standing.others().back() > 100;
  if (standing.is_sea() && (!lie.is_round_a_crop || has_rare_code) && !is_foreign(value, standing))
    return false;
  const bool encloses = lie.pads && lie.surrounds && !lie.is_matrix && !lie.has_little_land;
  if (standing.leaves_a_gap() && (encloses || lie.is_a_margin) &&
      (!standing.goes_on_counting() || (encloses && lie.is_a_margin))) {
    return true;
  }
  const bool may_be_a_sea =
      !standing.is_marker() && !standing.is_among_amounts() && standing.gap() < 50;
  const bool is_far = standing.is_far() && (!may_be_a_sea || lie.is_round_a_crop);
  if (lie.keeps_to_the_rim && (standing.is_marker() || is_far)) return true;
  const bool is_lone_negative = value < 0 && standing.gap() >= -value;
  if (lie.is_only_outside && (is_lone_negative || is_far)) return true;
  const bool is_lacked = is_foreign(value, standing);
  if (lie.pads && (is_lacked || (standing.is_apart() && !may_be_a_sea))) return true;
  const bool is_cut_off = lie.is_a_margin && !is_sea_of_a_product(value, standing.others());
  if ((lie.pads || is_cut_off) && standing.is_remote()) return true;
  if (lie.pads && lie.is_round_a_crop && standing.leaves_a_gap()) return true;
  // Exports give clouds and lakes the value of their padding.
  if (!lie.surrounds) return false;
  if (value != 0) return is_lacked || is_far || is_large_marker(value, standing);
  // Classes that begin at 0 go on with 1 or 2.
  const double next = standing.others().empty() ? 0 : standing.others().front();
  return !standing.is_among_amounts() &&
         (lie.is_scarce_within_land || (next > 2 && next <= UINT8_MAX));
}

// Empty unless it is no class wherever it lies. This continues "The map holds 255, which".
std::string FillQuestion::why_no_class(double value, const Standing& standing,
                                       const Lie& lie) const {
  if (names_a_class(name_in(terms_.chosen, value)) || names_a_class(name_in(map_.legend, value))) {
    return "";
  }
  for (const double nodata : map_.nodata.is_stated ? std::vector<double>() : map_.nodata.values) {
    if (!is_cast_of(nodata, value, map_)) continue;
    return fmt::format("is what its no-data value {} becomes in cells of its type", nodata);
  }
  if (names_no_data(name_in(map_.legend, value))) {
    return "is no-data by its name, but is not declared so";
  }
  const bool is_huge = is_round_limit(value) && (value < -9'999 || value >= INT16_MAX);
  const bool numbers_a_zone = terms_.command_for && standing.gap() <= 1;
  if (value == -9'999 || (is_huge && is_under_an_open_rule(value) && !numbers_a_zone)) {
    return "is usually no-data, but is not declared so";
  }
  if (terms_.command_for && value == 0) return "";  // Zones are often numbered from there.
  // A legend's file may well leave out a true class with a small code.
  const auto& others = standing.others();
  if (standing.is_marker() && (value == 0 || value >= INT8_MAX || value <= -99) &&
      others.size() >= 2 && !has(terms_.chosen, value) &&
      std::ranges::all_of(others,
                          [&](double each) { return each == 0 || has(terms_.chosen, each); })) {
    return "looks like fill, since the legend has every other value of the map";
  }
  const KnownLegend* const product = standing.product_that_lacks_it();
  const bool means_none = value == 0 && lie.is_matrix && others.size() < 4;
  const bool is_sure = lie.is_stray || (others.size() > 2 && (value == 0 || is_round_limit(value)));
  if (product != nullptr && is_sure && !means_none &&
      (value == 0 || is_large_marker(value, standing))) {
    return fmt::format("is no class in {}, whose codes its other values are", product->title);
  }
  return why_too_far(value, standing, lie);
}

std::string FillQuestion::name_of(double value) const {
  const std::string chosen = name_in(terms_.chosen, value);
  return chosen.empty() ? name_in(map_.legend, value) : chosen;
}

Error FillQuestion::question(std::string_view finding, std::string_view answer) const {
  const std::string given = to_string(terms_.fill);
  const char* const it = answer == "negative" ? "them" : "it";
  if (terms_.command_for) {
    const std::string start = given.empty() ? "" : given + ",";
    return {Problem::bad_input,
            fmt::format("{0} {1}; leave {2} out with: {3} ; or count {2} with: {4}", terms_.subject,
                        finding, it, terms_.command_for(start + std::string(answer)),
                        terms_.command_for(start + "none"))};
  }
  if (terms_.is_mask) {
    return {Problem::bad_input,
            fmt::format("{} {}; write the values to keep after a colon, with both ends of each "
                        "range, as in 0..<500.",
                        terms_.subject, finding)};
  }
  return {
      Problem::bad_input,
      fmt::format("{4} {0}; give --fill {1}{2} to leave {3} out, or --fill {1}none to count {3}.",
                  finding, given.empty() ? "" : given + ",", answer, it, terms_.subject)};
}

Result<> FillQuestion::ask_about_padding(double value, const Standing& standing,
                                         const Lie& lie) const {
  // A product's own class, such as water, may lie round an island. Any other name may mean "no
  // data" in words that we do not know.
  const bool is_a_class = has(terms_.chosen, value) && is_of_a_product(terms_.chosen);
  if (is_a_class && !(lie.is_round_a_crop && value == 0)) return {};
  const std::string name = name_of(value);
  const bool may_be_both = value == 0 && (names_a_class(name) || standing.is_among_amounts());
  Error error = question(
      fmt::format("has the value {}{} round its rim, like the fill around a clipped map, but {}",
                  text_of(value), name.empty() ? "" : fmt::format(" ('{}')", name),
                  may_be_both ? "that may be a class too" : "does not declare it as no-data"),
      text_of(value));
  if (may_be_both && !terms_.is_mask && !terms_.command_for) {
    error.message.insert(error.message.size() - 1,
                         ", and if it is both, add the clip's outline as regions");
  }
  return fail(std::move(error));
}

Result<> FillQuestion::ask(const ValueTally& all, const std::function<Lie(double)>& lie_of) const {
  for (const auto& [value, cells] : all.cells()) {
    if (is_answered(value)) continue;
    const Standing standing(value, all);
    const Lie lie = lie_of(value);
    if (is_padding(value, standing, lie) && !is_half_of_a_mask(value, all)) {
      TRY(ask_about_padding(value, standing, lie));
    }
    if (const std::string why = why_no_class(value, standing, lie); !why.empty()) {
      return fail(question(fmt::format("holds {}, which {}", text_of(value), why), text_of(value)));
    }
  }
  return {};
}

Result<> FillQuestion::refuse_negative_border(const ValueTally& all) const {
  const auto is_open = [&](const auto& each) { return each.first < 0 && !is_answered(each.first); };
  if (std::ranges::none_of(all.cells(), is_open)) return {};
  return fail(
      question("has negative values only round its rim, like the border of a map for FRAGSTATS",
               "negative"));
}

Result<> FillQuestion::refuse_empty_map() const {
  if (terms_.fill.is_complete || terms_.may_be_empty) return {};
  const std::string given = to_string(terms_.fill);
  return fail(Problem::bad_input,
              "{} has no cell with data; check the file, its band and its no-data value{}.",
              terms_.subject,
              terms_.is_mask ? ""
                             : fmt::format(", or give --fill {}none to take it as it is",
                                           given.empty() ? "" : given + ","));
}

}  // namespace patchcensus

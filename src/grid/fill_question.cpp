#include "grid/fill_question.h"

#include <cmath>

#include "grid/known_legends.h"

namespace patchcensus {
namespace {

// With fewer, the other cells are a drawing of a few rectangles, and their shape says nothing.
constexpr uint64_t least_starts = 16;

// As --fill takes it. Writers round the huge values, so those need not be exact.
std::string text_of(double value) {
  return std::abs(value) < 1e19 ? fmt::format("{}", value) : fmt::format("{:g}", value);
}

// The end of a type of cells, as 255 and -32768 are, or all nines.
bool is_round_limit(double value) {
  const double size = std::abs(value);
  for (const int bits : {7, 8, 15, 16, 31, 32, 63}) {
    const double below = std::ldexp(1, bits) - size;
    if (below == 0 || below == 1 || (below == 2 && bits % 8 == 0)) return true;
  }
  for (int64_t nines = 99; nines < INT32_MAX; nines = 10 * nines + 9) {
    if (size == static_cast<double>(nines)) return true;
  }
  return size >= 1e19;
}

// Classes are often numbered 0, -1 or 99, but seldom 255 or -128.
bool is_marker(double value) {
  return value <= -99 || (value >= UINT8_MAX - 1 && is_round_limit(value));
}

// The declared no-data value that a cast makes it of, as -1 is 255 in a byte.
std::optional<double> origin_of(double value, const MapInfo& map) {
  for (const double nodata : map.nodata.values) {
    if (map.nodata.is_stated || value == nodata || value == 0 || std::abs(nodata) > 1e5) continue;
    // Maps of 32 bits hold any no-data value, and have no such casts to fear.
    if (map.has_wide_values ? std::abs(value - nodata) == 1 << 16 && as_code(value)
                            : std::fmod(value - nodata, 1 << 8) == 0) {
      return nodata;
    }
  }
  return std::nullopt;
}

bool has(const Legend& legend, double value) {
  return legend.contains(as_code(value).value_or(no_data));
}

std::string name_in(const Legend& legend, double value) {
  return has(legend, value) ? legend.at(static_cast<Code>(value)).name : "";
}

bool is_of_a_product(const Legend& legend) {
  const auto are_alike = [](const auto& a, const auto& b) {
    return a.first == b.first && a.second.name == b.second.name;
  };
  return std::ranges::any_of(known_legends(), [&](const KnownLegend& known) {
    return std::ranges::equal(known.legend, legend, are_alike);
  });
}

bool surrounds(const Lie& lie, bool is_usual) {
  return (lie.of_rim >= 0.8 || (is_usual && lie.corners == 4)) && lie.beyond_hull >= 0.1 &&
         lie.other_cells >= 32;
}

}  // namespace

bool lies_as_padding(const Lie& lie, bool is_usual) {
  if (lie.other_starts < least_starts) {
    // A real map may have very few patches too, but a drawing is seldom large.
    return lie.other_starts >= 2 && lie.cells + lie.other_cells > 5000 && lie.of_rim >= 0.99 &&
           lie.beyond_hull >= 0.1;
  }
  if (surrounds(lie, is_usual) || lie.straight >= 0.15) return true;
  // In a small map, a class often has its one or two patches on the rim.
  if (lie.other_cells < 2500 && lie.of_rim < 0.5) return false;
  if (!is_usual) {
    return lie.inland <= 0.01 && lie.of_rim >= 1.0 / 8 &&
           (lie.other_starts >= 64 || lie.level >= 0.3);
  }
  return lie.beyond_hull >= 0.15 || lie.level >= 0.15 ||
         (lie.inland <= 0.05 && (lie.corners > 0 || (lie.of_rim > 0 && lie.cells >= 256)));
}

Error FillTerms::question(std::string_view finding, std::string_view answer) const {
  const std::string given = to_string(fill);
  const std::string start = given.empty() ? "" : given + ",";
  const char* const it = answer == "negative" ? "them" : "it";
  const std::string advice =
      command_for
          ? fmt::format("leave {0} out with: {1} ; or count {0} with: {2}", it,
                        command_for(start + std::string(answer)), command_for(start + "none"))
      : is_mask
          ? "write the values to keep after a colon, with both ends of each range, as in 0..<500."
          : fmt::format(
                "give --fill {0}{1} to leave {2} out, or --fill {0}none to count {2} as land like "
                "any other class.",
                start, answer, it);
  return {Problem::bad_input, fmt::format("{} {}; {}", subject, finding, advice)};
}

Result<> FillTerms::refuse_empty_map() const {
  if (fill.is_complete || may_be_empty) return {};
  const std::string given = to_string(fill);
  return fail(Problem::bad_input,
              "{} has no cell with data; check the file, its band and its no-data value{}.",
              subject,
              is_mask ? ""
                      : fmt::format(", or give --fill {}none to take it as it is",
                                    given.empty() ? "" : given + ","));
}

FillSuspect::FillSuspect(double value, const ValueTally& all, const FillTerms& terms,
                         const MapInfo& map)
    : value_(value), terms_(terms), map_(map) {
  for (const auto& [other, cells] : all.cells()) {
    if (other != value) others_.push_back(other);
  }
  // One fill must not hide another.
  while (others_.size() > 2 && is_round_limit(others_.back())) others_.pop_back();
  while (others_.size() > 2 && others_[0] < 0 && is_round_limit(others_[0])) {
    others_.erase(others_.begin());
  }
  if (others_.empty()) return;
  gap_ = std::max({0.0, others_.front() - value, value - others_.back()});
  span_ = others_.back() - others_.front();
}

bool FillSuspect::is_under_an_open_rule() const {
  const Reclass& reclass = terms_.reclass;
  const auto bounds_it = [&](const Reclass::Range& range) {
    return range.holds(value_) &&
           (std::isfinite(range.high - range.low) || range.low == value_ || range.high == value_);
  };
  return reclass.target_of(value_) &&
         !reclass.singles.contains(as_code(value_).value_or(no_data)) &&
         std::ranges::none_of(reclass.ranges, bounds_it);
}

bool FillSuspect::is_answered() const {
  // The numbers of zones are names, so only a round limit that does not count on can stand out.
  if (terms_.command_for && value_ > 0 && (!is_round_limit(value_) || gap_ <= 1) &&
      !names_no_data(name_in(map_.legend, value_)) && !origin_of(value_, map_)) {
    return true;
  }
  return terms_.fill.is_complete || terms_.fill.covers(value_) ||
         !is_class(terms_.reclass.target_of(value_).value_or(0)) ||
         (terms_.is_mask && !is_under_an_open_rule());
}

bool FillSuspect::is_among_amounts() const {
  return others_.size() >= 30;
}

// Whether a legend lacks it, and has at least half of the other values.
bool FillSuspect::is_foreign() const {
  const auto is_lacked_by = [&](const auto& knows) {
    const auto known = static_cast<size_t>(std::ranges::count_if(others_, knows));
    return !knows(value_) && known > 0 && 2 * known >= others_.size();
  };
  return !has(terms_.chosen, value_) &&
         (is_lacked_by([&](double each) { return has(terms_.chosen, each); }) ||
          is_lacked_by([&](double each) { return !name_in(map_.legend, each).empty(); }));
}

bool FillSuspect::is_usual() const {
  if (is_among_amounts() && gap_ == 0) return value_ == 0 || value_ == -1 || is_round_limit(value_);
  const bool is_lowest = others_.empty() || value_ < others_.front();
  return value_ == 0 || value_ == -1 || (value_ < 0 && is_lowest) || is_round_limit(value_) ||
         is_foreign();
}

bool FillSuspect::stands_out() const {
  if (is_answered()) return false;
  if (is_usual() || is_among_amounts()) return is_usual() || gap_ > span_ / 2;
  return others_.size() >= 2 && gap_ > std::max(1.0, span_ / 2) && may_pad();
}

bool FillSuspect::may_pad() const {
  if (others_.empty() || is_answered()) return false;
  // A mask or zones of two values need both.
  if (others_.size() == 1 && (terms_.is_mask || terms_.command_for) && value_ == 0) return false;
  if (others_ == std::vector{0.0} && (terms_.is_mask || terms_.command_for)) return false;
  if (has(terms_.chosen, value_) && is_of_a_product(terms_.chosen)) return value_ == 0;
  // Our own synthetic maps add an ocean to WorldCover's classes.
  if (value_ == 110 && name_in(map_.legend, value_) == "Ocean" &&
      is_water_of_a_product(80, others_))
    return false;
  return is_foreign() || !is_water_of_a_product(value_, others_);
}

bool FillSuspect::pads(const Lie& lie) const {
  // Among very many values, some lie on the rim alone by chance, but only with a few cells.
  if (!may_pad() || lie.cells < (is_among_amounts() ? 64 : 2)) return false;
  // It is a product's water, so an island may lie in it.
  if (has(terms_.chosen, value_) && is_of_a_product(terms_.chosen)) {
    return lie.straight >= 0.15 || (surrounds(lie, true) && lie.is_cropped);
  }
  // A user's own codes may fit a product by chance, so its land is asked about on plain evidence.
  if (!is_foreign() && is_class_of_a_product(value_, others_)) {
    return lie.other_starts >= least_starts && (surrounds(lie, true) || lie.straight >= 0.15);
  }
  if (terms_.command_for && value_ == 0 && lie.of_rim < 0.3) return false;  // The first zone.
  // Two classes that meet once, or the few patches of a small map, lie so by chance.
  const bool is_plain = (others_.size() == 1 && lie.inland <= 0.05) || lie.other_cells < 1000;
  if (is_plain && !stands_out() && lie.corners < 4) return false;
  return lies_as_padding(lie, stands_out()) ||
         (stands_out() && surrounds(lie, true) && (others_.size() >= 2 || lie.is_cropped));
}

bool FillSuspect::is_in_doubt(const Lie& lie) const {
  return may_pad() && (lie.of_rim >= 0.5 || pads(lie) ||
                       (is_usual() && lie.corners > 0 && lie.beyond_hull >= 0.05));
}

// Empty unless it is no class wherever it lies. This continues "The map holds 255, which".
std::string FillSuspect::why_no_class(const Lie& lie, bool is_exact) const {
  if (names_a_class(name_in(terms_.chosen, value_)) || names_a_class(name_in(map_.legend, value_)))
    return "";
  if (const auto nodata = origin_of(value_, map_)) {
    return fmt::format("is what its no-data value {} becomes in cells of its type", *nodata);
  }
  if (names_no_data(name_in(map_.legend, value_)) ||
      (names_no_data(name_in(terms_.chosen, value_)) &&
       !terms_.reclass.singles.contains(static_cast<Code>(value_))))
    return "is no-data by its name, but is not declared so";
  const char* const usual = "is usually no-data, but is not declared so";
  const bool is_huge = is_round_limit(value_) && (value_ < -9'999 || value_ >= INT16_MAX);
  if (value_ == -9'999 || (is_huge && is_under_an_open_rule())) return usual;
  if (others_.size() < 2 || (terms_.command_for && value_ == 0)) return "";
  if (value_ == 0 || value_ == INT8_MAX || value_ == -INT8_MIN || is_marker(value_)) {
    const auto is_known = [&](double each) { return each == 0 || has(terms_.chosen, each); };
    if (!has(terms_.chosen, value_) && std::ranges::all_of(others_, is_known)) {
      return "looks like fill, since the legend has every other value of the map";
    }
  }
  // A class is mixed with the others, so it reaches the rim, and has about as many patches.
  const bool is_stray = lie.other_starts >= 2 * least_starts &&
                        (lie.of_rim == 0 || 8 * lie.starts * others_.size() < lie.other_starts);
  // Where 0 is most of the map it means "none", as beside the years of a loss.
  const bool means_none = value_ == 0 && lie.of_cells >= 0.5;
  if ((value_ == 0 || is_marker(value_)) && !(means_none && others_.size() < 4) &&
      (is_stray || others_.size() > 2) && is_lacked_by_a_product(value_, others_)) {
    return usual;
  }
  bool is_far = is_among_amounts() && value_ != 0 &&
                (gap_ > 10 * span_ || (gap_ > span_ / 2 && lie.of_cells > 0.01));
  if (value_ == 0) {
    is_far = (gap_ > span_ && others_.size() > 2 && !means_none) ||
             (!is_exact && lie.cells == 0 && lie.other_starts >= least_starts && gap_ > 0 &&
              !is_among_amounts());
  } else if (is_marker(value_) && gap_ >= 25) {
    // Scattered codes may well go on to 255, but a count or a percentage does not.
    const auto count = static_cast<double>(others_.size());
    is_far |= (is_round_limit(value_) && gap_ > span_ / 2 &&
               (is_among_amounts() || span_ <= 2 * count)) ||
              (is_round_limit(value_) && std::abs(value_) >= 999 && gap_ > 3 * span_) ||
              (is_stray && (count < 60 || gap_ > span_ / 2));
  }
  if (!is_far) return "";
  return fmt::format("lies apart from its other values, which run from {:g} to {:g}",
                     others_.front(), others_.back());
}

std::optional<Error> FillSuspect::question(const Lie& lie, bool is_exact) const {
  if (is_answered()) return std::nullopt;
  const std::string value = text_of(value_);
  // A sample that holds nothing else has missed the land within it.
  const bool hides_the_land = !is_exact && lie.cells > 0 && lie.other_cells == 0 && is_usual();
  if (!pads(lie) && !(hides_the_land && may_pad())) {
    const std::string why = why_no_class(lie, is_exact);
    if (why.empty()) return std::nullopt;
    return terms_.question(fmt::format("holds {}, which {}", value, why), value);
  }
  std::string name = name_in(terms_.chosen, value_);
  if (name.empty()) name = name_in(map_.legend, value_);
  Error error = terms_.question(
      fmt::format("has the value {}{} round its rim{}, like the padding of a clipped map", value,
                  name.empty() ? "" : fmt::format(" ('{}')", name),
                  is_exact && lie.of_cells >= 0.01
                      ? fmt::format(", in {:.0f}% of its cells", 100 * lie.of_cells)
                      : ""),
      value);
  if (lie.inland > 0.05 && !terms_.is_mask && !terms_.command_for) {
    error.message.insert(error.message.size() - 1,
                         ", and if it is both, add the clip's outline as regions");
  }
  return error;
}

std::optional<Error> FillSuspect::question(const Rect& tile) const {
  if (!may_pad()) return std::nullopt;
  const std::string value = text_of(value_);
  Error error = terms_.question(
      fmt::format("has only the value {} in a rectangle round column {} and row {}, like the "
                  "missing tile of a mosaic",
                  value, tile.col + tile.cols / 2, tile.row + tile.rows / 2),
      value);
  error.message.insert(error.message.size() - 1,
                       ", and if it is both, give the tiles' folder, or their outline as regions");
  return error;
}

}  // namespace patchcensus

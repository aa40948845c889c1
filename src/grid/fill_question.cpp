#include "grid/fill_question.h"

#include <cmath>
#include <cstring>
#include <utility>

#include "grid/known_legends.h"

namespace patchcensus {
namespace {

class WatchedSource final : public CellSource {
 public:
  WatchedSource(std::shared_ptr<const CellSource> map, std::map<Code, Error> refused,
                const FillSample& sample)
      : map_(std::move(map)), info_(map_->info()), refused_(std::move(refused)) {
    info_.sampled_classes.assign(sample.seen.begin(), sample.seen.end());
  }

  [[nodiscard]] const MapInfo& info() const override { return info_; }
  [[nodiscard]] Shape chunk_shape() const override { return map_->chunk_shape(); }
  [[nodiscard]] bool is_gap(const Rect& rect) const override { return map_->is_gap(rect); }
  [[nodiscard]] Result<> check_unchanged() const override { return map_->check_unchanged(); }
  [[nodiscard]] std::vector<std::string> late_warnings() const override {
    return map_->late_warnings();
  }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    TRY(map_->read(rect, cells));
    for (int byte = 0; byte <= UINT8_MAX; ++byte) {
      const auto found = refused_.find(cells.palette[byte]);
      if (found != refused_.end() && std::memchr(cells.data(), byte, rect.cell_count())) {
        return fail(found->second);
      }
    }
    return {};
  }

  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    const auto code = map_->uniform_code(rect);
    return code && refused_.contains(*code) ? std::nullopt : code;
  }

 private:
  std::shared_ptr<const CellSource> map_;
  MapInfo info_;
  std::map<Code, Error> refused_;
};

// What a cast makes of a no-data value that the cells' type cannot hold: -1 is 255 as a byte.
std::vector<Code> casts_of(double nodata, const MapInfo& map) {
  const double period = map.has_wide_values ? 1 << 16 : 1 << 8;
  if (nodata != std::floor(nodata) || std::abs(nodata) > 1e5) return {};
  const double above_zero = nodata - period * std::floor(nodata / period);
  std::vector<Code> casts;
  for (const double value : {above_zero, above_zero - period}) {
    // Maps of 32 bits hold any no-data value, and have no such casts to fear.
    const bool is_cast = !map.has_wide_values || std::abs(value - nodata) == period;
    if (is_cast && value != nodata && value != 0 && value >= -period / 2) {
      casts.push_back(static_cast<Code>(value));
    }
  }
  return casts;
}

// The sample's values that a legend lacks, if it has two others and these are all usual fill.
std::vector<Code> fill_beside(const Legend& legend, const FillSample& sample) {
  std::vector<Code> lacking;
  std::ranges::copy_if(sample.seen, std::back_inserter(lacking),
                       [&](Code code) { return !legend.contains(code); });
  // A legend's file may well leave out a true class with a small code.
  const auto looks_like_fill = [&](Code code) {
    return is_usual_fill(code) &&
           (code == 0 || code >= INT8_MAX || code <= -99 || sample.surrounding.contains(code));
  };
  const bool is_fill =
      lacking.size() + 2 <= sample.seen.size() && std::ranges::all_of(lacking, looks_like_fill);
  return is_fill ? lacking : std::vector<Code>();
}

bool has_all(const Legend& legend, const std::set<Code>& classes) {
  return std::ranges::all_of(classes, [&](Code code) { return legend.contains(code); });
}

// The other codes are a short count, such as 1 to 9, or those of a product. Codes that are spread
// over the whole byte, as shades of grey are, may go on to 255.
bool is_255_beyond_the_classes(std::set<Code> classes) {
  classes.erase(UINT8_MAX);
  if (classes.size() < 2 || *classes.begin() < 0) return false;
  if (*classes.rbegin() <= std::min<int64_t>(2 * std::ssize(classes), 60)) return true;
  classes.erase(0);
  return classes.size() >= 3 && std::ranges::any_of(known_legends(), [&](const KnownLegend& known) {
           return has_all(known.legend, classes);
         });
}

// Numberings that begin with a class 0, as those of MODIS do, go on with 1 or 2, and end by 20.
const KnownLegend* product_without_0(std::set<Code> classes) {
  classes.erase(0);
  for (const KnownLegend* known : legends_that_fit(classes)) {
    const bool has_gaps = *classes.rbegin() > std::max<int64_t>(20, std::ssize(classes) * 5 / 4);
    const bool begins_late = *classes.begin() > 2;
    if ((has_gaps || begins_late) && known->no_data_codes.contains(0)) return known;
  }
  return nullptr;
}

}  // namespace

bool FillQuestion::is_answered(Code code) const {
  return fill_.is_complete || fill_.covers(code) || !is_class(reclassed(reclass_, code));
}

bool FillQuestion::is_settled(Code code, const MapInfo& map) const {
  const auto is_named_in = [&](const Legend& legend) {
    return legend.contains(code) && names_a_class(legend.at(code).name);
  };
  return is_answered(code) || is_named_in(chosen_) || is_named_in(map.legend);
}

Error FillQuestion::question(std::string_view finding, std::string_view answer) const {
  const std::string given = to_string(fill_);
  return {Problem::bad_input,
          fmt::format("{0}; give --fill {1}{2} to leave {3} out, or --fill {1}none to count {3}.",
                      finding, given.empty() ? "" : given + ",", answer,
                      answer == "negative" ? "them" : "it")};
}

std::map<Code, Error> FillQuestion::never_classes(const MapInfo& map,
                                                  const FillSample& sample) const {
  std::map<Code, Error> questions;
  const auto add = [&](Code code, std::string_view why) {
    const bool is_no_data = std::ranges::count(map.nodata.values, code) > 0;
    const bool fits = map.has_wide_values || (code >= INT8_MIN && code <= UINT8_MAX);
    if (is_no_data || !fits || is_settled(code, map)) return;
    questions.emplace(
        code, question(fmt::format("The map holds {}, which {}", code, why), std::to_string(code)));
  };
  for (const double nodata : map.nodata.is_stated ? std::vector<double>() : map.nodata.values) {
    for (const Code code : casts_of(nodata, map)) {
      add(code, fmt::format("is what its no-data value {} becomes in cells of its type", nodata));
    }
  }
  for (const auto& [code, style] : map.legend) {
    if (names_no_data(style.name)) add(code, "is no-data by its name, but is not declared so");
  }
  add(-9'999, "is usually no-data, but is not declared so");
  for (const Code code : {254, 255, INT16_MIN, INT16_MAX, UINT16_MAX}) {
    if (sample.holds_percentages()) add(code, "looks like fill among values from 0 to 100");
  }
  const auto is_byte = [](Code code) { return code >= 0 && code <= UINT8_MAX; };
  const auto bytes = static_cast<size_t>(std::ranges::count_if(sample.seen, is_byte));
  for (const Code code : {-999, 9'999, INT16_MIN, INT16_MIN + 1, INT16_MAX, UINT16_MAX}) {
    if (bytes >= 2 && bytes + sample.seen.count(code) == sample.seen.size())
      add(code, "looks like fill among values from 0 to 255");
  }
  for (const Code code : fill_beside(chosen_, sample)) {
    add(code, "looks like fill, since the legend has every other value of the map");
  }
  if (sample.is_255_stray && !sample.round_the_rim.contains(UINT8_MAX)) {
    add(UINT8_MAX, "is often no-data, and is not mixed with the other values as a class would be");
  }
  if (is_255_beyond_the_classes(sample.seen) && !sample.round_the_rim.contains(UINT8_MAX)) {
    add(UINT8_MAX, "is often no-data, and lies far beyond the codes of its classes");
  }
  const KnownLegend* const product = product_without_0(sample.seen);
  if (product != nullptr && !sample.round_the_rim.contains(0)) {
    add(0, fmt::format("is no-data in {}, whose codes its other values are", product->title));
  }
  return questions;
}

Result<> FillQuestion::ask(const MapInfo& map, const FillSample& sample) const {
  const auto is_open = [&](Code code) { return !is_settled(code, map); };
  if (sample.has_negative_border &&
      std::any_of(sample.seen.begin(), sample.seen.lower_bound(0), is_open)) {
    return fail(
        question("The map's negative values lie only round its rim, like the border of a "
                 "map for FRAGSTATS",
                 "negative"));
  }
  for (const auto& [code, error] : never_classes(map, sample)) {
    if (sample.seen.contains(code)) return fail(error);
  }
  const auto padding = std::ranges::find_if(sample.round_the_rim, is_open);
  const bool is_0_a_class_too =
      (sample.is_0_round_a_crop && !is_answered(0)) ||
      (padding != sample.round_the_rim.end() && *padding == 0 && sample.holds_percentages());
  if (is_0_a_class_too) {
    Error error = question(
        "The map's value 0 lies round its rim, like the fill around a clipped "
        "map, but may be a class too",
        "0");
    error.message.insert(error.message.size() - 1,
                         ", and if it is both, add the clip's outline as regions");
    return fail(std::move(error));
  }
  if (padding == sample.round_the_rim.end()) return {};
  return fail(question(fmt::format("The map's value {} lies round its rim, like the fill "
                                   "around a clipped map, but is not declared as no-data",
                                   *padding),
                       std::to_string(*padding)));
}

std::shared_ptr<const CellSource> FillQuestion::watch(std::shared_ptr<const CellSource> map,
                                                      const FillSample& sample) const {
  auto refused = never_classes(map->info(), sample);
  return std::make_shared<WatchedSource>(std::move(map), std::move(refused), sample);
}

Result<std::shared_ptr<const CellSource>> FillQuestion::watch_reclassed(
    const MapInfo& map, const FillSample& sample, const OpenWith& open_with) const {
  // Each such value is read as a class of its own, which no rule makes.
  Reclass marking = reclass_;
  const std::set<Code> taken = reclass_.merged_into();
  std::map<Code, Error> refused;
  Code mark = max_code - 1'000;
  for (const auto& [code, error] : never_classes(map, sample)) {
    while (taken.contains(mark) || reclass_.singles.contains(mark)) --mark;
    marking.singles[code] = mark;
    refused[mark--] = error;
  }
  TRY_ASSIGN(auto marked, open_with(marking));
  return std::make_shared<WatchedSource>(std::move(marked), std::move(refused), sample);
}

Reclass ranges_for_sampling() {
  constexpr int steps = 100;  // On each side of 0, from 0.01 to 10,000.
  constexpr Code first_code = 1'000;
  Reclass reclass;
  for (const Code code : {0, 255, 9'999, -9'999, INT16_MIN, INT16_MAX, UINT16_MAX}) {
    reclass.singles[code] = code;
  }
  double low = -std::numeric_limits<double>::max();
  for (int step = -steps; step <= steps; ++step) {
    const double high = std::copysign(0.01 * std::pow(1e6, std::abs(step) / double{steps}), step);
    reclass.ranges.push_back({std::exchange(low, high), high, true, first_code + steps + step});
  }
  reclass.ranges.push_back({low, std::numeric_limits<double>::max(), false, first_code * 2});
  return reclass;
}

}  // namespace patchcensus

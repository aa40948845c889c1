#include "grid/fill_inquiry.h"

#include <cmath>
#include <cstring>

namespace patchcensus {
namespace {

// Most maps need no more squares than those at the corners, the middles of the sides and the
// centre.
constexpr int fewest_across = 3;

// Those of a map of amounts that may be fill: the commonest, and the two at each end.
std::set<double> likeliest_in(const ValueTally& all) {
  constexpr size_t commonest = 32;
  std::vector<std::pair<double, uint64_t>> values(all.cells().begin(), all.cells().end());
  std::set<double> chosen{0};
  for (size_t i = 0; i < values.size(); ++i) {
    if (i < 2 || i + 2 >= values.size()) chosen.insert(values[i].first);
  }
  std::ranges::stable_sort(values, std::greater(), [](const auto& each) { return each.second; });
  for (size_t i = 0; i < std::min(commonest, values.size()); ++i) chosen.insert(values[i].first);
  return chosen;
}

}  // namespace

Result<FillInquiry> FillInquiry::begin(std::shared_ptr<const CellSource> map, OpenWith open_with) {
  FillInquiry inquiry;
  inquiry.map_ = std::move(map);
  inquiry.open_with_ = std::move(open_with);
  TRY(inquiry.take_sample(fewest_across));
  // No-data surrounds the map, so its rim lies further in.
  if (inquiry.sample_.has_empty_square()) TRY(inquiry.take_sample(2 * fewest_across - 1));
  return inquiry;
}

Result<> FillInquiry::take_sample(int across) {
  across_ = across;
  traced_.clear();
  if (told_apart_.empty()) {
    TRY_ASSIGN(sample_, FillSample::of(*map_, across));
    if (!open_with_ || (!sample_.is_partial() && sample_.seen().size() <= max_classes)) {
      for (const Code code : sample_.seen()) values_.add(code, 1);
      return {};
    }
  }
  TRY(tell_apart({0}));
  return tell_apart(likeliest_in(values_));
}

// Reads the sample of a map of amounts with a code for each of those values, and one for the rest.
Result<> FillInquiry::tell_apart(const std::set<double>& values) {
  Reclass reclass;
  reclass.others = 1;
  told_apart_.clear();
  for (const double value : values) {
    const Code code = told_apart_[value] = static_cast<Code>(reclass.ranges.size() + 2);
    reclass.ranges.push_back({value, value, false, code});
  }
  const auto met = std::make_shared<ValueTally>();
  TRY_ASSIGN(map_, open_with_(reclass, [met](const ValueTally& more) { met->add(more); }));
  TRY_ASSIGN(sample_, FillSample::of(*map_, across_));
  values_.add(*met);
  return {};
}

// One that no cell has, if the sample cannot tell that value.
Code FillInquiry::code_of(double value) const {
  if (told_apart_.empty()) return as_code(value).value_or(background_code);
  return told_apart_.contains(value) ? told_apart_.at(value) : background_code;
}

// Of the values whose verdict may depend on where they lie.
std::map<double, Lie> FillInquiry::lies(const FillTerms& terms, const MapInfo& map) const {
  std::map<double, Lie> found;
  std::map<Code, double> of_rim = sample_.shares_of_rim();
  for (const auto& [value, cells] : values_.cells()) {
    const Code code = code_of(value);
    const FillSuspect suspect(value, values_, terms, map);
    const bool is_likely = of_rim[code] >= 1.0 / 32 && suspect.may_pad();
    if (!is_likely && (!suspect.stands_out() || (code == background_code && !told_apart_.empty())))
      continue;
    Lie& lie = found[value] = sample_.lie_of(code, code);
    if (values_.cells().size() > told_apart_.size() && !told_apart_.empty())
      lie.other_starts = lie.other_cells;  // Amounts vary from cell to cell.
  }
  return found;
}

Result<> FillInquiry::look_closer(const FillTerms& terms, const MapInfo& map) {
  if (sample_.has_every_cell()) return {};
  const auto is_in_doubt = [&](const auto& each) {
    const FillSuspect suspect(each.first, values_, terms, map);
    return suspect.is_in_doubt(each.second) ||
           (suspect.stands_out() && (each.second.cells == 0 || sample_.has_empty_square()));
  };
  const auto is_untold = [&](double value) {
    return !told_apart_.empty() && !told_apart_.contains(value) &&
           values_.cells().contains(value) && FillSuspect(value, values_, terms, map).stands_out();
  };
  if (std::ranges::any_of(likeliest_in(values_), is_untold) ||
      (across_ < FillSample::most_across && std::ranges::any_of(lies(terms, map), is_in_doubt))) {
    TRY(take_sample(FillSample::most_across));
  }
  if (across_ < FillSample::most_across) return {};
  for (const auto& [value, lie] : lies(terms, map)) {
    const FillSuspect suspect(value, values_, terms, map);
    if (suspect.is_in_doubt(lie) && !suspect.pads(lie) && traced_.insert(code_of(value)).second) {
      TRY(sample_.trace(code_of(value), *map_));
    }
  }
  return {};
}

// Whether the regions hold none of those codes, or else are the outline of a clip in which the
// padding's value is a class too.
Result<bool> FillInquiry::is_left_out(Code low, Code high, const Lie& lie) {
  if (!counted_ || low == background_code) return false;
  if (lie.inland > 0.05 && lies_as_padding(lie, /*is_usual=*/false)) {
    const Lie part = sample_.within(counted_->spans_in).lie_of(low, high);
    if (100 * part.other_cells >= 99 * lie.other_cells && part.of_rim < part.of_cells + 0.2 &&
        !lies_as_padding(part, /*is_usual=*/true)) {
      return true;
    }
  }
  Cells cells;
  for (const Rect& chunk : tiles_of(counted_->bounds, map_->chunk_shape())) {
    const std::vector<RowSpan> spans = counted_->spans_in(chunk);
    if (spans.empty() || map_->is_gap(chunk)) continue;
    TRY(map_->read(chunk, cells));
    for (int byte = 0; byte <= UINT8_MAX; ++byte) {
      if (cells.palette[byte] < low || cells.palette[byte] > high) continue;
      const auto holds_it = [&](const RowSpan& span) {
        return std::memchr(cells.at(span.col, span.row), byte, span.end_col - span.col) != nullptr;
      };
      if (std::ranges::any_of(spans, holds_it)) return false;
    }
  }
  return true;
}

Result<> FillInquiry::ask(const FillTerms& terms, const MapInfo& map, const ValueTally& met) {
  if (terms.fill.is_complete) return {};
  values_.add(met);
  const auto is_no_code = [](const auto& each) { return !as_code(each.first); };
  if (open_with_ && told_apart_.empty() &&
      (values_.cells().size() > max_classes || std::ranges::any_of(values_.cells(), is_no_code))) {
    TRY(tell_apart(likeliest_in(values_)));
  }
  TRY(look_closer(terms, map));
  const auto is_open = [&](const auto& each) {
    return each.first < 0 && !FillSuspect(each.first, values_, terms, map).is_answered();
  };
  if (std::distance(sample_.seen().begin(), sample_.seen().lower_bound(0)) > 1 &&
      std::ranges::any_of(values_.cells(), is_open)) {
    const Lie lie = sample_.lie_of(min_code, -1);
    if (lie.inland <= 0.05 && lie.of_rim > 0.5 && lie.other_cells >= 32) {
      TRY_ASSIGN(const bool is_harmless, is_left_out(min_code, -1, lie));
      if (!is_harmless) {
        return fail(terms.question(
            "has negative values only round its rim, like the border of a map for FRAGSTATS",
            "negative"));
      }
    }
  }
  std::map<double, Lie> lie_of = lies(terms, map);
  std::vector<double> open;
  for (const auto& [value, cells] : values_.cells()) {
    if (!left_out_.contains(value)) open.push_back(value);
  }
  std::stable_partition(open.begin(), open.end(), [&](double value) {
    return FillSuspect(value, values_, terms, map).is_usual();
  });
  for (const double value : open) {
    const auto question =
        FillSuspect(value, values_, terms, map).question(lie_of[value], sample_.has_every_cell());
    if (!question) continue;
    TRY_ASSIGN(const bool is_harmless, is_left_out(code_of(value), code_of(value), lie_of[value]));
    if (!is_harmless) return fail(*question);
    left_out_.insert(value);
  }
  return has_every_cell() ? ask_about_tiles(terms, map, sample_.search_for_tiles()) : Result<>();
}

// The rectangle may reach into land of the same value, so the mosaic's outline may hold a little.
bool FillInquiry::is_left_out(const Rect& tile, Code code) const {
  if (!counted_) return false;
  uint64_t held = 0;
  for (const RowSpan& span : counted_->spans_in(tile)) held += span.end_col - span.col;
  return held == 0 || (4 * held < tile.cell_count() &&
                       100 * sample_.within(counted_->spans_in).lie_of(code, code).other_cells >=
                           99 * sample_.lie_of(code, code).other_cells);
}

Result<> FillInquiry::ask_about_tiles(const FillTerms& terms, const MapInfo& map,
                                      const TileSearch& search) const {
  // Masks and zones are often drawn with a ruler.
  if (terms.is_mask || terms.command_for) return {};
  // Amounts vary from cell to cell, which their sample does not show.
  const bool is_of_amounts = !told_apart_.empty() && values_.cells().size() > told_apart_.size();
  Cells cells;
  for (const Rect& tile : search.tiles(is_of_amounts ? 2 : sample_.grain())) {
    // The job may have read a reclass, in which several stored values are one.
    const Rect middle =
        intersect(tile, {tile.col + tile.cols / 2 - 8, tile.row + tile.rows / 2 - 8, 16, 16});
    TRY(map_->read(middle, cells));
    const Code code = cells.palette[*cells.data()];
    const auto is_it = [&](uint8_t byte) { return cells.palette[byte] == code; };
    if (!std::all_of(cells.data(), cells.data() + middle.cell_count(), is_it)) continue;
    for (const auto& [value, count] : values_.cells()) {
      if (code_of(value) != code) continue;
      const auto question = FillSuspect(value, values_, terms, map).question(tile);
      if (question && !is_left_out(tile, code)) return fail(*question);
    }
  }
  return {};
}

Result<bool> FillInquiry::is_map_empty() const {
  if (!values_.cells().empty() || sample_.has_every_cell()) return values_.cells().empty();
  Cells cells;
  for (const Rect& chunk : tiles_of(map_->info().rect(), map_->chunk_shape())) {
    if (map_->is_gap(chunk) || map_->uniform_code(chunk) == no_data) continue;
    if (const auto outcome = map_->read(chunk, cells); !outcome) {
      if (outcome.error().problem == Problem::unavailable) return fail(outcome.error());
      return false;
    }
    for (size_t byte = 0; const bool is_used : bytes_in_use(cells, chunk)) {
      if (cells.palette[byte++] != no_data && is_used) return false;
    }
  }
  return true;
}

}  // namespace patchcensus

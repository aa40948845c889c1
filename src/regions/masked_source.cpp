#include "regions/masked_source.h"

#include "base/check.h"

namespace patchcensus {

Coverage MaskedSource::coverage_of(const Rect& rect) const {
  if (rect != last_coverage_.first) last_coverage_ = {rect, mask_.coverage_of(rect)};
  return last_coverage_.second;
}

std::optional<Code> MaskedSource::uniform_code(const Rect& rect) const {
  const Coverage coverage = coverage_of(rect);
  if (coverage == Coverage::none) return no_data;
  const auto code = map_.uniform_code(rect);
  return coverage == Coverage::all || code == no_data ? code : std::nullopt;
}

bool MaskedSource::load_fold_of(const Rect& rect, const FoldQuery& query, LoadedFold& fold) const {
  map_.index()->note_region_in(rect, coverage_of(rect));
  return coverage_of(rect) == Coverage::all && map_.index()->load_fold_of(rect, query, fold);
}

std::vector<RowSpan> MaskedSource::spans_of(const Rect& rect) const {
  const auto whole_rows = mask_.spans_of_rows(rect.row, rect.end_row());
  std::vector<RowSpan> spans;
  spans.reserve(whole_rows.size());
  for (RowSpan span : whole_rows) {
    span.col = std::max(span.col, static_cast<int32_t>(rect.col));
    span.end_col = std::min(span.end_col, static_cast<int32_t>(rect.end_col()));
    if (span.col < span.end_col) spans.push_back(span);
  }
  return spans;
}

Result<> MaskedSource::read(const Rect& rect, Cells& cells) const {
  TRY(map_.read(rect, cells));
  return blank_the_outside(cells, reclass_);
}

Result<> MaskedSource::read_regrouped(const Rect& rect, const Reclass& reclass,
                                      Cells& cells) const {
  TRY(map_.index()->read_regrouped(rect, reclass, cells));
  return blank_the_outside(cells, {});
}

Result<> MaskedSource::blank_the_outside(Cells& cells, const Reclass& to_come) const {
  const Rect rect = cells.rect();
  CHECK(mask_.rect().contains(rect), "{} was read through a mask of {}", to_string(rect),
        to_string(mask_.rect()));
  if (coverage_of(rect) == Coverage::all) return {};
  TRY_ASSIGN(const uint8_t blank, byte_for_no_data(cells, to_come));
  blank_all_but(spans_of(rect), blank, cells);
  return {};
}

void blank_all_but(std::span<const RowSpan> spans, uint8_t blank, Cells& cells) {
  cells.palette[blank] = no_data;

  // Rows follow one another in memory, so each gap between two spans is one stretch of bytes.
  uint8_t* gap = cells.data();
  for (const RowSpan& span : spans) {
    std::fill(gap, cells.at(span.col, span.row), blank);
    gap = cells.at(span.end_col, span.row);
  }
  std::fill(gap, cells.data() + cells.rect().cell_count(), blank);
}

}  // namespace patchcensus

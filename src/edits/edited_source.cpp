#include "edits/edited_source.h"

#include "grid/free_byte.h"
#include "index/map_index.h"
#include "label/regroup.h"

namespace patchcensus {
namespace {

class EditedSource final : public CellSource, public MapIndex {
 public:
  EditedSource(std::shared_ptr<const CellSource> map, std::shared_ptr<const IndexedChanges> changes,
               EditTerms terms)
      : map_(std::move(map)),
        changes_(std::move(changes)),
        terms_(std::move(terms)),
        edits_(terms_.takes_edits ? changes_->edits : ShapeIndex()) {}

  [[nodiscard]] const MapInfo& info() const override { return map_->info(); }
  [[nodiscard]] Shape chunk_shape() const override { return map_->chunk_shape(); }
  [[nodiscard]] Result<> check_unchanged() const override {
    for (const Overlay& each : terms_.overlays) TRY(each.cells->check_unchanged());
    return map_->check_unchanged();
  }
  [[nodiscard]] const PackedMap* imported() const override { return map_->imported(); }
  [[nodiscard]] const MapIndex* index() const override { return map_->index() ? this : nullptr; }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    TRY(map_->read(rect, cells));
    return change(cells, terms_.applied, terms_.to_come);
  }

  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    const auto code = map_->uniform_code(rect);
    if (!code) return code;
    const bool is_blank = reclassed(terms_.to_come, *code) == no_data;
    return (is_blank ? is_edited(rect) : may_differ(rect)) ? std::nullopt : code;
  }

  [[nodiscard]] Origin origin_of(const Rect& rect) const override {
    return may_differ(rect) ? Origin{} : map_->index()->origin_of(rect);
  }
  [[nodiscard]] bool load_fold_of(const Rect& rect, const FoldQuery& query,
                                  LoadedFold& fold) const override {
    return !may_differ(rect) && map_->index()->load_fold_of(rect, query, fold);
  }
  [[nodiscard]] std::vector<RowSpan> spans_of(const Rect& rect) const override {
    return map_->index()->spans_of(rect);
  }
  [[nodiscard]] Result<> read_regrouped(const Rect& rect, const Reclass& reclass,
                                        Cells& cells) const override {
    TRY(map_->index()->read_regrouped(rect, reclass, cells));
    if (!may_differ(rect)) return {};
    TRY(change(cells, reclass, reclass.empty() ? terms_.to_come : Reclass()));
    regroup(cells, {});
    return {};
  }

 private:
  [[nodiscard]] Rect further_within(const Rect& rect) const {
    return terms_.further.cells != nullptr ? intersect(terms_.further.cells->rect(), rect) : Rect();
  }
  [[nodiscard]] bool is_edited(const Rect& rect) const {
    for (size_t i = 0; i < terms_.overlays.size(); ++i) {
      if (is_burnt(i, rect)) return true;
    }
    return !further_within(rect).empty() || edits_.may_touch(rect);
  }
  [[nodiscard]] bool is_burnt(size_t overlay, const Rect& rect) const {
    return terms_.takes_edits && terms_.overlays[overlay].burns &&
           changes_->overlays[overlay].may_paint(terms_.overlays[overlay], rect);
  }
  [[nodiscard]] bool has_mask() const {
    return !terms_.overlays.empty() && !terms_.overlays.front().burns;
  }
  [[nodiscard]] bool may_differ(const Rect& rect) const {
    return has_mask() || is_edited(rect) || changes_->barriers.may_touch(rect);
  }

  Result<> change(Cells& cells, const Reclass& applied, const Reclass& to_come) const {
    const auto draw = [&](Code code, std::span<const RowSpan> spans) -> Result<> {
      TRY_ASSIGN(const uint8_t byte, claim_byte(reclassed(applied, code), cells, to_come));
      for (const auto& [row, col, end_col] : spans) cells.fill({col, row, end_col - col, 1}, byte);
      return {};
    };
    const auto paint = [&](size_t overlay) -> Result<> {
      const Code code = reclassed(applied, terms_.overlays[overlay].burns.value_or(no_data));
      TRY_ASSIGN(const uint8_t byte, claim_byte(code, cells, to_come));
      return changes_->overlays[overlay].paint(terms_.overlays[overlay], cells.rect(), byte, cells);
    };
    for (size_t i = 0; i < terms_.overlays.size(); ++i) {
      if (is_burnt(i, cells.rect())) TRY(paint(i));
    }
    TRY(edits_.draw(cells.rect(), draw));
    if (const Rect part = further_within(cells.rect()); !part.empty()) {
      std::vector<RowSpan> spans;
      for (RowSpan span : terms_.further.cells->spans_of_rows(part.row, part.end_row())) {
        span.col = std::max(span.col, static_cast<int32_t>(part.col));
        span.end_col = std::min(span.end_col, static_cast<int32_t>(part.end_col()));
        if (span.col < span.end_col) spans.push_back(span);
      }
      TRY(draw(terms_.further.code, spans));
    }
    if (has_mask()) TRY(paint(0));
    return draw_barriers(cells, to_come);
  }

  Result<> draw_barriers(Cells& cells, const Reclass& to_come) const {
    std::vector<uint8_t> becomes;
    const auto draw = [&](Code /*code*/, std::span<const RowSpan> spans) -> Result<> {
      if (becomes.empty()) {
        TRY_ASSIGN(const uint8_t background, claim_byte(background_code, cells, to_come));
        for (uint8_t byte = 0; const Code code : cells.palette) {
          becomes.push_back(reclassed(to_come, code) == no_data ? byte : background);
          ++byte;
        }
      }
      for (const auto& [row, col, end_col] : spans) {
        for (uint8_t& byte : std::span(cells.at(col, row), end_col - col)) byte = becomes[byte];
      }
      return {};
    };
    return changes_->barriers.draw(cells.rect(), draw);
  }

  std::shared_ptr<const CellSource> map_;
  std::shared_ptr<const IndexedChanges> changes_;
  EditTerms terms_;
  ShapeIndex edits_;
};

}  // namespace

std::shared_ptr<const CellSource> edited(std::shared_ptr<const CellSource> map,
                                         std::shared_ptr<const IndexedChanges> changes,
                                         EditTerms terms) {
  return std::make_shared<EditedSource>(std::move(map), std::move(changes), std::move(terms));
}

}  // namespace patchcensus

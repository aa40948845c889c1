#include "grid/fill_watch.h"

#include <mutex>

namespace patchcensus {
namespace {

std::vector<Code> classes_in(const ValueTally& values) {
  std::vector<Code> classes;
  for (const auto& [value, cells] : values.cells()) {
    if (const auto code = as_code(value)) classes.push_back(*code);
  }
  return classes;
}

Rect box_round(const Rect& a, const Rect& b) {
  if (a.empty() || b.empty()) return a.empty() ? b : a;
  const int64_t col = std::min(a.col, b.col);
  const int64_t row = std::min(a.row, b.row);
  return {col, row, std::max(a.end_col(), b.end_col()) - col,
          std::max(a.end_row(), b.end_row()) - row};
}

class WatchedSource final : public CellSource {
 public:
  WatchedSource(FillTerms terms, OpenWith open_with, WarningsAbout warnings_about)
      : terms_(std::move(terms)),
        open_with_(std::move(open_with)),
        warnings_about_(std::move(warnings_about)) {}

  [[nodiscard]] Result<> open() {
    const Reclass& reclass = terms_.reclass;
    TRY_ASSIGN(map_, open_with_(reclass.applies_on_reading() ? Reclass() : reclass, {}));
    info_ = map_->info();
    is_reclassed_ = info_.has_wide_values && reclass.applies_on_reading();
    TRY_ASSIGN(FillInquiry first, FillInquiry::begin(map_, question_));
    if (is_reclassed_ &&
        (first.sample().is_partial() || first.sample().seen().size() > max_classes)) {
      TRY_ASSIGN(first, FillInquiry::begin_with_amounts(open_with_, question_));
    }
    TRY(first.conclude(question_));
    if (is_reclassed_) {
      TRY_ASSIGN(map_, open_with_(reclass, [this](const ValueTally& values) { note(values, {}); }));
      info_ = map_->info();
    }
    info_.sampled_classes = classes_in(first.values());
    inquiry_ = std::make_unique<FillInquiry>(std::move(first));
    return {};
  }

  [[nodiscard]] const MapInfo& info() const override { return info_; }
  [[nodiscard]] Shape chunk_shape() const override { return map_->chunk_shape(); }
  [[nodiscard]] bool is_gap(const Rect& rect) const override { return map_->is_gap(rect); }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    TRY(map_->read(rect, cells));
    ValueTally values;
    if (!is_reclassed_) {
      const auto is_used = bytes_in_use(cells, rect);
      for (size_t byte = 0; byte < is_used.size(); ++byte) {
        if (is_used[byte] && is_class(cells.palette[byte])) values.add(cells.palette[byte], 1);
      }
    }
    note(values, rect);
    return {};
  }

  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    const auto code = map_->uniform_code(rect);
    ValueTally values;
    if (code && is_class(*code) && !is_reclassed_) values.add(*code, 1);
    if (code) note(values, rect);
    return code;
  }

  [[nodiscard]] Result<> check_unchanged() const override {
    TRY(map_->check_unchanged());
    if (terms_.fill.is_complete) return {};
    const std::lock_guard lock(mutex_);
    MapInfo named = info_;
    terms_.late_names->put_into(named.legend);
    const FillQuestion question(terms_, named);
    FillInquiry last = *inquiry_;
    if (is_reclassed_ && !last.can_find(question, met_)) {
      TRY_ASSIGN(last, FillInquiry::begin_with_amounts(open_with_, question, met_));
    }
    TRY(last.conclude(question, met_, area_));
    // A small window of a large map is no reason to read all the rest.
    if (!last.values().cells().empty() ||
        (!last.sample().has_every_cell() && 2 * cells_read_ < info_.rect().cell_count())) {
      return {};
    }
    TRY_ASSIGN(const bool is_empty, last.sample().is_map_empty());
    return is_empty ? question_.refuse_empty_map() : Result<>();
  }

  [[nodiscard]] std::vector<std::string> late_warnings() const override {
    std::vector<std::string> warnings = map_->late_warnings();
    const std::lock_guard lock(mutex_);
    // The job has warned of those in the sample that its legend lacks.
    std::set<Code> classes;
    for (const Code code : classes_in(met_)) classes.insert(code);
    for (const Code code : info_.sampled_classes) {
      classes.erase(code);
      if (terms_.chosen.contains(code)) classes.insert(code);
    }
    for (std::string& each : warnings_about_(std::vector(classes.begin(), classes.end()))) {
      warnings.push_back(std::move(each));
    }
    return warnings;
  }

  [[nodiscard]] std::vector<Code> classes_met() const override {
    const std::lock_guard lock(mutex_);
    ValueTally values = met_;
    values.add(inquiry_->values());
    return classes_in(values);
  }

 private:
  void note(const ValueTally& values, const Rect& rect) const {
    const std::lock_guard lock(mutex_);
    met_.add(values);
    area_ = box_round(area_, rect);
    cells_read_ += rect.cell_count();
  }

  const FillTerms terms_;
  const OpenWith open_with_;
  const WarningsAbout warnings_about_;
  MapInfo info_;
  const FillQuestion question_{terms_, info_};
  std::shared_ptr<const CellSource> map_;
  bool is_reclassed_ = false;  // By its reader, which then tells us the stored values.
  std::unique_ptr<const FillInquiry> inquiry_;

  mutable std::mutex mutex_;
  mutable ValueTally met_;
  mutable Rect area_;
  mutable uint64_t cells_read_ = 0;
};

}  // namespace

Result<std::shared_ptr<const CellSource>> open_watched(FillTerms terms, OpenWith open_with,
                                                       WarningsAbout warnings_about) {
  auto map = std::make_shared<WatchedSource>(std::move(terms), std::move(open_with),
                                             std::move(warnings_about));
  TRY(map->open());
  return map;
}

}  // namespace patchcensus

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
    TRY_ASSIGN(inquiry_, FillInquiry::begin(map_, is_reclassed_ ? open_with_ : OpenWith()));
    if (!terms_.waits_for_regions) TRY(inquiry_.ask(terms_, info_));
    if (is_reclassed_) {
      TRY_ASSIGN(map_, open_with_(reclass, [this](const ValueTally& values) {
                   note(values, {}, TileSearch());
                 }));
      info_ = map_->info();
    }
    seeks_tiles_ = !terms_.fill.is_complete && !inquiry_.has_every_cell();
    tiles_ = TileSearch(info_.shape);
    info_.sampled_classes = classes_in(inquiry_.values());
    return {};
  }

  [[nodiscard]] Result<> ask_within(const CountedCells& counted) const {
    if (!terms_.waits_for_regions) return {};
    const std::lock_guard lock(mutex_);
    inquiry_.count_only(counted);
    return inquiry_.ask(terms_, info_);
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
    TileSearch tiles(info_.shape);
    if (seeks_tiles_) tiles.add(rect, cells);
    note(values, rect, tiles);
    return {};
  }

  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    const auto code = map_->uniform_code(rect);
    ValueTally values;
    if (code && is_class(*code) && !is_reclassed_) values.add(*code, 1);
    TileSearch tiles(info_.shape);
    if (code && seeks_tiles_) tiles.add(rect, *code);
    if (code) note(values, rect, tiles);
    return code;
  }

  [[nodiscard]] Result<> check_unchanged() const override {
    TRY(map_->check_unchanged());
    if (terms_.fill.is_complete) return {};
    const std::lock_guard lock(mutex_);
    MapInfo named = info_;
    terms_.late_names->put_into(named.legend);
    TRY(inquiry_.ask(terms_, named, met_));
    TRY(inquiry_.ask_about_tiles(terms_, named, tiles_));
    // A small window of a large map is no reason to read all the rest.
    if (!inquiry_.has_every_cell() && 2 * cells_read_ < info_.rect().cell_count()) return {};
    TRY_ASSIGN(const bool is_empty, inquiry_.is_map_empty());
    return is_empty ? terms_.refuse_empty_map() : Result<>();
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
    values.add(inquiry_.values());
    return classes_in(values);
  }

  [[nodiscard]] SourceValues values_met() const override {
    const std::lock_guard lock(mutex_);
    return met_.as_recorded();
  }

 private:
  void note(const ValueTally& values, const Rect& rect, const TileSearch& tiles) const {
    const std::lock_guard lock(mutex_);
    tiles_.add(tiles);
    met_.add(values);
    cells_read_ += rect.cell_count();
  }

  const FillTerms terms_;
  const OpenWith open_with_;
  const WarningsAbout warnings_about_;
  MapInfo info_;
  std::shared_ptr<const CellSource> map_;
  bool is_reclassed_ = false;  // By its reader, which then tells us the stored values.
  bool seeks_tiles_ = false;

  mutable std::mutex mutex_;
  mutable ValueTally met_;
  mutable TileSearch tiles_;
  mutable FillInquiry inquiry_;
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

Result<> ask_about_fill_within(const CountedCells& counted, const CellSource& map) {
  const auto* const watched = dynamic_cast<const WatchedSource*>(&map);
  return watched == nullptr ? Result<>() : watched->ask_within(counted);
}

}  // namespace patchcensus

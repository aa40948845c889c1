// Notes the codes of all cells that an import reads, which its reclass may then hide, and the runs
// that may show a missing tile.
#pragma once

#include <mutex>
#include <set>

#include "grid/fill_tiles.h"
#include "grid/source.h"

namespace patchcensus {

class NotedSource final : public CellSource {
 public:
  explicit NotedSource(std::shared_ptr<const CellSource> source)
      : source_(std::move(source)), tiles_(info().shape) {}

  [[nodiscard]] const MapInfo& info() const override { return source_->info(); }
  [[nodiscard]] Shape chunk_shape() const override { return source_->chunk_shape(); }
  [[nodiscard]] bool is_gap(const Rect& rect) const override { return source_->is_gap(rect); }
  [[nodiscard]] Result<> check_unchanged() const override { return source_->check_unchanged(); }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    TRY(source_->read(rect, cells));
    for (size_t byte = 0; const bool is_used : bytes_in_use(cells, rect)) {
      if (const Code code = cells.palette[byte++]; is_used) note(code);
    }
    note_runs(rect, cells);
    return {};
  }

  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    const auto code = source_->uniform_code(rect);
    if (code) note(*code);
    if (code) note_runs(rect, *code);
    return code;
  }

  [[nodiscard]] std::vector<Code> classes_met() const override {
    const std::lock_guard lock(mutex_);
    return {met_.begin(), met_.end()};
  }

  [[nodiscard]] TileSearch runs_within(const Rect& rect) const {
    const std::lock_guard lock(mutex_);
    return tiles_.within(rect);
  }

 private:
  void note_runs(const Rect& rect, const auto& cells) const {
    TileSearch part(info().shape);
    part.add(rect, cells);
    const std::lock_guard lock(mutex_);
    tiles_.add(part);
  }

  void note(Code code) const {
    const std::lock_guard lock(mutex_);
    if (is_class(code)) met_.insert(code);
  }

  std::shared_ptr<const CellSource> source_;
  mutable std::mutex mutex_;
  mutable std::set<Code> met_;
  mutable TileSearch tiles_;
};

}  // namespace patchcensus

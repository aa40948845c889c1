#include "raster/transposed.h"

#include "grid/transpose.h"

namespace patchcensus {
namespace {

class Transposed final : public CellSource {
 public:
  explicit Transposed(std::unique_ptr<CellSource> stored)
      : stored_(std::move(stored)), info_(stored_->info()) {
    std::swap(info_.shape.cols, info_.shape.rows);
  }

  [[nodiscard]] const MapInfo& info() const override { return info_; }

  [[nodiscard]] Shape chunk_shape() const override {
    const Shape chunk = stored_->chunk_shape();
    return {chunk.rows, chunk.cols};
  }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    thread_local Cells as_stored;
    TRY(stored_->read(transposed(rect), as_stored));
    transpose(as_stored, cells);
    return {};
  }

  [[nodiscard]] Result<> check_unchanged() const override { return stored_->check_unchanged(); }
  [[nodiscard]] std::vector<std::string> late_warnings() const override {
    return stored_->late_warnings();
  }

 private:
  std::unique_ptr<CellSource> stored_;
  MapInfo info_;
};

}  // namespace

std::unique_ptr<CellSource> transposed(std::unique_ptr<CellSource> stored) {
  return std::make_unique<Transposed>(std::move(stored));
}

}  // namespace patchcensus

// Turns one band of one open raster into Cells: a byte for each cell, and a palette.
#pragma once

#include <span>
#include <vector>

#include "grid/cells.h"
#include "raster/open_dataset.h"
#include "raster/open_raster.h"
#include "raster/vrt/member_reader.h"

namespace patchcensus {

// It holds its own dataset, and serves one thread at a time, inside Snapshot::run.
class BandReader {
 public:
  // Refuses a file in which no single band is meant.
  [[nodiscard]] static Result<BandReader> open(const std::string& name,
                                               const RasterOptions& options);

  [[nodiscard]] GDALDatasetH dataset() const { return dataset_.get(); }
  [[nodiscard]] GDALRasterBandH band() const { return band_; }
  [[nodiscard]] bool masked() const { return mask_ != nullptr; }
  [[nodiscard]] bool has_wide_values() const;
  [[nodiscard]] NoDataRule no_data_rule() const;

  // The view's gaps become no-data. A raster that is no mosaic has neither gaps nor members.
  [[nodiscard]] Result<> read(const MosaicView& view, Cells& cells, const ReadChecks& checks = {});

 private:
  void add_fill(const RasterOptions& options);
  [[nodiscard]] Error blame(const MosaicView& view, const ErrorTrap& trap) const;
  [[nodiscard]] bool read_validity(const Rect& rect, std::span<const Rect> gaps);
  [[nodiscard]] Result<> encode(Cells& cells) const;
  template <class Value, bool Reclasses = false>
  [[nodiscard]] Result<> encode_as(Cells& cells) const;
  template <class Value>
  [[nodiscard]] Error not_a_class(Value value, const Rect& rect, size_t index) const;
  [[nodiscard]] bool is_undeclared_fill(double value) const;
  [[nodiscard]] Result<> check_for_leftovers(const Cells& cells) const;
  void name_bytes(Palette& palette) const;

  std::string name_;
  Dataset dataset_;
  GDALRasterBandH band_ = nullptr;
  GDALRasterBandH mask_ = nullptr;
  bool signed_ = false;
  bool is_nodata_stated_ = false;
  bool is_fill_settled_ = false;
  bool hides_negatives_ = false;
  bool checks_sizes_ = false;
  std::vector<double> nodata_;
  std::vector<double> leftovers_;  // Refused if a cell holds one.
  Reclass reclass_;                // Empty unless it is applied here.
  MemberReader members_;
};

}  // namespace patchcensus

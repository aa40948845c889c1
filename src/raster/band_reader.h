// Turns one band of one open raster into Cells: a byte for each cell, and a palette.
#pragma once

#include <vector>

#include "grid/cells.h"
#include "raster/open_dataset.h"
#include "raster/open_raster.h"
#include "raster/read_checks.h"
#include "raster/valid_range.h"

namespace patchcensus {

using ByteSet = std::array<bool, 256>;

// A value that may be a class or no-data. The map is refused if a cell holds it.
struct Doubt {
  double value = 0;
  Error refusal;
};

// What a VRT says of one of the tiles that it lists. It overrules the tile's own no-data value.
struct TileReading {
  std::string list_name;
  int band = 1;
  std::vector<double> nodata;
  std::vector<Doubt> doubts;
  std::optional<double> hidden;  // Lower tiles show through it, even if --nodata makes it a class.
  bool uses_mask = false;
  bool has_signed_bytes = false;
  Reclass reclass;
  std::vector<Rect> made_up;  // For BandReader::hide.
};

// It holds its own dataset, and serves one thread at a time, inside Snapshot::run.
class BandReader {
 public:
  // Refuses a file in which no single band is meant.
  [[nodiscard]] static Result<BandReader> open(const std::string& name,
                                               const RasterOptions& options,
                                               const TileReading* listed = nullptr);

  [[nodiscard]] GDALDatasetH dataset() const { return dataset_.get(); }
  [[nodiscard]] GDALRasterBandH band() const { return band_; }
  [[nodiscard]] bool masked() const { return mask_ != nullptr; }
  [[nodiscard]] bool has_wide_values() const;
  [[nodiscard]] NoDataRule no_data_rule() const;

  [[nodiscard]] TileReading reading_of_its_tiles() const;

  // These cells are then read as no-data.
  void hide(std::vector<Rect> rects) { hidden_rects_ = std::move(rects); }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells, const ReadChecks& checks = {});

  // Of cells that it has read: the bytes through which a lower tile shows.
  [[nodiscard]] ByteSet clear_bytes(const Palette& palette) const;

 private:
  void add_fill(const RasterOptions& options);
  void adopt(const TileReading& listed, const RasterOptions& options);
  [[nodiscard]] Error doubt_about_leftover(double value) const;
  [[nodiscard]] bool read_validity(const Rect& rect);
  [[nodiscard]] Result<> read_stored(const Rect& rect, uint8_t* values, const ReadChecks& checks);
  [[nodiscard]] Result<> encode(Cells& cells) const;
  template <class Value>
  [[nodiscard]] bool is_no_data_value(double value) const;
  template <class Value>
  [[nodiscard]] Result<> check_is_unmixed(const Rect& rect) const;
  template <class Value, bool Reclasses = false>
  [[nodiscard]] Result<> encode_as(Cells& cells) const;
  template <class Value>
  [[nodiscard]] Error not_a_class(Value value, const Rect& rect, size_t index) const;
  [[nodiscard]] Result<> check_doubts(const Cells& cells) const;
  void name_bytes(Palette& palette) const;

  std::string name_;
  std::string map_name_;  // The same, or that of the VRT that lists this tile.
  Dataset dataset_;
  GDALRasterBandH band_ = nullptr;
  GDALRasterBandH mask_ = nullptr;
  bool is_listed_ = false;
  bool reads_variable_ = false;  // See read_from_variable().
  bool signed_ = false;
  bool is_nodata_stated_ = false;
  bool refuses_fractions_ = false;
  bool refuses_slopes_ = false;  // See mixed_classes.h.
  bool hides_negatives_ = false;
  std::vector<double> nodata_;
  ValidRange valid_;
  std::vector<Doubt> doubts_;
  std::optional<double> hidden_;
  std::vector<Rect> hidden_rects_;
  Reclass reclass_;  // Empty unless it is applied here.
  std::function<Code(double)> code_of_;
  std::function<void(const ValueTally&)> on_values_;

  // The byte for the cells that `reclass_` leaves out. In a listed tile they differ from no-data,
  // since no lower tile shows through them.
  uint8_t left_out_ = 0;
};

}  // namespace patchcensus

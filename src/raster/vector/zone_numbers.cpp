#include "raster/vector/zone_numbers.h"

#include <cmath>

#include "grid/fill_watch.h"
#include "raster/advice.h"
#include "raster/files/snapshot.h"
#include "raster/tiles/tile_set.h"

namespace patchcensus {
namespace {

// A cell's code is its digit, plus the base if more digits follow.
constexpr Code base = 120;
constexpr Code unfit = 2 * base;

// 0, -1, 1, -2 become 0, 1, 2, 3.
int64_t folded(int64_t number) {
  return number < 0 ? -2 * number - 1 : 2 * number;
}

int32_t unfolded(int64_t number) {
  return static_cast<int32_t>(number % 2 == 0 ? number / 2 : -(number + 1) / 2);
}

}  // namespace

// GDAL traces whole numbers of 32 bits, and would join zones that differ in any other way.
RasterOptions ZoneNumbers::options_for_digit(int64_t unit) const {
  RasterOptions options = options_;
  options.code_of = [unit, unfit_value = unfit_value_](double value) {
    if (std::abs(value) >= INT32_MAX || value != std::floor(value)) {
      *unfit_value = value;
      return unfit;
    }
    const int64_t rest = folded(static_cast<int64_t>(value)) / unit;
    return static_cast<Code>(rest % base + (rest >= base ? base : 0));
  };
  return options;
}

Result<ZoneNumbers> ZoneNumbers::open(GDALDatasetH raster, const std::string& path) {
  ZoneNumbers zones;
  zones.path_ = path;
  zones.options_ = Snapshot::current()->options();
  zones.options_.reclass.others = 0;
  zones.options_.late_names = std::make_shared<LateNames>();
  const bool is_folder = raster == nullptr;
  if (const char* fill =
          is_folder ? nullptr : GDAL(GDALGetMetadataItem)(raster, fill_of_zones, nullptr)) {
    TRY_ASSIGN(zones.options_.fill, parse_fill(fill));
  }
  const auto open_with = [path, lowest = zones.options_for_digit(1)](const Reclass& reclass,
                                                                     ValueSink sink) {
    RasterOptions options = lowest;
    options.reclass = reclass;
    options.on_values = std::move(sink);
    if (!reclass.others || !reclass.ranges.empty())
      options.code_of = nullptr;  // The sample has rules of its own.
    return open_files(path, options);
  };
  const FillTerms terms{.fill = zones.options_.fill,
                        .reclass = zones.options_.reclass,
                        .subject = "The raster of zones " + path,
                        .may_be_empty = true,
                        .command_for = std::bind_front(
                            is_folder ? declare_fill_of_tiles_command : declare_fill_command, path),
                        .late_names = zones.options_.late_names};
  const auto no_warnings = [](auto /*classes*/) { return std::vector<std::string>(); };
  TRY_ASSIGN(zones.digits_.emplace_back(), open_watched(terms, open_with, no_warnings));
  return zones;
}

Result<std::vector<int32_t>> ZoneNumbers::read(const Rect& rect) {
  std::vector<int32_t> numbers(rect.cell_count());
  const bool is_wide = map().info().has_wide_values;
  Cells cells;
  bool has_more = true;
  for (auto [place, unit] = std::pair<size_t, int64_t>(0, 1); std::exchange(has_more, false);
       ++place, unit *= base) {
    if (place == digits_.size()) {
      TRY_ASSIGN(auto digit, open_files(path_, options_for_digit(unit)));
      digits_.push_back(std::move(digit));
    }
    TRY(digits_[place]->read(rect, cells));
    for (size_t i = 0; i < numbers.size(); ++i) {
      const Code code = cells.palette[cells.data()[i]];
      if (code == no_data || !is_wide) {
        numbers[i] = code == no_data ? no_zone : code;
      } else if (code == unfit) {
        return fail(
            Problem::bad_input,
            "As zones, the raster {} holds {}, which is no number of a zone; classify it first.",
            path_, unfit_value_->load());
      } else {
        numbers[i] = unfolded(folded(numbers[i]) + code % base * unit);
        has_more |= code >= base;
      }
    }
  }
  return numbers;
}

}  // namespace patchcensus

#include "synth/country.h"

#include <algorithm>
#include <span>
#include <vector>

#include "synth/continent.h"

namespace patchcensus::synth {
namespace {

constexpr Shape spot_shape{4, 2};
constexpr uint8_t abroad = code_of(Cover::ocean);

// In 65,536ths of a turn a year. Fitted so that 1.2% of the land changes.
constexpr int64_t least_pace = 6'000;
constexpr int64_t range_of_paces = 12'000;

bool is_in_ellipse(Shape shape, int64_t col, int64_t row) {
  constexpr int64_t side = 10'000;
  constexpr int64_t radius = 4'000;
  const int64_t x = col * side / shape.cols - side / 2;
  const int64_t y = row * side / shape.rows - side / 2;
  return x * x + y * y < radius * radius;
}

class Country final : public Painter {
 public:
  Country(const Geography& geography, Shape shape, Dice dice, int year)
      : first_(make_continents(geography, shape, dice)),
        second_(make_continents(geography, shape, dice, /*draft=*/1)),
        spots_(dice[4]),
        year_(year) {}

  void paint(Cells& cells) const override {
    const Rect rect = cells.rect();
    if (uniform_code(rect)) return cells.fill(rect, no_data_byte);
    Cells second;
    second.reset(rect);
    first_->paint(cells);
    second_->paint(second);
    std::vector<uint8_t> turned(rect.cols);
    for (int64_t row = rect.row; row < rect.end_row(); ++row) {
      if (row == rect.row || row % spot_shape.rows == 0) mark_turned_spots(rect.col, row, turned);
      mix_row(cells.at(rect.col, row), second.at(rect.col, row), turned);
    }
  }

  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    return first_->uniform_code(rect) ? std::optional(no_data) : std::nullopt;
  }

 private:
  void mark_turned_spots(int64_t first_col, int64_t row, std::span<uint8_t> turned) const {
    const Dice in_row = spots_[row / spot_shape.rows];
    for (int64_t i = 0; i < std::ssize(turned);) {
      const int64_t spot = (first_col + i) / spot_shape.cols;
      const Dice here = in_row[spot];
      const int64_t turns = here.field(0, 17) + year_ * (least_pace + here.below(range_of_paces));
      const int64_t end = std::min(std::ssize(turned), (spot + 1) * spot_shape.cols - first_col);
      for (; i < end; ++i) turned[i] = turns >> 16 & 1;
    }
  }

  // The border is that of the first draft in every year.
  static void mix_row(uint8_t* first, const uint8_t* second, std::span<const uint8_t> turned) {
    for (size_t i = 0; i < turned.size(); ++i) {
      const uint8_t kept = first[i];
      const uint8_t other = second[i] == abroad ? kept : second[i];
      const uint8_t code = turned[i] != 0 ? other : kept;
      first[i] = kept == abroad ? no_data_byte : code;
    }
  }

  std::unique_ptr<Painter> first_;
  std::unique_ptr<Painter> second_;
  Dice spots_;
  int64_t year_;
};

}  // namespace

std::unique_ptr<Painter> make_country(Shape shape, Dice dice, int year) {
  const auto is_land = [&](int64_t col, int64_t row) { return is_in_ellipse(shape, col, row); };
  return std::make_unique<Country>(Geography(shape, is_land, dice[0]), shape, dice, year);
}

MapInfo describe_country(Shape shape) {
  constexpr double most_span_deg = 135;  // A larger map has smaller cells, to stay off the pole.
  const double step_deg =
      std::min(0.00027, most_span_deg / static_cast<double>(std::max(shape.cols, shape.rows)));
  constexpr double middle_longitude = -53;
  constexpr double middle_latitude = -14;
  MapInfo map = describe_map_in_degrees(
      shape, {middle_longitude - step_deg * static_cast<double>(shape.cols) / 2, step_deg, 0,
              middle_latitude + step_deg * static_cast<double>(shape.rows) / 2, 0, -step_deg});
  map.legend.erase(abroad);
  return map;
}

}  // namespace patchcensus::synth

#include "analyses/density/density_tile.h"

#include "analyses/moving_window.h"

namespace patchcensus {
namespace {

uint64_t sum_of_percentages(std::span<const uint8_t> values) {
  uint64_t sum = 0;
  for (const uint8_t value : values) sum += static_cast<uint8_t>(value < not_forest ? value : 0);
  return sum;
}

uint32_t count_up_to(uint8_t most, std::span<const uint8_t> values) {
  uint32_t count = 0;
  for (const uint8_t value : values) count += value <= most ? 1 : 0;
  return count;
}

}  // namespace

Result<DensityTile> DensityTile::of(const Inputs& inputs, const DensityQuestion& asked,
                                    const Rect& rect, std::span<const Rect> searched,
                                    ClassesSeen& seen) {
  DensityTile tile(inputs, asked, rect);
  if (const auto stored = inputs.map->uniform_code(rect)) {  // Much of a continent's map is sea.
    const Code code = reclassed(inputs.job.reclass, *stored);
    if (!asked.forest.contains(code)) {
      tile.only_value_ = code == no_data ? no_density : not_forest;
      return tile;
    }
  }
  Cells near;
  TRY(read_surroundings(inputs, rect, asked.reach, near));
  for (const Rect& part : searched) seen.look_for(asked.forest, near, part);
  tile.maps_ = slide_over(std::move(near), asked, rect);
  return tile;
}

void DensityTile::add_to(DensitySums& sums, int64_t row, int64_t col, int64_t end_col) const {
  const uint64_t cell_size = cell_size_in(inputs_.map->info(), row);
  if (only_value_)
    return sums.with_data.add(only_value_ == no_density ? 0 : end_col - col, cell_size);
  const auto stretch_of = [&](const Canvas<uint8_t>& map) {
    return std::span(map.values)
        .subspan((row - rect_.row) * rect_.cols + col - rect_.col, end_col - col);
  };
  uint32_t in_lower_classes = 0;
  for (size_t i = 0; i < density_classes.size(); ++i) {
    const uint32_t count = count_up_to(density_classes[i].most, stretch_of(shown()));
    sums.classes[i].add(count - in_lower_classes, cell_size);
    in_lower_classes = count;
  }
  sums.with_data.add(count_up_to(not_forest, stretch_of(shown())), cell_size);
  sums.fad += Uint128{sum_of_percentages(stretch_of(maps_.fad))} * cell_size;
  sums.fac += Uint128{sum_of_percentages(stretch_of(maps_.fac))} * cell_size;
}

Result<> DensityTile::write(Outputs& outputs) const {
  if (!outputs.wants(density_output)) return {};
  if (!only_value_) return outputs.write(density_output, shown());
  const auto& layout = std::get<RasterLayout>(inputs_.outputs.at(density_output).form);
  return outputs.write(density_output, compress_uniform(rect_, *only_value_, layout));
}

}  // namespace patchcensus

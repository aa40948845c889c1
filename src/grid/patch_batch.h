// Many patches of one class within one square of 4096 cells, as columns for vector code.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "grid/patch.h"

namespace patchcensus {

inline constexpr int batch_side_bits = 12;

struct PatchBatch {
  Code code = 0;
  Place origin = 0;
  size_t size = 0;
  const uint32_t* first = nullptr;  // Row << 12 | column, from the origin.
  const uint32_t* cells = nullptr;  // Zero marks a gap in the list, which is no patch.
  const uint32_t* half_faces = nullptr;
  const uint32_t* half_upright_faces = nullptr;
  const uint64_t* ground_area = nullptr;  // These two only on a longitude/latitude map.
  const uint64_t* ground_length = nullptr;

  [[nodiscard]] Place place_at(size_t i) const {
    return origin + (uint64_t{first[i] >> batch_side_bits} << 32) +
           (first[i] & ((1U << batch_side_bits) - 1));
  }
  // At most `count` entries, from entry i on.
  [[nodiscard]] PatchBatch from(size_t i, size_t count = SIZE_MAX) const {
    return {code,
            origin,
            std::min(count, size - i),
            first + i,
            cells + i,
            half_faces + i,
            half_upright_faces + i,
            ground_area != nullptr ? ground_area + i : nullptr,
            ground_area != nullptr ? ground_length + i : nullptr};
  }
  [[nodiscard]] Patch at(size_t i) const {
    return {place_at(i),
            cells[i],
            2 * uint64_t{half_faces[i]},
            2 * uint64_t{half_upright_faces[i]},
            code,
            0,
            0,
            ground_area != nullptr ? ground_area[i] : 0,
            ground_area != nullptr ? ground_length[i] : 0};
  }
};

// Whole patches, each with a row of values if the job has measures.
struct PatchList : std::span<const Patch> {
  template <std::convertible_to<std::span<const Patch>> Patches>
  PatchList(const Patches& patches, std::span<const double> rows = {})
      : span(std::span<const Patch>(patches)),
        values(rows.data()),
        width(empty() ? 0 : rows.size() / size()) {}

  [[nodiscard]] std::span<const double> row(size_t i) const { return {values + i * width, width}; }

  const double* values;  // NaN is null.
  size_t width;
};

// Gives `take` the batch's patches as spans that are short enough to stay in the cache.
void for_all_patches(const PatchBatch& batch, auto take) {
  constexpr size_t at_a_time = 4096;
  thread_local std::vector<Patch> patches(at_a_time);
  for (size_t at = 0; at < batch.size;) {
    size_t count = 0;
    for (const size_t end = std::min(batch.size, at + at_a_time); at < end; ++at) {
      patches[count] = batch.at(at);
      count += batch.cells[at] != 0 ? 1 : 0;
    }
    if (count > 0) take(std::span<const Patch>(patches.data(), count));
  }
}

// Takes the patches that a tile or a pack encloses, a class at a time.
using BatchSink = std::function<void(const PatchBatch&)>;

}  // namespace patchcensus

// A census with every patch kept, from the fast path or the plain one, and random jobs to compare
// them on.
#pragma once

#include <mutex>
#include <ostream>

#include "analyses/census/census_workload.h"
#include "census/run_reference.h"
#include "support/drawn_map.h"

namespace patchcensus {

struct FullCensus {
  std::vector<Patch> patches;  // In row-major order.
  Totals totals;

  bool operator==(const FullCensus&) const = default;
};

inline std::ostream& operator<<(std::ostream& out, const Patch& patch) {
  return out << fmt::format("class {} at row {} col {}: {} cells, {} faces", patch.code,
                            row_of(patch.first), col_of(patch.first), patch.area_cells,
                            patch.perimeter_faces);
}

inline std::ostream& operator<<(std::ostream& out, const FullCensus& census) {
  return out << fmt::format("{} patches, digest {:016x}", census.patches.size(),
                            census.totals.digest);
}

inline FullCensus collect(const std::function<Result<Totals>(const CensusHooks&)>& run) {
  FullCensus census;
  std::mutex mutex;
  census.totals = run({.patches = [&](std::span<const Patch> patches) -> Result<> {
                    const std::lock_guard lock(mutex);
                    census.patches.insert(census.patches.end(), patches.begin(), patches.end());
                    return {};
                  }}).value();
  std::ranges::sort(census.patches);
  return census;
}

inline FullCensus fast_census(const CellSource& map, const Job& job, int threads = 1) {
  return collect([&](const auto& hooks) { return run_census(map, job, threads, hooks); });
}

inline FullCensus plain_census(const CellSource& map, const Job& job) {
  return collect([&](const auto& hooks) { return run_reference(map, job, hooks); });
}

inline const std::vector<Code> awkward_codes{0, 1, 2, 255, 256, min_code, max_code, no_data};

// What random_job chose, for the message of a test that fails.
inline std::string text_of(const Job& job) {
  return fmt::format("{}-way, reclass {}, window {}", static_cast<int>(job.connectivity),
                     Json(job.reclass.singles).dump(), to_string(job.window.value_or(Rect{})));
}

inline Job random_job(const Shape& map, std::mt19937_64& dice) {
  const auto below = [&](int64_t limit) { return static_cast<int64_t>(dice() % limit); };
  Job job{.connectivity = below(2) == 0 ? Connectivity::four : Connectivity::eight};
  for (int64_t rules = below(5); rules > 0; --rules) {
    job.reclass.singles[awkward_codes[below(7)]] = awkward_codes[below(8)];
  }
  if (below(2) == 0) {
    const int64_t col = below(map.cols);
    const int64_t row = below(map.rows);
    job.window = Rect{col, row, 1 + below(map.cols - col), 1 + below(map.rows - row)};
  }
  if (below(4) == 0) job.metrics = {"all"};
  return job;
}

// Boxes and triangles, with vertices on centres and edges. Most regions have parts that lie apart.
inline std::vector<Region> random_polygons(Shape map, std::mt19937_64& dice) {
  const auto near = [&](int64_t side) {
    return 0.5 * static_cast<double>(dice() % (2 * side + 8)) - 2;
  };
  std::vector<Region> regions(1 + dice() % 4);
  for (Region& region : regions) {
    region.name = std::to_string(&region - regions.data());
    for (size_t parts = dice() % 4; parts > 0; --parts) {
      const Vertex corner{near(map.cols), near(map.rows)};
      const Vertex across{corner.x + near(map.cols) / 2 + 1.25, corner.y - near(map.rows) - 2.5};
      Ring ring{corner, {across.x, corner.y}, across, {corner.x, across.y}, corner};
      if (dice() % 2 == 0) ring.erase(ring.begin() + 1 + static_cast<int>(dice() % 3));
      region.polygons.push_back({ring});
    }
  }
  return regions;
}

}  // namespace patchcensus

// The cell kernel on one core, from cells in memory: on each SIMD target, with each size of tile,
// and against the plain labeler. Contestants take turns, and all their totals must be equal.
//
//     kernel RASTER [RUNS]
#define HWY_WANT_AVX3_DL  // As label/scan.cpp does.

#include <hwy/targets.h>
#include <algorithm>
#include <ctime>

#include "analyses/census/census_workload.h"
#include "base/check.h"
#include "census/run_reference.h"
#include "raster/open_raster.h"

namespace patchcensus {
namespace {

// Reading it is one copy, which is part of every contestant's time.
class MapInMemory final : public CellSource {
 public:
  MapInMemory(const MapInfo& info, const Cells& cells, int64_t chunk_side)
      : info_(info), cells_(cells), chunk_side_(chunk_side) {}

  [[nodiscard]] const MapInfo& info() const override { return info_; }
  [[nodiscard]] Shape chunk_shape() const override { return {chunk_side_, chunk_side_}; }
  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    cells.reset(rect);
    cells.palette = cells_.palette;
    for (int64_t row = rect.row; row < rect.end_row(); ++row) {
      std::copy_n(cells_.at(rect.col, row), rect.cols, cells.at(rect.col, row));
    }
    return {};
  }

 private:
  const MapInfo& info_;
  const Cells& cells_;
  int64_t chunk_side_;
};

struct Contestant {
  std::string name;
  int64_t target = 0;  // Zero for the best.
  int64_t tile_side = 1024;
  bool plain = false;
  std::map<Connectivity, std::vector<double>> speeds;  // Million cells for a second of CPU time.
};

std::vector<Contestant> all_contestants() {
  std::vector<Contestant> all{{.name = "plain labeler", .plain = true}};
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    // The other files know nothing of AVX3_DL, and need a target to fall back on.
    all.push_back({hwy::TargetName(target), target == HWY_AVX3_DL ? target | HWY_AVX3 : target});
  }
  for (int64_t side = 64; side <= max_tile_side; side *= 2) {
    all.push_back({.name = fmt::format("tiles of {}", side), .tile_side = side});
  }
  return all;
}

Totals take_turn(Contestant& who, Connectivity rule, const MapInfo& info, const Cells& cells) {
  hwy::SetSupportedTargetsForTest(who.target);
  const MapInMemory map(info, cells, std::max<int64_t>(who.tile_side, 1024));
  const Job job{.connectivity = rule, .tile = who.tile_side};
  // Untimed, or whoever follows the plain labeler would pay for warming the caches and the heap.
  if (!who.plain) (void)run_census(map, job, 1);
  const std::clock_t started = std::clock();
  const Result<Totals> totals = who.plain ? run_reference(map, job) : run_census(map, job, 1);
  const double seconds = static_cast<double>(std::clock() - started) / CLOCKS_PER_SEC;
  who.speeds[rule].push_back(static_cast<double>(info.rect().cell_count()) / seconds / 1e6);
  CHECK(totals, "{}", totals.error().message);
  return *totals;
}

void race(const MapInfo& info, const Cells& cells, int runs) {
  std::vector<Contestant> contestants = all_contestants();
  for (int run = 0; run < runs; ++run) {
    for (const Connectivity rule : {Connectivity::four, Connectivity::eight}) {
      const Totals expected = take_turn(contestants[0], rule, info, cells);
      for (Contestant& who : std::span(contestants).subspan(1)) {
        CHECK(take_turn(who, rule, info, cells) == expected, "{} is wrong", who.name);
      }
    }
  }
  fmt::print("M cells/s, median (worst-best)   4-way               8-way\n");
  for (Contestant& who : contestants) {
    fmt::print("{:24}", who.name);
    for (auto& [rule, speeds] : who.speeds) {
      std::ranges::sort(speeds);
      fmt::print("{:8.0f} ({:4.0f}-{:4.0f})", speeds[speeds.size() / 2], speeds[0], speeds.back());
    }
    fmt::print("\n");
  }
}

Result<> race_on(const std::string& path, int runs) {
  TRY_ASSIGN(const auto source, open_raster(path));
  Cells cells;
  TRY(source->read(source->info().rect(), cells));
  race(source->info(), cells, runs);
  return {};
}

}  // namespace
}  // namespace patchcensus

int main(int argc, char** argv) {
  if (argc < 2) {
    fmt::print(stderr, "usage: kernel RASTER [RUNS]\n");
    return 2;
  }
  const auto outcome = patchcensus::race_on(argv[1], argc > 2 ? std::max(1, atoi(argv[2])) : 7);
  if (!outcome) fmt::print(stderr, "{}\n", outcome.error().message);
  return outcome ? 0 : 1;
}

// One pack's cells and their fold, for comparing the census of the one with that of the other.
#pragma once

#include "index/fold.h"
#include "index/label_fold.h"
#include "label/label_tile.h"
#include "label/regroup.h"
#include "metrics/tally.h"

namespace patchcensus {

struct PackJob {
  Reclass reclass;
  Connectivity rule = Connectivity::eight;
  Convention convention = Convention::fragstats;
  bool medians = false;
  bool table = false;
  std::optional<CellSize> cell;  // In place of the map's.
};

struct PackCensus {
  std::optional<Summary> summary;
  Totals totals;
  std::vector<Patch> table;  // In row-major order.

  bool operator==(const PackCensus&) const = default;
};

class FoldedCells {
 public:
  // Requires: as build_fold does.
  FoldedCells(Cells cells, MapInfo map)
      : file(build_fold(cells, map, 0)), cells_(std::move(cells)), map_(std::move(map)) {}

  // Nothing unless the fold can be loaded.
  [[nodiscard]] std::optional<PackCensus> from_fold(const PackJob& job) const {
    const ReadAt read_at = [&](uint64_t offset, std::span<char> into) {
      return offset <= file.size() && file.copy(into.data(), into.size(), offset) == into.size();
    };
    Counter counter(map_, job);
    thread_local LoadedFold fold;
    const FoldQuery query{job.reclass, job.rule, job.table ? nullptr : counter.tally.sums_for()};
    if (load_fold(read_at, 0, query, fold) != FoldState::loaded) return std::nullopt;
    return counter.finish(label_fold(fold, cells_.rect(), frame_of(job), counter.findings,
                                     std::ref(counter),
                                     std::bind_front(&Tally::absorb_sums, &counter.tally)));
  }

  [[nodiscard]] PackCensus from_cells(const PackJob& job) const {
    Cells cells = cells_;
    regroup(cells, job.reclass);
    Counter counter(map_, job);
    thread_local Labeler labeler;
    return counter.finish(labeler.label_tile(cells, cells.rect(), frame_of(job), counter.findings,
                                             std::ref(counter)));
  }

  std::string file;

 private:
  struct Counter {
    Counter(const MapInfo& map, const PackJob& job)
        : tally({job.cell.value_or(map.cell), map.rect().cell_count(), job.convention},
                job.medians),
          keeps_table(job.table) {}

    void operator()(const PatchBatch& batch) {
      tally.absorb(batch);
      for_all_patches(batch, [&](std::span<const Patch> patches) { keep(patches); });
    }
    void keep(std::span<const Patch> patches) {
      if (keeps_table) table.insert(table.end(), patches.begin(), patches.end());
    }
    PackCensus finish(std::optional<Summary> summary) {
      keep(findings.closed);
      tally.absorb(findings);
      std::ranges::sort(table);
      return {std::move(summary), tally.take(), std::move(table)};
    }

    Tally tally;
    Findings findings;
    bool keeps_table;
    std::vector<Patch> table;
  };

  [[nodiscard]] Frame frame_of(const PackJob& job) const {
    return {map_.rect(), job.rule, map_.ground.get()};
  }

  Cells cells_;
  MapInfo map_;
};

}  // namespace patchcensus

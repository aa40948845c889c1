#include "census/run.h"

#include "base/check.h"
#include "census/halve.h"
#include "census/sweep.h"
#include "reference/plain_cores.h"

namespace patchcensus {
namespace {

// A thread takes a whole pack, so that two do not fetch the same. Towards the end of the map it
// takes less, so that all finish together.
constexpr uint64_t pack_sized_cells = pack_side * pack_side;
constexpr uint64_t least_leaves_left_per_thread = 3;

class ParallelSurvey {
 public:
  ParallelSurvey(const CellSource& source, const Rect& bounds, int threads)
      : chunk_(source.chunk_shape()),
        least_leaves_left_(least_leaves_left_per_thread * threads),
        cells_left_(bounds.cell_count()),
        sweep_(bounds) {}

  // Each thread also measures the outlines that it has counted, which takes as long as a leaf.
  void work(Surveyor surveyor) {
    sweep_.work([&](const Rect& region) { return halves_of(region, surveyor); },
                [&](const Rect& region) { return surveyor.survey(region); },
                [&](const Summary& a, const Summary& b) { return surveyor.join(a, b); });
    const Totals own = surveyor.take_totals();
    const std::lock_guard lock(totals_mutex_);
    totals_ += own;
  }

  // Once the threads have finished.
  Result<Totals> take_totals(Surveyor surveyor) {
    TRY_ASSIGN(const Summary whole, sweep_.take_whole());
    TRY(surveyor.finish(whole));
    totals_ += surveyor.take_totals();
    return std::move(totals_);
  }

 private:
  std::optional<std::pair<Rect, Rect>> halves_of(const Rect& region, const Surveyor& surveyor) {
    const auto halves = halve(region, chunk_);
    const uint64_t leaf_cells = std::min(pack_sized_cells, cells_left_ / least_leaves_left_);
    if (halves && region.cell_count() > leaf_cells && !surveyor.uniform_code(region) &&
        !surveyor.has_index(region)) {
      return halves;
    }
    cells_left_ -= region.cell_count();
    return std::nullopt;
  }

  Shape chunk_;
  uint64_t least_leaves_left_;
  std::atomic<uint64_t> cells_left_;  // In no leaf yet.
  Sweep<Rect, Summary> sweep_;
  std::mutex totals_mutex_;
  Totals totals_;
};

Result<Totals> checked(Totals totals, const Rect& bounds) {
  if (totals.classes.size() > max_classes) return too_many_classes();
  CHECK(is_conserved({.rect = bounds}, totals), "the census lost or repeated cells or faces");
  return totals;
}

// The chunks that hold these rows, from west to east.
Result<std::vector<Cells>> read_band(const CellSource& source, const Rect& band) {
  std::vector<Cells> chunks;
  for (const Rect& chunk : tiles_of(band, source.chunk_shape())) {
    TRY(source.read(chunk, chunks.emplace_back()));
  }
  return chunks;
}

std::vector<Code> codes_of_row(const std::vector<Cells>& chunks, int64_t row) {
  std::vector<Code> codes;
  for (const Cells& chunk : chunks) {
    for (int64_t col = chunk.rect().col; col < chunk.rect().end_col(); ++col) {
      codes.push_back(chunk.code_at(col, row));
    }
  }
  return codes;
}

}  // namespace

Result<Totals> run_census(const CellSource& source, const Job& job, int threads,
                          const SurveyHooks& hooks) {
  TRY(check_job(job, source.info()));
  const Rect bounds = job.frame(source.info()).bounds;
  ParallelSurvey survey(source, bounds, threads);
  on_threads(threads, [&] { survey.work(Surveyor(source, job, hooks)); });
  TRY_ASSIGN(Totals totals, survey.take_totals(Surveyor(source, job, hooks)));
  return checked(std::move(totals), bounds);
}

Result<> for_each_row(const CellSource& source, const Job& job,
                      const std::function<Result<>(const std::vector<Code>&)>& take) {
  const Rect bounds = job.frame(source.info()).bounds;
  const int64_t step = source.chunk_shape().rows;
  for (int64_t top = bounds.row / step * step; top < bounds.end_row(); top += step) {
    const Rect band = intersect({bounds.col, top, bounds.cols, step}, bounds);
    TRY_ASSIGN(std::vector<Cells> chunks, read_band(source, band));
    for (Cells& chunk : chunks) {
      for (Code& code : chunk.palette) code = reclassed(job.reclass, code);
    }
    for (int64_t row = band.row; row < band.end_row(); ++row) TRY(take(codes_of_row(chunks, row)));
  }
  return {};
}

Result<Totals> run_reference(const CellSource& source, const Job& job, const SurveyHooks& hooks) {
  TRY(check_job(job, source.info()));
  const Rect bounds = job.frame(source.info()).bounds;
  PlainCoreLabeler labeler(job.frame(source.info()));
  Surveyor bookkeeper(source, job, hooks);
  Findings findings;
  TRY(for_each_row(source, job, [&](const std::vector<Code>& codes) {
    findings.no_data_cells = std::ranges::count(codes, no_data);
    labeler.add_row(codes, findings);
    if (hooks.progress) hooks.progress(codes.size());
    return bookkeeper.settle(findings);
  }));
  labeler.finish(findings);
  TRY(bookkeeper.settle(findings));
  return checked(bookkeeper.take_totals(), bounds);
}

}  // namespace patchcensus

#include "census/summarizer.h"

#include "base/called_off.h"
#include "base/check.h"
#include "base/memo.h"
#include "base/resting_place.h"
#include "base/shortcuts.h"
#include "census/halve.h"
#include "census/part_folds.h"
#include "census/reuse.h"
#include "grid/margin.h"
#include "index/chips/label_chips.h"
#include "index/label_fold.h"
#include "label/label_tile.h"
#include "label/regroup.h"
#include "merge/merge.h"
#include "merge/summary_bytes.h"
#include "metrics/totals_bytes.h"
#include "packed/block.h"
#include "packed/packed_map.h"

namespace patchcensus {
namespace {

// A tile of this side, its runs and its labels fit in a core's own cache.
constexpr int64_t default_tile_side = 1024;

constexpr Shape one_pack{pack_side, pack_side};
constexpr Shape one_block{block_side, block_side};

// The pieces of a whole pack's chips leave tens of megabytes of buffers in each thread.
constexpr uint64_t most_cells_of_chips = 2 << 20;

// A wider tile has fewer rows. The cores of 4096 x 4096 cells of noise took 3.9 GB to label at
// once.
Shape tile_shape(const Job& job) {
  const int64_t side = std::min(job.tile.value_or(default_tile_side), max_tile_side);
  return {side, std::min(side, default_tile_side * default_tile_side / side)};
}

// In a file, a margin costs the decoding of every chunk around, so it pays to read many at a time.
Shape reading_shape(const CellSource& source, const Frame& frame) {
  return frame.margin() == 0 || source.index() != nullptr ? source.chunk_shape()
                                                          : many_chunks(source);
}

// An imported map reads any rectangle cheaply, so a pack that has to be labeled is cut into strips
// of whole blocks. Long rows are quicker to scan, a square of a grid stays one tile, and a region's
// strip can lose its empty ends unread. Together that saves an eighth of the time.
std::optional<std::pair<Rect, Rect>> halve_into_strips(const MapIndex& index, const Rect& rect) {
  constexpr int64_t least_cells_trimmed = 1 << 15;  // Fewer are not worth a merge.
  if (const auto packs = halve(rect, {pack_side, pack_side})) return packs;
  if (rect.cols * rect.rows > default_tile_side * default_tile_side) {
    return halve(rect, {pack_side, block_side});
  }
  const auto [col, end_col] = index.columns_with_data(rect);
  const int64_t west = col - rect.col;
  const int64_t east = rect.end_col() - end_col;
  if (std::max(west, east) * rect.rows < least_cells_trimmed) return std::nullopt;
  note_taken(Shortcut::trimmed_strip);
  const int64_t cols = west > east ? west : rect.cols - east;
  return {{{rect.col, rect.row, cols, rect.rows},
           {rect.col + cols, rect.row, rect.cols - cols, rect.rows}}};
}

// Chips are read in strips as wide as their pack. A narrow part repays that only if its neighbours
// come next, and a tiny one holds no whole chip.
bool would_chips_pay(const Rect& part, const MapInfo& map) {
  thread_local std::pair<const MapInfo*, Rect> last_pack;
  const std::pair pack(&map, pack_at(part, map));
  const bool follows_a_neighbour = std::exchange(last_pack, pack) == pack;
  return 8 * part.cols > pack.second.cols || (follows_a_neighbour && part.cols > chip_side);
}

// Only a worker's bad answer can lead to a value that the totals cannot hold.
Result<> check_values(const PatchList& patches, size_t column, const MeasureKind& measure) {
  for (size_t i = 0; i < patches.size(); ++i) {
    const double scaled = patches.row(i)[column] * measure.scale;
    if (scaled > 0x1p126 || scaled < -0x1p62) {
      return fail(Problem::failed, "A patch's {} is out of range; please report this as a bug.",
                  measure.name);
    }
  }
  return {};
}

}  // namespace

Shape many_chunks(const CellSource& source) {
  const Shape chunk = source.chunk_shape();
  const int64_t chunks =
      std::clamp<int64_t>(pack_side * pack_side / (chunk.cols * chunk.rows), 1, 16);
  const int64_t down = std::min<int64_t>(chunks, 4);
  return {chunks / down * chunk.cols, down * chunk.rows};
}

Summarizer::Summarizer(const CellSource& source, const Job& job, CensusHooks hooks,
                       const MedianSearch* search)
    : source_(source),
      index_(job.uses_index() ? source.index() : nullptr),
      job_(job),
      hooks_(std::move(hooks)),
      frame_(job.frame(source.info())),
      tile_(tile_shape(job)),
      tally_(job.size_metrics(source.info()), search != nullptr || !job.median_variables().empty(),
             search),
      measures_(job.measure_set(source.info())) {
  const bool needs_each_patch = hooks_.patches || hooks_.outlines || !measures_.empty() ||
                                search != nullptr || !job.median_variables().empty();
  if (index_ != nullptr && !needs_each_patch && may_reuse(job)) {
    pyramid_.emplace(*index_, job, source.info());
  }
}

Totals Summarizer::take_totals() {
  if (!recalled_) return tally_.take();
  *recalled_ += tally_.take();
  return *std::exchange(recalled_, std::nullopt);
}

Result<Summary> Summarizer::summarize(const Rect& rect) {
  const bool by_packs = index_ != nullptr && !must_task_label_cells;
  return summarize(rect, by_packs ? Pieces::packs : Pieces::cells, /*is_top=*/true);
}

Result<Summary> Summarizer::summarize(const Rect& rect, Pieces pieces, bool is_top) {
  TRY(check_still_wanted());
  if (hooks_.abandoned && hooks_.abandoned()) return fail(Problem::failed, "It was called off.");
  if (const auto code = uniform_code(rect)) {
    if (hooks_.progress) hooks_.progress(rect.cell_count());
    if (*code != no_data) note_taken(Shortcut::uniform_part);
    return settled(label_uniform(reclassed(job_.reclass, *code), rect, frame_, findings_));
  }
  const bool may_come_again =
      pyramid_ && pieces != Pieces::cells &&
      (is_top || is_square_of_pyramid(rect) || (pieces == Pieces::packs && !halve(rect, one_pack)));
  const std::string key = may_come_again ? pyramid_->key_of(rect, pieces == Pieces::packs) : "";
  return key.empty() ? put_together(rect, pieces) : recall(key, rect, pieces);
}

// What folds give so cheaply is remembered only when it comes again. Most reclasses never do,
// and in `run` hardly anything does.
Result<Summary> Summarizer::recall(const std::string& key, const Rect& rect, Pieces pieces) {
  auto bytes = process_memo().find<std::string>(key);
  std::optional<Summary> summary;
  Totals totals;
  if (!bytes) {
    const Rect pack = pack_at(rect, source_.info());
    const bool is_wanted_at_once =
        rect != pack && pack.contains(rect) &&
        (pieces == Pieces::squares || index_->origin_of(rect).map->is_on_worker());
    if (!is_wanted_at_once && process_memo().count_asking(key) == 0) {
      return put_together(rect, pieces);
    }
    has_task_used_caches = true;
    const auto began = std::chrono::steady_clock::now();
    Totals earlier = take_totals();
    TRY_ASSIGN(summary, put_together(rect, pieces));
    totals = take_totals();
    recalled_ = std::move(earlier);
    if (is_task_within_limit == nullptr || (*is_task_within_limit)()) {
      Writer out;
      write(out, *summary);
      write(out, totals, rect);
      process_memo().put(
          key, out.take(),
          std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - began));
    }
  }
  if (!summary) {
    has_task_used_caches = true;
    Reader in(*bytes);
    summary = read_summary(in, frame_);
    totals = read_totals(in, rect);
    CHECK(in.finished(), "the remembered summary of {} cannot be read", to_string(rect));
    note_taken(Shortcut::remembered_summary);
    count_reused_cells(rect.cell_count());
    if (hooks_.progress) hooks_.progress(rect.cell_count());
  }
  if (!recalled_) recalled_.emplace();
  *recalled_ += totals;
  return std::move(*summary);
}

Result<Summary> Summarizer::put_together(const Rect& rect, Pieces pieces) {
  if (pieces == Pieces::packs && !halve(rect, one_pack)) {
    thread_local LoadedFold fold;
    if (index_->load_fold_of(rect, fold_query(), fold) ||
        (may_reuse(job_) && load_fold_of_part(*index_, rect, fold_query(), fold))) {
      if (rect == pack_at(rect, source_.info())) note_taken(Shortcut::fold_of_pack);
      return from_index(rect, label_fold(fold, rect, frame_, findings_, batch_sink(),
                                         std::bind_front(&Tally::absorb_sums, &tally_)));
    }
    pieces = pyramid_ && pyramid_->is_popular(rect) ? Pieces::squares : Pieces::cells;
    if (pieces == Pieces::squares) note_taken(Shortcut::squares_of_pyramid);
    const bool may_use_chips = pieces == Pieces::cells && suits_chips(rect, frame_) &&
                               would_chips_pay(rect, source_.info());
    if (const PackChips* chips = may_use_chips ? index_->chips_of(rect) : nullptr) {
      const std::function<Result<Summary>(const Rect&)> in_bands =
          [&](const Rect& part) -> Result<Summary> {
        const auto bands = part.cell_count() > most_cells_of_chips
                               ? halve(part, {pack_side, block_side})
                               : std::nullopt;
        if (!bands) {
          return from_index(part, label_chips(*chips, index_->spans_of(part), part, frame_,
                                              job_.reclass, findings_, batch_sink()));
        }
        note_taken(Shortcut::bands_of_chips);
        TRY_ASSIGN(const Summary upper, in_bands(bands->first));
        TRY_ASSIGN(const Summary lower, in_bands(bands->second));
        return join(upper, lower);
      };
      note_taken(Shortcut::chips);
      return in_bands(rect);
    }
  }
  if (pieces == Pieces::squares &&
      (std::min(rect.cols, rect.rows) < block_side || !halve(rect, one_block))) {
    pieces = Pieces::cells;
  }
  const auto halves = pieces == Pieces::squares ? halve(rect, one_block)
                      : index_ != nullptr       ? halve_into_strips(*index_, rect)
                                                : halve(rect, reading_shape(source_, frame_));
  if (!halves) return label_cells(rect);
  TRY_ASSIGN(const Summary first, summarize(halves->first, pieces));
  TRY_ASSIGN(const Summary second, summarize(halves->second, pieces));
  return join(first, second);
}

std::optional<Code> Summarizer::uniform_code(const Rect& rect) const {
  const auto code = source_.uniform_code(rect);
  if (!code || reclassed(job_.reclass, *code) == no_data) return code;
  if (job_.measures.needs.cells) return std::nullopt;
  if (frame_.edge_depth == 0) return code;
  const Rect around = grown(rect, frame_.edge_depth);
  return frame_.bounds.contains(around) ? source_.uniform_code(around) : std::nullopt;
}

Result<Summary> Summarizer::label_cells(const Rect& rect) {
  thread_local Cells cells;
  if (index_ != nullptr) {  // Such a job has no margin.
    TRY(index_->read_regrouped(rect, job_.reclass, cells));
  } else {
    TRY(read_with_margin(source_, rect, frame_, cells));
    regroup(cells, job_.reclass);
  }
  auto summary = index_ != nullptr ? label_tile(cells, rect, {}) : summarize(cells, rect);
  if (hooks_.progress) hooks_.progress(rect.cell_count());
  return summary;
}

FoldQuery Summarizer::fold_query() const {
  const bool needs_each_patch = hooks_.patches || !measures_.empty();
  return {job_.reclass, frame_.rule, needs_each_patch ? nullptr : tally_.sums_for()};
}

Result<Summary> Summarizer::from_index(const Rect& rect, std::optional<Summary> summary) {
  if (!summary) {
    return fail(Problem::failed, "The index of {} is malformed; please report this as a bug.",
                to_string(rect));
  }
  ++tiles_labeled_;
  has_task_used_caches = true;
  if (hooks_.progress) hooks_.progress(rect.cell_count());
  return settled(std::move(*summary));
}

BatchSink Summarizer::batch_sink() {
  return [this](const PatchBatch& batch) {
    tally_.absorb(batch);
    if (measures_.is_scouting()) return;
    if (!measures_.empty()) {
      for_all_patches(batch, [&](std::span<const Patch> patches) {
        enclosed_.insert(enclosed_.end(), patches.begin(), patches.end());
      });
    } else if (hooks_.patches && batches_kept_ && batch.code != background_code) {
      batches_kept_ = keep(batch);
    }
  };
}

Result<> Summarizer::keep(PatchBatch batch) {
  if (!job_.filter.keeps_all()) {
    thread_local std::vector<uint32_t> cells;
    job_.filter.make_gaps(batch, source_.info().cell, cells);
    batch.cells = cells.data();
  }
  if (hooks_.batches) return hooks_.batches(batch);
  Result<> kept;
  for_all_patches(batch, [&](std::span<const Patch> patches) {
    if (kept) kept = hooks_.patches(patches);
  });
  return kept;
}

Result<> Summarizer::keep(const PatchList& patches, std::span<const std::string> outlines) {
  if (!hooks_.patches && !hooks_.outlines) return {};
  kept_.clear();
  for (size_t i = 0; i < patches.size(); ++i) {
    if (!job_.filter.keeps(patches[i], source_.info().cell)) continue;
    kept_.patches.push_back(patches[i]);
    kept_.values.insert(kept_.values.end(), patches.row(i).begin(), patches.row(i).end());
  }
  if (kept_.patches.empty()) return {};
  const PatchList kept(kept_.patches, kept_.values);
  if (hooks_.outlines) TRY(hooks_.outlines(kept, outlines));
  return hooks_.patches ? hooks_.patches(kept) : Result<>();
}

Result<Summary> Summarizer::summarize(const Cells& cells, const Rect& rect) {
  if (const auto halves = halve(rect, tile_)) {
    rest_if_due();
    if (hooks_.abandoned && hooks_.abandoned()) return fail(Problem::failed, "It was called off.");
    TRY_ASSIGN(const Summary first, summarize(cells, halves->first));
    TRY_ASSIGN(const Summary second, summarize(cells, halves->second));
    return join(first, second);
  }
  return label_tile(cells, rect, {});
}

Result<Summary> Summarizer::label_tile(const Cells& cells, const Rect& tile,
                                       std::span<const PatchFacts> rim) {
  ++tiles_labeled_;
  thread_local Labeler labeler;
  Summary summary = labeler.label_tile(cells, tile, frame_, findings_, batch_sink());
  if (job_.measures.needs.cells) {
    enclosed_.insert(enclosed_.end(), findings_.closed.begin(), findings_.closed.end());
    TRY(Measurer(measures_, rows_, [this] {
          return settle(rows_);
        }).measure_tile({cells, labeler.scan(), enclosed_, rim}, summary));
    enclosed_.clear();
  }
  return settled(std::move(summary));
}

Result<Summary> Summarizer::join(const Summary& first, const Summary& second) {
  return merge({{&first, &second}});
}

Result<Summary> Summarizer::finish(const Summary& whole) {
  return frame_.wraps || whole.measured ? merge({{&whole}}) : whole;
}

Result<Summary> Summarizer::merge(Halves halves) {
  Joined joined = join_halves(halves, frame_, findings_);
  if (job_.measures.needs.cells)
    TRY(Measurer(measures_, rows_, [this] {
          return settle(rows_);
        }).merge(halves, findings_.closed, joined));
  return settled(std::move(joined.summary));
}

Result<Summary> Summarizer::settled(Summary summary) {
  TRY(settle(findings_));
  return summary;
}

Result<> Summarizer::settle(Findings& findings) {
  TRY(batches_kept_);
  if (!measures_.empty() && !job_.measures.needs.cells) {
    measures_.finish_from_sums(enclosed_, rows_);
    measures_.finish_from_sums(findings.closed, rows_);
    enclosed_.clear();
  }
  TRY(measures_.empty() ? keep({findings.closed}) : settle(rows_));
  tally_.absorb(findings);
  if (tally_.class_count() > max_classes) return too_many_classes();
  return check_memory_limit();
}

Result<> Summarizer::settle(MeasuredRows& rows) {
  const PatchList patches(rows.patches, rows.values);
  size_t column = 0;
  for (const MeasureChoice::Item& item : job_.measures.items) {
    if (item.summarized) {
      TRY(check_values(patches, column, all_measures()[item.measure]));
      tally_.absorb(patches, column, item.measure, item.for_median);
    }
    column += all_measures()[item.measure].columns.size();
  }
  if (!measures_.is_scouting()) {
    for (const PatchGroup& group : rows.groups) tally_.absorb_group(group.code, group.size);
  }
  TRY(keep(patches, rows.outlines));
  if (hooks_.links && !rows.links.empty()) {
    std::ranges::sort(rows.links);  // Their ids then take few bits in a file.
    TRY(hooks_.links(rows.links));
  }
  rows.clear();
  return {};
}

}  // namespace patchcensus

#include "analyses/morphology/leaf.h"

#include "analyses/morphology/bit_planes.h"
#include "analyses/moving_window.h"
#include "census/descent.h"
#include "paint/painter.h"

namespace patchcensus::morphology {

Shape chunk_shape(const Inputs& inputs) {
  return painting_chunk(*inputs.map, {.block_side = inputs.block_side()});
}

Leaf::Leaf(const Inputs& inputs, const MorphologyQuestion& asked, LeafWatch& watch)
    : inputs_(inputs),
      asked_(asked),
      watch_(watch),
      overlap_(overlap_for(asked, inputs.frame())),
      tile_(asked, overlap_) {}

Result<KeyedPieces> Leaf::summarize(const Rect& rect) {
  cells_left_ = rect.cell_count();
  visits_ = 1;
  return summarize(rect, /*is_read=*/false);
}

Result<> Leaf::classify(const Rect& rect, std::span<const Key> keys, Sums& sums, Outputs& outputs) {
  cells_left_ = rect.cell_count();
  // A cell may be labeled twice on the way down to its chunk, and twice within the chunk.
  visits_ = 4;
  TRY(classify(rect, /*is_read=*/false, keys, sums, outputs));
  watch_.add_progress(cells_left_);
  return {};
}

Result<KeyedPieces> Leaf::summarize(const Rect& rect, bool is_read) {
  if (!is_read && class_without_forest(rect)) {
    TRY(note_progress(rect.cell_count()));
    return overlap_.join({{one_gap(rect)}});
  }
  if (const auto parts = parts_of(rect, is_read); parts.size() > 1) {
    TRY_ASSIGN(const auto summaries, summaries_of(parts, is_read));
    return overlap_.join(summaries);
  }
  if (!is_read) {
    TRY(read_chunk(rect));
    return summarize(rect, /*is_read=*/true);
  }
  TRY(note_progress(rect.cell_count()));
  const KeyedPieces pieces = tile_.label(chunk_, rect);
  return overlap_.join({&pieces, 1});
}

Result<> Leaf::classify(const Rect& rect, bool is_read, std::span<const Key> keys, Sums& sums,
                        Outputs& outputs) {
  if (const auto first_class = is_read ? std::nullopt : class_without_forest(rect)) {
    return classify_gap(rect, *first_class, keys, sums, outputs);
  }
  if (const auto parts = parts_of(rect, is_read); parts.size() > 1) {
    TRY_ASSIGN(auto summaries, summaries_of(parts, is_read));
    TRY_ASSIGN(const auto of_parts, overlap_.hand_down(keys, std::exchange(summaries, {})));
    for (size_t i = 0; i < parts.size(); ++i) {
      TRY(classify(parts[i], is_read, of_parts[i], sums, outputs));
    }
    return {};
  }
  const bool has_map = outputs.wants(map_output);
  if (is_read) return classify_tile(rect, keys, sums, has_map);
  TRY(read_chunk(rect));
  canvas_.rect = rect;
  canvas_.values.resize(has_map ? rect.cell_count() : 0);
  TRY(classify(rect, /*is_read=*/true, keys, sums, outputs));
  return has_map ? outputs.write(map_output, canvas_) : Result<>();
}

std::vector<Rect> Leaf::parts_of(const Rect& rect, bool is_read) const {
  if (!is_read) return cut_for_descent(rect, chunk_shape(inputs_), overlap_.frame.bounds).parts;
  const int64_t side = std::min(inputs_.job.tile.value_or(INT64_MAX), 2 * raster_block_side);
  return cut_for_descent(rect, {side, side}, rect).parts;
}

Result<std::vector<KeyedPieces>> Leaf::summaries_of(const std::vector<Rect>& parts, bool is_read) {
  std::vector<KeyedPieces> summaries;
  for (const Rect& part : parts) {
    TRY_ASSIGN(summaries.emplace_back(), summarize(part, is_read));
  }
  return summaries;
}

Result<> Leaf::read_chunk(const Rect& rect) {
  TRY(read_with_margin(*inputs_.map, rect, overlap_.frame, chunk_));
  for (Code& code : chunk_.palette) {
    code = asked_.first_class_of(reclassed(inputs_.job.reclass, code));
  }
  return {};
}

Result<> Leaf::classify_tile(const Rect& rect, std::span<const Key> keys, Sums& sums,
                             bool has_map) {
  TRY(note_progress(rect.cell_count()));
  const KeyedPieces pieces = tile_.label(chunk_, rect);
  TRY_ASSIGN(const auto final_keys, overlap_.hand_down(keys, {&pieces, 1}));
  tile_.classify(final_keys.front(), sums);
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    const uint8_t* const classes = tile_.classes().at(rect.col, row);
    const uint64_t cell_size = cell_size_in(inputs_.map->info(), row);
    for (const ClassInfo& each : all_classes) {
      sums.add_cells(each.value, count_bytes(classes, rect.cols, each.value), cell_size);
    }
    if (!has_map) continue;
    const Rect& whole = canvas_.rect;
    std::copy_n(classes, rect.cols,
                &canvas_.values[(row - whole.row) * whole.cols + rect.col - whole.col]);
  }
  return {};
}

std::optional<Class> Leaf::class_without_forest(const Rect& rect) const {
  const auto stored = inputs_.map->uniform_code(overlap_.frame.neighbourhood_of(rect));
  if (!stored) return std::nullopt;
  const Class first_class = asked_.first_class_of(reclassed(inputs_.job.reclass, *stored));
  return first_class == margin ? std::nullopt : std::optional(first_class);
}

KeyedPieces Leaf::one_gap(const Rect& rect) const {
  const Rect all = grown(rect, overlap_.band);
  const auto key_of_row = [&](int64_t row) {
    return key_of_run(row, all.col, all.end_col(), overlap_.frame);
  };
  KeyedPieces pieces{rect, {std::min(key_of_row(all.row), key_of_row(all.end_row() - 1))}};
  for (const Line& line : overlap_.lines_of(rect)) {
    if (line.layer != cores_and_gaps) continue;
    pieces.lines[line] = {line.is_upright ? Span{all.row, all.end_row()}
                                          : Span{all.col, all.end_col()}};
  }
  return pieces;
}

Result<> Leaf::classify_gap(const Rect& rect, Class first_class, std::span<const Key> keys,
                            Sums& sums, Outputs& outputs) {
  TRY(note_progress(rect.cell_count()));
  TRY_ASSIGN(const auto final_keys, overlap_.hand_down(keys, {{one_gap(rect)}}));
  const bool is_opening = first_class == background && final_keys[0][0] != marked;
  const Class value = is_opening ? core_opening : first_class;
  for (int64_t row = rect.row; value != missing && row < rect.end_row(); ++row) {
    sums.add_cells(value, rect.cols, cell_size_in(inputs_.map->info(), row));
  }
  if (!outputs.wants(map_output)) return {};
  return outputs.write(
      map_output, compress_uniform(rect, value, inputs_.raster_layout(ValueType::uint8, missing)));
}

// Work that shows no progress for some seconds is taken to hang, so every visit to a cell counts.
Result<> Leaf::note_progress(uint64_t cells) {
  if (watch_.should_stop()) return fail(Problem::failed, "It was called off.");
  const uint64_t share = std::min(cells_left_, (cells + visits_ - 1) / visits_);
  cells_left_ -= share;
  watch_.add_progress(share);
  return {};
}

}  // namespace patchcensus::morphology

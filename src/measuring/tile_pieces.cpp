#include "measuring/tile_pieces.h"

#include "base/room.h"

namespace patchcensus {

// Runs go to so many places at once that the processor does not fetch ahead by itself.
constexpr size_t runs_ahead = 12;

void TilePieces::list(const Palette& palette, const Rect& tile, const Scan& scan) {
  scan_ = &scan;
  tile_ = tile;
  std::vector<uint32_t>& roots = starts_;  // Which is free until the runs are sorted.
  make_room(roots, scan.labels + 2);
  size_t root_count = 0;
  for (uint32_t label = 0, labels = scan.labels; label < labels; ++label) {
    roots[root_count] = label;
    root_count += scan.patches.parent(label) == label ? 1 : 0;
  }

  // While the pieces are numbered, a class's `end` is the number of its next one.
  constexpr uint16_t unseen = UINT16_MAX;
  std::array<uint16_t, 256> class_of_byte{};
  class_of_byte.fill(unseen);
  classes_.clear();
  for (const uint32_t root : std::span(roots).first(root_count)) {
    const uint8_t byte = scan.sums[root].byte();
    if (palette[byte] == no_data) continue;
    if (class_of_byte[byte] == unseen) {
      class_of_byte[byte] = classes_.size();
      classes_.push_back({palette[byte]});
    }
    ++classes_[class_of_byte[byte]].end;
  }
  no_piece_ = 0;
  for (Class& each : classes_) {
    each.begin = no_piece_;
    no_piece_ += std::exchange(each.end, each.begin);
  }

  make_room(piece_of_label_, scan.labels);
  make_room(pieces_, no_piece_ + 1);
  make_room(names_, no_piece_);
  pieces_[no_piece_] = {};
  for (const uint32_t root : std::span(roots).first(root_count)) {
    const LabelSums& sums = scan.sums[root];
    const uint16_t number = class_of_byte[sums.byte()];
    const uint32_t piece = number == unseen ? no_piece_ : classes_[number].end++;
    piece_of_label_[root] = piece;
    if (number == unseen) continue;
    pieces_[piece] = {.class_number = number, .next = piece};
    names_[piece] =
        place_of(tile.col + sums.first() % max_tile_side, tile.row + sums.first() / max_tile_side);
  }
  for (uint32_t label = 0, labels = scan.labels; label < labels; ++label) {
    piece_of_label_[label] = piece_of_label_[scan.patches.parent(label)];
  }
  for_each_run_in_tile([pieces = pieces_.data()](CellRun run, uint32_t number) {
    Piece& piece = pieces[number];
    piece.col = std::min<int32_t>(piece.col, run.col);
    piece.end_col = std::max<int32_t>(piece.end_col, run.end_col);
    piece.last_row = run.row;
    ++piece.runs;
  });
}

void TilePieces::name_open_pieces(std::span<const Patch> open, std::span<const PatchFacts> rim) {
  std::vector<std::pair<Place, uint32_t>> named(open.size());
  for (size_t i = 0; i < open.size(); ++i) named[i] = {rim[i].first, piece_at(open[i].first)};
  std::ranges::sort(named);
  for (size_t i = 0; i < named.size(); ++i) {
    const auto [name, piece] = named[i];
    names_[piece] = name;
    if (i == 0 || named[i - 1].first != name) continue;
    std::swap(pieces_[piece].next, pieces_[named[i - 1].second].next);
  }
}

// A counting sort. While it fills in the runs, starts_[piece + 1] is where the next one goes.
void TilePieces::make_room_for_runs() {
  starts_[0] = 0;
  uint32_t count = 0;
  for (uint32_t piece = 0; piece <= no_piece_; count += pieces_[piece++].runs) {
    starts_[piece + 1] = count;
  }
  make_room(runs_, count + runs_ahead);
}

void TilePieces::sort_all_runs() {
  make_room_for_runs();
  for_each_run([runs = runs_.data(), next = &starts_[1]](CellRun run, uint32_t piece) {
    CellRun* const place = runs + next[piece]++;
    __builtin_prefetch(place + runs_ahead, 1);
    *place = run;
  });
}

// To spare a branch, every run is written to a short list, where only the wanted ones stay.
void TilePieces::sort_runs_of(std::span<const Patch> wanted) {
  std::vector<uint8_t> is_wanted(no_piece_ + 1);
  for (const Patch& patch : wanted) is_wanted[piece_at(patch.first)] = 1;
  for (uint32_t piece = 0; piece <= no_piece_; ++piece) pieces_[piece].runs *= is_wanted[piece];
  make_room_for_runs();
  std::array<std::pair<CellRun, uint32_t>, 64> listed;
  size_t count = 0;
  const auto place_listed = [&] {
    for (const auto& [run, piece] : std::span(listed).first(std::exchange(count, 0))) {
      CellRun* const place = &runs_[starts_[piece + 1]++];
      __builtin_prefetch(place + runs_ahead, 1);
      *place = run;
    }
  };
  for_each_run([&](CellRun run, uint32_t piece) {
    listed[count] = {run, piece};
    count += is_wanted[piece];
    if (count == listed.size()) place_listed();
  });
  place_listed();
}

}  // namespace patchcensus
